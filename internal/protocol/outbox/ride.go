package outbox

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A packet wakes three threads, which costs more than all that is done about a small message. So a message that nobody
// is likely to be waiting for rides on the next packet to its node, on whichever lane. See journal/slack.md.

// RideWithin is how long after the last packet to a node such a message waits for another. So it does not wait on a
// quiet link. No timer ends the wait, but only the first Flush after it.
const RideWithin = 8 * time.Millisecond

// mayRide reports whether a message may wait. It may not within a site, nor where its lane may have a queue to keep it behind.
func (o *Outbox) mayRide(e *wire.Envelope) bool {
	links := o.config.Links
	return e.Unhurried && e.Lane != wire.Bulk && e.To != o.config.Self && links.RTT(e.To) > RideWithin && !links.Full(e.To)
}

func (o *Outbox) holdRider(e *wire.Envelope) {
	q := o.queue(e.To, e.Lane)
	if len(q.riders) == 0 {
		o.riding = append(o.riding, q)
	}
	q.riders = append(q.riders, e.Message)
}

// boardRiders adds the waiting messages to the packets that are about to leave, ahead of those that were sent later.
func (o *Outbox) boardRiders() {
	o.riding = slices.DeleteFunc(o.riding, func(q *queue) bool {
		carrier, lately := q, false
		for _, lane := range [...]wire.Lane{wire.Control, wire.Client, wire.Log} {
			other := o.peek(q.to, lane)
			if len(carrier.messages) == 0 && len(other.messages) > 0 {
				carrier = other
			}
			lately = lately || other.sentAt != 0 && o.now().Sub(other.sentAt) < RideWithin
		}
		if len(carrier.messages) == 0 {
			if lately {
				return false
			}
			o.use(carrier)
		}
		carrier.messages = slices.Insert(carrier.messages, 0, q.riders...)
		clear(q.riders)
		q.riders = q.riders[:0]
		return true
	})
}
