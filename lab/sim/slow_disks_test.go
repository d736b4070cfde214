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

// One survivor's disk stalls just as the leader is missed. Both then win their pre-votes at the same instant.
func TestOneLongSyncDoesNotDelayTheCampaignAfterASplitVote(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := startScript(t, newWorld(seed, nil), []int{1, 1, 1}, func(_, _ int) time.Duration { return 20 * time.Millisecond })
			s.quorum(1, 2, 3)
			for key := 1; key < 4; key++ {
				s.cutAt(key)
			}
			s.expect(5*time.Second, s.settled)
			s.slowest(time.Second, 1)
			s.crash(s.byID[1])
			s.after(300*time.Millisecond, func() { s.machines[1+seed%2].stuckTill = s.now + 700*time.Millisecond })
			for key := range 4 {
				s.startPuts(2, key)
			}
			s.expect(bound, s.clients.idle)
		})
	}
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
