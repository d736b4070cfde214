package host

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/reconfig"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/rollback"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/snapshot"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/upkeep"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// This file takes in snapshots. Package snapshot moves the bytes, and package reconfig says what may be replaced.

// An installation is what the host remembers of a snapshot while the store takes it.
type installation struct {
	*reconfig.Installation
	check    rollback.Check // that of the replica which it replaces, if any
	rebuilds bool           // it replaces a diverged replica
}

func (h *Host) receiveDelegation(from plan.NodeID, m *wire.DelegateSnapshot) {
	if rep := h.replicas.Get(m.Group); rep != nil && h.supplier.ReceiveOrder(flatReplica{rep.replica}, &rep.size, from, m) {
		rep.replica.HurryApply()
		rep.drain()
	}
}

func (h *Host) receiveOffer(from plan.NodeID, offer *wire.Offer) {
	s := h.receiver.Offer(from, offer)
	if s == nil {
		return
	}
	id, space := s.State.ID, h.node.Peers.OwnDisk.Space()
	terms := snapshot.Terms{Wanted: h.wants(s), Demand: h.readRedirects[id].reads}
	terms.Room = upkeep.SnapshotRoom(space, h.node.Peers.OwnDisk.Room(), h.replicas.Has(id) || id == plan.SystemGroup)
	if rep := h.replicas.Get(id); rep != nil {
		terms.Own = &snapshot.Own{
			State: rep.state(), Bytes: rep.size.Usage().TotalBytes, Room: upkeep.HistoryRoom(space), Retains: h.gc.Retains,
		}
	}
	if h.receiver.Answer(s, terms) {
		h.node.Peers.OwnDisk.NoRoom()
	}
}

// wants reports whether a snapshot could be installed as things stand. If not, it does what may help.
func (h *Host) wants(s *snapshot.Incoming) bool {
	h.router.Directory.Learn(s.State.Descriptor()) // a replica in its way may be waiting to hear of just these keys
	rep := h.replicas.Get(s.State.ID)
	if rep != nil && h.checker.AwaitsEvidence(rep.replica) {
		return false
	}
	refusal := h.replicas.MayInstall(s.State)
	if refusal == nil {
		return true
	}
	if refusal.Acknowledge.Index != 0 {
		rep.replica.Acknowledge(s.Leader, s.Term, refusal.Acknowledge)
		rep.drain()
	}
	h.remedy(refusal)
	return false
}

// installSnapshots opens the replicas of the snapshots that the store has taken, and gives it those that have arrived.
func (h *Host) installSnapshots() {
	for _, s := range h.receiver.Stored() {
		h.openSnapshot(s)
		h.receiver.End(s)
	}
	for _, s := range h.receiver.Arrived() {
		if h.wants(s) {
			h.install(s)
		} else {
			h.receiver.End(s)
		}
	}
}

// busy reports whether any of some keys are being swept, cleared or replaced in the store.
func (h *Host) busy(set keys.Set) bool { return h.gc.Sweeping(set) || h.replicas.Busy(set) }

// install takes the replicas that a snapshot replaces out of service and has it stored, unless that must wait.
func (h *Host) install(s *snapshot.Incoming) {
	planned, displaced := h.replicas.Prepare(s.State)
	if h.busy(planned.Change.Clear) {
		return
	}
	i := installation{Installation: planned, check: h.boot.NewCheck()}
	if own := h.replicas.Get(s.State.ID); own != nil {
		i.check = own.replica.RollbackCheck()
	}
	h.save(mvcc.Change{}, displaced...)
	for _, rep := range displaced {
		h.removeReplica(rep)
		i.rebuilds = i.rebuilds || rep.state().Diverged
	}
	for _, rep := range displaced {
		rep.closeHandler()
	}
	h.replicas.Begin(planned)
	h.installing[s] = i
	h.receiver.Install(s, planned.Change)
}

func (h *Host) openSnapshot(s *snapshot.Incoming) {
	i, id, applied := h.installing[s], s.State.ID, s.State.Applied
	delete(h.installing, s)
	h.replicas.Finish(i.Installation)
	for _, forgotten := range i.Change.Forget {
		h.node.Logs.Close(forgotten, s.State.Plan.Epoch)
	}
	h.early.Take(id) // they were answered, and their answers are out of date
	rep, err := h.open(s.State, 0, i.check)
	if err != nil {
		h.fail(err)
		return
	}
	rep.size.Installed(s.Bytes)
	rep.replica.Acknowledge(s.Leader, s.Term, applied)
	rep.drain()
	h.record(event.Event{Kind: event.SnapshotInstalled, Group: id, Peer: s.From, Details: []any{"bytes", s.Bytes}})
	if i.rebuilds {
		h.record(event.Event{Kind: event.Rebuilt, Group: id, Peer: s.From})
	}
}
