package host

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/upkeep"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// This file carries out the decisions of package upkeep.

// visitsPerTick is how many replicas are looked after in each tick, in rotation.
const visitsPerTick = 16

// DefaultSegmentBytes is how much log is written between checkpoints.
const DefaultSegmentBytes = upkeep.DefaultSegmentBytes

// Space is the size of a node's disk, and how much of it is free.
type Space = liveness.Space

// tickUpkeep rids the node of what it need not keep: logs, old versions, and the prepare records of coordinators
// that have died.
func (h *Host) tickUpkeep() {
	h.gc.Tick()
	if h.logKeeper.CheckpointDue() {
		h.SaveStates()
		h.logKeeper.Checkpoint()
	}
	if h.logKeeper.OverBudget() {
		h.shedLogs()
	}
	for range min(visitsPerTick, len(h.replicas.All())) {
		h.visited = (h.visited + 1) % len(h.replicas.All())
		h.visit(h.replicas.All()[h.visited])
	}
}

func (h *Host) shedLogs() {
	var replicas []upkeep.Replica
	for _, rep := range h.replicas.All() {
		replicas = append(replicas, upkeep.Replica{Progress: flatReplica{rep.replica}, Size: &rep.size})
	}
	for id := range h.logKeeper.Shed(replicas) {
		rep := h.replicas.Get(id)
		rep.replica.ShedLog()
		rep.drain()
	}
}

func (h *Host) visit(rep *localReplica) {
	h.forgetOrphans(rep)
	rep.size.Tick(h.node.Clock.Now())
	if useless, outweighs := h.logKeeper.Outweighs(upkeep.Replica{Progress: flatReplica{rep.replica}, Size: &rep.size}); outweighs {
		before := useless + 1
		if rep.replica.Leads() {
			rep.replica.Leadership().ForgoLog()
			rep.drain()
			before = rep.replica.Log().Base().Index
		}
		h.supplier.Abandon(rep.state().ID, before)
	}
	if rep.inService() && h.gc.Visit(rep.state(), &rep.size, rep.replica.Leads()) {
		h.save(mvcc.Change{}, rep)
	}
}

// forgetOrphans drops the prepare records of coordinators that gave up or have been removed, once every group
// has resolved them.
func (h *Host) forgetOrphans(rep *localReplica) {
	now := h.node.Clock.Now()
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
		h.coordinator.Recover(record, func() {
			if !rep.gone && rep.replica.Leads() {
				rep.replica.Leadership().Propose(&group.Forget{Request: record.Request}, kv.Footprint{})
				rep.drain()
			}
		})
	}
}

// SaveStates gives the store every replica's state. Doing so and flushing the store before a shutdown
// makes the next start quicker.
func (h *Host) SaveStates() {
	unchanged := func(rep *localReplica) bool { return rep.saved == rep.state().Applied }
	h.save(mvcc.Change{}, slices.DeleteFunc(slices.Clone(h.replicas.All()), unchanged)...)
}

// SetSpace tells the host how much room its disk has. It should be called several times a second.
func (h *Host) SetSpace(s Space) {
	peers := h.node.Peers
	changed := peers.OwnDisk.SetSpace(s)
	h.controller.SetFreeDisk(peers.OwnDisk.Room())
	if !changed {
		return
	}
	full, kind := peers.Disk(h.node.Self).Full, event.DiskNoLongerFull
	if full {
		kind = event.DiskFull
	}
	h.store.SetFrugal(full)
	h.heartbeater.BeatSoon() // at full speed, each moment that the leaders do not know costs some of the reserve
	details := []any{"free_mib", s.Free >> 20, "reserve_mib", s.Reserve() >> 20, "total_mib", s.Total >> 20}
	h.record(event.Event{Kind: kind, Details: details})
}
