package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// Node 3 is to vote, and its history takes 10 s to cross its link. Meanwhile the lead moves, with a goal in which node 3
// has no vote, so the new leader keeps offering it a snapshot without history. Later it is wanted as a voter again.
func TestHistoryThatHasJustArrivedIsNotReplacedByALeanSnapshot(t *testing.T) {
	t.Parallel()
	for _, moves := range []time.Duration{6000 * time.Millisecond, 6700 * time.Millisecond, 7400 * time.Millisecond} {
		s := newScript(t, threeOfOne...)
		s.move(0, 1, 2)
		s.put(1, 0, bound)
		s.retainAll()
		for range 50 {
			s.write(1, 0, 100e3)
			s.expect(bound, s.clients.idle)
		}
		s.sleep(5 * time.Second)
		s.network.capacity.limit(2, 500e3, 0)
		s.aimAtQuorum(1, 2, 3)
		s.sleep(moves)
		s.overThinLinks(plan.Nodes{3}, func() {
			s.aimAt(0, plan.Nodes{2, 1}, 3)
			s.sleep(15 * time.Second)
		})
		s.aimAtQuorum(2, 1, 3)
		if s.sleep(bound); !s.plan().Voters.Has(3) {
			t.Errorf("the lead moved after %v, and node 3 has lost its history", moves)
		}
	}
}
