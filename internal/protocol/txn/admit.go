package txn

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route"
)

// This file takes each operation through the node's queues for admission, before it has sent anything.

// unknownWidth is how many groups a range is taken to span if the directory does not know.
const unknownWidth = 16

// A Client is a route.Caller that tells which connection it has come by. All other callers count as one.
type Client interface{ Connection() uint64 }

// A Timed is a route.Caller that may have a deadline.
type Timed interface {
	TimeLeft() (left time.Duration, ok bool)
}

func (op *operation) connection() uint64 {
	if client, ok := op.caller.(Client); ok {
		return client.Connection()
	}
	return 0
}

// Exempt reports whether a transaction is neither kept waiting nor refused for overload. That includes those that a node
// or an operator makes on the cluster's own records, or nobody could mend what is wrong, but none that is a Client's.
func Exempt(caller route.Caller, t *kv.Txn, f kv.Footprint) bool {
	if t.Urgent || !f.All.Touches(keys.System) {
		return t.Urgent
	}
	_, ofClient := caller.(Client)
	return !ofClient
}

// enqueue runs an operation's first step once it is admitted to ask so many groups, or else fails it.
func (c *Coordinator) enqueue(op *operation, groups int, first func(*Coordinator, *operation)) {
	op.first, op.demand = first, admission.Demand{
		Connection: op.connection(), Writes: len(op.footprint.Writes) > 0, Groups: groups, Spans: len(op.footprint.All), Bytes: op.size,
		Stranded: c.stranded(op.footprint.All, groups), Waited: op.timing.queued,
	}
	if Exempt(op.caller, op.txn, op.footprint) || c.enterBatch(op) && c.enterOrdinary(op) {
		c.launch(op)
		return
	}
	c.NotStarted++
}

// enterBatch reports whether an operation is no batch work, or passes the queue for that at once.
func (c *Coordinator) enterBatch(op *operation) bool {
	if !op.txn.Batch || op.txn.Yielded {
		return true
	}
	for _, d := range c.Router.Groups(op.footprint.All, op.demand.Groups) {
		c.batch.Need(d.Replicas)
	}
	return c.enter(c.batch.FairQueue, op.seat, op)
}

// enterOrdinary reports whether an operation passes the other queues at once.
func (c *Coordinator) enterOrdinary(op *operation) bool {
	return (!op.demand.Writes || c.enter(c.backlog, &op.backlogSeat, op)) && c.enter(c.queue, op.seat, op)
}

// enter reports whether an operation passes a queue at once.
func (c *Coordinator) enter(q *admission.FairQueue[*operation], seat *admission.Seat[*operation], op *operation) bool {
	if q.Enter(seat, op, op.demand) {
		return true
	}
	op.inLineFrom = c.Clock.Now()
	left := op.deadline.Sub(c.Clock.Now())
	if timed, ok := op.caller.(Timed); ok {
		if own, ok := timed.TimeLeft(); ok {
			left = min(left, own)
		}
	}
	q.Limit(seat, left)
	return false
}

// noteWait charges an operation for the line that it has just left.
func (op *operation) noteWait(c *clock.Clock) { op.demand.Waited += c.Since(op.inLineFrom) }

// stranded reports whether one of the first groups of some keys may have lost its majority. The directory does not say
// which replicas vote, so any two that are down are enough.
func (c *Coordinator) stranded(set keys.Set, groups int) bool {
	return c.Peers.AnySuspected() && slices.ContainsFunc(c.Router.Groups(set, groups), func(d plan.Descriptor) bool {
		down := 0
		for _, id := range d.Replicas {
			if c.Peers.Health(id) == liveness.Down {
				down++
			}
		}
		return down >= 2 || 2*down >= len(d.Replicas)
	})
}

// AdmitWaiting starts the operations for which there is now room. It must be called in each iteration.
func (c *Coordinator) AdmitWaiting() {
	for op, ok := c.batch.Next(); ok; op, ok = c.batch.Next() {
		if c.enterOrdinary(op) { // it has yielded by choice, which takes nothing from its patience
			c.startLate(op)
		}
	}
	for op, ok := c.backlog.Next(); ok; op, ok = c.backlog.Next() {
		if op.noteWait(c.Clock); c.enter(c.queue, op.seat, op) {
			c.startLate(op)
		}
	}
	for op, ok := c.queue.Next(); ok; op, ok = c.queue.Next() {
		op.noteWait(c.Clock)
		c.startLate(op)
	}
}

// BatchPace returns the cost of the batch work that may start in each second.
func (c *Coordinator) BatchPace() float64 { return c.batch.Rate() }

func (c *Coordinator) startLate(op *operation) {
	if op.caller != nil && op.caller.Err() != nil {
		c.fail(op, kv.ErrUnavailable)
		return
	}
	op.timing.queued += c.Clock.Since(op.began)
	op.age, op.began = c.nextAge(), c.Clock.Now() // or it might be overdue before it had begun
	c.launch(op)
}

func (c *Coordinator) launch(op *operation) {
	first := op.first
	op.first = nil
	first(c, op)
}

// makeRoom refuses waiting operations until another may be opened, and reports whether that was enough.
func (c *Coordinator) makeRoom() bool {
	for c.queue.Full(c.open, c.openBytes) {
		op, ok := c.queue.Evict(c.backlog, c.batch.FairQueue)
		if !ok {
			return false
		}
		c.fail(op, kv.ErrOverloaded)
	}
	return true
}

// width returns about how many requests to groups an operation begins with. Each read at an earlier revision is one
// of its own, even in the same group.
func (c *Coordinator) width(op *operation) (groups int) {
	if isPage(op.txn) && op.txn.Then[0].Query.Uncounted {
		return 1
	}
	for _, read := range op.txn.Historic() {
		if groups < c.Knobs.Headroom {
			groups += c.groupsOf(keys.Set{read.Span})
		}
	}
	return max(groups, c.groupsOf(op.footprint.All))
}

// groupsOf returns how many groups hold some keys, as far as that matters to admission.
func (c *Coordinator) groupsOf(set keys.Set) int {
	if len(set) == 0 || len(set) == 1 && (set[0].IsPoint() || set[0].Empty()) {
		return len(set)
	}
	if groups := c.Router.Width(set, c.Knobs.Headroom); groups > 0 {
		return groups
	}
	return max(len(set), unknownWidth)
}
