package replica

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
)

// Blocker returns what this replica is waiting for, if anything. It changes nothing, and it is cheap
// while all is well, since it is asked of every replica several times a second.
func (r *Replica) Blocker() plan.Blocker {
	p := r.state.Plan
	switch {
	case r.Sealed():
		return plan.Blocker{Kind: plan.Recovery}
	case r.state.Diverged:
		return plan.Blocker{Kind: plan.Rebuild}
	case r.lacksMajority(p.Voters) || r.lacksMajority(p.Outgoing):
		return plan.Blocker{Kind: plan.NoMajority, Nodes: r.suspects(slices.Concat(p.Voters, p.Outgoing))}
	case r.check.Asking() || !r.Trusted() && r.Leader() == 0:
		return plan.Blocker{Kind: plan.DiskCheck, Nodes: r.check.Awaited(r.node, r.known())}
	case r.Leader() == 0:
		return plan.Blocker{Kind: plan.NoLeader, Nodes: r.suspects(p.Voters)}
	case r.lead != nil && r.cannotEvictReader():
		return plan.Blocker{Kind: plan.ReaderLease, Nodes: r.suspects(p.Replicas)}
	case len(r.state.Comparison.Disputed) > 0:
		return plan.Blocker{Kind: plan.Dispute, Nodes: r.state.Comparison.Disputed}
	case r.lead != nil && r.state.ID != plan.SystemGroup && len(r.FullReplicas()) > 0:
		return plan.Blocker{Kind: plan.DiskFull, Nodes: r.FullReplicas()}
	case r.lead != nil && r.lead.held:
		return r.awaited(plan.VoterChange)
	case r.lead != nil && !r.node.Need(r.state.Span).MetBy(p.Voters, r.standing):
		return r.awaited(plan.FewVoters)
	}
	return plan.Blocker{}
}

func (r *Replica) lacksMajority(voters plan.Nodes) bool {
	reachable := 0
	for _, id := range voters {
		if r.node.Peers.Health(id) != liveness.Down {
			reachable++
		}
	}
	return len(voters) > 0 && reachable < voters.Majority()
}

// cannotEvictReader reports whether writes would wait for a reader whose lease this leader cannot end.
func (r *Replica) cannotEvictReader() bool {
	p := r.state.Plan
	unreachable := func(reader plan.Reader) bool { return r.node.Peers.Health(reader.Node) == liveness.Down }
	return slices.ContainsFunc(p.Readers, unreachable) && !r.couldEvict(p.Replicas)
}

func (r *Replica) suspects(among plan.Nodes) plan.Nodes {
	up := func(id plan.NodeID) bool { return r.node.Peers.Health(id) != liveness.Down }
	return slices.DeleteFunc(plan.NewNodes(among...), up)
}
