package ttl

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

func TestALongLeaseEndsWithinSecondsOfItsTTL(t *testing.T) {
	const lasts = 1000 * time.Second
	right := func(d time.Duration) time.Duration { return d }
	for name, c := range map[string]struct {
		gain        time.Duration
		clusterTime func(time.Duration) time.Duration
	}{
		"right clocks":               {0, right},
		"ordinary drift":             {0, func(d time.Duration) time.Duration { return d + d/5000 }},
		"a leap":                     {0, func(d time.Duration) time.Duration { return d + min(d/time.Minute, 1)*time.Hour }},
		"a fast clock":               {5, right},
		"a slightly fast clock":      {1, right},
		"a fast clock, and leaps":    {5, func(d time.Duration) time.Duration { return d + d.Truncate(3*time.Second) }},
		"a fast clock, and a freeze": {5, func(d time.Duration) time.Duration { return min(d, time.Minute) }},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, began := newStore(t), time.Now()
			s.gain, s.clusterTime = c.gain, func() time.Duration { return c.clusterTime(time.Since(began)) }
			s.grant(Lease{1, int64(lasts / time.Second)}, "a")
			for at, want := range map[time.Duration]int{lasts: 1, lasts + 1500*time.Millisecond: 0} {
				time.AfterFunc(at, func() {
					if got := len(s.read(keys.Clients)); got != want {
						t.Errorf("%s: after %v the lease has %d keys, want %d", name, at, got, want)
					}
				})
			}
			s.reap(lasts + 3*time.Second)
		})
	}
}

// Most wall clocks go back by an hour, a minute after the grant. The cluster time then runs slow to meet them.
func TestALongLeaseEndsOnTimeWhileTheClusterTimeHasALead(t *testing.T) {
	const lasts = 1000 * time.Second
	for _, gain := range []time.Duration{0, 5} {
		synctest.Test(t, func(t *testing.T) {
			s, began := newStore(t), time.Now()
			s.gain, s.clusterTime = gain, func() time.Duration {
				lost := max(time.Since(began)-time.Minute, 0) / clock.Slowing
				if lost > 0 {
					s.lead.Store(int64(time.Hour - lost))
				}
				return time.Since(began) - lost
			}
			s.grant(Lease{1, int64(lasts / time.Second)}, "a")
			for at, want := range map[time.Duration]int{lasts: 1, lasts + 1500*time.Millisecond: 0} {
				time.AfterFunc(at, func() {
					if got := len(s.read(keys.Clients)); got != want {
						t.Errorf("with a gain of %d%%, after %v the lease has %d keys, want %d", gain, at, got, want)
					}
				})
			}
			s.reap(lasts + 3*time.Second)
		})
	}
}

// The reaper sees exactly what it does with "right clocks" above, where it must have ended the lease by then.
func TestALongLeaseLastsItsTTLThoughAllClocksRunFast(t *testing.T) {
	if knownbug.Fails(t, "bug-lease-ends-early.md", `has 0 keys, want 1`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		s, began := newStore(t), time.Now()
		s.gain, s.clusterTime = 5, func() time.Duration { return time.Since(began) * 105 / 100 }
		s.grant(Lease{1, 1000}, "a")
		s.reap(999 * time.Second)
		s.expect(keys.Clients, 1)
	})
}
