package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// Neighbours are merged at the same time, with no fault. Each freezes at once, but a frozen group can neither take
// nor decline its right neighbour, so the last stays frozen until all those before it have been merged one by one.
func TestNeighboursThatMergeTogetherDelayNobodyPastTheBound(t *testing.T) {
	if knownbug.Fails(t, "bug-merge-chain.md", `a read of the last group took`) {
		return
	}
	const groups = 20
	s := startScript(t, newWorld(1, nil), []int{1, 1, 1, 1, 1}, func(from, to int) time.Duration {
		return fiveRegions[from][to] * time.Millisecond
	})
	s.move(0, 1, 2, 3, 4, 5)
	key := func(i int) string { return keyName(0) + string(rune('a'+i)) } // the last group holds keyName(1)
	for i := 1; i < groups; i++ {
		s.order(func(done func(error)) { s.byID[1].process.host.Split(key(i), done) })
	}
	s.expect(5*time.Second, s.settled)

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
