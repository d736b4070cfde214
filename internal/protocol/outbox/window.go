package outbox

import (
	"math"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file bounds the requests that are in flight over a thin link. Without a bound, a site that asks for more than
// its link can carry has its replies queue until every one comes too late. So the excess waits here, where it costs
// the link nothing, can be cancelled or sent elsewhere, and can be refused with no effect.

const (
	// targetQueue is how much longer than the round trip a marker may take, before the window shrinks.
	targetQueue = 200 * time.Millisecond
	// roomyWindow is the window of a path that shows no queue, however little it is used.
	roomyWindow = 32
	// So many requests of up to smallRequest bytes fill no buffer. Larger ones are bounded in bytes too: see flight.go.
	smallRequest = minLimit / roomyWindow
)

// A window is the requests that start new work, on one lane to one peer.
type window struct {
	limit           int
	inFlight, bytes int
	held            []uint64 // oldest first, with some that have been cancelled; bounded by the callers' own bounds
	heldBytes       int
	sweptAt         clock.Instant

	// For those over smallRequest, behind a deep buffer.
	flight  flight
	pacedTo clock.Instant // the next leaves no sooner
}

// resize takes in a marker that went behind so many requests. By Little's law, those over the time that it took
// are what the path can carry. The window is what it would carry with a queue of targetQueue.
func (w *window) resize(ahead int, took, rtt time.Duration) {
	least := 1
	switch {
	case took <= rtt+targetQueue/2:
		least = min(2*w.limit, roomyWindow)
	case took <= rtt+targetQueue: // several markers are on their way, and each must not double it again
		least = min(2*w.limit, max(2*ahead, w.limit), roomyWindow)
	}
	fits := float64(ahead) * float64(rtt+targetQueue) / float64(max(took, rtt, time.Millisecond))
	w.limit = max(int(math.Ceil(fits)), least)
}

// measureEvery returns the time between markers while calls wait for the window.
func (w *window) measureEvery() time.Duration {
	if 2*w.inFlight >= w.limit {
		return markEvery
	}
	return 2 * targetQueue
}

// forget frees the place of a call that has ended.
func (w *window) forget(c *call) {
	if c.unsent != nil {
		w.heldBytes -= c.size
	} else {
		w.inFlight, w.bytes = w.inFlight-1, w.bytes-c.size
	}
	invariant.Check(w.inFlight >= 0 && w.bytes >= 0 && w.heldBytes >= 0, "a call leaves its window only once")
}

// hasWindow reports whether a path is thin, or was and is still overloaded. A window that works hides the queue by
// which the link's capacity is known.
func (o *Outbox) hasWindow(to plan.NodeID, lane wire.Lane) bool {
	p := o.paths[to]
	return to != o.config.Self && (o.config.Links.Full(to) || p != nil && len(p.windows[lane].held) > 0)
}

// hold queues a call behind those that wait for its window. Flush sends it, in this same iteration if there is room.
func (o *Outbox) hold(c *call, request *wire.Request) {
	w := &o.paths[c.to].windows[c.lane]
	if len(w.held) == 0 {
		o.holding = append(o.holding, c.address)
	}
	c.windowed, c.unsent = true, request
	w.held, w.heldBytes = append(w.held, request.ID), w.heldBytes+c.size
}

// releaseHeld sends the calls that there is room for, and answers Busy to those that have waited for too long.
func (o *Outbox) releaseHeld() {
	o.holding = slices.DeleteFunc(o.holding, func(a address) bool {
		p := o.paths[a.to]
		w := &p.windows[a.lane]
		for len(w.held) > 0 && o.release(w, w.held[0]) {
			w.held = w.held[1:]
		}
		if o.now().Sub(w.sweptAt) >= markEvery { // those behind the first may have waited for longer elsewhere
			w.held, w.sweptAt = slices.DeleteFunc(w.held, o.expire), o.now()
		}
		o.markFlight(o.queue(a.to, a.lane), &w.flight)
		if o.now().Sub(p.markedAt[a.lane]) >= w.measureEvery() {
			o.mark(a)
		}
		return len(w.held) == 0
	})
}

// release reports whether a held call has stopped waiting.
func (o *Outbox) release(w *window, id uint64) bool {
	c := o.calls.find(id)
	if c == nil {
		return true
	}
	invariant.Check(c.unsent != nil, "a call that waits for its window has not been sent")
	// A few large requests can fill the uplink before any marker is back.
	full := w.inFlight >= w.limit || min(w.bytes, o.Queued(c.to, c.lane)) > firstThinLimit
	q, sizable := o.queue(c.to, c.lane), c.size > smallRequest
	full = full || sizable && (o.flightRoom(q, &w.flight) <= 0 || o.now() < w.pacedTo)
	if full {
		return o.expire(id)
	}
	if o.now().Sub(c.madeAt) > markEvery {
		c.pendingAt = o.now() // its timeout starts afresh
	}
	if sizable {
		o.noteReleased(q, w, c.size)
	}
	c.unsent.Waited = wire.NewWaited(o.waited(c))
	o.SendLarge(c.to, c.lane, c.unsent, c.size)
	w.inFlight, w.bytes, w.heldBytes = w.inFlight+1, w.bytes+c.size, w.heldBytes-c.size
	c.unsent = nil
	return true
}

// expire answers Busy to a held call that may wait no longer, and reports whether the call has stopped waiting.
func (o *Outbox) expire(id uint64) bool {
	c := o.calls.find(id)
	if c == nil {
		return true
	}
	_, writes := c.unsent.Body.(*wire.Propose)
	queuesThere := writes && o.now() < o.paths[c.to].refusingUntil
	if o.config.Gate.Window(admission.Wait{For: o.waited(c), Refusable: true}, queuesThere) == admission.Hold {
		return false
	}
	o.Reply(o.config.Self, id, wire.Reply{Disposition: wire.Busy})
	return true
}

// waited returns how much of its patience a held call has used.
func (o *Outbox) waited(c *call) time.Duration {
	return c.unsent.Waited.Duration() + o.now().Sub(c.madeAt)
}
