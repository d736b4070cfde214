// Package bufferbloat keeps a connection from filling a deep buffer on its path.
//
// Such a buffer takes all that is written, and everything else on the link then waits behind that: heartbeats too, so
// that the nodes at its two ends take each other for dead. TCP may not notice until the buffer overflows. So once a
// connection's bytes and the heartbeats beside it have both queued, it keeps only as much in flight as its
// acknowledgements show the path to deliver in a round trip and Target. See journal/bounding-deep-buffers.md.
//
// It is a pure state machine, which the transport and the simulation both run.
package bufferbloat

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// Target is the queue that the connections on a link keep between them.
	Target = 100 * time.Millisecond
	// A queue of more than deep is a sign of a deep buffer, if at least so many of a connection's bytes were in it.
	deep, leastAhead = 2 * Target, 16 << 10
	// Heartbeats that meet such a queue this soon after that sign confirm it.
	signsWithin = 1500 * time.Millisecond

	// A limit grows by at most this factor in a round trip.
	mostGrowth = 1.5
	// Scaling alone would keep the connections' shares as it found them. With a bonus, they settle in proportion to the
	// squares of these. Copies get more, or a site's remote reads would starve the catching up that is to end them.
	requestsWeight, copiesWeight = 14, 36
	floor                        = 4 << 10 // the least limit
	// All connections halve their limits at the same moments, which drains a queue that is theirs within drainsIn.
	probeEvery, probeFor, drainsIn = 2 * time.Second, 400 * time.Millisecond, 250 * time.Millisecond
	// A limit that has not drained its queue in so many probes in a row ends, and there is none for calmFor.
	mostFailed = 2
	// A limit ends once there has been no queue for calmFor, or the path delivers outgrown times what it did with one.
	calmFor, outgrown = time.Minute, 8
)

// A Sample is what one acknowledgement tells of the last byte that it covers.
type Sample struct {
	RoundTrip time.Duration // since that was written
	Queue     time.Duration // the part of that which it spent in a queue on its way out
	Ahead     int           // the bytes that were in flight then, up to and including it
	Copies    bool          // the connection carries entries or snapshots, and not requests and replies
}

// Signs is what a node's connections have last seen of a deep buffer. They share it, since it may be on the way out of
// the node's own site, and would otherwise be filled once by each. It is safe for concurrent use.
type Signs struct{ last atomic.Pointer[sign] }

type sign struct {
	at   time.Duration
	fits float64
}

// A Bound is one connection's. The zero value allows any number of bytes. Times are of any one monotonic clock.
type Bound struct {
	limit    float64       // zero for none
	queued   float64       // the greatest limit that a sample with a queue has called for
	queuedAt time.Duration // when the last of those came
	late     int           // the samples in a row with a deep queue
	prompt   float64       // what fitted by the last that had none; another path's sign cannot make the limit less

	probed      time.Duration // the start of the last probe that has been judged
	failed      int
	barredUntil time.Duration
}

// Limited reports whether there is a limit. The peer must then acknowledge every read.
func (b *Bound) Limited(now time.Duration) bool { return b.limit > 0 && now-b.queuedAt < calmFor }

// Room returns how many more bytes may be written now.
func (b *Bound) Room(now time.Duration, inFlight int) int {
	if !b.Limited(now) {
		return math.MaxInt
	}
	if now%probeEvery < probeFor {
		return max(int(b.limit/2)-inFlight, 0)
	}
	return max(int(b.limit)-inFlight, 0)
}

// Heartbeat takes in the queue that a heartbeat to the same peer has met. On a link that serves connections in turn that is none.
func (b *Bound) Heartbeat(now, queue time.Duration, signs *Signs) {
	if last := signs.last.Load(); queue > deep && last != nil && now-last.at < signsWithin && !b.Limited(now) && now >= b.barredUntil {
		limit := max(last.fits, b.prompt, floor)
		*b = Bound{limit: limit, queued: limit, queuedAt: now}
	}
}

// Acknowledged takes in a sample of the connection itself.
func (b *Bound) Acknowledged(now time.Duration, s Sample, signs *Signs) {
	switch {
	case b.Limited(now):
		b.resize(now, s)
	case s.Queue <= Target:
		b.late, b.prompt = 0, s.fits()
	case s.Queue <= deep || s.Ahead < leastAhead:
		b.late = 0
	default:
		// A peer that has stalled makes one sample late, and has caught up by the next.
		if b.late++; b.late > 1 {
			signs.last.Store(&sign{now, s.fits()})
		}
	}
}

// fits returns the bytes that would have met a queue of Target. By Little's law, the path delivered Ahead in RoundTrip.
func (s Sample) fits() float64 {
	return float64(s.Ahead) * min(float64(s.RoundTrip-s.Queue+Target)/float64(max(s.RoundTrip, 1)), mostGrowth)
}

// bonus returns the bytes that a connection may have in flight beyond those that fit.
func (s Sample) bonus() float64 {
	if s.Copies {
		return copiesWeight * math.Sqrt(float64(s.Ahead))
	}
	return requestsWeight * math.Sqrt(float64(s.Ahead))
}

func (b *Bound) resize(now time.Duration, s Sample) {
	written := now - s.RoundTrip
	if probe := written - written%probeEvery; written-probe >= drainsIn && probe > b.probed {
		if b.probed, b.failed = probe, b.failed+1; s.Queue <= Target/2 {
			b.failed = 0
		} else if b.failed >= mostFailed {
			*b = Bound{barredUntil: now + calmFor}
			return
		}
	}
	switch fits := s.fits() + s.bonus(); {
	case s.Queue <= Target:
		b.limit = max(b.limit, fits)
	case float64(s.Ahead) < b.limit/2: // a few bytes behind others' say little of what more would get
	default:
		b.limit = max(fits, floor)
	}
	if s.Queue > Target/2 {
		b.queued, b.queuedAt = max(b.queued, b.limit), now
	} else if b.limit > outgrown*b.queued {
		*b = Bound{}
	}
}
