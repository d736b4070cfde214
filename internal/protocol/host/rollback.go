package host

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/rollback"
)

// This file feeds the checks for an old disk. rollback.Boot has the reasons.

// seekAgainAfter spaces the searches for a key that cannot be found. The router makes one search in a tick, and must have
// most of them left for clients.
const seekAgainAfter = 8 * TickInterval

// checkDisk ends the node's rollback check, and then the checks of new replicas, once enough peers have been heard.
func (h *Host) checkDisk() {
	peers := h.node.Peers
	if !peers.Rollback.Passed() {
		var groups []plan.Nodes
		for _, rep := range h.replicas.All() {
			groups = append(groups, rep.state().Plan.Replicas)
		}
		peers.CheckRollback(rollback.Quorate(groups, peers.Linked(), peers.Confirmed))
	}
	if h.boot.Trusted() || !peers.Rollback.Passed() || len(peers.Unconfirmed()) > 0 {
		return
	}
	h.node.Leases.RefusalsRecovered()
	unchecked := func(rep *localReplica) bool { return !rep.replica.RollbackCheck().Passed() }
	if len(h.replicas.Installing()) == 0 && !slices.ContainsFunc(h.replicas.All(), unchecked) {
		key, missing := h.boot.Account(h.node.Self, h.replicas.Keys(), &h.router.Directory)
		if missing && (key != h.soughtKey || h.node.Clock.Since(h.soughtAt) > seekAgainAfter) {
			h.soughtKey, h.soughtAt = key, h.node.Clock.Now()
			h.router.Locate(key)
		}
	}
}

// trustedToVote reports whether the node can have forgotten nothing of a group that it lacks, and that starts at a key.
func (h *Host) trustedToVote(start string) bool {
	passed := func(rep *localReplica) bool { return rep.replica.RollbackCheck().Passed() }
	return h.boot.Trusted() && (h.boot.Had(start) || slices.ContainsFunc(h.replicas.Overlapping(keys.Point(start)), passed))
}

// DiskTrusted reports whether every peer has accepted this boot, and every replica has passed its check.
func (h *Host) DiskTrusted() bool { return h.boot.Trusted() }

// Uncounted is the groups in which a node that has restarted is a voter, and cannot yet stand in for another.
type Uncounted struct {
	Groups    int  // in which only time is needed
	Stuck     int  // in which a node that is down is needed, or an operator
	Receiving bool // a snapshot is on its way in
}

// Uncounted looks at every replica.
func (h *Host) Uncounted() (u Uncounted) {
	if h.boot.Trusted() {
		return u
	}
	down := func(id plan.NodeID) bool { return h.node.Peers.Health(id) == liveness.Down }
	for _, rep := range h.replicas.All() {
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
	for _, gap := range h.votedAtBoot.Without(h.replicas.Keys()) {
		for _, d := range h.Directory(gap) {
			if d.Replicas.Has(h.node.Self) {
				u.Groups++
			}
		}
	}
	u.Receiving = len(h.installer.receiver.Spans()) > 0
	return u
}

func (h *Host) votedKeys() keys.Set {
	var spans []keys.Span
	for _, rep := range h.replicas.All() {
		if rep.state().Plan.Votes(h.node.Self) {
			spans = append(spans, rep.state().Span)
		}
	}
	return keys.NewSet(spans...)
}

// ExcuseEmpty tells the host that a member's machine is running without a usable disk. That may only be unmounted, so
// the member is excused only from the rollback checks that are sound without it, and only until it is heard from.
func (h *Host) ExcuseEmpty(id plan.NodeID) { h.node.Peers.Rollback.NoteEmpty(id) }

// ExcuseOld tells the host that a member's disk has been found old. No rollback check waits for it to report. It could
// not be removed from the membership otherwise, since that needs every group to be up.
func (h *Host) ExcuseOld(id plan.NodeID) { h.node.Peers.Rollback.NoteOld(id) }

// witnessesAwaited returns the voters whose reports are wanted by a replica's check, by a new leader, or before the
// node may vote in a group that it lacks.
func (h *Host) witnessesAwaited(blocked []Blocked) plan.Nodes {
	awaited := slices.Clone(h.absent.Awaited())
	for _, b := range blocked {
		if b.Kind == plan.DiskCheck {
			awaited = append(awaited, b.Nodes...)
		}
	}
	return plan.NewNodes(awaited...)
}
