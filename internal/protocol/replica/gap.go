package replica

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file keeps a replica that lacks retained history (see group.State.Whole) from counting as a voter. Safety rests
// on mayLog alone. A leader avoids proposing what that would refuse, by what its followers last told it (flow/gap.go).

// HasGap reports whether the replica lacks some retained history, or will once it has applied its log.
func (c *consensus) HasGap() bool { return c.hasGapAt(math.MaxUint64) }

// hasGapAt is HasGap for the log up to an index.
func (c *consensus) hasGapAt(index uint64) bool {
	return !c.state.Whole() || slices.ContainsFunc(c.tail.reshapes, func(e *Entry) bool {
		merge, merges := e.Command.(*group.Merge)
		return merges && e.Index <= index && c.around.HasGap(merge.Right)
	})
}

// mayLog reports whether this replica may take the merges and changes of voters that an append brings. If not, it
// catches up by snapshot instead.
//
// A node that has lost the other party to a merge, to a snapshot or by being removed for a while, could never apply that
// merge. And no entry may make a voter of a replica with a gap, or give a voter one.
func (c *consensus) mayLog(m *wire.Raft) bool {
	self := c.node.Self
	votes, gap := c.planAfter(m.Index).Votes(self), c.hasGapAt(m.Index)
	for _, e := range m.Entries {
		if e.GetIndex() <= c.state.Applied.Index || e.GetType() == raftpb.EntryNormal && !group.IsMerge(e.Data) {
			continue
		}
		content, _ := decode(e) // one that fails stops the node when it reaches the tail
		switch command := content.Command.(type) {
		case *group.Merge:
			rightGap := c.around.HasGap(command.Right)
			if !c.around.CanSurrender(command) || votes && rightGap {
				return false
			}
			gap = gap || rightGap
		case *group.Replan:
			if promoted := !votes && command.Plan.Votes(self); promoted && gap {
				return false
			}
			votes = command.Plan.Votes(self)
		}
	}
	return true
}

// Gaps returns the replicas that lack retained history, as far as the leader has heard in its term.
func (l *Leadership) Gaps() plan.Nodes {
	return slices.DeleteFunc(slices.Clone(l.state.Plan.Replicas), func(id plan.NodeID) bool { return !l.HasGap(id) })
}

// HasGap reports whether a replica is among Gaps.
func (l *Leadership) HasGap(id plan.NodeID) bool { return l != nil && l.flow.HasGap(id) }

// MayBeLean reports whether a follower may be sent a snapshot without the retained history.
func (l *Leadership) MayBeLean(id plan.NodeID) bool {
	f := l.follower(id)
	if f == nil || f.MustBeWhole() || l.flow.ShortOfHistory() {
		return false
	}
	// A learner that is soon to vote would only need a second snapshot: it is replacing a voter, or the group has too few.
	p, site := l.state.Plan, l.memberCondition(id).Site
	replaces := func(voter plan.NodeID) bool { return l.memberCondition(voter).Site == site }
	return !slices.ContainsFunc(p.Voters, replaces) && l.node.Need(l.state.Span).MetBy(p.Voters, l.memberCondition)
}

// MakeWhole has those of some followers that have gaps sent full snapshots. It returns all among them that have gaps.
func (l *Leadership) MakeWhole(nodes plan.Nodes) plan.Nodes {
	gaps := slices.DeleteFunc(l.Gaps(), func(id plan.NodeID) bool { return !nodes.Has(id) })
	for _, id := range gaps {
		if f := l.follower(id); f != nil {
			f.MakeWhole()
			l.out.Wake = true
		}
	}
	return gaps
}

// awaitedGaps returns the replicas with gaps that vote, or that a change is waiting for.
func (l *Leadership) awaitedGaps() (nodes plan.Nodes) {
	for _, id := range l.state.Plan.Replicas {
		if l.HasGap(id) && (id == l.node.Self || l.follower(id).MustBeWhole()) {
			nodes = append(nodes, id)
		}
	}
	return nodes
}

// unfitToLead reports whether a replica has a gap, and a voter that keeps up has none. No snapshot can replace a leader.
func (l *Leadership) unfitToLead(id plan.NodeID) bool {
	return l.HasGap(id) && slices.ContainsFunc(l.state.Plan.Voters, func(voter plan.NodeID) bool {
		return !l.HasGap(voter) && l.memberCondition(voter).CaughtUp
	})
}

// mergeCostsHistory reports whether a merge would leave a voter without retained history of either half.
func (s *Steering) mergeCostsHistory(offer *wire.Absorb) bool {
	votes := func(id plan.NodeID) bool { return s.state.Plan.Votes(id) || s.Newest().Votes(id) }
	return s.state.LacksForfeited() || slices.ContainsFunc(slices.Concat(offer.Gaps, s.lead.Gaps()), votes)
}
