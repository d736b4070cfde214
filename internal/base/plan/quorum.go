package plan

import (
	"cmp"
	"maps"
	"slices"
)

// A QuorumRule says who must answer: any Size of its members. All quorum arithmetic is in this file.
type QuorumRule struct {
	members Nodes
	size    int
}

// MajorityOf returns the quorum of which any two instances have a node in common. That of no nodes is never met.
func MajorityOf(members Nodes) QuorumRule { return QuorumRule{members, len(members)/2 + 1} }

// Blocking returns the smallest quorum that has a node in common with every instance of q.
func (q QuorumRule) Blocking() QuorumRule { return QuorumRule{q.members, len(q.members) - q.size + 1} }

// Size returns how many members must answer.
func (q QuorumRule) Size() int { return q.size }

// Surplus returns how many more members count than must. It is negative if too few do.
func (q QuorumRule) Surplus(counts func(NodeID) bool) int {
	surplus := -q.size
	for _, id := range q.members {
		if counts(id) {
			surplus++
		}
	}
	return surplus
}

// Met reports whether enough members count.
func (q QuorumRule) Met(counts func(NodeID) bool) bool { return q.Surplus(counts) >= 0 }

// Soonest returns the least bound that the values of a quorum are within, such as the time by which one has answered.
// value reports false for a member that has none. If too few have one, the result is zero.
func Soonest[T cmp.Ordered](q QuorumRule, value func(NodeID) (T, bool)) T {
	return nth(q, value, cmp.Compare[T])
}

// Reached returns the greatest value that a quorum has reached, such as a commit index. It is otherwise like Soonest.
func Reached[T cmp.Ordered](q QuorumRule, value func(NodeID) (T, bool)) T {
	return nth(q, value, func(a, b T) int { return cmp.Compare(b, a) })
}

// nth returns the value that completes a quorum, when the members' values are taken in some order.
func nth[T any](q QuorumRule, value func(NodeID) (T, bool), order func(a, b T) int) (last T) {
	values := make([]T, 0, 16) // on the stack
	for _, id := range q.members {
		if v, ok := value(id); ok {
			values = append(values, v)
		}
	}
	if q.size == 0 || len(values) < q.size {
		return last
	}
	slices.SortFunc(values, order)
	return values[q.size-1]
}

// VoteQuorum returns the voters that commit an entry, elect a leader, answer a quorum read or grant a ceiling.
// While the voters are changing the outgoing ones must agree too: see Quorate.
func (p *Plan) VoteQuorum() QuorumRule { return MajorityOf(p.Voters) }

// LeaseQuorum returns the replicas that grant a reader its lease.
func (p *Plan) LeaseQuorum() QuorumRule { return MajorityOf(p.Replicas) }

// EvictionQuorum returns the replicas that can end a reader's lease.
func (p *Plan) EvictionQuorum() QuorumRule { return p.LeaseQuorum().Blocking() }

// Quorate reports whether the nodes that count are a quorum of the voters, and of the outgoing voters if there are any.
func (p *Plan) Quorate(counts func(NodeID) bool) bool {
	return p.VoteQuorum().Met(counts) && (len(p.Outgoing) == 0 || MajorityOf(p.Outgoing).Met(counts))
}

// Works reports whether the group can commit writes with only the live replicas. They must be quorate, and able to
// end a reader's lease.
func (p *Plan) Works(live Nodes) bool { return p.Quorate(live.Has) && p.EvictionQuorum().Met(live.Has) }

// Slack returns how many of some voters a check for old disks can do without. Those, and all the voters of up to half of
// the sites, are no majority. It is zero unless there are several sites, each with several voters.
func Slack(voters Nodes, siteOf func(NodeID) Site) int {
	votes := slices.Sorted(maps.Values(bySite(voters, func(id NodeID) Condition { return Condition{Site: siteOf(id)} })))
	if len(votes) < 2 {
		return 0
	}
	slack := MajorityOf(voters).Size() - 1
	for _, n := range votes[len(votes)-len(votes)/2:] {
		slack -= n
	}
	return max(slack, 0)
}
