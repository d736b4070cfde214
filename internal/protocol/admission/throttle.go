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
	// A sender is throttled from its blamedAfter-th refusal, until it has had none for blamedFor. That is longer than a
	// client backs off.
	blamedAfter, blamedFor = 4, 3 * time.Second
	// Blame is taken to miss its mark once the unblamed have had more than the tolerated refusals for this many periods.
	// Only a sender whose last trustedAfter requests were served is then spared.
	waryAfter, trustedAfter = 10, 4
)

// A Throttle refuses requests before they are even decoded, once they are being refused further in.
//
// Refusing a request that has been decoded, routed and sent over a WAN costs nearly as much as serving it, and its
// client will send it again. So while there are refusals, only a little more is let in than is being served, and the
// rest costs next to nothing.
//
// It holds back only the senders whose own requests are being refused. The others have done nothing to fill whatever is
// full, and if that is the whole node they soon are refused too. Senders that each ask too little to be blamed would go
// unchecked, and leave nothing for one that is. So if the unblamed go on being refused, it holds them back as well.
//
// It runs outside the loop, so its caller locks it and counts its refusals. The zero value lets everything in.
type Throttle struct {
	began                      time.Time // this period
	throttled, served, refused float64   // in this period: refused here, served, and refused further in
	goodput                    float64   // served in a period, smoothed

	allowance  float64      // for a period; zero while there is no limit
	limiter    rate.Limiter // hands out the allowance
	good, calm int          // periods in a row with few refusals, and with none refused here

	stray   float64 // refusals of senders that were not blamed, in this period, here or further in
	strayed int     // rises in a period that had many of those, and otherwise falls
}

// A Sender is what one throttle knows of one client's connection. The zero value has had nothing refused.
type Sender struct {
	refusals  int // with no gap of blamedFor between them
	refusedAt time.Time
	served    int // since then, up to trustedAfter
}

func (s *Sender) blamed(now time.Time) bool {
	return s.refusals == blamedAfter && now.Sub(s.refusedAt) < blamedFor
}

// charge notes that one of a sender's requests has been refused, here or further in.
func (t *Throttle) charge(s *Sender, now time.Time) {
	if !s.blamed(now) {
		t.stray++
	}
	if now.Sub(s.refusedAt) >= blamedFor {
		s.refusals = 0
	}
	s.refusals, s.refusedAt, s.served = min(s.refusals+1, blamedAfter), now, 0
}

// EndedFrom is Ended for a request whose sender is known.
func (t *Throttle) EndedFrom(s *Sender, refused bool, now time.Time) {
	if t.Ended(refused); refused {
		t.charge(s, now)
	} else {
		s.served = min(s.served+1, trustedAfter)
	}
}

// AdmitsFrom is Admits for a request whose sender is known. One that is spared is charged to the allowance all the
// same, which may be overdrawn by a period's worth.
func (t *Throttle) AdmitsFrom(s *Sender, now time.Time) bool {
	if s.blamed(now) || t.strayed >= waryAfter && s.served < trustedAfter {
		admitted := t.Admits(now)
		if !admitted {
			t.charge(s, now)
		}
		return admitted
	}
	if t.advance(now); t.allowance != 0 && t.limiter.TokensAt(now) > -t.allowance {
		t.limiter.ReserveN(now, 1)
	}
	return true
}

// Admits reports whether a request may come in.
func (t *Throttle) Admits(now time.Time) bool {
	if t.advance(now); t.allowance == 0 || t.limiter.AllowN(now, 1) {
		return true
	}
	t.throttled++
	return false
}

// Open reports whether everything is let in until this period ends.
func (t *Throttle) Open() bool { return t.allowance == 0 }

func (t *Throttle) advance(now time.Time) {
	if elapsed := float64(now.Sub(t.began)) / float64(throttlePeriod); elapsed >= 1 {
		t.adjust(elapsed)
		t.limiter.SetLimitAt(now, rate.Limit(t.allowance/throttlePeriod.Seconds()))
		t.limiter.SetBurstAt(now, int(keptPeriods*t.allowance))
		t.began = now
	}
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
	if t.stray > max(tolerated*(t.served+t.refused), elapsed) {
		t.strayed = min(t.strayed+1, 2*waryAfter)
	} else {
		t.strayed -= int(min(elapsed, float64(t.strayed)))
	}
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
	t.throttled, t.served, t.refused, t.stray = 0, 0, 0, 0
}
