package outbox

import (
	"math"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file bounds the requests that are in flight over a thin link. Without a bound, a site that asks for more
// than its link can carry has its replies queue until every one comes too late. So the excess waits here, where
// it costs the link nothing, can be cancelled or sent elsewhere, and can be refused with no effect.

const (
	// targetQueue is how much longer than the round trip a marker may take, before the window shrinks.
	targetQueue = 200 * time.Millisecond
	// roomyWindow is the window of a way that shows no queue, however little it is used.
	roomyWindow = 32
	// longestHold is how long a request waits for the window before it is refused: half of a client's timeout.
	longestHold = 4 * time.Second
)

// A window is the requests that start new work, on one lane to one peer.
type window struct {
	limit           int
	inFlight, bytes int
	held            []uint64 // oldest first, with some that have been cancelled; bounded by the callers' own bounds
	heldBytes       int
}

// resize takes in a marker that went behind so many requests. By Little's law, those over the time that it took
// are what the way can carry. The window is what it would carry with a queue of targetQueue.
func (w *window) resize(ahead int, took, rtt time.Duration) {
	least := 1
	if took <= rtt+targetQueue {
		least = min(2*w.limit, roomyWindow)
	}
	fits := float64(ahead) * float64(rtt+targetQueue) / float64(max(took, rtt, time.Millisecond))
	w.limit = max(int(math.Ceil(fits)), least)
}

// SetRoundTrips tells the outbox how to know the usual round trip to a node.
func (o *Outbox) SetRoundTrips(rtt func(plan.NodeID) time.Duration) { o.rtt = rtt }

// hasWindow reports whether a way is thin, or was and is still overloaded. A window that works hides the queue by
// which the link's capacity is known.
func (o *Outbox) hasWindow(to plan.NodeID, lane wire.Lane) bool {
	w := o.ways[to]
	return to != o.self && (o.thin(to) || w != nil && len(w.windows[lane].held) > 0)
}

func (o *Outbox) windowOf(c *call) *window { return &o.wayTo(c.to).windows[c.lane] }

// hold queues a call behind those that wait for its window. Flush sends it, in this same turn if there is room.
func (o *Outbox) hold(c *call, request *wire.Request) {
	w := o.windowOf(c)
	if len(w.held) == 0 {
		o.holding = append(o.holding, address{c.to, c.lane})
	}
	c.unsent = request
	w.held, w.heldBytes = append(w.held, request.ID), w.heldBytes+c.size
}

// release sends the calls that there is room for, and refuses those that have waited for too long.
func (o *Outbox) release() {
	o.holding = slices.DeleteFunc(o.holding, func(a address) bool {
		w := &o.wayTo(a.to).windows[a.lane]
		for len(w.held) > 0 && o.releaseFirst(a, w) {
			w.held = w.held[1:]
		}
		if o.now.Sub(o.wayTo(a.to).markedAt[a.lane]) >= w.measureEvery() {
			o.mark(a, o.now)
		}
		return len(w.held) == 0
	})
}

func (w *window) measureEvery() time.Duration {
	if 2*w.inFlight >= w.limit {
		return markEvery
	}
	return 2 * targetQueue
}

// releaseFirst reports whether the first of the held calls has stopped waiting.
func (o *Outbox) releaseFirst(a address, w *window) bool {
	c, waits := o.waiting[w.held[0]]
	if !waits {
		return true
	}
	// A few large requests can fill the way out before any marker is back.
	full := w.inFlight >= w.limit || min(w.bytes, o.Queued(a.to, a.lane)) > firstThinLimit
	switch waited := o.now.Sub(c.madeAt); {
	case waited > longestHold:
		o.Reply(o.self, w.held[0], wire.Reply{Disposition: wire.Busy})
		return true
	case full:
		return false
	case waited > markEvery:
		c.pendingAt = o.now // its timeout starts afresh
	}
	o.SendLarge(c.to, c.lane, c.unsent, c.size)
	w.inFlight, w.bytes, w.heldBytes = w.inFlight+1, w.bytes+c.size, w.heldBytes-c.size
	c.unsent = nil
	o.waiting[w.held[0]] = c
	return true
}

// forget ends a call, and frees its place in its window.
func (o *Outbox) forget(number uint64, c *call) {
	delete(o.waiting, number)
	if !c.windowed {
		return
	}
	if w := o.windowOf(c); c.unsent != nil {
		w.heldBytes -= c.size
	} else {
		w.inFlight, w.bytes = w.inFlight-1, w.bytes-c.size
	}
}

// Unsent reports whether a call is still waiting for its window, so that cancelling it leaves no effect.
func (o *Outbox) Unsent(number uint64) bool { return o.waiting[number].unsent != nil }

// Recall cancels a call if it has not left yet, and reports whether it did. It has then had no effect.
func (o *Outbox) Recall(number uint64) bool {
	c := o.waiting[number]
	if c.unsent != nil {
		o.forget(number, &c)
	}
	return c.unsent != nil
}

func (o *Outbox) mark(a address, now clock.Instant) {
	w := o.wayTo(a.to)
	w.markedAt[a.lane] = now
	o.Send(a.to, a.lane, &wire.Marker{Lane: a.lane, Sent: now, Behind: w.windows[a.lane].inFlight})
}
