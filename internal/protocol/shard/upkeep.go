package shard

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/fifo"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/reconfig"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/upkeep"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// visitsPerTick is how many replicas are looked after in each tick, in rotation.
const visitsPerTick = 16

// askKeepEvery is how often a follower with archived entries asks whether they are still needed.
const askKeepEvery = 5 * time.Second

// A maintainer looks after the replicas in the background, by carrying out the decisions of package upkeep.
type maintainer struct {
	shard     *Shard
	gc        *upkeep.Collector
	logKeeper upkeep.LogKeeper
	auditor   reconfig.Audit
	visited   int // the index of the replica that it last looked after

	unmeasured []*localReplica // see measureSoon
}

// measureSoon has a replica measured as soon as those before it have been. The visits measure only one in a tick.
func (m *maintainer) measureSoon(rep *localReplica) {
	if !rep.toMeasure {
		rep.toMeasure, m.unmeasured = true, append(m.unmeasured, rep)
	}
}

func (m *maintainer) measure() {
	for len(m.unmeasured) > 0 && !m.gc.Sweeping(keys.Set{keys.System, keys.Users}) {
		rep := m.unmeasured[0]
		rep.toMeasure, m.unmeasured = false, fifo.Drop(m.unmeasured, 1)
		if !rep.gone && !rep.size.Measured() {
			rep.size.Await()
			m.sweep(rep)
		}
	}
}

// tick rids the node of what it need not keep: logs, old versions, the prepare records of coordinators that have
// died, and replicas that have been removed.
func (m *maintainer) tick() {
	sh := m.shard
	m.gc.Tick()
	sh.output.Expired = m.gc.Expired()
	m.logKeeper.Work.Parts, m.logKeeper.Work.Steps = sh.reads.Work()
	if m.logKeeper.CheckpointDue() {
		sh.SaveStates()
		m.logKeeper.Checkpoint()
	}
	m.boundLogs()
	for range min(visitsPerTick, len(sh.replicas.All())) {
		m.visited = (m.visited + 1) % len(sh.replicas.All())
		m.visit(sh.replicas.All()[m.visited])
	}
	m.audit()
}

func (rep *localReplica) forUpkeep() upkeep.Replica {
	return upkeep.Replica{Progress: flatReplica{rep.replica}, Size: &rep.size}
}

// boundLogs keeps the logs within their shares of the memory and the disk.
func (m *maintainer) boundLogs() {
	sh, unapplied := m.shard, 0
	if sh.logs.Bytes() > m.logKeeper.MaxUnapplied() {
		for _, rep := range sh.replicas.All() {
			_, bytes := rep.replica.Tail().Backlog()
			unapplied += bytes
		}
	}
	sh.output.ApplyBehind = unapplied > m.logKeeper.MaxUnapplied()
	if !m.logKeeper.OverBudget() {
		return
	}
	var replicas []upkeep.Replica
	for _, rep := range sh.replicas.All() {
		replicas = append(replicas, rep.forUpkeep())
	}
	for id, upTo := range m.logKeeper.Shed(replicas) {
		sh.replicas.Get(id).trimLog(upTo)
	}
}

func (rep *localReplica) trimLog(upTo uint64) {
	rep.Log().Trim(upTo)
	rep.drain()
}

// KeepLogsOffDisk has the archive let go of every entry, and never take those that the logs have now.
func (sh *Shard) KeepLogsOffDisk() {
	for _, rep := range sh.replicas.All() {
		rep.Log().KeepOffDisk()
		rep.drain()
	}
}

func (m *maintainer) visit(rep *localReplica) {
	m.forgetOrphans(rep)
	rep.size.Tick(m.shard.view.Clock.Now())
	for _, d := range m.logKeeper.Outrun(rep.forUpkeep()) {
		m.shard.supplier.Abandon(d.Group, d.Index+1)
	}
	if upTo := m.logKeeper.Dispensable(rep.forUpkeep()); upTo > rep.Log().Base().Index {
		rep.trimLog(upTo)
	}
	if now := m.shard.view.Clock.Now(); rep.Log().ArchivedBytes() > 0 && now.Sub(rep.keepAt) > askKeepEvery {
		rep.keepAt = now
		rep.replica.AskLeader()
		rep.drain()
	}
	m.sweep(rep)
}

// sweep has a replica measured, and its old versions dropped, if that is due.
func (m *maintainer) sweep(rep *localReplica) {
	if rep.inService() && m.gc.Visit(rep.state(), &rep.size, rep.replica.Leads()) {
		m.shard.save(mvcc.Change{}, rep)
	}
}

// forgetOrphans drops the prepare records of coordinators that gave up or have been removed, once every group
// has resolved them.
func (m *maintainer) forgetOrphans(rep *localReplica) {
	sh, now := m.shard, m.shard.view.Clock.Now()
	if !rep.replica.Leads() || now.Sub(rep.orphansAt) < sh.view.Knobs.OrphansEvery {
		return
	}
	rep.orphansAt = now
	for _, node := range slices.Collect(rep.state().Senders()) {
		if sh.view.Peers.Membership().Removed(node) && !rep.state().Frozen() {
			rep.replica.Leadership().Propose(&group.Dismiss{Node: node})
			rep.drain()
		}
	}
	for _, record := range append(rep.state().Orphans(), sh.strandedNames(rep.state())...) {
		forget := func() {
			if !rep.gone && rep.replica.Leads() {
				rep.replica.Leadership().Propose(&group.Forget{Request: record.Request})
				rep.drain()
			}
		}
		if record.Needed() {
			sh.host.Recover(record, forget)
		} else if !rep.state().Frozen() {
			forget()
		}
	}
}

// audit asks some peer, now and then, where the group of one of the replicas is.
func (m *maintainer) audit() {
	sh, replicas := m.shard, m.shard.replicas.All()
	if i, due := m.auditor.Next(sh.view.Clock.Now(), len(replicas)); due {
		if peers := sh.view.Linked(); len(peers) > 0 {
			question := &wire.Locate{Key: replicas[i].state().Span.Start, Alone: true}
			sh.out.Send(peers[sh.rand.IntN(len(peers))], wire.Client, question)
		}
	}
}

// SaveStates gives the store every replica's state. Doing so and flushing the store before a shutdown
// makes the next start quicker.
func (sh *Shard) SaveStates() {
	sh.maintainer.gc.Save()
	unchanged := func(rep *localReplica) bool { return rep.saved == rep.state().Applied }
	sh.save(mvcc.Change{}, slices.DeleteFunc(slices.Clone(sh.replicas.All()), unchanged)...)
}

// RequestCheckpoint has the log file soon forget what has been applied.
func (sh *Shard) RequestCheckpoint() { sh.maintainer.logKeeper.Requested = true }

// ConfirmHolds is upkeep.Collector.Confirm.
func (sh *Shard) ConfirmHolds(at kv.Revision) { sh.maintainer.gc.Confirm(at) }

// Shortfalls returns one for each hold in force that a replica has broken.
func (sh *Shard) Shortfalls() (found []membership.Shortfall) {
	for _, h := range sh.view.Peers.Membership().Holds {
		if h.OfRunningBackup() || !h.InForce(sh.view.Clock.Reading()) {
			continue
		}
		for _, rep := range sh.replicas.Overlapping(h.Span()) {
			if s, broken := upkeep.Shortfall(rep.state(), h); broken && rep.inService() {
				found = append(found, s)
				break
			}
		}
	}
	return found
}
