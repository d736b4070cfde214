package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/flow"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A replica has diverged when it applies a comparison of checksums in which it was outvoted. To the rest of
// its group it is then as if it had crashed: it does not lead, read, vote or acknowledge.
//
// Only its applied state is in doubt. Its term, its vote and its log are what it has promised to others, and
// it keeps them all, so that a snapshot can replace the state with no change of voters. Meanwhile it still
// applies what it learns to be stable, since a split or a merge in its tail decides which groups the node
// belongs to. Whatever comes of those has diverged too.

// Diverged reports whether the replica's state differs from the majority's, and must not be used.
func (r *Replica) Diverged() bool { return r.state.Diverged }

func (r *Replica) judgeSelf(c *group.Compare) {
	if r.state.Heeds(c) && c.Judge().Outvoted.Has(r.node.Self) {
		r.state.Diverged = true
	}
}

// rebuildable returns how far, up to an index, a leader may call its log stable without stopping its group for good.
// The snapshot that replaces its state must come from a replica that has applied as much, and a diverged replica
// feeds nobody. So a comparison that outvotes the leader waits until a replica that it does not outvote holds it.
func (r *Replica) rebuildable(upTo uint64) uint64 {
	for _, e := range r.tail.between(r.log.Header().Stable, upTo) {
		c, compares := e.Command.(*group.Compare)
		if !compares {
			continue
		}
		outvoted := c.Judge().Outvoted
		couldSupply := func(f *flow.Follower) bool { return f.Match() >= e.Index && !outvoted.Has(f.ID) }
		if outvoted.Has(r.node.Self) && !slices.ContainsFunc(r.lead.flow.Followers(), couldSupply) {
			return e.Index - 1
		}
	}
	return upTo
}

// withdraw ends a diverged replica's part in the current term. A leader first sends what it has room for.
func (r *Replica) withdraw() {
	if r.lead != nil {
		r.flushFollowers()
		r.StepDown()
	}
	if r.election.Leader() != 0 {
		r.forgetLeader()
	}
}

// tickDiverged keeps the others from waiting for this replica, as a leader, a follower or a reader. The
// messages follow any entries that it sent as leader down the same lane.
func (r *Replica) tickDiverged() {
	r.withdraw()
	me, reads := r.state.Plan.Reader(r.node.Self)
	if reads {
		r.out.Released = me.Since
	}
	for _, id := range r.Newest().Replicas.Without(r.node.Self) {
		if r.node.Peers.Health(id) == liveness.Down {
			continue
		}
		r.out.Send(id, wire.Log, r.notice(false))
		r.out.Send(id, wire.Log, &wire.Missing{Group: r.state.ID})
		if reads {
			r.out.Send(id, wire.Log, &wire.Release{Group: r.state.ID, Since: me.Since, Done: true})
		}
	}
}

// HurryApply has a replica apply all that it knows to be stable, for the sake of a diverged one that wants
// a snapshot. A candidate would otherwise put that off until an election that may need the other's vote.
func (r *Replica) HurryApply() {
	r.following.wantedUpTo = r.log.Header().Stable
	r.out.Wake = true
}

// receiveDiverged answers as a node with no replica would, except that it never votes, and that it
// tells a voter which has restarted where its log ends.
func (r *Replica) receiveDiverged(from plan.NodeID, message wire.ToGroup) {
	missing := false
	switch m := message.(type) {
	case *wire.LogQuery:
		r.answerLogQuery(from, m)
	case *wire.Notice:
		r.learn(m.Committed, m.Stable)
		missing = m.Ask
	case *wire.Raft:
		missing = raftpb.MessageType(m.Type) == raftpb.MsgApp
	}
	if missing {
		r.out.Send(from, wire.Control, &wire.Missing{Group: r.state.ID})
	}
}
