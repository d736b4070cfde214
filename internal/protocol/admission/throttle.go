package admission

import (
	"time"

	"golang.org/x/time/rate"
)

const (
	throttlePeriod = 100 * time.Millisecond
	// Up to this share of refusals is the price of finding out whether there is room for more.
	tolerated = 0.1
	// The allowance grows by this share for each period in a row with few refusals, up to a limit.
	growth, mostGrowth = 0.02, 0.25
	// leastAllowance keeps a trickle going, from which to grow again.
	leastAllowance = 16
	// Unused allowance is kept for this many periods, for requests that come in bursts.
	keptPeriods = 3
	// The throttle opens fully after this many periods in which it has refused nothing.
	openAfter = 10
)

// A Throttle refuses requests before they are even decoded, once they are being refused further in.
//
// Refusing a request that has been decoded, routed and sent over a WAN costs nearly as much as serving it, and its
// client will send it again. So while there are refusals, only a little more is let in than is being served, and the
// rest costs next to nothing.
//
// It runs outside the loop, so its caller locks it and counts its refusals. The zero value lets everything in.
type Throttle struct {
	began                      time.Time // this period
	throttled, served, refused float64   // in this period: refused here, served, and refused further in
	goodput                    float64   // served in a period, smoothed

	allowance  float64      // for a period; zero while there is no limit
	limiter    rate.Limiter // hands out the allowance
	good, calm int          // periods in a row with few refusals, and with none refused here
}

// Admits reports whether a request may come in.
func (t *Throttle) Admits(now time.Time) bool {
	if elapsed := float64(now.Sub(t.began)) / float64(throttlePeriod); elapsed >= 1 {
		t.adjust(elapsed)
		t.limiter.SetLimitAt(now, rate.Limit(t.allowance/throttlePeriod.Seconds()))
		t.limiter.SetBurstAt(now, int(keptPeriods*t.allowance))
		t.began = now
	}
	if t.allowance == 0 || t.limiter.AllowN(now, 1) {
		return true
	}
	t.throttled++
	return false
}

// Ended notes that a request has been served, or else refused for overload.
func (t *Throttle) Ended(refused bool) {
	if refused {
		t.refused++
	} else {
		t.served++
	}
}

func (t *Throttle) adjust(elapsed float64) {
	t.goodput += (t.served/elapsed - t.goodput) * min(elapsed/8, 1)
	switch {
	case t.refused > max(tolerated*(t.served+t.refused), elapsed):
		t.allowance, t.good, t.calm = max(t.goodput*(1+tolerated/2), leastAllowance), 0, 0
	case t.throttled == 0:
		t.calm += int(min(elapsed, openAfter))
		if t.calm >= openAfter {
			t.allowance = 0
		}
	case t.served > 0: // requests that are let in and never end are no reason to let in more
		t.good, t.calm = t.good+1, 0
		t.allowance *= 1 + min(growth*float64(t.good), mostGrowth)
	}
	t.throttled, t.served, t.refused = 0, 0, 0
}
