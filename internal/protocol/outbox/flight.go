package outbox

import (
	"cmp"
	"math"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/fifo"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file bounds the entries, chunks and requests that are on their way through a deep buffer. That takes them as fast as they
// come, so the lane's own queue (limit.go) never sees them. Heartbeats and requests would wait behind them, and the nodes
// at both ends would take each other for dead. So markers follow them, and a lane has only as much in flight as those
// show to arrive in a round trip and flightQueue. See journal/bug-deep-queue.md.

const (
	// flightQueue is the queue that a lane aims at. It is well below targetQueue, or the windows of requests would close.
	flightQueue = targetQueue / 4
	// Requests aim at a longer one, since their markers come back behind other lanes' flights.
	requestQueue = 3 * flightQueue
	// They leave at up to this many times the link's capacity.
	requestGain = 1.25
	// A deep buffer may show this long before the capacity of its link is known.
	learnedWithin = 30 * time.Second
	// A link that carries this many times its capacity is no longer thin.
	outgrown = 1.5
	// However late its markers are, a lane keeps this share of what the whole link could have in flight. The delay may be
	// that of a busy node.
	leastFlight = 1.0 / 8
	// A full flight has this many markers, so that the link does not idle while the first comes back.
	markersPerFlight = 3
	// The least round trip is measured anew once no heartbeat has come near it for rttLasts. That takes two round trips,
	// for the queue to drain and for a heartbeat to show it, and probeFor, for some to be sent.
	rttLasts, probeFor = 5 * time.Second, 250 * time.Millisecond
)

// A flight is what has been given to SendLimited on one lane, or has left its window, and is not known to have arrived.
type flight struct {
	bytes    int
	unmarked int     // those of them that no marker follows yet
	last     int     // the size of the latest message
	marks    []mark  // oldest first
	yielded  float64 // the share of the link's capacity that it leaves to others; negative if it finds more
}

// A mark is a marker on its way.
type mark struct {
	at           clock.Instant
	bytes, ahead int // that were in flight before it: since the last mark, and in all
}

// A buffering is what heartbeats have shown of the way to a peer.
type buffering struct {
	// rtt is the round trip with no queue. The usual one rises with a queue, and would allow a longer one.
	rtt       time.Duration
	rttAt     clock.Instant // when it was last in no doubt
	probeEnds clock.Instant // until then it is being measured anew, and the lanes keep next to nothing in flight
	// capacity is zero until they have queued on a thin link, as they do not if it serves its connections in turn.
	// It outlasts the site's own estimate, which is forgotten because this file hides the queue.
	capacity float64
	seenAt   clock.Instant // when they last queued
}

// noteRTT takes in the usual round trip, which falls at once. One that stays high means a queue or a longer route. What
// is left of it when the lanes have held back is no queue of theirs.
func (b *buffering) noteRTT(now clock.Instant, usual time.Duration) {
	b.rtt = min(cmp.Or(b.rtt, usual), usual)
	switch {
	case now < b.probeEnds:
	case b.rttAt < b.probeEnds:
		b.rtt, b.rttAt = usual, now
	case b.capacity == 0 || usual <= b.rtt+flightQueue/2:
		b.rttAt = now
	case now.Sub(b.rttAt) > rttLasts:
		b.probeEnds = now.Add(2*usual + probeFor)
	}
}

// fullFlight returns how many bytes a lane may have in flight if it has its link to itself, or zero for any number.
func (o *Outbox) fullFlight(q *queue) float64 {
	if p := o.paths[q.to]; p != nil && q.lane != wire.Bulk { // the transport has that lane yield to any queue
		return p.buffering.capacity * (p.buffering.rtt + flightQueue).Seconds()
	}
	return 0
}

// flightLimit returns how many bytes a lane may have in flight now.
func (o *Outbox) flightLimit(q *queue, f *flight) int {
	full := o.fullFlight(q)
	if full == 0 {
		return math.MaxInt
	}
	b := &o.paths[q.to].buffering
	if o.now() < b.probeEnds {
		return minLimit
	}
	limit := max(int(full*(1-f.yielded)), minLimit)
	// A message that is slow to cross makes its own marker late. Another must follow it, or the link would idle.
	if IsLarge(f.last) || float64(f.last) > b.capacity*(flightQueue/2).Seconds() {
		limit += f.last
	}
	return limit
}

// flightRoom returns how many more bytes a lane may send before a marker has left, or has come back.
func (o *Outbox) flightRoom(q *queue, f *flight) int {
	limit := o.flightLimit(q, f)
	return min(limit-f.bytes, limit/markersPerFlight-f.unmarked)
}

// lookForBuffers judges the way to each peer that is being sent heartbeats, so that it is known before any flood.
func (o *Outbox) lookForBuffers() {
	for _, q := range o.used {
		if q.lane != wire.Control {
			continue
		}
		b := &o.pathTo(q.to).buffering
		b.noteRTT(o.now(), o.config.Links.RTT(q.to))
		if o.config.Buffered != nil && o.config.Buffered(q.to) {
			b.seenAt = o.now()
		}
		if b.capacity > 0 || b.seenAt != 0 && o.now().Sub(b.seenAt) < learnedWithin {
			b.capacity = cmp.Or(o.config.Links.Capacity(q.to), b.capacity)
		}
	}
}

// noteSent counts a message of some size as in flight.
func (o *Outbox) noteSent(q *queue, f *flight, size int) {
	if o.fullFlight(q) > 0 {
		f.bytes, f.unmarked, f.last = f.bytes+size, f.unmarked+size, size
	} else {
		*f = flight{}
	}
}

// noteReleased is noteSent for a request that has left its window. Those are spaced too: if a whole flight left at once,
// heartbeats would stop for as long as it took to cross.
func (o *Outbox) noteReleased(q *queue, w *window, size int) {
	o.noteSent(q, &w.flight, size)
	if capacity := o.config.Links.Capacity(q.to); capacity > 0 && o.fullFlight(q) > 0 {
		crossing := time.Duration(float64(size) / (requestGain * capacity) * float64(time.Second))
		w.pacedTo = max(w.pacedTo, o.now().Add(-flightQueue)).Add(crossing)
	}
}

// markFlights sends markers behind what is in flight. One that is lost is made up for by the next. A peer that returns
// none is still sent something, since one without a membership lease ignores them, and may need entries to get it.
func (o *Outbox) markFlights() {
	for _, q := range o.paced {
		o.markFlight(q, &q.flight)
	}
}

func (o *Outbox) markFlight(q *queue, f *flight) {
	if f.forget(o.now().Add(-silentAfterThin)); f.bytes == 0 {
		return
	}
	since, full := o.now().Sub(o.paths[q.to].markedAt[q.lane]), o.flightRoom(q, f) <= 0
	switch {
	case full && f.unmarked > 0, f.unmarked >= minLimit/markersPerFlight && since >= markEvery:
		f.marks, f.unmarked = append(f.marks, mark{o.now(), f.unmarked, f.bytes}), 0
		o.mark(q.address)
	case full && since >= targetQueue:
		o.mark(q.address)
	}
}

// forget drops the marks up to an instant, with their bytes, and returns the last of them.
func (f *flight) forget(upTo clock.Instant) (last mark) {
	for len(f.marks) > 0 && f.marks[0].at <= upTo {
		last = f.marks[0]
		f.bytes, f.marks = f.bytes-last.bytes, fifo.Drop(f.marks, 1)
	}
	return last
}

// noteArrived takes in the return of a marker that was sent at an instant.
func (o *Outbox) noteArrived(q *queue, sent clock.Instant) {
	p := o.paths[q.to]
	if p == nil {
		return
	}
	o.resizeFlight(q, &p.windows[q.lane].flight, sent, requestQueue)
	if o.resizeFlight(q, &q.flight, sent, flightQueue) {
		p.buffering.capacity, p.buffering.seenAt = 0, 0
	}
}

// resizeFlight does for a flight what window.resize does, and reports whether the link has outgrown its capacity.
func (o *Outbox) resizeFlight(q *queue, f *flight, sent clock.Instant, aim time.Duration) (wide bool) {
	m, full := f.forget(sent), o.fullFlight(q)
	if m.bytes == 0 || m.at != sent || full == 0 {
		return false
	}
	b := &o.paths[q.to].buffering
	if sent < b.probeEnds {
		return false // a flight that was held back does not show what fits
	}
	allowed, took := b.rtt+aim, max(o.now().Sub(sent), time.Millisecond)
	fits := float64(m.ahead) * float64(allowed) / float64(took)
	if took <= allowed {
		fits = max(fits, full*(1-f.yielded)) // it may only have had little to send
	}
	f.yielded = 1 - max(fits/full, leastFlight)
	// A late marker proves no link wide: most of a large message may have crossed before it was sent.
	return fits > outgrown*full && took <= allowed
}
