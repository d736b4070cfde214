package pledge

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
)

// This file takes a bound on the clocks from the kernel, for a node that has not been given one.
//
// A time service tells the kernel the most by which the wall clock may be off the true time. A node's bound is twice that.
// A pledge is counted by the greater of its sender's bound and its receiver's, which is at least their two errors together.

const (
	// EstimateEvery is how often the kernel should be asked.
	EstimateEvery = 100 * time.Millisecond
	// An estimate is believed for estimateLasts. A clock may drift by half a millisecond in that time, so a bound has
	// twice that added.
	estimateLasts, driftMargin = time.Second, time.Millisecond
	// leastAutoError is the least bound. A time service may leave out of its estimate an offset that it is still
	// correcting, or the error of a hardware clock that it follows.
	leastAutoError = 5 * time.Millisecond
	// A bound goes by the highest estimate of this period and the last, and only once the estimates have been sound for a
	// whole period. A service that has just stepped the clock may otherwise pass for one that knows its error.
	estimatePeriod = time.Minute
)

// An Estimate is what the kernel says of the wall clock.
type Estimate struct {
	// Synchronised says that a time service keeps the clock.
	Synchronised bool
	// Unsound says that MaxError means nothing: the service is of a kind that may not fill it in, or a leap second is due.
	Unsound bool
	// MaxError is the most by which the clock differs from the true time.
	MaxError time.Duration
}

// estimates sums up those that a node has been given. Its instants are of clock.Latest, so a freeze ages them too.
type estimates struct {
	latest   Estimate
	latestAt clock.Instant
	soundAt  clock.Instant // all have been sound since then; zero if the latest is not

	periodAt            clock.Instant // when this period began
	highest, lastPeriod time.Duration // of the sound ones
}

func (s *estimates) add(e Estimate, now clock.Instant) {
	s.latest, s.latestAt = e, now
	if !e.Synchronised || e.Unsound || e.MaxError < 0 {
		s.soundAt = 0
		return
	}
	if s.soundAt == 0 {
		s.soundAt = now
	}
	if now.Sub(s.periodAt) >= estimatePeriod {
		s.periodAt, s.highest, s.lastPeriod = now, 0, s.highest
	}
	s.highest = max(s.highest, min(e.MaxError, Horizon))
}

// bound returns On and the bound at an instant, or else why there is none and the least bound.
func (s *estimates) bound(now clock.Instant) (Standing, time.Duration) {
	bound := max(2*max(s.highest, s.lastPeriod)+driftMargin, leastAutoError)
	switch {
	case s.latestAt == 0 || now.Sub(s.latestAt) > estimateLasts:
		return Unchecked, leastAutoError
	case !s.latest.Synchronised:
		return Unsynchronised, leastAutoError
	case s.soundAt == 0 || bound > Horizon:
		return Unbounded, leastAutoError
	case now.Sub(s.soundAt) < estimatePeriod:
		return Unchecked, leastAutoError
	}
	return On, bound
}

// SetEstimate takes in what the kernel has said during this iteration. It counts from the next.
func (t *Table) SetEstimate(e Estimate) {
	t.unsynchronised = !e.Synchronised
	t.estimates.add(e, t.clock.Latest())
}

// kernelStanding returns On, or why the kernel's word keeps the node from pledging.
func (t *Table) kernelStanding() Standing {
	switch {
	case t.oneClock: // it cannot differ from itself
		return On
	case t.config.Auto:
		return t.estimated
	case t.unsynchronised:
		return Unsynchronised
	}
	return On
}
