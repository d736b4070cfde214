package ttl

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

func TestALeapOfTheClocksAgesNoTimer(t *testing.T) {
	const leapsAt, now = 100 * time.Second, 200 * time.Second
	for _, leap := range []time.Duration{0, time.Minute, time.Hour} {
		revisionAt := func(d time.Duration) kv.Revision {
			if d > leapsAt {
				d += leap
			}
			return clock.Revisions(d)
		}
		var m marks
		for d := time.Second; d < now; d += time.Second {
			m = m.merged(marks{{revisionAt(d), clock.Instant(d)}}, clock.Instant(d))
		}
		ages := Ages{now: func() clock.Instant { return clock.Instant(now) }}
		ages.marks.Store(&m)
		for written := time.Second / 2; written < now; written += time.Second {
			got, want := ages.of(revisionAt(written), revisionAt(now)), now-written
			if got < want || got > want+min(leap, 3*time.Second+want/32) {
				t.Fatalf("with a leap of %v, an age of %v is taken for %v", leap, want, got)
			}
		}
	}
}

// A reaper cannot tell this run from that of TestALongLeaseLastsItsTTLByAFastClock, in which the lease must last longer.
func TestALongLeaseEndsWithinSecondsOfItsTTL(t *testing.T) {
	if knownbug.Fails(t, "bug-lease-ends-early.md", "has 1 keys, want 0") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t)
		s.grant(Lease{1, 300}, "a")
		s.reap(303 * time.Second)
		s.expect(keys.Clients, 0)
	})
}
