// Package census lists a cluster's groups, including those that are down.
//
// No node has a list of the groups. While all is well their leaders are asked, by key or by node (leaders.go). A
// group that is down has no leader to ask, so then every member is asked for its replicas (roll.go).
// The answers are not of one instant, and they are what one node can reach: to a node on the small
// side of a partition, groups that are serving on the other side are down.
package census

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/directory"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
)

const (
	// leaderTimeout is how long any one leader has to answer before the members are asked instead.
	leaderTimeout = 1500 * time.Millisecond
	// rollTimeout covers a call under TLS, which takes four round trips. Only a node that is paused or
	// cut off uses it all, since a dead one refuses the connection.
	rollTimeout = 2 * time.Second
	// electionTimeout is how long a group that has a majority is given to elect a leader.
	electionTimeout = 3 * time.Second
)

// Everything is the span of all the groups, the system group too.
var Everything = keys.Span{Start: keys.System.Start, End: keys.Users.End}

// A Node is the running node that takes a census.
type Node struct {
	Loop    *loop.Loop
	Cluster uint64
	// Call gets the Answer of the node at a peer address.
	Call func(ctx context.Context, address string, request []byte) ([]byte, error)
}

// A Group is a group as its leader has it or, if it has none, as its newest reachable replica does.
// If no replica is reachable, only the descriptor and Plan.Replicas are known, and perhaps not even those.
type Group struct {
	wire.GroupStatus
	Down bool // it cannot commit writes, and Blocker says why
	// InDoubt is the keys that are locked by transactions whose outcome depends on a group that is down.
	InDoubt keys.Set
}

// Groups returns, in order, groups that cover span and do not overlap. It fails only if ctx ends or
// the node stops.
func (n Node) Groups(ctx context.Context, span keys.Span) ([]Group, error) {
	var led []wire.GroupStatus
	stuck := func(b host.Blocked) bool { return b.Kind.Stuck() }
	if !slices.ContainsFunc(n.Loop.Status().Blocked, stuck) {
		var err error
		led, err = n.askLeaders(ctx, span, leaderTimeout)
		if err == nil && !slices.ContainsFunc(led, isDown) {
			return combine(span, led, nil), nil
		}
	}
	roll := n.Replicas(ctx, span)
	cached, err := loop.Read(ctx, n.Loop, func(h *host.Host) []plan.Descriptor { return h.Directory(span) })
	if err != nil {
		return nil, err
	}
	led = stillLed(led, roll)
	known := lastKnown(span, cached, roll)
	led = append(led, n.awaitLeaders(ctx, known, led)...)
	groups := combine(span, led, known)
	markInDoubt(groups, roll.Replicas)
	return groups, ctx.Err()
}

// stillLed returns what the leaders of working groups have said, before a roll call or in it. A leader's word in the roll
// call replaces its earlier one, which may be from before it had noticed a failure.
func stillLed(earlier []wire.GroupStatus, roll Roll) (led []wire.GroupStatus) {
	type leadership struct {
		group  plan.GroupID
		leader plan.NodeID
	}
	answered := make(map[leadership]bool)
	for _, r := range roll.Replicas {
		if r.Leads {
			led, answered[leadership{r.Descriptor.Group, r.Leader}] = append(led, r.GroupStatus), true
		}
	}
	earlier = slices.DeleteFunc(earlier, func(g wire.GroupStatus) bool { return answered[leadership{g.Descriptor.Group, g.Leader}] })
	return slices.DeleteFunc(append(earlier, led...), isDown)
}

func isDown(g wire.GroupStatus) bool { return g.Blocker.Kind.Down() }

// awaitLeaders asks again about the keys that no leader has claimed, unless they are known to be stuck.
// So a census during a failover reports the new leader, and not an outage.
func (n Node) awaitLeaders(ctx context.Context, known, led []wire.GroupStatus) (found []wire.GroupStatus) {
	ctx, cancel := context.WithTimeout(ctx, electionTimeout)
	defer cancel()
	hopeful := slices.DeleteFunc(slices.Clone(known), func(g wire.GroupStatus) bool {
		return isDown(g) && g.Blocker.Kind != plan.NoLeader
	})
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, span := range spansOf(hopeful).Without(spansOf(led)) {
		asking.Go(func() {
			answers, _ := n.askLeaders(ctx, span, electionTimeout) // the rest are down
			mu.Lock()
			defer mu.Unlock()
			found = append(found, answers...)
		})
	}
	asking.Wait()
	return slices.DeleteFunc(found, isDown)
}

