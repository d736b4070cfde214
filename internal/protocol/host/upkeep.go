package host

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/reconfig"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/upkeep"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// visitsPerTick is how many replicas are looked after in each tick, in rotation.
const visitsPerTick = 16

// DefaultSegmentBytes is how much log is written between checkpoints.
const DefaultSegmentBytes = upkeep.DefaultSegmentBytes

// Space is the size of a node's disk, and how much of it is free.
type Space = liveness.Space

// A maintainer looks after the replicas in the background, by carrying out the decisions of package upkeep.
type maintainer struct {
	host      *Host
	gc        *upkeep.Collector
	logKeeper upkeep.LogKeeper
	auditor   reconfig.Audit
	visited   int // the index of the replica that it last looked after
}

// tick rids the node of what it need not keep: logs, old versions, the prepare records of coordinators that have
// died, and replicas that have been removed.
func (m *maintainer) tick() {
	h := m.host
	m.gc.Tick()
	h.node.Heartbeater.Expired = m.gc.Expired()
	if m.logKeeper.CheckpointDue() {
		h.SaveStates()
		m.logKeeper.Checkpoint()
	}
	if m.logKeeper.OverBudget() {
		m.shedLogs()
	}
	for range min(visitsPerTick, len(h.replicas.All())) {
		m.visited = (m.visited + 1) % len(h.replicas.All())
		m.visit(h.replicas.All()[m.visited])
	}
	m.audit()
}

func (rep *localReplica) forUpkeep() upkeep.Replica {
	return upkeep.Replica{Progress: flatReplica{rep.replica}, Size: &rep.size}
}

func (m *maintainer) shedLogs() {
	var replicas []upkeep.Replica
	for _, rep := range m.host.replicas.All() {
		replicas = append(replicas, rep.forUpkeep())
	}
	for id := range m.logKeeper.Shed(replicas) {
		rep := m.host.replicas.Get(id)
		rep.replica.ShedLog()
		rep.drain()
	}
}

func (m *maintainer) visit(rep *localReplica) {
	m.forgetOrphans(rep)
	rep.size.Tick(m.host.node.Clock.Now())
	if useless, outweighs := m.logKeeper.Outweighs(rep.forUpkeep()); outweighs {
		before := useless + 1
		if rep.replica.Leads() {
			rep.replica.Leadership().ForgoLog()
			rep.drain()
			before = rep.replica.Log().Base().Index
		}
		m.host.supplier.Abandon(rep.state().ID, before)
	}
	if rep.inService() && m.gc.Visit(rep.state(), &rep.size, rep.replica.Leads()) {
		m.host.save(mvcc.Change{}, rep)
	}
}

// forgetOrphans drops the prepare records of coordinators that gave up or have been removed, once every group
// has resolved them.
func (m *maintainer) forgetOrphans(rep *localReplica) {
	h, now := m.host, m.host.node.Clock.Now()
	if !rep.replica.Leads() || now.Sub(rep.orphansAt) < h.node.Knobs.OrphansEvery {
		return
	}
	rep.orphansAt = now
	for _, node := range slices.Collect(rep.state().Senders()) {
		if h.node.Peers.Membership().Removed(node) && !rep.state().Frozen() {
			rep.replica.Leadership().Propose(&group.Dismiss{Node: node}, kv.Footprint{})
			rep.drain()
		}
	}
	for _, record := range rep.state().Orphans() {
		forget := func() {
			if !rep.gone && rep.replica.Leads() {
				rep.replica.Leadership().Propose(&group.Forget{Request: record.Request}, kv.Footprint{})
				rep.drain()
			}
		}
		h.coordinator.Recover(record, func() { h.complete(forget) })
	}
}

// audit asks some peer, now and then, where the group of one of the replicas is.
func (m *maintainer) audit() {
	n, replicas := m.host.node, m.host.replicas.All()
	if i, due := m.auditor.Next(n.Clock.Now(), len(replicas)); due {
		if peers := n.Peers.Linked(); len(peers) > 0 {
			question := &wire.Locate{Key: replicas[i].state().Span.Start, Alone: true}
			n.Out.Send(peers[n.Rand.IntN(len(peers))], wire.Client, question)
		}
	}
}

// SaveStates gives the store every replica's state. Doing so and flushing the store before a shutdown
// makes the next start quicker.
func (h *Host) SaveStates() {
	unchanged := func(rep *localReplica) bool { return rep.saved == rep.state().Applied }
	h.save(mvcc.Change{}, slices.DeleteFunc(slices.Clone(h.replicas.All()), unchanged)...)
}

// RequestCheckpoint has the log file soon forget what has been applied.
func (h *Host) RequestCheckpoint() { h.maintainer.logKeeper.Requested = true }

// SetSpace tells the host how much room its disk has. It should be called several times a second.
func (h *Host) SetSpace(s Space) {
	h.saveCopiers()
	h.node.SetSpace(s)
}
