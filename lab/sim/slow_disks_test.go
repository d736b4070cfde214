package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// Every disk is as slow as the others, so none is avoided. A vote takes a sync, which may have to wait for another.
func TestALeaderIsElectedWhileEveryDiskIsSlow(t *testing.T) {
	t.Parallel()
	for _, sync := range []time.Duration{100 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond, 500 * time.Millisecond} {
		t.Run(fmt.Sprint(sync), func(t *testing.T) {
			t.Parallel()
			failOverOnSlowDisks(t, sync)
		})
	}
}

func TestALeaderIsElectedWhileEverySyncTakesSeconds(t *testing.T) {
	if knownbug.Fails(t, "bug-slow-disk-elections.md", `groups have a leader`) {
		return
	}
	failOverOnSlowDisks(t, 1500*time.Millisecond)
}

func failOverOnSlowDisks(t *testing.T, sync time.Duration) {
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	for key := 1; key < 4; key++ {
		s.cutAt(key)
	}
	s.expect(5*time.Second, s.settled)
	for _, m := range s.machines {
		m.capped = sync
	}
	s.slowest(3*time.Second, 1)
	s.crash(s.byID[1])
	began := s.now
	for key := range 4 {
		s.startPuts(2, key)
	}
	groups := len(s.byID[2].process.host.Replicas())
	s.expect(bound+8*sync, func() error {
		if led := len(s.leaders()); led < groups {
			return fmt.Errorf("%d of %d groups have a leader", led, groups)
		}
		return nil
	})
	t.Logf("all were led after %v", s.now-began)
	s.put(2, 0, 10*time.Second)
}
