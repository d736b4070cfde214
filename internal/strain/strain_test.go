package strain

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/clock"
)

func newGauge() (g *Gauge, pass func(time.Duration)) {
	c := new(clock.Clock)
	pass = func(d time.Duration) { c.Advance(c.Now().Add(d), time.Time{}) }
	pass(time.Hour)
	return New(c, rand.New(rand.NewPCG(1, 2))), pass
}

func TestOnlyANodeThatIsBothBusyAndLateRefuses(t *testing.T) {
	for _, test := range []struct {
		name    string
		busy    float64
		late    time.Duration
		refuses bool
	}{
		{"busy", 1, time.Millisecond, false},
		{"behind a slow link", 0.3, time.Second, false},
		{"overloaded", 1, time.Second, true},
	} {
		g, _ := newGauge()
		for range 50 {
			g.Arrived(test.late)
			g.Worked(test.busy)
		}
		if g.Refuses() != test.refuses {
			t.Errorf("%s: refuses = %v", test.name, !test.refuses)
		}
		for range 50 {
			g.Worked(0.1)
		}
		if g.Refuses() {
			t.Errorf("%s: still refuses after the load has gone", test.name)
		}
	}
}

func TestRetriesAreRationed(t *testing.T) {
	g, pass := newGauge()
	count := func() (n int) {
		for g.MayRetry(0) {
			n++
		}
		return n
	}
	if n := count(); n != retryBurst {
		t.Errorf("a burst of %d retries, want %d", n, retryBurst)
	}
	if pass(time.Second); count() != retriesPerSecond {
		t.Error("the allowance did not grow back at its rate")
	}
}

func TestThrottleFollowsWhatIsServed(t *testing.T) {
	g, pass := newGauge()
	var throttle Throttle
	// offer offers 100 pieces of work every 10 ms, and returns how many were let through at the end.
	offer := func(capacity int) (sent int) {
		for step := range 1000 {
			pass(10 * time.Millisecond)
			through := 0
			for range 100 {
				if throttle.Holds(g) {
					continue
				}
				if through++; through > capacity {
					throttle.Refused()
				}
			}
			if step >= 900 {
				sent += through
			}
		}
		return sent / 100
	}
	if sent := offer(20); sent < 19 || sent > 30 {
		t.Errorf("with room for 20 in 100, %d were sent", sent)
	}
	if sent := offer(100); sent != 100 {
		t.Errorf("with room for all again, %d in 100 were sent", sent)
	}
}
