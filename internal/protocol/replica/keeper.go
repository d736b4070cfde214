package replica

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/flow"
)

// A replica that has been sent a snapshot without history passes older reads to the others. So the last one that can
// answer them stays in the group, until the leader has fetched those revisions, or they have expired or been compacted.

// ifRetained returns a replica's GC threshold if reads just below it are still promised an answer, and otherwise zero.
func (h *history) ifRetained(gcThreshold kv.Revision) kv.Revision {
	if gcThreshold > h.state.Compacted && h.node.Retains(gcThreshold-1) {
		return gcThreshold
	}
	return 0
}

// keepsHistory reports whether a follower may have retained revisions that every other replica in working order
// lacks. Until it has answered in this term it is taken to have them all. One whose disk is full counts too, although
// the group takes no puts while it stays.
func (l *Leadership) keepsHistory(id plan.NodeID) bool {
	own, f := l.ifRetained(l.state.GCThreshold), l.follower(id)
	if own == 0 || f == nil || f.Declined() {
		return false
	}
	if c := l.memberCondition(id); c.Removed || !c.Alive && !l.affordsDown() {
		return false
	}
	from := l.ifRetained(f.LacksBelow)
	return from < own && !slices.ContainsFunc(l.flow.Followers(), func(other *flow.Follower) bool {
		return other != f && l.state.Plan.Replicas.Has(other.ID) && l.memberCondition(other.ID).Holds() &&
			l.ifRetained(other.LacksBelow) <= from
	})
}

// affordsDown reports whether the replicas that are down and outside the goal may stay. Evicting a reader takes half of
// all the replicas. They must not make that more than it would be without them, or than a write needs anyway.
func (l *Leadership) affordsDown() bool {
	goal := l.state.Plan.Goal
	with := goal.Replicas
	for _, id := range l.state.Plan.Replicas {
		if !l.memberCondition(id).Alive {
			with = with.With(id)
		}
	}
	return with.Half() <= max(goal.Replicas.Half(), goal.Voters.Majority())
}

// keepers returns the replicas that the goal has no place for, and that stay for their history.
func (l *Leadership) keepers() (keepers plan.Nodes) {
	for _, id := range l.state.Plan.Replicas {
		if !l.state.Plan.Goal.Replicas.Has(id) && l.keepsHistory(id) {
			keepers = append(keepers, id)
		}
	}
	return keepers
}
