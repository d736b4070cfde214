package shard

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/rollback"
)

// This file feeds the checks for an old disk. rollback.Boot has the reasons.

// seekAgainAfter spaces the searches for a key that cannot be found. The router makes one search in a tick, and must have
// most of them left for clients.
const seekAgainAfter = 8 * replica.Soon

// ReplicaSets returns the nodes of each group that the shard has a replica of.
func (sh *Shard) ReplicaSets() (groups []plan.Nodes) {
	for _, rep := range sh.replicas.All() {
		groups = append(groups, rep.state().Plan.Replicas)
	}
	return groups
}

// AccountForKeys takes a step towards DiskTrusted. Every peer must have accepted this boot.
func (sh *Shard) AccountForKeys() {
	unchecked := func(rep *localReplica) bool { return !rep.replica.RollbackCheck().Passed() }
	if len(sh.replicas.Installing()) == 0 && !slices.ContainsFunc(sh.replicas.All(), unchecked) {
		key, missing := sh.boot.Account(sh.view.Self, sh.replicas.Keys(), sh.view.Directory)
		if missing && (key != sh.soughtKey || sh.view.Clock.Since(sh.soughtAt) > seekAgainAfter) {
			sh.soughtKey, sh.soughtAt = key, sh.view.Clock.Now()
			sh.host.Locate(key)
		}
	}
}

// rejoining is how far the replicas have come since a warm restart.
type rejoining struct {
	done          bool
	checkedInFull bool // some replica did not resume
	recorded      bool // those have been told that they may record that they count
}

// Rejoined reports whether every replica has rejoined its group since the node booted, and whether any replica since
// then has not resumed. It must be called at each tick.
func (sh *Shard) Rejoined() (all, checkedInFull bool) {
	r, replicas := &sh.rejoining, sh.replicas.All()
	waits := func(rep *localReplica) bool { return !rep.replica.Rejoined() }
	if !r.done && len(sh.replicas.Installing()) == 0 && !slices.ContainsFunc(replicas, waits) {
		r.done, r.recorded = true, false // one may have slept while its node became sure of its ceilings
		r.checkedInFull = slices.ContainsFunc(replicas, func(rep *localReplica) bool { return !rep.replica.RollbackCheck().Resumed() })
	}
	if !r.recorded && !sh.view.Peers.Inherits() {
		r.recorded = true
		for _, rep := range replicas {
			rep.replica.RecordCounted()
			sh.logs.Stage(rep.replica.Log())
		}
	}
	return r.done, r.checkedInFull
}

// checkFor returns the check for a group that the node lacks, and that starts at a key. It has passed if the node can
// have forgotten nothing of that group.
func (sh *Shard) checkFor(start string) rollback.Check {
	if sh.boot.Had(start) || slices.ContainsFunc(sh.replicas.Overlapping(keys.Point(start)), (*localReplica).passed) {
		return sh.boot.CheckWithin()
	}
	return rollback.NewCheck()
}

func (rep *localReplica) passed() bool { return rep.replica.RollbackCheck().Passed() }

// DiskTrusted reports whether every peer has accepted this boot, and every replica has passed its check.
func (sh *Shard) DiskTrusted() bool { return sh.boot.Trusted() }

// Uncounted is the groups in which a node that has restarted is a voter, and cannot yet stand in for another.
type Uncounted struct {
	Groups int // in which only time is needed
	Stuck  int // in which a node that is down is needed, or an operator
}

// Uncounted looks at every replica.
func (sh *Shard) Uncounted() (u Uncounted) {
	u.Groups = sh.catchingUp()
	if sh.boot.Trusted() {
		return u
	}
	down := func(id plan.NodeID) bool { return sh.view.Peers.Health(id) == liveness.Down }
	for _, rep := range sh.replicas.All() {
		if !rep.replica.UncheckedVoter() {
			continue
		}
		if b := rep.blocker(); !rep.inService() || b.Kind.Stuck() && slices.ContainsFunc(b.Nodes, down) {
			u.Stuck++
		} else {
			u.Groups++
		}
	}
	// A snapshot can skip a split, and the other half then comes by a snapshot of its own.
	for _, gap := range sh.votedAtBoot.Without(sh.replicas.Keys()) {
		for _, d := range sh.view.Directory.Within(gap, 1<<30) {
			if d.Replicas.Has(sh.view.Self) {
				u.Groups++
			}
		}
	}
	return u
}

// catchingUp counts the voters that have yet to catch up, while some leaders may be too old to say so. It leaves out the groups
// that are stuck, which a census finds.
func (sh *Shard) catchingUp() (groups int) {
	if sh.view.Peers.Membership().Active(version.Release4) {
		return 0
	}
	for _, rep := range slices.Clone(sh.replicas.All()) {
		votes := rep.inService() && rep.state().Plan.Votes(sh.view.Self) && !rep.replica.UncheckedVoter()
		if votes && !rep.replica.HasCaughtUp() && !rep.blocker().Kind.Stuck() {
			groups++
			rep.replica.AskLeader()
			rep.drain()
		}
	}
	return groups
}

func (sh *Shard) votedKeys() keys.Set {
	var spans []keys.Span
	for _, rep := range sh.replicas.All() {
		if rep.state().Plan.Votes(sh.view.Self) {
			spans = append(spans, rep.state().Span)
		}
	}
	return keys.NewSet(spans...)
}

// WitnessesAwaited returns the voters whose reports are wanted by a replica's check, by a new leader, or before the
// node may vote in a group that it lacks.
func (sh *Shard) WitnessesAwaited(blocked []Blocked) plan.Nodes {
	awaited := slices.Clone(sh.absent.Awaited())
	for _, b := range blocked {
		if b.Kind == plan.DiskCheck {
			awaited = append(awaited, b.Nodes...)
		}
	}
	return plan.NewNodes(awaited...)
}
