package replica

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A replica that has been sent a snapshot without history passes older reads to the others. So a replica that can answer
// them stays in the group until a majority's worth of others have fetched those revisions, or they have expired or been
// compacted. No removal then leaves them on fewer disks than a write is.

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

// historyFrom returns where a replica's history starts as far as the leader knows, or zero if it lacks none that is retained.
func (l *Leadership) historyFrom(id plan.NodeID) kv.Revision {
	if f := l.follower(id); f != nil {
		return l.ifRetained(f.LacksBelow)
	}
	return l.lacksBelow()
}

// offersFrom is historyFrom for a replica that might be given up, or be fetched from. One that has kept some history
// below a gap is taken to have it all.
func (l *Leadership) offersFrom(id plan.NodeID) kv.Revision {
	if f := l.follower(id); f != nil && f.KeepsOlder || f == nil && l.keepsOlder() {
		return 0
	}
	return l.historyFrom(id)
}

// HasAllHistory reports whether a follower is caught up, and lacks no revision that is retained.
func (l *Leadership) HasAllHistory(id plan.NodeID) bool {
	return l.follower(id) != nil && l.memberCondition(id).CaughtUp && l.historyFrom(id) == 0
}

// AllHaveFrom returns the revision from which every replica has the history, or zero if none lacks any that is retained.
func (l *Leadership) AllHaveFrom() (from kv.Revision) {
	for _, id := range l.state.Plan.Replicas {
		from = max(from, l.historyFrom(id))
	}
	return from
}

// copiesOf counts those of some replicas that are in working order, and have the history from a revision on. One that is
// leaving counts only as the first in its site, or the two ends of a move would stand in for a copy in another site.
func (l *Leadership) copiesOf(from kv.Revision, among plan.Nodes) int {
	var sites []plan.Site
	for _, staying := range []bool{true, false} {
		for _, id := range among {
			if l.state.Plan.Goal.Replicas.Has(id) != staying || l.historyFrom(id) > from {
				continue
			}
			if c := l.memberCondition(id); (id == l.node.Self || c.Holds()) && (staying || !slices.Contains(sites, c.Site)) {
				sites = append(sites, c.Site)
			}
		}
	}
	return len(sites)
}

// wantedCopies returns how many replicas should have each retained revision: as many as a write waits for.
func (l *Leadership) wantedCopies() int { return l.state.Plan.Goal.Voters.Majority() }

// keepsHistory reports whether a follower may have retained revisions that some replica lacks, and that fewer than so
// many others have. Until it has answered in this term it is taken to have them all.
// One whose disk is full counts too, although the group takes no puts while it stays.
func (l *Leadership) keepsHistory(id plan.NodeID, copies int) bool {
	f := l.follower(id)
	if f == nil {
		return false
	}
	from, replicas := l.offersFrom(id), l.state.Plan.Replicas
	if !slices.ContainsFunc(replicas, func(other plan.NodeID) bool { return other != id && l.historyFrom(other) > from }) {
		return false
	}
	// A node that says it has no replica may only be behind on a split, or be installing a snapshot. So it stays too.
	c, others := l.memberCondition(id), replicas.Without(id)
	if c.Removed {
		return false
	}
	if !c.Alive && !l.affordsDown(from) { // it stays only if it may have the last copy, and then at the cost of the readers
		hasMore := func(other plan.NodeID) bool {
			f := l.follower(other)
			return f != nil && f.Match() > 0 && !l.memberCondition(other).Removed && l.historyFrom(other) < from
		}
		return l.copiesOf(from, others) == 0 && !slices.ContainsFunc(others, hasMore)
	}
	return l.copiesOf(from, others) < copies
}

// KeepsLastCopy reports whether a follower may have retained revisions that no other replica in working order has.
func (l *Leadership) KeepsLastCopy(id plan.NodeID) bool { return l.keepsHistory(id, 1) }

// forgoesReaders reports whether a replica stays for its history although it is down, and the group cannot afford that.
// One more failure could then leave too few replicas to evict a reader, which would stop writes. So there are none.
func (l *Leadership) forgoesReaders() bool {
	p := l.state.Plan
	return slices.ContainsFunc(p.Replicas, func(id plan.NodeID) bool {
		return !p.Goal.Replicas.Has(id) && !l.memberCondition(id).Alive && !l.affordsDown(l.offersFrom(id)) && l.keepsHistory(id, 1)
	})
}

// HastenHistory tells the followers that lack history to fetch it in the foreground, if too few of the replicas that are
// to stay have it. Their answers say when they have, which in an idle group nothing else would. It reports whether this
// replica should hasten too, and whether any should.
func (l *Leadership) HastenHistory() (self, some bool) {
	p := l.state.Plan
	for _, id := range p.Goal.Replicas {
		if !p.Replicas.Has(id) {
			continue
		}
		from := l.historyFrom(id)
		hasMore := func(other plan.NodeID) bool { return other != id && l.offersFrom(other) < from }
		if from == 0 || !slices.ContainsFunc(p.Replicas, hasMore) {
			continue
		}
		staying := slices.DeleteFunc(slices.Clone(p.Replicas), func(id plan.NodeID) bool { return !p.Goal.Replicas.Has(id) })
		if l.copiesOf(0, staying) >= l.wantedCopies() {
			break
		}
		if f := l.follower(id); f != nil {
			f.Hasten()
		}
		self, some = self || id == l.node.Self, true
	}
	return self, some
}

// affordsDown reports whether the replicas that are down and outside the goal cost it nothing. Evicting a reader takes half of
// all the replicas. They must not make that more than it would be without them, or than a write needs anyway.
// Only those that have the history from a revision on are counted, so that any with less go first.
func (l *Leadership) affordsDown(from kv.Revision) bool {
	goal := l.state.Plan.Goal
	with := goal.Replicas
	for _, id := range l.state.Plan.Replicas {
		if !l.memberCondition(id).Alive && l.offersFrom(id) <= from {
			with = with.With(id)
		}
	}
	return with.Half() <= max(goal.Replicas.Half(), goal.Voters.Majority())
}

// holdsSplit reports whether a split must wait for a follower. If that missed it, and were then sent a snapshot of the
// left half, it would drop the right half with a copy of some history that is needed. One that only lags may come to that.
func (l *Leadership) holdsSplit(id plan.NodeID) bool {
	return !l.memberCondition(id).CaughtUp && l.keepsHistory(id, l.wantedCopies())
}

// keepers returns the replicas that stay for their history although the goal has no place for them, or that a split
// waits for.
func (l *Leadership) keepers(splitting bool) (keepers plan.Nodes) {
	for _, id := range l.state.Plan.Replicas {
		if !l.state.Plan.Goal.Replicas.Has(id) && l.keepsHistory(id, l.wantedCopies()) || splitting && l.holdsSplit(id) {
			keepers = append(keepers, id)
		}
	}
	return keepers
}
