package shard

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/cut"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file shows the controller the replicas and their traffic, and gives them its commands.

const (
	// mergeGrace is how long the controller leaves a group alone after a merge was last asked for.
	mergeGrace = 2 * time.Second
	// bytesPerEffort is how many bytes take a node about as long to apply as one more entry does.
	bytesPerEffort = rebalance.BytesPerEffort
)

// Command gives a leader what the controller has decided for its group. This is where a switch begins.
func (sh *Shard) Command(c control.Command) {
	rep := sh.replicas.Get(c.Group)
	if rep == nil {
		return
	}
	switch c.Kind {
	case control.SetGoal:
		rep.replica.Steering().SetGoal(c.Goal)
	case control.Switch:
		rep.replica.Steering().Switch(c.Goal)
	case control.Split:
		rep.replica.Steering().Split(c.Key)
	case control.SetBackground:
		rep.replica.Steering().SetBackground(c.Nodes)
	case control.Scatter, control.Deal:
		order := &wire.Split{Key: c.Key, Scatter: true, Turn: c.Turn, Lead: c.Lead, AnySize: c.Kind == control.Deal}
		sh.host.Order(order, OrderTimeout, func(*wire.Reply, error) {})
	case control.Merge:
		sh.host.Order(&wire.Merge{Key: c.Key}, OrderTimeout, func(*wire.Reply, error) {})
	}
	rep.drain()
}

// controlReplica is the controller's view of a replica. What it reads in every round comes from the localReplica's own
// fields, since each pointer beyond that would be a cache miss.
type controlReplica struct{ *localReplica }

func (c controlReplica) Group() plan.GroupID { return c.announced.Descriptor.Group }
func (c controlReplica) Span() keys.Span     { return c.announced.Descriptor.Span }
func (c controlReplica) Epoch() plan.Epoch   { return c.announced.Descriptor.Epoch }
func (c controlReplica) Leader() plan.NodeID { return c.leader }
func (c controlReplica) Applied() uint64     { return c.effort }
func (c controlReplica) Usage() wire.Usage   { return c.size.Usage() }
func (c controlReplica) Measured() bool      { return c.size.Measured() }
func (c controlReplica) Switching() bool     { return c.replica.Steering().Switching() }

func (c controlReplica) Lag(id plan.NodeID) (time.Duration, bool) {
	return c.replica.Leadership().Lag(id)
}

func (c controlReplica) Owed(id plan.NodeID) int64 {
	if bytes, fromLog := c.replica.Leadership().Owed(id); fromLog {
		return int64(bytes)
	}
	if c.replica.Leadership().MayBeLean(id) && c.size.BetterLean(c.shard.view.Knobs.MinOmittedHistory) {
		return c.size.Lean()
	}
	return c.size.Usage().TotalBytes
}

func (c controlReplica) HasData(id plan.NodeID) bool {
	_, fromLog := c.replica.Leadership().Owed(id)
	return fromLog
}

func (c controlReplica) BetterLean(id plan.NodeID) bool {
	return c.Group() != plan.SystemGroup && c.shard.supplier.BetterLean(flatReplica{c.replica}, &c.size, id)
}

func (c controlReplica) Unwritten() time.Duration {
	if c.state().LastWrite == 0 {
		return 0
	}
	return c.shard.view.Clock.Age(c.state().LastWrite)
}

// Plan returns the applied plan with the newest goal, so that no order is given twice.
func (c controlReplica) Plan() *plan.Plan {
	applied, goal := c.state().Plan, c.replica.Steering().Goal()
	if goal.Equal(applied.Goal) {
		return applied
	}
	return applied.Aim(goal, false)
}

func (c controlReplica) Large() bool { return c.size.Large(c.shard.view.Knobs.PieceBytes()) }

func (c controlReplica) Middle() string { return c.size.Middle() }

func (c controlReplica) LoadRate() float64 {
	if g := &c.size.Growth; g.Loading() {
		return g.Rate() / bytesPerEffort
	}
	return 0
}

func (c controlReplica) Growth() cut.Growth {
	if g := &c.size.Growth; g.Loading() {
		return cut.Growth{Rate: g.Rate(), Total: g.Total(), Random: g.Random(), Trail: g.Trail(), Spacing: g.Spacing()}
	}
	return cut.Growth{}
}

func (c controlReplica) Steerable() bool {
	merging := c.merger.Wanted(c.shard.view.Clock.Now(), mergeGrace)
	return c.replica.Leads() && c.state().Applied.Term == c.replica.Term() && !c.state().Frozen() && !merging
}

// clientOp returns what a request is to its group's traffic, unless it is part of the store's own
// bookkeeping, or has been counted already by the replica that passed it on.
func clientOp(req *serve.Request) (observe.Op, bool) {
	op := observe.Op{Groups: int(req.Message.Width), Partner: req.Message.Partner}
	switch body := req.Message.Body.(type) {
	case *wire.Read:
	case *wire.Propose:
		switch body.Request.(type) {
		case *group.Write, *group.Prepare:
			op.Write, op.Bytes = true, req.Message.Size()
		default:
			return op, false
		}
	default:
		return op, false
	}
	return op, req.Message.Hops == 0
}

// arrived tells the controller of a request that has just reached the node.
func (rep *localReplica) arrived(req *serve.Request) {
	if _, reads := req.Message.Body.(*wire.Read); reads {
		rep.counter.Read()
		if members := rep.shard.view.Peers.Membership(); members.SiteOf(req.Message.Origin) == members.SiteOf(rep.shard.view.Self) {
			rep.earnPermit(1) // a permit serves no other site's clients
		}
	}
	if op, ok := clientOp(req); ok {
		rep.counter.Arrive(req.Message.Origin, op)
	}
}

// countServed calls served for those of some replies that have yet to be counted.
func (rep *localReplica) countServed(replies []serve.Reply) {
	for i := range replies {
		if reply := &replies[i]; reply.Served {
			reply.Served = false
			rep.served(reply.Request, &reply.Reply)
		}
	}
}

// served tells the controller of a request that has been answered.
func (rep *localReplica) served(req *serve.Request, reply *wire.Reply) {
	op, ok := clientOp(req)
	if !ok {
		return
	}
	if !op.Write {
		op.Bytes = reply.Size()
	}
	op.LockWait = reply.Waited.Duration()
	sample := rep.counter.Finish(req.Message.Origin, op, rep.shard.view.Clock.Since(req.Arrived), rep.rand)
	if sample == nil {
		return
	}
	spans := req.Footprint.Used()
	if len(spans) == 0 { // the coordinator padded its keys by bounds from before a split
		spans = req.Footprint.All
	}
	bytes, values := req.Message.Size(), len(spans)
	if !op.Write {
		bytes, values = 0, 0
		for _, answer := range reply.Answers {
			for _, record := range answer.Records {
				bytes, values = bytes+len(record.Value), values+1
			}
		}
	}
	i := rep.rand.IntN(len(spans))
	sample.Describe(spans[i].Start, bytes/max(values, 1))
	if len(spans) > 1 && sample.Other == "" {
		sample.Pair(spans[(i+1)%len(spans)].Start) // a cut that parts any two of the keys parts two that are neighbours
	}
}
