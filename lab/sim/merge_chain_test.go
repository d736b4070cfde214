package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// Neighbours are merged at the same time, with no fault. A frozen group can neither take nor decline its right
// neighbour, so if each froze at once the last would stay frozen until all those before it have been merged one by one.
func TestNeighboursThatMergeTogetherDelayNobodyPastTheBound(t *testing.T) {
	t.Parallel()
	t.Run("one leader", func(t *testing.T) { mergeTogether(t, 1) })
	t.Run("five leaders", func(t *testing.T) { mergeTogether(t, 5) })
}

func mergeTogether(t *testing.T, leaders int) {
	const groups = 20
	s := startScript(t, newWorld(1, nil), []int{1, 1, 1, 1, 1}, func(from, to int) time.Duration {
		return fiveRegions[from][to] * time.Millisecond
	})
	s.move(0, 1, 2, 3, 4, 5)
	key := func(i int) string { return keyName(0) + string(rune('a'+i)) } // the last group holds keyName(1)
	for i := 1; i < groups; i++ {
		s.mustSplit(key(i))
	}
	s.expect(5*time.Second, s.settled)
	for i := 1; i < groups && leaders > 1; i++ {
		all := plan.Nodes{1, 2, 3, 4, 5}
		s.aim(key(i), plan.Layout{Protocol: plan.Rowaa, Leader: all[i%leaders], Replicas: all, Voters: all, Readers: all})
	}
	s.expect(10*time.Second, s.settled)

	p, left := s.byID[1].process, groups-1
	p.input(func() {
		for i := 1; i < groups; i++ {
			p.host.Merge(key(i), func(err error) {
				if left--; err != nil {
					t.Errorf("merge %d: %v", i, err)
				}
			})
		}
	})
	for end := s.now + time.Minute; left > 0 && s.now < end; s.sleep(100 * time.Millisecond) {
		s.read(1, 1)
	}
	s.expect(time.Minute, s.clients.idle)
	for _, o := range s.clients.history {
		if took := o.endedAt - o.sentAt; took > bound || o.err != nil {
			t.Fatalf("a read of the last group took %v: %v", took, o)
		}
	}
}
