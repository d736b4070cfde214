package census

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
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
	// pageBytes is where an answer ends, and the rest must be asked for. A group's bounds can have 16 KiB.
	pageBytes = 2 << 20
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
	Paged   bool // the asker goes on from a report's Rest
	Led     bool // only the replicas that lead are wanted, and only their GroupStatus
	// Membership is the revision of one that the member must have heard of before it answers.
	Membership kv.Revision
	// Touch has a key of each group that the member is to write to.
	Touch []string
}

func (q *question) Code(c *codec.Coder) {
	codec.Uint(c, 1, &q.Cluster)
	codec.Uint(c, 2, &q.Node)
	codec.Struct(c, 3, &q.Span)
	codec.Bool(c, 4, &q.Paged)
	codec.Bool(c, 140, &q.Led)
	codec.Int(c, 141, &q.Membership)
	codec.Slice(c, 190, &q.Touch, func(c *codec.Coder, key *string) { codec.String(c, 1, key) })
}

type report struct {
	Replicas []wire.ReplicaStatus
	Rest     string // the key to go on from, if there are more
}

func (r *report) Code(c *codec.Coder) {
	codec.Values(c, 1, &r.Replicas)
	codec.String(c, 2, &r.Rest)
}

// Replicas asks every member that has not been removed for its replicas in span, and waits only so long for one that is
// paused or cut off. The calls go outside the protocol, so they need no majority, and reach nodes that are
// still in their rollback check.
func (n Node) Replicas(ctx context.Context, span keys.Span) Roll {
	return n.roll(ctx, question{Span: span}, nil)
}

// roll puts a question to every member but some.
func (n Node) roll(ctx context.Context, q question, except plan.Nodes) Roll {
	members := n.Loop.Membership().Members
	reports, failures := make([][]wire.ReplicaStatus, len(members)), make([]error, len(members))
	var calls errgroup.Group
	calls.SetLimit(parallelCalls)
	for i, m := range members {
		if m.Standing != membership.Removed && !except.Has(m.ID) {
			calls.Go(func() error {
				reports[i], failures[i] = n.ask(ctx, m, q)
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

// RollCall is Replicas for every group.
func (n Node) RollCall(ctx context.Context) Roll { return n.Replicas(ctx, Everything) }

func (n Node) ask(ctx context.Context, m membership.Member, q question) ([]wire.ReplicaStatus, error) {
	if m.ID != n.Loop.Self() {
		return n.call(ctx, m, q)
	}
	ctx, cancel := context.WithTimeout(ctx, rollTimeout)
	defer cancel()
	r, err := q.answer(n.reader(ctx, q.Led))
	return r.Replicas, err
}

// call asks another member for one page after another, and gives it the same time for each.
func (n Node) call(ctx context.Context, m membership.Member, q question) (all []wire.ReplicaStatus, err error) {
	q.Cluster, q.Node, q.Paged = n.Cluster, m.ID, true
	for {
		calling, cancel := context.WithTimeout(ctx, rollTimeout)
		response, err := n.Call(calling, m.Peer, codec.Marshal(&q))
		cancel()
		if err != nil {
			return nil, err
		}
		var r report
		if err := codec.Unmarshal(response, &r); err != nil {
			return nil, err
		}
		all = append(all, r.Replicas...)
		if r.Rest <= q.Span.Start {
			return all, nil
		}
		q.Span.Start = r.Rest
	}
}

// OwnReplicas describes this node's replicas in span, in key order. It asks no other node.
func (n Node) OwnReplicas(ctx context.Context, span keys.Span) ([]wire.ReplicaStatus, error) {
	r, err := (&question{Span: span}).answer(n.reader(ctx, false))
	return r.Replicas, err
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
	if err := q.awaitMembership(ctx, n.Loop.Membership); err != nil {
		return nil, err
	}
	n.touch(ctx, q.Touch)
	r, err := q.answer(n.reader(ctx, q.Led))
	return codec.Marshal(&r), err
}

// A reader describes the first few of a node's replicas in a span, and returns the rest of the span.
type reader func(keys.Span) (replicas []wire.ReplicaStatus, rest keys.Span, err error)

func (n Node) reader(ctx context.Context, led bool) reader {
	type batch struct {
		replicas []wire.ReplicaStatus
		rest     keys.Span
	}
	return func(span keys.Span) ([]wire.ReplicaStatus, keys.Span, error) {
		b, err := loop.Read(ctx, n.Loop, func(h *host.Host) (b batch) {
			if led {
				b.replicas, b.rest = ledIn(h, span)
			} else {
				b.replicas, b.rest = h.Report(span, replicasPerIteration)
			}
			return b
		})
		return b.replicas, b.rest, err
	}
}

// ledIn is Host.Report for a question that wants only the leaders.
func ledIn(h *host.Host, span keys.Span) (replicas []wire.ReplicaStatus, rest keys.Span) {
	led, next := h.Led(span.Start, 4*replicasPerIteration)
	for _, g := range led {
		if g.Descriptor.Span.Overlaps(span) {
			replicas = append(replicas, wire.ReplicaStatus{GroupStatus: g, Node: g.Leader, Leads: true})
		}
	}
	if next == "" || next >= span.End {
		return replicas, keys.Span{}
	}
	return replicas, keys.Span{Start: next, End: span.End}
}

func (q *question) answer(read reader) (r report, err error) {
	size := 0
	for span := q.Span; !span.Empty(); {
		var replicas []wire.ReplicaStatus
		if replicas, span, err = read(span); err != nil {
			return report{}, err
		}
		for _, replica := range replicas {
			if size >= pageBytes && replica.Descriptor.Span.Start > q.Span.Start { // a merge may have moved its start back
				r.Rest = replica.Descriptor.Span.Start
				return r, nil
			}
			r.Replicas = append(r.Replicas, replica)
			if q.Paged {
				size += len(codec.Marshal(&replica))
			}
		}
	}
	return r, nil
}
