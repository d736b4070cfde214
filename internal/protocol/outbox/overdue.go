package outbox

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file tells a request that is lost from one that is queued. Sending a queued one again would only
// lengthen the queue. A timeout is put off only on evidence, so a way that has gone silent times out as usual.

const (
	// PendingEvery is how often a replica says that it is still working on a request.
	PendingEvery = 300 * time.Millisecond
	// markEvery is the least time between two markers on one lane.
	markEvery = 50 * time.Millisecond
	// A marker is sent this long, and a round trip, before a timeout, so that on a clear way it costs no time.
	markAhead = 3 * markEvery
	// A peer that has answered nothing for this long is not merely slow.
	silentAfter, silentAfterThin = 500 * time.Millisecond, 3 * time.Second
)

// A way is what is known of the queues to one peer and back.
type way struct {
	answeredAt clock.Instant             // when a reply or a marker last came from it
	markedAt   [wire.Lanes]clock.Instant // when the last marker was sent
	cleared    [wire.Lanes]clock.Instant // when the newest marker that has come back was sent
	lateAt     [wire.Lanes]clock.Instant // when one last came back that had been in a queue
	windows    [wire.Lanes]window
}

func (o *Outbox) wayTo(id plan.NodeID) *way {
	w := o.ways[id]
	if w == nil {
		w = new(way)
		w.windows[wire.Client].limit, w.windows[wire.Large].limit = roomyWindow, roomyWindow
		o.ways[id] = w
	}
	return w
}

// Overdue reports whether a call whose reply was due at an instant should be sent again. It is not while
// its receiver says that it is Pending, or while it or its reply may be in a queue that is moving.
// Call it at every tick, also before that instant, since it sends the markers by which that is known.
func (o *Outbox) Overdue(number uint64, to plan.NodeID, due clock.Instant) bool {
	overdue, mark, excuse := o.assess(number, to, due)
	if mark || excuse {
		c := o.waiting[number]
		if mark {
			o.mark(address{c.to, c.lane}, o.now)
		} else {
			c.pendingAt, c.excused = o.wayTo(c.to).lateAt[c.lane], true
			o.waiting[number] = c
		}
	}
	return overdue
}

// IsOverdue is Overdue for a caller that may change nothing. It must have Overdue called on its behalf.
func (o *Outbox) IsOverdue(number uint64, to plan.NodeID, due clock.Instant) bool {
	overdue, _, _ := o.assess(number, to, due)
	return overdue
}

// assess reports whether a call is overdue, whether a marker should follow it, and whether it should get more time.
func (o *Outbox) assess(number uint64, to plan.NodeID, due clock.Instant) (overdue, mark, excuse bool) {
	now, ahead := o.now, o.rtt(to)+markAhead
	if now < due.Add(-ahead) {
		return false, false, false
	}
	c, waits := o.waiting[number]
	if !waits {
		return now >= due, false, false
	}
	if c.pendingAt != 0 {
		due = max(due, c.pendingAt.Add(2*PendingEvery))
	}
	// Once a marker from about then has been there and back, any reply that was made in time has come too.
	w, from := o.wayTo(c.to), due.Add(-ahead)
	cleared := c.to == o.self || w.cleared[c.lane] >= from && c.unsent == nil
	if now < due || !cleared {
		return now >= due && !o.moving(&c), !cleared && now >= from && now.Sub(w.markedAt[c.lane]) >= markEvery, false
	}
	excuse = w.lateAt[c.lane] > from && !c.excused // markers may have caught up with it, so it has only just arrived
	return !excuse, false, excuse
}

// moving reports whether a call's way is slow rather than dead. Nothing need come back while one large request
// is on its way out. The caller sees to peers that are down.
func (o *Outbox) moving(c *call) bool {
	silence := o.now.Sub(o.wayTo(c.to).answeredAt)
	return silence < silentAfter || o.Queued(c.to, c.lane) > largeRequest ||
		o.thin(c.to) && min(silence, o.now.Sub(c.madeAt)) < silentAfterThin
}

// Receive takes in a Reply, a Pending or a Marker.
func (o *Outbox) Receive(from plan.NodeID, message wire.Message, now clock.Instant) {
	switch m := message.(type) {
	case *wire.Reply:
		o.deliver(m)
	case *wire.Pending:
		if c, waits := o.waiting[m.ID]; waits {
			c.pendingAt = now
			o.waiting[m.ID] = c
		}
	case *wire.Marker:
		if !m.Returned {
			o.Send(from, wire.Client, &wire.Marker{Lane: m.Lane, Sent: m.Sent, Behind: m.Behind, Returned: true})
			return
		}
		if w := o.wayTo(from); w.cleared[m.Lane] < m.Sent && m.Sent <= w.markedAt[m.Lane] { // not from an earlier boot
			if w.cleared[m.Lane] = m.Sent; now.Sub(m.Sent) > o.rtt(from)+markAhead {
				w.lateAt[m.Lane] = now
			}
			w.windows[m.Lane].resize(m.Behind, now.Sub(m.Sent), o.rtt(from))
		}
	}
	if from != o.self {
		o.wayTo(from).answeredAt = now
	}
}
