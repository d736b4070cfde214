package replica

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/rollback"
)

// This file is a leader's side of the rule for changes of voters and replicas, which is in package plan.

// standing is the part of a node's condition that the rule goes by. It changes nothing.
func (r *Replica) standing(id plan.NodeID) plan.Condition {
	peers := r.node.Peers
	c := plan.Condition{Site: peers.Membership().SiteOf(id), Removed: peers.Membership().Removed(id)}
	c.Alive = peers.Health(id).Alive() && peers.Health(id) != liveness.Leaving && !c.Removed
	_, keepsUp := r.Lag(id)
	f := r.follower(id)
	c.CaughtUp = c.Alive && keepsUp
	c.Lagging = c.Alive && !keepsUp && f != nil && f.HasData()
	return c
}

// checkRule stops a leader that is about to propose a plan which breaks the rule.
func (r *Replica) checkRule(next *plan.Plan) {
	if need := r.node.Need(r.state.Span); !need.Permits(r.state.Plan, next, r.standing) {
		invariant.Failf("group %d, which needs %+v, may not go from %+v to %+v", r.state.ID, need, *r.state.Plan, *next)
	}
}

// Live returns the replicas that this leader can count on for the group's data, itself included. One that
// is still asking about its own disk acknowledges nothing, whatever it did before it restarted.
func (r *Replica) Live() plan.Nodes {
	return slices.DeleteFunc(slices.Clone(r.state.Plan.Replicas), func(id plan.NodeID) bool {
		var queriedAt clock.Instant
		if r.follower(id) != nil {
			queriedAt = r.lead.notesOn(id).queriedAt
		}
		return queriedAt != 0 && r.node.Clock.Since(queriedAt) < 2*rollback.AskEvery || !r.standing(id).Holds()
	})
}

// awaited names the goal's replicas that have yet to catch up. If even they would be too few, it also
// names the sites that the policy permits and the goal lacks, since their nodes must be down.
func (r *Replica) awaited(kind plan.BlockerKind) plan.Blocker {
	b, goal, known := plan.Blocker{Kind: kind}, r.state.Plan.Goal, r.node.Peers.Membership()
	for _, id := range goal.Replicas {
		if c := r.standing(id); !c.CaughtUp && !c.Removed {
			b.Nodes = append(b.Nodes, id)
		}
	}
	if r.node.Need(r.state.Span).MetBy(goal.Replicas, r.standing) {
		return b
	}
	policy := known.Policies.For(r.state.Span.Start)
	b.Sites = slices.DeleteFunc(known.Sites(), func(site plan.Site) bool {
		return !policy.Permits(site) || slices.ContainsFunc(known.In(site), goal.Replicas.Has)
	})
	return b
}
