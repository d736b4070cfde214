package host

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/rollback"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/snapshot"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// An installer makes room in the replica set for snapshots. No two replicas on a node may overlap, and no
// replica that somebody counts on may be thrown away.
type installer struct {
	host     *Host
	underWay []installation
}

type installation struct {
	group plan.GroupID
	// rights are the right neighbours of the snapshot, and of the replicas that it replaces: a crash
	// would bring those back, perhaps with a merge in their logs that they have acknowledged.
	rights   []plan.GroupID
	change   mvcc.Change
	check    rollback.Check // that of the replica which it replaces, if any
	rebuilds bool           // it replaces a diverged replica
}

// awaits reports whether a replica that is out of the replica set for an installation may go on to merge c.
func (in *installer) awaits(rep *localReplica) bool {
	return slices.ContainsFunc(in.underWay, func(i installation) bool { return slices.Contains(i.rights, rep.state().ID) })
}

// displaced returns the replicas that a snapshot would replace, or false if one is in its way.
func (in *installer) displaced(s snapshot.Snapshot) ([]*localReplica, bool) {
	replicas := in.host.replicas
	displaced := replicas.overlapping(s.State.Span)
	for _, rep := range displaced {
		old := rep.state()
		if old.ID == s.State.ID {
			continue
		}
		// Another group can be replaced only if it has been merged away, which shows in its first
		// key having passed to a later epoch. Otherwise it has yet to apply a split.
		merged := s.State.Span.Contains(old.Span.Start) && s.State.Plan.Epoch > old.Plan.Epoch
		if left := replicas.leftOf(rep); !merged || in.awaits(rep) || (left != nil && !slices.Contains(displaced, left)) {
			in.host.router.Locate(old.Span.Start) // or it has been removed, and has not heard
			return nil, false
		}
	}
	return displaced, true
}

// Wants implements snapshot.Installer.
func (in *installer) Wants(s snapshot.Snapshot) bool {
	h, state := in.host, s.State
	h.router.Directory.Learn(state.Descriptor()) // a replica in its way may be waiting to hear of just these keys
	if !state.Plan.Replicas.Has(h.node.Self) || state.Plan.Epoch <= h.node.Logs.Header(state.ID).Removed {
		return false
	}
	if group.Era(state.Applied.Term) < group.Era(h.node.Logs.Header(state.ID).Term) {
		return false // it is from before a recovery
	}
	rep := h.replicas.byID[state.ID]
	rebuilds := rep != nil && rep.state().Diverged
	if rebuilds && !rep.mayRebuildFrom(state) {
		return false
	}
	if rep != nil {
		log := rep.replica.Log()
		if !rebuilds && (log.At(state.Applied.Index) == state.Applied || log.Header().Commit >= state.Applied.Index) {
			rep.replica.Acknowledge(s.Leader, s.Term, state.Applied)
			rep.drain()
			return false
		}
		if !rebuilds && log.Last() == group.Birth && !rep.declinedSnapshot {
			// The leader was told that there was no replica here, and since then a split has made one, with all
			// the data. The log will usually do. If not, the leader offers again.
			rep.declinedSnapshot = true
			rep.replica.Acknowledge(s.Leader, s.Term, group.Birth)
			rep.drain()
			return false
		}
		if split := state.SplitAt; split.Index > rep.state().Applied.Index && log.At(split.Index) == split {
			// This replica may be one of the majority that holds the keys which the split took away.
			rep.replica.Learn(split)
			rep.drain()
			return false
		}
	}
	displaced, fits := in.displaced(s)
	return fits && !slices.ContainsFunc(displaced, func(rep *localReplica) bool { return rep.owesSplit(state.Span) })
}

// Vacate implements snapshot.Installer.
func (in *installer) Vacate(s snapshot.Snapshot) (mvcc.Change, bool) {
	h := in.host
	displaced, _ := in.displaced(s)
	change := mvcc.Change{States: map[plan.GroupID][]byte{s.State.ID: codec.Marshal(s.State)}}
	spans, rights := []keys.Span{s.State.Span}, []plan.GroupID{s.State.Right}
	check := h.newRollbackCheck()
	for _, rep := range displaced {
		spans, rights = append(spans, rep.state().Span), append(rights, rep.state().Right)
		if id := rep.state().ID; id != s.State.ID {
			change.Forget = append(change.Forget, id)
		} else {
			check = rep.replica.RollbackCheck()
		}
	}
	cleared := keys.NewSet(spans...)
	change.Clear = cleared
	if in.busy(cleared) {
		return mvcc.Change{}, false
	}
	// Should the node die before the snapshot is in, these replicas must come back as they were.
	h.save(mvcc.Change{}, displaced...)
	for _, rep := range displaced {
		h.removeReplica(rep)
	}
	for _, rep := range displaced {
		rep.handler.Close()
	}
	rebuilds := slices.ContainsFunc(displaced, func(rep *localReplica) bool { return rep.state().Diverged })
	in.underWay = append(in.underWay, installation{s.State.ID, rights, change, check, rebuilds})
	return change, true
}

// busy reports whether any of the keys are being swept, dropped or replaced.
func (in *installer) busy(set keys.Set) bool {
	h := in.host
	clashes := func(other installation) bool { return set.Overlaps(other.change.Clear) }
	return set.Touches(h.upkeep.gc.sweeping) || slices.ContainsFunc(h.discarding, set.Touches) ||
		slices.ContainsFunc(in.underWay, clashes)
}

// Installed implements snapshot.Installer.
func (in *installer) Installed(s snapshot.Snapshot) {
	h := in.host
	i := slices.IndexFunc(in.underWay, func(other installation) bool { return other.group == s.State.ID })
	for _, id := range in.underWay[i].change.Forget {
		h.node.Logs.Close(id, s.State.Plan.Epoch)
	}
	check, rebuilt := in.underWay[i].check, in.underWay[i].rebuilds
	in.underWay = slices.Delete(in.underWay, i, i+1)
	h.early.take(s.State.ID) // they were answered, and their answers are out of date
	applied := s.State.Applied
	rep, err := h.open(s.State, 0, check)
	if err != nil {
		h.fail(err)
		return
	}
	rep.size.written += s.Bytes // until it is measured, or it would seem to cost nothing to pass on
	rep.replica.Acknowledge(s.Leader, s.Term, applied)
	rep.drain()
	if rebuilt {
		h.node.Logger.Info("rebuilt a replica that differed, and it serves again", "group", s.State.ID,
			"from", h.node.Peers.Membership().Names(plan.Nodes{s.From}))
	}
	h.heartbeater.counts.Snapshots++
	h.node.Logger.Debug("installed a snapshot", "group", s.State.ID, "index", applied.Index, "from", s.From)
}
