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

// lacksBelow returns where the history on this replica's disk starts, if older revisions are retained.
func (h *history) lacksBelow() kv.Revision {
	return h.ifRetained(h.node.DurableFrom(h.state.Span, h.state.GCThreshold))
}

// keepsOlder reports whether this replica has retained revisions from before that: below a gap in its history, or one
// that it has only just filled.
func (h *history) keepsOlder() bool {
	kept := h.state.Kept
	return len(kept) > 0 && h.ifRetained(kept[len(kept)-1].To+1) != 0 || h.lacksBelow() > h.state.GCThreshold
}

// keepsHistory reports whether a follower may have retained revisions that every other replica in working order
// lacks. Until it has answered in this term it is taken to have them all, and so is one that has kept some below a gap.
// One whose disk is full counts too, although the group takes no puts while it stays.
func (l *Leadership) keepsHistory(id plan.NodeID) bool {
	own, f := l.lacksBelow(), l.follower(id)
	if own == 0 || f == nil {
		return false
	}
	// A node that says it has no replica may only be behind on a split, or be installing a snapshot. So it stays until
	// it has one, unless that would take the keys to a barred site.
	if f.Declined() && l.node.Peers.Membership().Bars(l.state.Span, plan.Nodes{id}) {
		return false
	}
	if c := l.memberCondition(id); c.Removed || !c.Alive && !l.affordsDown() {
		return false
	}
	from := l.ifRetained(f.LacksBelow)
	if f.KeepsOlder {
		from = 0
	}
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

// holdsSplit reports whether a split must wait for a follower. If that missed it, and were then sent a snapshot of the
// left half, it would drop the right half with the last copy of some history.
func (l *Leadership) holdsSplit(id plan.NodeID) bool {
	return l.keepsHistory(id) && !l.memberCondition(id).CaughtUp
}

// keepers returns the replicas that stay for their history although the goal has no place for them, or that a split
// waits for.
func (l *Leadership) keepers(splitting bool) (keepers plan.Nodes) {
	for _, id := range l.state.Plan.Replicas {
		if !l.state.Plan.Goal.Replicas.Has(id) && l.keepsHistory(id) || splitting && l.holdsSplit(id) {
			keepers = append(keepers, id)
		}
	}
	return keepers
}
