package serve

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
)

// A read goes through all the locks on its keys, on the loop, whenever it is woken. Thousands of reads of a range that has
// thousands of locks would hold the loop for seconds. So that work has an allowance, beyond which reads wait for a tick.
const (
	// The allowance regains one lock in lockEvery, which is several times as long as one takes, up to lockBurst.
	lockEvery, lockBurst = 2 * time.Microsecond, 1 << 16
	// A read that meets only fewLocks is never held.
	fewLocks = 4
)

type lockAllowance struct {
	spent      int
	refilledAt clock.Instant
}

// refill comes just before the reads that are held start again, so the oldest go first.
func (a *lockAllowance) refill(now clock.Instant) {
	a.spent, a.refilledAt = max(a.spent-int(now.Sub(a.refilledAt)/lockEvery), 0), now
}

// affordsLocks charges the allowance for a read's locks, or else holds the read and reports false.
func (r *readPath) affordsLocks(req *Request) bool {
	if state := r.replica.State(); r.allowance.spent <= lockBurst {
		r.allowance.spent += state.CountLocksAgainst(req.Footprint, lockBurst)
	} else {
		req.held = !req.GoesAhead() && state.CountLocksAgainst(req.Footprint, fewLocks+1) > fewLocks
	}
	return !req.held
}
