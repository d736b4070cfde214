// Package clock is a node's idea of time, which is handed to it so that it can be simulated.
//
// There are two kinds. An Instant is read from the node's monotonic clock, means nothing on any
// other node, and is what leases and timeouts use. A Clock's reading is the cluster time, from which
// revisions are taken. Package clustertime keeps it close to other nodes' readings. Only the order
// of transactions on unrelated keys depends on how close.
package clock

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// An Instant is a reading of this node's monotonic clock. It is above zero, which means never.
type Instant int64

// Add returns the instant d later.
func (t Instant) Add(d time.Duration) Instant { return t + Instant(d) }

// Sub returns how much later t is than earlier.
func (t Instant) Sub(earlier Instant) time.Duration { return time.Duration(t - earlier) }

// Sooner returns the earlier of two instants, either of which may be never.
func Sooner(a, b Instant) Instant {
	if a == 0 || b != 0 && b < a {
		return b
	}
	return a
}

// Jitter is how much less than the wall clock Latest may advance, over any interval. The two clocks are not read at quite
// the same moment, and that must not add up.
const Jitter = time.Millisecond

// Slowing says how much slower than the monotonic clock a reading runs while it is ahead of its target: by one part in
// 16. That is more than the 5% by which a monotonic clock may run fast, so the target always gains on it.
const Slowing = 16

// A Clock holds the time of the node's current loop iteration. The zero value is ready for Advance, and its readings
// count from instant zero.
type Clock struct {
	now  Instant
	wall kv.Revision
	// offset turns an instant into a reading.
	offset time.Duration
	// slack is how much of the last Advance may yet be taken back by Steer.
	slack time.Duration
	// target and slowTarget are what Steer was last given.
	target     kv.Revision
	slowTarget bool

	// missed is all that the wall clock has gained on the monotonic one, and mark where it must be to gain no more.
	missed, mark time.Duration

	epsilon, doubt time.Duration
	adrift, unsure bool
}

// Advance starts an iteration of the event loop. now must have been read after every input of the iteration
// arrived: a lease that is valid at now then covers a moment at which each of its reads was under way.
func (c *Clock) Advance(now Instant, wall time.Time) {
	first := c.now == 0
	now = max(c.now, now)
	c.now, c.wall, c.slack = now, FromTime(wall), now.Sub(c.now)/Slowing

	switch gain := Duration(c.wall) - time.Duration(now) - c.mark; {
	case first || gain < -Jitter:
		c.mark += gain
	case gain > 0:
		c.mark, c.missed = c.mark+gain, c.missed+min(gain, time.Hour) // no lease is as long, and the sum must not overflow
	}
}

// Latest is Now, plus all the time that the monotonic clock has missed if the wall clock is right. So it moves on even
// across a freeze of the machine, provided that the wall clock does. It is for ending what is safe to end early.
func (c *Clock) Latest() Instant { return c.now.Add(c.missed) }

// Start sets the reading of a node that has just booted.
func (c *Clock) Start(reading kv.Revision) {
	c.offset, c.slack = Duration(reading)-time.Duration(c.now), 0
}

// Steer moves the reading up to a target. If it is ahead of that, it runs slow instead, and twice as much so if the
// target is itself running slow. Nothing may have read the clock since Advance.
func (c *Clock) Steer(target kv.Revision, slowTarget bool) {
	c.target, c.slowTarget = target, slowTarget
	if slowTarget {
		c.slack *= 2
	}
	c.offset, c.slack = c.offset-c.slack, 0
	c.Hear(target)
}

// Adrift reports whether the reading may be far behind other nodes'.
func (c *Clock) Adrift() bool { return c.adrift }

// Unsure reports whether the reading is adrift, and is about to be put right.
func (c *Clock) Unsure() bool { return c.unsure }

// SetAdrift sets what Adrift reports, and whether that is expected to end soon.
func (c *Clock) SetAdrift(adrift, briefly bool) { c.adrift, c.unsure = adrift, adrift && briefly }

// Wall returns the wall clock of this iteration, which may be wrong by any amount.
func (c *Clock) Wall() kv.Revision { return c.wall }

// Now returns the instant of this iteration.
func (c *Clock) Now() Instant { return c.now }

// Since returns the time that has passed since t.
func (c *Clock) Since(t Instant) time.Duration { return c.now.Sub(t) }

// Reading returns the cluster time, as a revision. It never goes back within a boot.
func (c *Clock) Reading() kv.Revision { return Revisions(c.offset + time.Duration(c.now)) }

// Earliest is Reading, less what that may have gained on the other nodes' while none has checked it. It is all that they
// are told of it, and so is what commit wait goes by. It can go back.
func (c *Clock) Earliest() kv.Revision { return c.Reading() - Revisions(c.doubt) }

// SetDoubt sets how far Earliest is behind Reading.
func (c *Clock) SetDoubt(doubt time.Duration) { c.doubt = doubt }

// Age returns the time that has passed since a reading, which may be another node's.
func (c *Clock) Age(reading kv.Revision) time.Duration { return Duration(c.Reading() - reading) }

// Hear moves the clock forward to another's reading.
func (c *Clock) Hear(reading kv.Revision) {
	if reading > c.Reading() && reading < MaxReading {
		c.Start(reading)
	}
}

// MaxLead is the furthest ahead of the clock that a write may be stamped.
const MaxLead = 400 * time.Millisecond

// Epsilon returns the bound on the skew between any two nodes' cluster times. Commit wait lasts this long.
func (c *Clock) Epsilon() time.Duration { return c.epsilon }

// CommitWait returns what Earliest must reach before an answer is given, from its header and the newest write that it shows.
func (c *Clock) CommitWait(reveals, header kv.Revision) kv.Revision {
	return max(reveals+Revisions(c.epsilon), header)
}

// SetSize tells the clock how many sites and nodes the cluster has, which decides Epsilon.
func (c *Clock) SetSize(sites, nodes int) {
	switch {
	case sites > 1:
		c.epsilon = 5 * time.Millisecond
	case nodes > 1:
		c.epsilon = time.Millisecond
	default:
		c.epsilon = 0
	}
}