// lastKnown covers span with the newest that is known of each key's group.
func lastKnown(span keys.Span, cached []plan.Descriptor, roll Roll) (known []wire.GroupStatus) {
	var newest directory.Directory
	newest.Learn(plan.Descriptor{Span: span})
	for _, d := range cached {
		newest.Learn(d)
	}
	best, decided := map[plan.GroupID]*wire.ReplicaStatus{}, map[plan.GroupID]*plan.Plan{}
	for i := range roll.Replicas {
		r := &roll.Replicas[i]
		newest.Learn(r.Descriptor)
		if other := best[r.Descriptor.Group]; other == nil || compareReplicas(r, other) > 0 {
			best[r.Descriptor.Group] = r
		}
		if other := decided[r.Descriptor.Group]; r.Decided != nil && (other == nil || r.Decided.Epoch > other.Epoch) {
			decided[r.Descriptor.Group] = r.Decided
		}
	}
	for _, d := range newest.Within(span, 1<<30) {
		if r := best[d.Group]; r != nil {
			g := r.GroupStatus
			g.Descriptor.Span = d.Span
			if p := decided[d.Group]; p != nil && p.Epoch > g.Plan.Epoch {
				g.Decided = p
			}
			known = append(known, g)
			continue
		}
		g := wire.GroupStatus{Descriptor: d, Plan: plan.Plan{Epoch: d.Epoch, Replicas: d.Replicas}}
		g.Blocker.Kind = plan.NoLeader // if its nodes all answered, it has only just been made or moved
		for _, id := range roll.Silent {
			if d.Replicas.Has(id) || len(d.Replicas) == 0 {
				g.Blocker = plan.Blocker{Kind: plan.NoMajority, Nodes: g.Blocker.Nodes.With(id)}
			}
		}
		known = append(known, g)
	}
	return known
}

// compareReplicas orders the replicas of one group by how recent and reliable their status is.
func compareReplicas(a, b *wire.ReplicaStatus) int {
	insight := func(r *wire.ReplicaStatus) int {
		switch {
		case r.Leads:
			return 3
		case r.Blocker.Kind == plan.NodeCheck, r.Blocker.Kind == plan.NoLease:
			return 0
		case r.Blocker.Kind == plan.NoLeader:
			return 1
		}
		return 2
	}
	return cmp.Or(
		cmp.Compare(a.Descriptor.Epoch, b.Descriptor.Epoch),
		cmp.Compare(a.Term, b.Term),
		cmp.Compare(insight(a), insight(b)),
	)
}

// combine takes the leaders' answers for their keys, and fills the gaps between them from known.
func combine(span keys.Span, led, known []wire.GroupStatus) []Group {
	led = latest(led)
	gaps := spansOf(known).Without(spansOf(led))
	groups := make([]Group, 0, len(led))
	for _, g := range led {
		groups = append(groups, Group{GroupStatus: g})
	}
	for _, g := range known {
		if isDown(g) {
			g.Leader = 0
		}
		for _, part := range gaps.Within(g.Descriptor.Span) {
			g.Descriptor.Span = part
			if part.Overlaps(span) {
				groups = append(groups, Group{GroupStatus: g, Down: isDown(g)})
			}
		}
	}
	slices.SortFunc(groups, func(a, b Group) int {
		return cmp.Compare(a.Descriptor.Span.Start, b.Descriptor.Span.Start)
	})
	return groups
}

func markInDoubt(groups []Group, replicas []wire.ReplicaStatus) {
	var dead, locked []keys.Span
	for _, g := range groups {
		if g.Down {
			dead = append(dead, g.Descriptor.Span)
		}
	}
	down := keys.NewSet(dead...)
	for _, r := range replicas {
		for _, lock := range r.Overdue {
			if down.Overlaps(lock.Everywhere) {
				locked = append(locked, lock.Writes...)
			}
		}
	}
	inDoubt := keys.NewSet(locked...).Without(down)
	for i := range groups {
		groups[i].InDoubt = inDoubt.Within(groups[i].Descriptor.Span)
	}
}
