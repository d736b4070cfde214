package host

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file ties the controller to the rest of the host.

const (
	// mergeGrace is how long the controller leaves a group alone after a merge was last asked for.
	mergeGrace = 2 * time.Second
	// So many bytes take a node about as long as one more entry.
	bytesPerEffort = 8 << 10
)

func newController(h *Host, config Config) *control.Controller {
	return control.New(control.Config{
		Self: config.Self, Roster: config.Roster, Clock: h.node.Clock, Rand: config.Rand,
		Peers: h.node.Peers, Env: controlEnv{h}, Settings: config.Control,
	})
}

// Worked tells the host for what share of the last tenth of a second it was in a turn.
func (h *Host) Worked(share float64) {
	h.node.Strain.Worked(share)
	h.controller.Meter().Worked(share)
	h.controller.Meter().Refusing(h.node.Strain.Overloaded())
}

// controlEnv is the controller's view of its host.
type controlEnv struct{ *Host }

func (e controlEnv) Send(to plan.NodeID, m wire.Message) {
	lane := wire.Client
	switch m.(type) {
	case *wire.Vitals, *wire.Reserve, *wire.Reserved:
		lane = wire.Control // news of a full link must get over it
	}
	e.node.Out.Send(to, lane, m)
}

func (e controlEnv) InspectBefore(key string, done func(wire.GroupStatus)) {
	e.Inspect(keyBefore(key), func(status wire.GroupStatus, err error) {
		if err == nil {
			done(status)
		}
	})
}

func (e controlEnv) Consult(key string, done func(wire.GroupStatus)) {
	e.inspect(&wire.Inspect{Key: key, Partner: true}, func(status wire.GroupStatus, err error) {
		if err == nil {
			done(status)
		}
	})
}

func (e controlEnv) Merge(key string) {
	e.order(&wire.Merge{Key: key}, orderTimeout, func(*wire.Reply, error) {})
}

// controlCopy is the controller's view of a copy.
type controlCopy struct{ *localCopy }

func (c controlCopy) Group() plan.GroupID      { return c.state().ID }
func (c controlCopy) Span() keys.Span          { return c.state().Span }
func (c controlCopy) Leader() plan.NodeID      { return c.replica.Leader() }
func (c controlCopy) Applied() uint64          { return c.effort }
func (c controlCopy) Usage() wire.Usage        { return c.usage() }
func (c controlCopy) Switching() bool          { return c.replica.Switching() }
func (c controlCopy) SetGoal(goal plan.Layout) { c.replica.SetGoal(goal) }
func (c controlCopy) Switch(goal plan.Layout)  { c.replica.Switch(goal) }
func (c controlCopy) Split(key string)         { c.replica.Split(key) }

func (c controlCopy) Lag(id plan.NodeID) (time.Duration, bool) { return c.replica.Lag(id) }

func (c controlCopy) SetBackground(nodes plan.Nodes) { c.replica.SetBackground(nodes) }

func (c controlCopy) Owed(id plan.NodeID) int64 {
	if bytes, fromLog := c.replica.Owed(id); fromLog {
		return int64(bytes)
	}
	return c.usage().LiveBytes
}

func (c controlCopy) Unwritten() time.Duration {
	if c.state().LastWrite == 0 {
		return 0
	}
	return c.host.node.Clock.Age(c.state().LastWrite)
}

// Plan returns the applied plan with the newest goal, so that no order is given twice.
func (c controlCopy) Plan() *plan.Plan {
	applied, goal := c.state().Plan, c.replica.Goal()
	if goal.Equal(applied.Goal) {
		return applied
	}
	return applied.Aim(goal, false)
}

func (c controlCopy) Middle() string {
	if !c.size.measured {
		return ""
	}
	return c.size.usage.Middle
}

func (c controlCopy) Steerable() bool {
	merging := c.merge.wantedAt != 0 && c.host.node.Clock.Since(c.merge.wantedAt) < mergeGrace
	return c.replica.Leads() && c.state().Applied.Term == c.replica.Term() && !c.state().Frozen() && !merging
}

// clientOp returns what a call is to its group's traffic, unless it is part of the store's own
// bookkeeping, or has been counted already by the copy that passed it on.
func clientOp(call *serve.Call) (observe.Op, bool) {
	op := observe.Op{Groups: int(call.Request.Width), Partner: call.Request.Partner}
	switch body := call.Request.Body.(type) {
	case *wire.Read:
	case *wire.Propose:
		switch body.Request.(type) {
		case *group.Write, *group.Prepare:
			op.Write, op.Bytes = true, call.Request.Size()
		default:
			return op, false
		}
	default:
		return op, false
	}
	return op, call.Request.Hops == 0
}

// arrived tells the controller of a call that has just reached the node.
func (c *localCopy) arrived(call *serve.Call) {
	if _, reads := call.Request.Body.(*wire.Read); reads {
		c.held.Read()
	}
	if op, ok := clientOp(call); ok {
		c.held.Arrive(call.Request.Origin, op)
	}
}

// Served implements serve.Env.
func (c *localCopy) Served(call *serve.Call, reply *wire.Reply) {
	op, ok := clientOp(call)
	if !ok {
		return
	}
	if !op.Write {
		op.Bytes = reply.Size()
	}
	sample := c.held.Finish(call.Request.Origin, op, c.host.node.Clock.Since(call.Arrived))
	if sample == nil {
		return
	}
	spans := call.Footprint.All
	bytes, values := call.Request.Size(), len(spans)
	if !op.Write {
		bytes, values = 0, 0
		for _, answer := range reply.Answers {
			for _, record := range answer.Records {
				bytes, values = bytes+len(record.Value), values+1
			}
		}
	}
	sample.Describe(spans[c.host.node.Rand.IntN(len(spans))].Start, bytes/max(values, 1))
}
