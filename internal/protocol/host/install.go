package host

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/reconfig"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/rollback"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/snapshot"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// An installer makes room in the replica set for snapshots.
type installer struct {
	host     *Host
	underWay map[plan.GroupID]installation
}

type installation struct {
	*reconfig.Installation
	check    rollback.Check // that of the replica which it replaces, if any
	rebuilds bool           // it replaces a diverged replica
}

// Wants implements snapshot.Installer.
func (in *installer) Wants(s snapshot.Snapshot) bool {
	h := in.host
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

// KeepHistory implements snapshot.Installer. The replica that is replaced may hold the last copy of that history.
func (in *installer) KeepHistory(s snapshot.Snapshot, importer *mvcc.Importer, promised int64) int64 {
	rep, space := in.host.replicas.Get(s.State.ID), in.host.node.Peers.Space()
	if rep == nil || space.Total != 0 && rep.usage().TotalBytes+promised > space.Free/2 {
		return 0
	}
	gcThreshold := s.State.GCThreshold
	kept, some := s.State.InheritHistory(rep.state(), rep.host.retains)
	if !some {
		return 0
	}
	importer.Keep(kept.From, kept.To, gcThreshold)
	return rep.usage().TotalBytes
}

// Vacate implements snapshot.Installer.
func (in *installer) Vacate(s snapshot.Snapshot) (mvcc.Change, bool) {
	h := in.host
	planned, displaced := h.replicas.Prepare(s.State)
	if in.busy(planned.Change.Clear) {
		return mvcc.Change{}, false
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
	in.underWay[s.State.ID] = i
	return planned.Change, true
}

// busy reports whether any of the keys are being swept, dropped or replaced.
func (in *installer) busy(set keys.Set) bool {
	return set.Touches(in.host.upkeep.gc.sweeping) || in.host.replicas.Busy(set)
}

// Installed implements snapshot.Installer.
func (in *installer) Installed(s snapshot.Snapshot) {
	h, id, applied := in.host, s.State.ID, s.State.Applied
	i := in.underWay[id]
	delete(in.underWay, id)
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
	rep.size.written += s.Bytes // until it is measured, or it would seem to cost nothing to pass on
	rep.replica.Acknowledge(s.Leader, s.Term, applied)
	rep.drain()
	h.record(event.Event{Kind: event.SnapshotInstalled, Group: id, Peer: s.From, Details: []any{"bytes", s.Bytes}})
	if i.rebuilds {
		h.record(event.Event{Kind: event.Rebuilt, Group: id, Peer: s.From})
	}
}
