package outbox

import (
	"iter"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file bounds the log entries that wait on a lane, in time and not in bytes. The idea is that of
// Linux's byte queue limits: queue just enough that the link never idles, and keep the rest where it can
// still be reordered or cancelled. Here that is the log, so waiting costs no memory.

const (
	// QueueTime is about how long the entries that are queued on a lane take to leave it.
	QueueTime = 100 * time.Millisecond

	minLimit, maxLimit = 16 << 10, 8 << 20
	// A lane starts at firstLimit, or at firstThinLimit if its link is known to be thin.
	firstLimit, firstThinLimit = 1 << 20, 128 << 10
	// slowFor is how long a lane counts as slow after its queue last stood for QueueTime.
	slowFor = 2 * time.Second
)

// A limiter is one lane's limit, and the senders that wait for it. They take turns, one message each.
type limiter struct {
	limit   int
	waiters []any // one for each replica or snapshot that waits
	granted bool  // the waiter whose turn it is may send one message
	watched bool  // it is in Outbox.watched

	// counted is what counts against the limit, if less than the whole queue. Each byte of another kind makes room
	// for one more, so a sender that keeps a longer queue of its own gets half of the lane and not all of it.
	counted int

	// The present measurement of how much the lane drains.
	since         clock.Instant
	before, added int // the bytes that were queued then, and that have been since

	slowAt clock.Instant // when a measurement last found a standing queue
}

// SetThin tells the outbox how to know that the way to a node has little capacity, and how many bytes a second that
// is. The capacity is zero if it is not known.
func (o *Outbox) SetThin(thin func(plan.NodeID) bool, capacity func(plan.NodeID) float64) {
	o.thin, o.capacity = thin, capacity
}

// peek returns a lane's queue, for reading only. That of a lane which has never been used is empty.
func (o *Outbox) peek(to plan.NodeID, lane wire.Lane) *queue {
	if q := o.queues[address{to, lane}]; q != nil {
		return q
	}
	return &unusedQueue
}

var unusedQueue queue

// limitOf returns the limit of a queue to a node, brought up to date with what is known of the link.
func (o *Outbox) limitOf(q *queue, to plan.NodeID) int {
	limit := q.limit
	if limit < firstLimit && !o.standing(q) {
		if !o.thin(to) {
			limit = firstLimit // one stall on a fat link must not slow its next burst
		} else if limit == 0 {
			limit = firstThinLimit
		}
	}
	// A deep buffer on the way swallows a burst at once, and makes the lane seem quicker than its link.
	if capacity := o.capacity(to); capacity > 0 {
		limit = min(limit, max(int(capacity*QueueTime.Seconds()), minLimit))
	}
	return limit
}

// limited returns a lane's queue, with its limit and its count up to date.
func (o *Outbox) limited(to plan.NodeID, lane wire.Lane) *queue {
	q := o.queue(to, lane)
	q.limit, q.counted = o.limitOf(q, to), min(q.counted, o.queued(q))
	return q
}

func (o *Outbox) standing(q *queue) bool { return q.slowAt != 0 && o.now.Sub(q.slowAt) < slowFor }

// Slow reports whether a lane is known to be thin, or has lately had a queue that stood for QueueTime.
func (o *Outbox) Slow(to plan.NodeID, lane wire.Lane) bool {
	return o.standing(o.peek(to, lane)) || o.thin(to)
}

// AckLane returns the lane for an acknowledgement. That is Client, where it shares packets with requests, unless
// those have lately been queueing. A leader that is flooded with requests could then commit nothing, not even
// the entries that would take it away from the flood.
func (o *Outbox) AckLane(to plan.NodeID) wire.Lane {
	if o.standing(o.peek(to, wire.Client)) || o.clientQueueing(to) {
		return wire.Control
	}
	return wire.Client
}

func (o *Outbox) clientQueueing(to plan.NodeID) bool {
	return o.network.Queued(to, wire.Client) > minLimit
}

// Share returns about how many bytes of one sender's entries a lane carries in QueueTime.
func (o *Outbox) Share(to plan.NodeID, lane wire.Lane) int {
	q := o.peek(to, lane)
	return o.limitOf(q, to) / max(len(q.waiters), 1)
}

// Room returns how many more bytes may be given to SendLimited now. Any room at all is enough for one message. If
// there is none, the sender should Await its turn.
func (o *Outbox) Room(to plan.NodeID, lane wire.Lane) (room int) {
	q := o.peek(to, lane)
	if len(q.waiters) == 0 {
		room = max(o.limitOf(q, to)-min(q.counted, o.network.Queued(to, lane)+q.bytes), 0)
	}
	if q.granted {
		return max(room, 1)
	}
	return room
}

func (o *Outbox) belowLimit(q *queue) bool {
	q.counted = min(q.counted, o.queued(q))
	return q.counted < q.limit
}

// SendLimited queues a message of about size bytes, which count against the lane's limit.
func (o *Outbox) SendLimited(to plan.NodeID, lane wire.Lane, m wire.Message, size int) {
	q := o.limited(to, lane)
	q.granted, q.counted = false, q.counted+size
	o.watch(q)
	o.enqueue(q, m, size)
}

// Await has Resume yield a waiter once, when the lane has room for one message from it.
func (o *Outbox) Await(to plan.NodeID, lane wire.Lane, waiter any) {
	q := o.limited(to, lane)
	q.waiters = append(q.waiters, waiter)
	o.watch(q)
}

func (o *Outbox) watch(q *queue) {
	if !q.watched {
		q.watched, q.since = true, 0
		o.watched = append(o.watched, q)
	}
}

// A Grant is a waiter's turn on a lane.
type Grant struct {
	To     plan.NodeID
	Lane   wire.Lane
	Waiter any
}

// Resume adjusts the limits of the lanes that have entries queued, and yields their waiters in turn while there is
// room. Each must have sent its message before the next is taken. It must be run to its end in every iteration.
func (o *Outbox) Resume(now clock.Instant) iter.Seq[Grant] {
	return func(yield func(Grant) bool) {
		o.now = now
		for _, q := range o.watched {
			q.measure(now, o.queued(q))
			for len(q.waiters) > 0 && o.belowLimit(q) {
				grant := Grant{q.to, q.lane, q.waiters[0]}
				q.waiters[0], q.waiters, q.granted = nil, q.waiters[1:], true
				more := yield(grant)
				invariant.Check(more, "no waiter's turn is skipped")
				q.granted = false
			}
		}
		o.watched = slices.DeleteFunc(o.watched, func(q *queue) bool {
			q.watched = len(q.waiters) > 0 || o.queued(q) > 0
			return !q.watched
		})
	}
}

func (l *limiter) measure(now clock.Instant, queued int) {
	drained, elapsed := l.before+l.added-queued, now.Sub(l.since)
	switch {
	case queued == 0 && len(l.waiters) > 0:
		l.limit *= 2 // the link has been left idle while there was more to send
	case l.since == 0:
	case elapsed < QueueTime:
		return
	case drained < l.before:
		// Some of what was queued QueueTime ago is still there. TCP drains in bursts, so one poor
		// measurement only halves the queue.
		l.limit, l.slowAt = max(perQueueTime(drained, elapsed), min(l.limit, queued)/2), now
	default:
		l.limit = max(l.limit, perQueueTime(drained, elapsed))
		if len(l.waiters) > 0 {
			l.slowAt = now // only the limit keeps the queue short
		}
	}
	l.limit = min(max(l.limit, minLimit), maxLimit)
	l.since, l.before, l.added = now, queued, 0
}

func perQueueTime(bytes int, in time.Duration) int {
	return int(float64(bytes) * float64(QueueTime) / float64(in))
}
