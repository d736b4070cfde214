// Package admission keeps an overloaded node from making its own overload worse.
//
// Two things turn a slow node into a stuck one: taking on work faster than it is finished, and
// doing again whatever is late. A Governor rations both.
package admission

import (
	"math"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
)

const (
	// A node is overloaded when its loop is this busy, and a quarter of its work starts this late. Either alone
	// is harmless: a busy loop only makes larger batches, and lateness may be the network's.
	saturated = 0.9
	tooLate   = 300 * time.Millisecond
	// It may stay so for this many reports before any work is refused, which is enough to clear the
	// burst that follows an election. It then refuses late work until there has been none for a while.
	grace, relentAfter = 10, 10

	// A loop that is this busy gathers proposals, for the longer the busier it is.
	gatherFrom, longestGather = 0.15, 4 * time.Millisecond

	// A request that is merely late is far more often queued than lost. The burst covers what one
	// broken connection can lose.
	retryBurst, retriesPerSecond = 2048, 500
	// A large request counts as one more for each so many bytes. It is likely to be what fills the link.
	retryBytes = 8 << 10

	// Looking through a queue for what is overdue takes about a twentieth of this for each item.
	sweepCost = 10 * time.Microsecond
	// A saturated node has many long queues, whose searches add up just when it has no time for them.
	// It makes them so many times rarer, as long as that leaves no longer a pause than this.
	saturatedSweeps, saturatedPause = 8, 150 * time.Millisecond
)

// A Controller belongs to one node's loop.
type Controller struct {
	clock *clock.Clock

	busy             float64 // the share of time that the loop is, smoothed
	begun, begunLate int     // pieces of new work, since the last report
	badReports       int     // in a row
	refusingFor      int     // more reports

	retries    float64
	refilledAt clock.Instant

	outrunUntil clock.Instant // when the bulk writes so far would be done at their ration
}

// New returns the governor of an idle node.
func New(c *clock.Clock) *Controller { return &Controller{clock: c} }

// Began notes how much later than its distance explains a piece of new work has been begun.
func (g *Controller) Began(late time.Duration) {
	g.begun++
	if late > tooLate {
		g.begunLate++
	}
}

// Worked takes in the share of the last tenth of a second for which the loop was busy.
func (g *Controller) Worked(share float64) {
	g.busy += (share - g.busy) / 4
	late := 4*g.begunLate > g.begun
	g.begun, g.begunLate = 0, 0
	g.refusingFor = max(g.refusingFor-1, 0)
	g.badReports++
	if share < saturated || !late {
		g.badReports = 0
	}
	if g.badReports > grace {
		g.refusingFor = relentAfter
	}
}

// Refuses reports whether a piece of new work that is so late should be turned away. Refusing by
// lateness, and not by lot, holds the queue at one length and never leaves the node idle.
func (g *Controller) Refuses(late time.Duration) bool { return g.refusingFor > 0 && late > tooLate }

// Refused notes that work has been turned away. A node that is still busy then goes on refusing.
func (g *Controller) Refused() {
	if g.busy > saturated/2 {
		g.refusingFor = relentAfter
	}
}

// Overloaded reports whether the node has lately had to refuse work.
func (g *Controller) Overloaded() bool { return g.refusingFor > 0 }

// Saturated reports whether the node's loop has next to no idle time.
func (g *Controller) Saturated() bool { return g.busy > saturated }

// Gather returns how long a leader should let proposals gather. A message about one entry costs
// every copy nearly as much as one about ten, and a busy node loses more than that in its queues.
func (g *Controller) Gather() time.Duration {
	share := max(g.busy-gatherFrom, 0) / (1 - gatherFrom)
	return time.Duration(math.Sqrt(share) * float64(longestGather)).Round(time.Millisecond)
}

// MayOutrun reports whether so many bytes of bulk writes may go ahead of a copy that lags. The ration
// is the node's, since it is the node's link that they fill.
func (g *Controller) MayOutrun(bytes int) bool {
	const bytesPerSecond, burst = 8 << 20, 250 * time.Millisecond
	now := g.clock.Now()
	if g.outrunUntil.Sub(now) > burst {
		return false
	}
	g.outrunUntil = max(g.outrunUntil, now).Add(time.Duration(bytes) * time.Second / bytesPerSecond)
	return true
}

// MayRetry reports whether a request of some size may be sent again for no better reason than that
// it is late.
func (g *Controller) MayRetry(bytes int) bool {
	g.retries = min(g.retries+g.clock.Since(g.refilledAt).Seconds()*retriesPerSecond, retryBurst)
	g.refilledAt = g.clock.Now()
	if g.retries < 1 {
		return false
	}
	g.retries -= float64(1 + bytes/retryBytes)
	return true
}

// A Sweep spaces out the searches of one queue for what is overdue, so that they never take more
// than a small share of the loop however long the queue is. The zero value is due.
type Sweep struct{ at clock.Instant }

// Due reports whether a queue of that length should be searched now.
func (s *Sweep) Due(g *Controller, length int) bool {
	now := g.clock.Now()
	if now < s.at {
		return false
	}
	pause := time.Duration(length) * sweepCost
	if g.Saturated() {
		pause = max(pause, min(saturatedSweeps*pause, saturatedPause))
	}
	s.at = now.Add(pause)
	return true
}
