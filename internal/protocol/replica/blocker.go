package replica

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// Blocker returns what this replica is waiting for, if anything. It changes nothing, and it is cheap
// while all is well, since it is asked of every replica several times a second.
func (r *Replica) Blocker() plan.Blocker {
	p, l, status := r.state.Plan, r.lead, r.Status()
	// A group that is down may never apply its last change of voters, and a replica that has restarted may have missed it.
	votes := r.check.Latest(r.known())
	switch {
	case status == Sealed:
		return plan.Blocker{Kind: plan.Recovery}
	case status == Diverged:
		return plan.Blocker{Kind: plan.Rebuild}
	case r.lacksMajority(votes.Voters) || r.lacksMajority(votes.Outgoing):
		return plan.Blocker{Kind: plan.NoMajority, Nodes: r.downAmong(slices.Concat(votes.Voters, votes.Outgoing))}
	case r.check.Asking() || status == Checking && r.Leader() == 0:
		return r.unchecked()
	case r.lacksCheckedMajority(votes.Voters) || r.lacksCheckedMajority(votes.Outgoing):
		return plan.Blocker{Kind: plan.DiskCheck, Nodes: r.silentWitnesses(slices.Concat(votes.Voters, votes.Outgoing))}
	case r.lacksMajorityWithoutAway():
		return plan.Blocker{Kind: plan.DiskCheck, Nodes: r.downAmong(slices.Concat(votes.Voters, votes.Outgoing))}
	case r.Leader() == 0:
		return plan.Blocker{Kind: plan.NoLeader, Nodes: r.downAmong(slices.Concat(votes.Voters, votes.Outgoing))}
	case l != nil && len(l.predecessor.awaited()) > 0:
		return plan.Blocker{Kind: plan.DiskCheck, Nodes: l.predecessor.awaited()}
	case l != nil && l.readers.stuck():
		return plan.Blocker{Kind: plan.ReaderLease, Nodes: r.downAmong(p.Replicas)}
	case len(r.state.Comparison.Disputed) > 0:
		return plan.Blocker{Kind: plan.Dispute, Nodes: r.state.Comparison.Disputed}
	case p.Provisional:
		return r.unconfirmed()
	case l == nil:
	case r.state.ID != plan.SystemGroup && len(l.FullReplicas()) > 0:
		return plan.Blocker{Kind: plan.DiskFull, Nodes: l.FullReplicas()}
	case len(l.flow.Lagging()) > 0:
		return plan.Blocker{Kind: plan.Backlog, Nodes: l.flow.Lagging()}
	case len(l.awaitedGaps()) > 0:
		return plan.Blocker{Kind: plan.History, Nodes: l.awaitedGaps()}
	case r.steering.held:
		return r.steering.awaited(plan.VoterChange)
	case !r.steering.need().MetBy(p.Voters, l.memberCondition):
		return r.steering.awaited(plan.FewVoters)
	}
	return plan.Blocker{}
}

// unchecked returns what a replica waits for during its rollback check. An operator is told to give up the nodes that
// are named. So a voter that is up is not, if it can only be waiting in its turn for one that is down.
func (r *Replica) unchecked() plan.Blocker {
	b := plan.Blocker{Kind: plan.DiskCheck, Nodes: r.check.Awaited(r.node, r.known())}
	if down := r.downAmong(slices.Concat(b.Nodes, r.check.Voters(r.known()))); !r.check.Asking() && len(down) > 0 {
		b.Nodes = down
	}
	return b
}

// lacksCheckedMajority reports whether the voters that are up are a majority only with some that have restarted, and
// that acknowledge nothing until they have heard from one that is down. A leader keeps its place through that.
func (r *Replica) lacksCheckedMajority(voters plan.Nodes) bool {
	if !slices.ContainsFunc(voters, r.down) {
		return false
	}
	counts := func(id plan.NodeID) bool {
		at, asked := r.askers[id]
		willAsk := r.state.ID != plan.SystemGroup && r.node.Peers.AwaitsLease(id)
		return !r.down(id) && !willAsk && (!asked || r.node.Clock.Since(at) >= askingLasts)
	}
	return !plan.MajorityOf(voters).Met(counts) && len(r.silentWitnesses(voters)) > 0
}

// lacksMajorityWithoutAway reports whether the system group needs a voter that is away, and so cannot commit its return.
func (r *Replica) lacksMajorityWithoutAway() bool {
	counts := func(id plan.NodeID) bool { return !r.down(id) && r.counts(id) }
	return r.state.ID == plan.SystemGroup && r.HasNotes() && !r.committedPlan().Quorate(counts)
}

// silentWitnesses returns the voters that are down, and that no rollback check does without.
func (r *Replica) silentWitnesses(voters plan.Nodes) plan.Nodes {
	return slices.DeleteFunc(r.downAmong(voters), func(id plan.NodeID) bool {
		return r.committedPlan().Gone.Has(id) || r.node.Peers.DiskLost(id)
	})
}

func (h *history) lacksMajority(voters plan.Nodes) bool {
	return len(voters) > 0 && !plan.MajorityOf(voters).Met(func(id plan.NodeID) bool { return !h.down(id) })
}

func (h *history) downAmong(nodes plan.Nodes) plan.Nodes {
	return slices.DeleteFunc(plan.NewNodes(nodes...), func(id plan.NodeID) bool { return !h.down(id) })
}

// stuck reports whether writes would wait for a reader whose session this leader cannot have ended.
func (rs *readers) stuck() bool {
	p := rs.state.Plan
	return slices.ContainsFunc(p.Readers, func(r plan.Reader) bool { return rs.down(r.Node) }) && !couldEvict(rs.node, p)
}

// awaited names the goal's replicas that have yet to catch up. If even they would be too few, it also
// names the sites that the policy permits and the goal lacks, since their nodes must be down.
func (s *Steering) awaited(kind plan.BlockerKind) plan.Blocker {
	b, goal, known := plan.Blocker{Kind: kind}, s.state.Plan.Goal, s.node.Peers.Membership()
	for _, id := range goal.Replicas {
		if c := s.lead.memberCondition(id); !c.CaughtUp && !c.Removed {
			b.Nodes = append(b.Nodes, id)
		}
	}
	if s.need().MetBy(goal.Replicas, s.lead.memberCondition) {
		return b
	}
	policy := known.Policies.For(s.state.Span.Start)
	b.Sites = slices.DeleteFunc(known.Sites(), func(site plan.Site) bool {
		return !policy.Permits(site) || slices.ContainsFunc(known.In(site), goal.Replicas.Has)
	})
	return b
}
