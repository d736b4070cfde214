package ttl

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

func TestALongLeaseEndsWithinFivePercentAfterItsTTL(t *testing.T) {
	const lasts = 1000 * time.Second
	right := func(d time.Duration) time.Duration { return d }
	losing := func(d time.Duration) time.Duration { return d - max(d-time.Minute, 0)/clock.Slowing }
	for name, c := range map[string]struct {
		gain        time.Duration
		clusterTime func(time.Duration) time.Duration
	}{
		"right clocks":               {0, right},
		"ordinary drift":             {0, func(d time.Duration) time.Duration { return d + d/5000 }},
		"a leap":                     {0, func(d time.Duration) time.Duration { return d + min(d/time.Minute, 1)*time.Hour }},
		"a lead that is being lost":  {0, losing},
		"a fast clock, and a lead":   {5, losing},
		"a fast clock":               {5, right},
		"a slightly fast clock":      {1, right},
		"a fast clock, and leaps":    {5, func(d time.Duration) time.Duration { return d + d.Truncate(3*time.Second) }},
		"a fast clock, and a freeze": {5, func(d time.Duration) time.Duration { return min(d, time.Minute) }},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, began := newStore(t), time.Now()
			s.gain, s.clusterTime = c.gain, func() time.Duration { return c.clusterTime(time.Since(began)) }
			s.grant(Lease{1, int64(lasts / time.Second)}, "a")
			for at, want := range map[time.Duration]int{lasts: 1, lasts*105/100 + 1500*time.Millisecond: 0} {
				time.AfterFunc(at, func() {
					if got := len(s.read(keys.Clients)); got != want {
						t.Errorf("%s: after %v the lease has %d keys, want %d", name, at, got, want)
					}
				})
			}
			s.reap(lasts*105/100 + 3*time.Second)
		})
	}
}

func TestALongLeaseLastsItsTTLThoughAllClocksRunFast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := newStore(t), time.Now()
		s.gain, s.clusterTime = 5, func() time.Duration { return time.Since(began) * 105 / 100 }
		s.grant(Lease{1, 1000}, "a")
		s.reap(999 * time.Second)
		s.expect(keys.Clients, 1)
	})
}
