package outbox

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file bounds the log entries that wait on a lane, in time and not in bytes. The idea is that of Linux's byte
// queue limits: queue just enough that the link never idles, and keep the rest where it can still be reordered or
// cancelled. Here that is the log, so waiting costs no memory.

const (
	// QueueTime is about how long the entries that are queued on a lane take to leave it.
	QueueTime = 100 * time.Millisecond

	minLimit, maxLimit = 16 << 10, 8 << 20
	// A lane starts at firstLimit, or at firstThinLimit if its link is known to be thin. Large always does, since
	// the transport drops what has waited there for long.
	firstLimit, firstThinLimit = 1 << 20, 128 << 10
	// slowFor is how long a lane counts as slow after its queue last stood for QueueTime.
	slowFor = 2 * time.Second
	// A lane whose queue has not moved for stuckAfter is not thin but broken.
	stuckAfter = time.Second
)

// A limiter is one lane's limit, and the senders that wait for it. They are served round robin, one message each.
type limiter struct {
	limit   int   // as last measured; zero until the lane has carried entries
	waiters []any // one for each follower or snapshot that waits
	granted bool  // the waiter that Resume has just given out may send one message
	paced   bool  // it is in Outbox.paced

	// counted is what counts against the limit, if less than the whole queue. Each byte of another kind makes room
	// for one more, so a sender that keeps a longer queue of its own gets half of the lane and not all of it.
	counted int

	// The present measurement of how much the lane drains.
	since         clock.Instant
	before, added int // the bytes that were queued then, and that have been since

	yieldsUntil clock.Instant // no waiter is resumed before; see yieldToSnapshots

	slowAt  clock.Instant // when a standing queue was last found
	movedAt clock.Instant // when the queue was last found to be new, or to have drained at all
}

func (l *limiter) standing(now clock.Instant) bool {
	return l.slowAt != 0 && now.Sub(l.slowAt) < slowFor
}

// limit returns a lane's measured limit, corrected by what is known of its link.
func (o *Outbox) limit(to plan.NodeID, lane wire.Lane, l *limiter) int {
	limit := l.limit
	if limit < firstLimit && !l.standing(o.now()) {
		if !o.config.Links.Full(to) && lane != wire.Large {
			limit = firstLimit // one stall on a fast link must not slow its next burst
		} else if limit == 0 {
			limit = firstThinLimit
		}
	}
	// A deep buffer on the path swallows a burst at once, and makes the lane seem quicker than its link.
	if capacity := o.config.Links.Capacity(to); capacity > 0 {
		limit = min(limit, max(int(capacity*QueueTime.Seconds()), minLimit))
	}
	return limit
}

// Slow reports whether a lane is known to be thin, or has lately had a queue that stood for QueueTime.
func (o *Outbox) Slow(to plan.NodeID, lane wire.Lane) bool {
	return o.peek(to, lane).standing(o.now()) || o.config.Links.Full(to)
}

// Stuck reports whether entries wait for a lane that has stopped carrying anything.
func (o *Outbox) Stuck(to plan.NodeID, lane wire.Lane) bool {
	q := o.peek(to, lane)
	return q.paced && q.since != 0 && o.now().Sub(q.movedAt) > stuckAfter
}

// Share returns about how many bytes of one sender's entries a lane carries in QueueTime.
func (o *Outbox) Share(to plan.NodeID, lane wire.Lane) int {
	q := o.peek(to, lane)
	return min(o.limit(to, lane, &q.limiter), o.flightLimit(q, &q.flight)) / max(len(q.waiters), 1)
}

// Room returns how many more bytes may be given to SendLimited now. Any room at all is enough for one message. If
// there is none, the sender should Await it.
func (o *Outbox) Room(to plan.NodeID, lane wire.Lane) int {
	q, room := o.peek(to, lane), 0
	if len(q.waiters) == 0 {
		queued := min(q.counted, o.config.Network.Queued(to, lane)+q.bytes)
		room = min(o.limit(to, lane, &q.limiter)-queued, o.flightRoom(q, &q.flight))
		room = max(room-int(o.reserved.of(to, lane).Load()), 0)
	}
	if q.granted {
		return max(room, 1)
	}
	return room
}

// SendLimited queues a message of about size bytes, which count against the lane's limit.
func (o *Outbox) SendLimited(to plan.NodeID, lane wire.Lane, m wire.Message, size int) {
	q := o.pace(to, lane)
	granted := q.granted
	q.granted, q.counted = false, min(q.counted, o.queued(q))+size
	o.noteSent(q, &q.flight, size)
	o.enqueue(q, m, size)
	if granted && lane == wire.Log {
		o.yieldToSnapshots(q, size)
	}
}

// yieldToSnapshots keeps a backlog of entries to half the rate of the snapshots that queue for the same peer, since
// their groups may be stopped. An even share is what the two connections would get.
func (o *Outbox) yieldToSnapshots(q *queue, sent int) {
	if large := o.peek(q.to, wire.Large); large.paced && large.standing(o.now()) && !o.Stuck(q.to, wire.Large) {
		pause := 2 * QueueTime * time.Duration(sent) / time.Duration(large.limit)
		q.yieldsUntil = max(q.yieldsUntil, o.now().Add(-QueueTime)).Add(min(pause, QueueTime))
	}
}

// Await has Resume give out waiter once, when the lane has room for one message from it.
func (o *Outbox) Await(to plan.NodeID, lane wire.Lane, waiter any) {
	q := o.pace(to, lane)
	q.waiters = append(q.waiters, waiter)
}

// pace returns a lane's queue, which is measured from now on until it is idle.
func (o *Outbox) pace(to plan.NodeID, lane wire.Lane) *queue {
	invariant.Check(to != o.config.Self, "a node sends itself no log entries")
	q := o.queue(to, lane)
	q.limit = o.limit(to, lane, &q.limiter)
	if !q.paced {
		q.paced, q.since = true, 0
		o.paced = append(o.paced, q)
	}
	return q
}

// A Grant says that a lane has room for one message from a waiter.
type Grant struct {
	To     plan.NodeID
	Lane   wire.Lane
	Waiter any // as it was given to Await
}

// Resume adjusts the limits of the lanes that have entries queued, and yields their waiters in order while there is
// room. A grant lasts until the next is yielded. Resume must be ranged over in every iteration.
func (o *Outbox) Resume(yield func(Grant) bool) {
	for _, q := range o.paced {
		q.measure(o.now(), o.queued(q), o.flightRoom(q, &q.flight) <= 0)
		for {
			q.counted = min(q.counted, o.queued(q))
			if len(q.waiters) == 0 || min(q.limit-q.counted, o.flightRoom(q, &q.flight)) <= 0 || o.now() < q.yieldsUntil {
				break
			}
			grant := Grant{q.to, q.lane, q.waiters[0]}
			q.waiters[0], q.waiters, q.granted = nil, q.waiters[1:], true
			more := yield(grant)
			if q.granted = false; !more {
				return
			}
		}
	}
	o.paced = slices.DeleteFunc(o.paced, func(q *queue) bool {
		q.paced = len(q.waiters) > 0 || o.queued(q) > 0
		return !q.paced
	})
}

// measure adjusts the limit to what the lane drains in QueueTime.
func (l *limiter) measure(now clock.Instant, queued int, awaitsMarker bool) {
	drained, elapsed := l.before+l.added-queued, now.Sub(l.since)
	if drained > 0 || l.since == 0 {
		l.movedAt = now
	}
	switch {
	case queued == 0 && len(l.waiters) > 0 && !awaitsMarker && now.Sub(l.yieldsUntil) > QueueTime:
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
