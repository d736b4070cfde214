// Package throttle turns requests away at a node's door once they are being refused further in.
//
// Refusing a request that has been decoded, routed and sent across an ocean costs nearly as much as
// serving it, and its client will send it again. So while there are refusals, only a little more is
// let in than is being served, and the rest costs next to nothing.
package throttle

import (
	"sync"
	"time"
)

const (
	period = 100 * time.Millisecond
	// Up to this share of refusals is the price of finding out whether there is room for more.
	tolerated = 0.1
	// The allowance grows by this factor in each period with few refusals.
	growth = 1.05
	// leastAllowance keeps a trickle going, from which to grow again.
	leastAllowance = 16
	// The throttle opens fully after this many periods in which it has held nothing back.
	openAfter = 10
)

// A Throttle is safe for concurrent use. The zero value lets everything in.
type Throttle struct {
	mu sync.Mutex

	began                         time.Time // this period
	admitted, held, served, ended float64   // in this period
	lately                        float64   // served in a period, smoothed

	allowance float64 // for a period; zero while there is no limit
	calm      int     // periods in a row with nothing held
}

// Admits reports whether a request may come in.
func (t *Throttle) Admits(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if elapsed := now.Sub(t.began); elapsed >= period {
		t.adjust(float64(elapsed) / float64(period))
		t.began = now
	}
	// Half of the allowance is there from the start of the period, for requests that come together.
	soFar := min(0.5+float64(now.Sub(t.began))/float64(period), 1)
	if t.allowance > 0 && t.admitted >= soFar*t.allowance {
		t.held++
		return false
	}
	t.admitted++
	return true
}

// Ended notes that a request has ended, and whether it was refused for overload.
func (t *Throttle) Ended(refused bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ended++
	if !refused {
		t.served++
	}
}

func (t *Throttle) adjust(periods float64) {
	t.lately += (t.served/periods - t.lately) * min(periods/4, 1)
	refused := t.ended - t.served
	switch {
	case refused > tolerated*t.ended && refused > periods:
		t.allowance, t.calm = max(t.lately*growth, leastAllowance), 0
	case t.held > 0:
		// Requests that are let in and never end are no reason to let in more.
		t.allowance, t.calm = min(t.allowance*growth+1, 2*t.lately+leastAllowance), 0
	default:
		if t.calm += int(periods); t.calm >= openAfter {
			t.allowance = 0
		}
	}
	t.admitted, t.held, t.served, t.ended = 0, 0, 0, 0
}
