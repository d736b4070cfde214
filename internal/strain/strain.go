// Package strain keeps an overloaded node from making its own overload worse.
//
// Two things turn a slow node into a stuck one: taking on work faster than it is finished, and
// doing again whatever is late. A Gauge rations both.
package strain

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/clock"
)

const (
	// A node is overloaded when its loop is this busy, and requests reach it this late. Either alone
	// is harmless: a busy loop only makes larger batches, and lateness may be the network's.
	saturated = 0.9
	tooLate   = 150 * time.Millisecond
	// It may stay so for this many reports before any work is refused, which is enough to clear the
	// burst that follows an election.
	grace = 4
	// The share of new work that is refused rises and falls by these with each report.
	shedStep, relentStep = 0.06, 0.06

	// A request that is merely late is far more often queued than lost. The burst covers what one
	// broken connection can lose.
	retryBurst, retriesPerSecond = 2048, 500
	// A large request counts as one more for each so many bytes. It is likely to be what fills the link.
	retryBytes = 8 << 10

	// Looking through a queue for what is overdue takes about a twentieth of this for each item.
	sweepCost = 4 * time.Microsecond
)

// A Gauge belongs to one node's loop.
type Gauge struct {
	clock  *clock.Clock
	random *rand.Rand

	lateness    time.Duration // summed over the arrivals since the last report
	arrivals    int
	busyReports int
	refuse      float64

	retries    float64
	refilledAt clock.Instant
}

// New returns the gauge of an idle node.
func New(c *clock.Clock, random *rand.Rand) *Gauge { return &Gauge{clock: c, random: random} }

// Arrived notes how much later than its distance explains a packet of requests has been taken in.
func (g *Gauge) Arrived(late time.Duration) {
	g.lateness += late
	g.arrivals++
}

// Worked takes in the share of the last tenth of a second for which the loop was busy.
func (g *Gauge) Worked(share float64) {
	late := g.lateness > time.Duration(g.arrivals)*tooLate
	g.lateness, g.arrivals = 0, 0
	if share < saturated || !late {
		if g.refuse = max(g.refuse-relentStep, 0); g.refuse == 0 {
			g.busyReports = 0
		}
		return
	}
	if g.busyReports++; g.busyReports > grace {
		g.refuse = min(g.refuse+shedStep, 1)
	}
}

// Refuses reports whether a piece of new work should be turned away.
func (g *Gauge) Refuses() bool { return g.refuse > 0 && g.random.Float64() < g.refuse }

// MayRetry reports whether a request of some size may be sent again for no better reason than that
// it is late.
func (g *Gauge) MayRetry(bytes int) bool {
	g.retries = min(g.retries+g.clock.Since(g.refilledAt).Seconds()*retriesPerSecond, retryBurst)
	g.refilledAt = g.clock.Now()
	if g.retries < 1 {
		return false
	}
	g.retries -= float64(1 + bytes/retryBytes)
	return true
}

// A Throttle turns work away at its source once it is being refused further on. Refusing costs an
// overloaded node nearly as much as serving does, so it must not be sent everything. The zero value
// lets everything through.
type Throttle struct {
	offered, refused, held float64 // of late
	decayedAt              clock.Instant
}

// Holds counts a piece of new work, and reports whether to turn it away. It lets through a little
// more than is being served, which is how it finds out that there is room again.
func (t *Throttle) Holds(g *Gauge) bool {
	const memory, surplus = 500 * time.Millisecond, 1.15
	if elapsed := g.clock.Since(t.decayedAt); elapsed > memory/8 {
		keep := math.Exp(-float64(elapsed) / float64(memory))
		t.offered, t.refused, t.held, t.decayedAt = t.offered*keep, t.refused*keep, t.held*keep, g.clock.Now()
	}
	t.offered++
	admit := surplus * (t.offered - t.refused - t.held + 4) / t.offered
	if admit >= 1 || g.random.Float64() < admit {
		return false
	}
	t.held++
	return true
}

// Refused counts a piece of work that was let through, and refused further on.
func (t *Throttle) Refused() { t.refused++ }

// A Sweep spaces out the searches of one queue for what is overdue, so that they never take more
// than a small share of the loop however long the queue is. The zero value is due.
type Sweep struct{ at clock.Instant }

// Due reports whether a queue of that length should be searched now.
func (s *Sweep) Due(now clock.Instant, length int) bool {
	if now < s.at {
		return false
	}
	s.at = now.Add(time.Duration(length) * sweepCost)
	return true
}
