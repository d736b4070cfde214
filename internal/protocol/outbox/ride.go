package outbox

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A packet wakes three threads, which costs more than all that is done about a small message. So a message that has slack
// waits to share a packet. Its slack is counted from the packet before it, so nothing waits on a quiet link. See
// journal/slack.md and journal/held-appends.md.
//
//   - An append is held in its lane's queue, since it must stay in order. It leaves with the next message there that has
//     no slack, or when its own has run out.
//   - Any other is a rider, which joins the next packet to its node on whichever lane. No timer ends a rider's wait,
//     but only the first Flush after it.

// promptLanes are those on which a small message is not stuck behind large ones.
var promptLanes = [...]wire.Lane{wire.Control, wire.Client, wire.Log}

// mayWait reports whether a message may use its slack. It may not within a site, nor where its lane may have a queue to keep it behind.
func (o *Outbox) mayWait(e *wire.Envelope) bool {
	if e.Slack == 0 || e.Lane == wire.Bulk || e.To == o.config.Self {
		return false
	}
	return o.config.Links.RTT(e.To) > wire.RideWithin && !o.config.Links.Full(e.To)
}

// holdAppend queues an append, and lets its queue wait if all that is ahead of it may too.
func (o *Outbox) holdAppend(e *wire.Envelope) {
	q := o.queue(e.To, e.Lane)
	until := q.sentAt.Add(e.Slack)
	if len(q.messages) > 0 {
		until = min(until, q.heldUntil)
	}
	o.SendLimited(e.To, e.Lane, e.Message, e.Size)
	if q.sentAt != 0 && q.bytes <= largeRequest { // a larger packet saves nothing more, and takes longer to cross
		q.heldUntil = until
	}
}

// leaves reports whether the next Flush will send a packet from a queue.
func (o *Outbox) leaves(q *queue) bool { return len(q.messages) > 0 && q.heldUntil <= o.now() }

// Due returns the instant by which Flush must be called, or zero if no appends are held.
func (o *Outbox) Due() (due clock.Instant) {
	for _, q := range o.held {
		due = clock.Sooner(due, q.heldUntil)
	}
	return due
}

// setAsideHeld moves the queues that are not leaving from used to held.
func (o *Outbox) setAsideHeld() {
	o.used = slices.DeleteFunc(o.used, func(q *queue) bool {
		stays := len(q.messages) > 0 && !o.leaves(q)
		if stays {
			o.held = append(o.held, q)
		}
		return stays
	})
}

func (o *Outbox) holdRider(e *wire.Envelope) {
	q := o.queue(e.To, e.Lane)
	if len(q.riders) == 0 {
		o.riding, q.ridersSlack = append(o.riding, q), e.Slack
	}
	q.riders, q.ridersSlack = append(q.riders, e.Message), min(q.ridersSlack, e.Slack)
}

// boardRiders adds the waiting messages to the packets that are about to leave, ahead of those that were sent later.
func (o *Outbox) boardRiders() {
	o.riding = slices.DeleteFunc(o.riding, func(q *queue) bool {
		carrier := o.carrierFor(q)
		if carrier == nil {
			return false
		}
		o.use(carrier)
		carrier.messages, carrier.heldUntil = slices.Insert(carrier.messages, 0, q.riders...), 0
		for i := range carrier.cuts {
			carrier.cuts[i] += len(q.riders)
		}
		clear(q.riders)
		q.riders = q.riders[:0]
		return true
	})
}

// carrierFor returns the queue in which the riders of another leave now, or nil if they wait on.
func (o *Outbox) carrierFor(q *queue) *queue {
	if o.leaves(q) {
		return q
	}
	lately := false
	for _, lane := range promptLanes {
		other := o.peek(q.to, lane)
		if o.leaves(other) {
			return other
		}
		lately = lately || other.sentAt != 0 && o.now().Sub(other.sentAt) < q.ridersSlack
	}
	if lately {
		return nil
	}
	if log := o.peek(q.to, wire.Log); len(log.messages) > 0 {
		return log // the appends that it holds then need no packet of their own
	}
	return q
}
