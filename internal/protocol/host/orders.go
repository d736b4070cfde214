package host

import (
	"errors"
	"fmt"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/reconfig"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	inspectTimeout = 5 * time.Second
	orderTimeout   = 30 * time.Second // a merge may have to move replicas first

	// A group that is to merge asks its left neighbour every askToStayEvery to stay where it is for staysFor.
	askToStayEvery, staysFor = time.Second, 3 * time.Second
)

// ErrBadBound is returned for a key at which no group may start or end.
var ErrBadBound = errors.New("a group can be split or merged only at a key of 1 to 8192 bytes, with at most 256 of 0xff in a row")

// ErrWeakerNeighbour is returned for a merge that could leave keys with too few voters.
var ErrWeakerNeighbour = errors.New("the policy of its left neighbour survives less than its own: change that first")

// Inspect asks the leader of the group that holds key about it. Keys here include their namespace.
func (h *Host) Inspect(key string, done func(wire.GroupStatus, error)) {
	h.inspect(&wire.Inspect{Key: key}, done)
}

func (h *Host) inspect(body *wire.Inspect, done func(wire.GroupStatus, error)) {
	h.order(body, inspectTimeout, func(reply *wire.Reply, err error) {
		if err != nil || reply.Status == nil {
			done(wire.GroupStatus{}, kv.ErrUnavailable)
			return
		}
		h.learn([]plan.Descriptor{reply.Status.Descriptor})
		done(*reply.Status, nil)
	})
}

// Split calls done once a group starts at key.
func (h *Host) Split(key string, done func(error)) {
	if !keys.MayStartGroup(key) {
		done(ErrBadBound)
		return
	}
	h.order(&wire.Split{Key: key}, orderTimeout, func(_ *wire.Reply, err error) { h.explain(key, err, done) })
}

// Merge calls done once the group that holds key has been merged into its left neighbour.
func (h *Host) Merge(key string, done func(error)) {
	h.Inspect(key, func(status wire.GroupStatus, err error) {
		start := status.Descriptor.Span.Start
		switch {
		case err != nil:
			done(err)
		case start <= keys.Users.Start:
			done(errors.New("the first group has no left neighbour: name a key of the second"))
		case reconfig.WeakerNeighbour(h.node.View.Need, status.Descriptor.Span):
			done(ErrWeakerNeighbour)
		default:
			h.order(&wire.Merge{Key: start}, orderTimeout, func(_ *wire.Reply, err error) { h.explain(start, err, done) })
		}
	})
}

// explain calls done with the outcome of an order. If that has timed out, it adds what the group of key is waiting for.
func (h *Host) explain(key string, outcome error, done func(error)) {
	if outcome == nil {
		done(nil)
		return
	}
	h.Inspect(key, func(status wire.GroupStatus, err error) {
		if err == nil && status.Blocker.Kind != 0 {
			outcome = fmt.Errorf("%w: %s", outcome, h.node.Peers.Membership().Explain(status.Blocker))
		}
		done(outcome)
	})
}

// order routes a request to the leader of the group that holds its key, and repeats it until that says it is done.
func (h *Host) order(body wire.Body, timeout time.Duration, done func(*wire.Reply, error)) {
	if !h.node.Heartbeater.Begun() {
		done(nil, kv.ErrUnavailable)
		return
	}
	var reply *wire.Reply
	h.router.Start(&route.Job{
		Keys: body.Footprint().All, Origin: h.node.Self, Deadline: h.node.Clock.Now().Add(timeout),
		Body: func(keys.Span) wire.Body { return body },
		Each: func(_ keys.Span, r *wire.Reply) { reply = r },
		Done: func(err error) {
			if err != nil {
				err = kv.ErrUnknown
			}
			h.complete(func() { done(reply, err) })
		},
	})
}

// obey takes one step of an order at the leader. Unless that is the last, it has the sender ask again later.
func (rep *localReplica) obey(body wire.Body) wire.Reply {
	state := rep.state()
	done := wire.Reply{Outcome: group.Outcome{Status: group.Done}}
	switch order := body.(type) {
	case *wire.Inspect:
		rep.host.checker.Request(rep.replica, order.Check)
		if order.Stay {
			rep.host.node.Controller.Stay(state.ID, staysFor)
		}
		status := rep.status()
		if order.Explain {
			if e := rep.host.node.Controller.Explain(state.ID); e != nil {
				status.Explanation = codec.Marshal(e)
			}
		}
		if order.Partner {
			status.Partner = rep.host.node.Controller.Partner(state.ID)
		}
		if order.Withheld > 0 {
			if all := state.Doubt.Within(keys.Span{Start: order.Key, End: order.End}).Withheld; order.Withheld <= len(all) {
				status.Withheld = &all[order.Withheld-1]
			}
		}
		return wire.Reply{Status: status}
	case *wire.Split:
		if state.Span.Start == order.Key && !state.Frozen() {
			return done
		}
		rep.replica.Steering().Split(order.Key)
		rep.drain()
	case *wire.Merge:
		if state.Span.Start != order.Key {
			return done
		}
		rep.mergeAskedAt = rep.host.node.Clock.Now()
		rep.askNeighbourToStay()
		rep.requestMerge()
	case *wire.Absorb:
		defer rep.drain()
		if rep.replica.Steering().Absorb(order) {
			return wire.Reply{Outcome: group.Outcome{Status: group.Refused}}
		}
		if state.Right != order.Right.Group {
			return done
		}
	}
	return wire.Reply{Disposition: wire.Later}
}

// askNeighbourToStay is repeated for as long as a merge is wanted. The group's arrival gives its left neighbour's nodes
// more than their share. If they gave the neighbour away for that, the group would follow it, and so on for ever.
func (rep *localReplica) askNeighbourToStay() {
	h := rep.host
	if now := h.node.Clock.Now(); rep.stayAskedAt == 0 || now.Sub(rep.stayAskedAt) >= askToStayEvery {
		rep.stayAskedAt = now
		h.order(&wire.Inspect{Key: reconfig.KeyBefore(rep.state().Span.Start), Stay: true}, staysFor, func(*wire.Reply, error) {})
	}
}

// Explain is Inspect, with the leader's reasons for the group's plan.
func (h *Host) Explain(key string, done func(wire.GroupStatus, error)) {
	h.inspect(&wire.Inspect{Key: key, Explain: true}, done)
}

// SetGoal sends the group that holds key to a layout, if this node leads it. It reports whether it did.
func (h *Host) SetGoal(key string, goal func(plan.Layout) plan.Layout) bool {
	for _, rep := range h.replicas.Overlapping(keys.Point(key)) {
		defer rep.drain()
		return rep.replica.Steering().SetGoal(goal(rep.replica.Steering().Goal()))
	}
	return false
}
