package shard

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/reconfig"
)

// Blocked counts a node's replicas that are waiting for one and the same thing.
type Blocked struct {
	plan.Blocker
	Groups int
	First  plan.GroupID // the first of them in key order
}

// blocker returns what the replica is waiting for. Of several things, it picks the one to mend first.
func (rep *localReplica) blocker() plan.Blocker {
	b, ofNode := rep.replica.Blocker(), rep.shard.view.Blocker()
	if explains := b.Kind == plan.NoMajority || b.Kind == plan.Recovery; ofNode.Kind != 0 && !(ofNode.Kind == plan.NoLease && explains) {
		return ofNode
	}
	if b.Kind == 0 && rep.mergeAskedAt != 0 && rep.shard.view.Clock.Since(rep.mergeAskedAt) < InspectTimeout {
		if nodes := rep.holdingUpMerge(); len(nodes) > 0 {
			return plan.Blocker{Kind: plan.Merge, Nodes: nodes}
		}
		if rep.forfeitHoldsMerge() {
			return plan.Blocker{Kind: plan.History}
		}
	}
	return b
}

// holdingUpMerge returns the failed nodes that a leader needs before it can freeze. A group is merged on its left
// neighbour's nodes, wherever it is now. One that has been removed is about to be replaced.
func (rep *localReplica) holdingUpMerge() plan.Nodes {
	if !rep.replica.Leads() {
		return nil
	}
	state, peers := rep.state(), rep.shard.view.Peers
	left, _ := rep.shard.view.Directory.Lookup(reconfig.KeyBefore(state.Span.Start))
	return slices.DeleteFunc(plan.NewNodes(slices.Concat(state.Plan.Replicas, left.Replicas)...), func(id plan.NodeID) bool {
		return peers.Membership().Removed(id) || peers.Health(id) != liveness.Down && !peers.Disk(id).StillSlow
	})
}

// noteBlocker counts a replica among those that wait for the same thing. Past a bound, it is counted
// with the first that waits for the same reason, whichever nodes that one names.
func (c *Census) noteBlocker(b plan.Blocker, id plan.GroupID) {
	const most = 32
	if b.Kind == 0 {
		return
	}
	i := slices.IndexFunc(c.Blocked, func(known Blocked) bool { return known.Equal(b) })
	if i < 0 && len(c.Blocked) >= most {
		i = slices.IndexFunc(c.Blocked, func(known Blocked) bool { return known.Kind == b.Kind })
	}
	if i < 0 {
		i, c.Blocked = len(c.Blocked), append(c.Blocked, Blocked{Blocker: b, First: id})
	}
	c.Blocked[i].Groups++
}
