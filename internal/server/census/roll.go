package census

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
)

const (
	// replicasPerIteration keeps a node with thousands of replicas from holding up its clients.
	replicasPerIteration = 64
	// parallelCalls bounds the connections that a roll call has open.
	parallelCalls = 1024
)

// A Roll is what the members say of their own replicas.
type Roll struct {
	Replicas []wire.ReplicaStatus // node by node, and each node's in key order
	Silent   plan.Nodes           // the members that did not answer
}

// CountingOn returns the groups in which a voter has yet to apply a plan that does without some removed nodes. Until
// then a voter that restarts may wait for their disks. Those that are stuck will not get there by themselves.
func (r Roll) CountingOn(removed plan.Nodes) (groups, stuck []plan.GroupID) {
	for _, replica := range r.Replicas {
		p := &replica.Plan
		counted := func(id plan.NodeID) bool { return p.Votes(id) && !p.Gone.Has(id) }
		switch {
		case !p.Votes(replica.Node) || !slices.ContainsFunc(removed, counted):
		case replica.Blocker.Kind.Stuck():
			stuck = append(stuck, replica.Descriptor.Group)
		default:
			groups = append(groups, replica.Descriptor.Group)
		}
	}
	return groups, stuck
}

// A question asks one member for its replicas. It names the member, whose address another may have by now.
type question struct {
	Cluster uint64
	Node    plan.NodeID
	Span    keys.Span
}

func (q *question) Code(c *codec.Coder) {
	codec.Uint(c, 1, &q.Cluster)
	codec.Uint(c, 2, &q.Node)
	codec.Struct(c, 3, &q.Span)
}

type report []wire.ReplicaStatus

func (r *report) Code(c *codec.Coder) { codec.Values(c, 1, r) }

// Replicas asks every member that has not been removed for its replicas in span, and waits for them
// until ctx ends. The calls go outside the protocol, so they need no majority, and reach nodes that are
// still in their rollback check.
func (n Node) Replicas(ctx context.Context, span keys.Span) Roll {
	members := n.Loop.Membership().Members
	reports, failures := make([]report, len(members)), make([]error, len(members))
	var calls errgroup.Group
	calls.SetLimit(parallelCalls)
	for i, m := range members {
		if m.Standing != membership.Removed {
			calls.Go(func() error {
				reports[i], failures[i] = n.ask(ctx, m, span)
				return nil
			})
		}
	}
	_ = calls.Wait() // none fails
	var roll Roll
	for i, m := range members {
		if failures[i] != nil {
			roll.Silent = append(roll.Silent, m.ID)
		} else {
			roll.Replicas = append(roll.Replicas, reports[i]...)
		}
	}
	return roll
}

// RollCall is Replicas for every group, and waits only so long for a member that is paused or cut off.
func (n Node) RollCall(ctx context.Context) Roll {
	ctx, cancel := context.WithTimeout(ctx, rollTimeout)
	defer cancel()
	return n.Replicas(ctx, Everything)
}

func (n Node) ask(ctx context.Context, m membership.Member, span keys.Span) (report, error) {
	if m.ID == n.Loop.Self() {
		return n.report(ctx, span)
	}
	response, err := n.Call(ctx, m.Peer, codec.Marshal(&question{n.Cluster, m.ID, span}))
	if err != nil {
		return nil, err
	}
	var r report
	err = codec.Unmarshal(response, &r)
	return r, err
}

// OwnReplicas describes this node's replicas in span, in key order. It asks no other node.
func (n Node) OwnReplicas(ctx context.Context, span keys.Span) ([]wire.ReplicaStatus, error) {
	return n.report(ctx, span)
}

// Answer serves another member's roll call.
func (n Node) Answer(ctx context.Context, request []byte) ([]byte, error) {
	var q question
	if err := codec.Unmarshal(request, &q); err != nil {
		return nil, err
	}
	if q.Cluster != n.Cluster || q.Node != n.Loop.Self() {
		return nil, errors.New("another node has this address now")
	}
	r, err := n.report(ctx, q.Span)
	return codec.Marshal(&r), err
}

func (n Node) report(ctx context.Context, span keys.Span) (all report, err error) {
	type page struct {
		replicas []wire.ReplicaStatus
		rest     keys.Span
	}
	for !span.Empty() {
		p, err := loop.Read(ctx, n.Loop, func(h *host.Host) (p page) {
			p.replicas, p.rest = h.Report(span, replicasPerIteration)
			return p
		})
		if err != nil {
			return nil, err
		}
		all, span = append(all, p.replicas...), p.rest
	}
	return all, nil
}
