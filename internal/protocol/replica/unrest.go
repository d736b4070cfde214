package replica

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
)

// An Unrest is what a group has to get through before it is settled, as far as one replica knows. One failure unsettles
// thousands of groups at once, so the host paces their ticks.
type Unrest uint8

// The kinds of unrest, the most urgent first.
const (
	Electing   Unrest = iota // it has no leader, is about to give one up, or has applied no entry of its term
	Replanning               // a change of its plan or span is in the log, or a change of its readers is due
	Unheard                  // either, and no majority of its voters is keeping up with this node
	Settled
)

// FollowsLiveLeader reports whether the replica is in working order, and is led by a node whose heartbeats are on time.
func (r *Replica) FollowsLiveLeader() bool {
	leader := r.election.Leader()
	return r.lead == nil && leader != 0 && r.Status() == Active && r.node.Peers.Contact(leader) == liveness.Fresh
}

// Unrest returns the group's unrest. It changes nothing that Tick would not.
func (r *Replica) Unrest() Unrest {
	down := func(reader plan.Reader) bool { return r.down(reader.Node) }
	unrest := Replanning
	switch {
	case r.election.Leader() == 0 || r.state.Applied.Term < r.Term(),
		r.lead == nil && r.election.CheckLeader(r.follower.inUse()):
		unrest = Electing
	case len(r.tail.reshapes) == 0 && !r.steering.putOff && (r.lead == nil || !slices.ContainsFunc(r.state.Plan.Readers, down)):
		return Settled
	}
	if !r.Newest().VoteQuorum().Met(r.node.Peers.KeepsUp) {
		return Unheard
	}
	return unrest
}
