package replica

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file is the steering of splits and merges.
//
// A split is one entry. A merge takes two groups' logs: the right group freezes, and the left one then logs either a
// Merge or a Decline. Only after a Decline does the right group thaw.

// Split has a leader start a new group at key. It reports whether the change was accepted.
func (s *Steering) Split(key string) bool {
	if !s.lead.accepting() || !s.canSplitAt(key) || len(s.splits) >= maxPendingSplits {
		return false
	}
	if i, found := slices.BinarySearch(s.splits, key); !found {
		s.splits = slices.Insert(s.splits, i, key)
	}
	s.due, s.out.Wake = true, true
	return true
}

func (s *Steering) canSplitAt(key string) bool {
	span := s.state.Span
	return key > span.Start && span.Contains(key) && keys.MayStartGroup(key)
}

// split proposes the last of the pending splits, so that the others stay with this group. It reports whether it did.
func (s *Steering) split() bool {
	s.splits = slices.DeleteFunc(s.splits, func(key string) bool { return !s.canSplitAt(key) })
	// A replica that missed the split would lose the right half's history to a snapshot of the left.
	if len(s.splits) == 0 || s.lead.flow.ShortOfHistory() {
		return false
	}
	// IDs are random, so that no split needs anything central. They stay below 2^53 for JSON's sake.
	id := plan.FirstGroup + 1 + plan.GroupID(s.rand.Uint64N(1<<48))
	// The new group closes nothing until this entry is stable, and then its own Lead committed.
	closed := s.lead.closer.present() + clock.Revisions(s.lead.latency+majorityRTT(s.node, s.state.Plan, s.node.Self))
	s.reshape(&group.Split{Key: s.splits[len(s.splits)-1], Right: id, FirstLeader: s.node.Self, Closed: closed})
	return true
}

// Freeze has a leader stop the group, to be merged into its left neighbour. It reports whether that was proposed.
func (s *Steering) Freeze() bool {
	lagging := func(id plan.NodeID) bool { return !s.condition(id).CaughtUp || s.node.Peers.Disk(id).StillSlow }
	hasLeft := s.state.Span.Start > keys.Users.Start
	if !hasLeft || s.disputed() {
		return false
	}
	s.await(s.state.Plan.Replicas) // each must catch up, and then get the freeze in time
	if !s.idle() || slices.ContainsFunc(s.state.Plan.Replicas, lagging) || !s.pauses.mayPause(s.node, s.around) {
		return false
	}
	s.reshape(&group.Freeze{})
	return true
}

// disputed reports whether the group's keys wait for a dispute, as a neighbour's would if the two were merged.
func (s *Steering) disputed() bool { return len(s.state.Comparison.Disputed) > 0 }

// idle reports whether a leader has done all that it can towards its goal, and has the goal's replicas.
// A role that the goal gives to a quarantined node may stay unfilled for many seconds.
func (s *Steering) idle() bool {
	p := s.state.Plan
	return !s.busy() && len(p.Outgoing) == 0 && slices.Equal(p.Replicas, p.Goal.Replicas) &&
		plan.Next(p, s.node.Self, s.need(), s.condition) == plan.Step{}
}

// FreezesIn returns the epoch in which the group is frozen, or is about to be, or else zero.
func (s *Steering) FreezesIn() plan.Epoch {
	if s.state.Frozen() {
		return s.state.Plan.Epoch
	}
	if len(s.tail.reshapes) > 0 {
		if _, next := s.tail.reshapes[0].Command.(*group.Freeze); next {
			return s.state.Plan.Epoch + 1
		}
	}
	return 0
}

// Stopped reports whether an entry proposed now would find the group frozen.
func (s *Steering) Stopped() bool { return s.state.Frozen() && !reshaping[*group.Thaw](&s.tail) }

// Thaw restarts a group whose merge, as frozen in an epoch, has been declined. It reports whether that was proposed.
func (s *Steering) Thaw(frozenIn plan.Epoch) bool {
	if !s.canReshape() || !s.state.Frozen() || s.state.Plan.Epoch != frozenIn {
		return false
	}
	s.reshape(&group.Thaw{})
	return true
}

// Absorb has a leader merge its frozen right neighbour, or else decline it. It merges only one that has the same
// replicas, each with the freeze. It reports whether the neighbour has been declined, which is then a lasting fact.
func (s *Steering) Absorb(offer *wire.Absorb) (declined bool) {
	left, right := s.state, offer.Right
	switch {
	case left.Right != right.Group:
	case left.Declined >= right.Epoch:
		return true
	case !s.lead.accepting() || left.Frozen() || reshaping[*group.Merge](&s.tail) || reshaping[*group.Decline](&s.tail):
	case offer.FrozenAt.Index == 0 || !slices.Equal(left.Plan.Replicas, right.Replicas) || !s.lead.established() ||
		s.disputed() || !s.node.Need(right.Span).KeptBy(offer.Voters, left.Plan.Voters, s.lead.memberCondition) ||
		s.node.Peers.Membership().Bars(right.Span, slices.Concat(right.Replicas, s.Goal().Replicas)) || s.mergeCostsHistory(offer):
		// The neighbour is stopped until it hears, so this does not wait for other changes to be applied.
		s.reshape(&group.Decline{Right: right.Group, Epoch: right.Epoch})
	case s.canReshape():
		s.reshape(&group.Merge{Right: right.Group, FrozenAt: offer.FrozenAt, Closed: offer.Closed})
	}
	return false
}
