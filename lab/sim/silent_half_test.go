package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// relocate moves the group of a key to a quorum of some nodes, of which the first leads. Others may be down.
func (s *script) relocate(key int, nodes ...plan.NodeID) {
	s.t.Helper()
	all := plan.NewNodes(nodes...)
	s.aim(keyName(key), plan.Layout{Protocol: plan.Quorum, Leader: nodes[0], Replicas: all, Voters: all})
	s.expect(10*bound, func() error {
		for _, r := range s.byID[nodes[0]].process.host.Replicas() {
			state := r.State()
			if r.Leads() && state.Span.Contains(keyName(key)) && slices.Equal(state.Plan.Replicas, all) && slices.Equal(state.Plan.Voters, all) {
				return nil
			}
		}
		return fmt.Errorf("the group of key %d has yet to move to %v", key, nodes)
	})
}

// Node 3 misses two splits. The keys between them move to node 1 alone, which fails as node 3 returns. Nobody can answer
// for those, but no history is lacking, and the other keys have a majority.
func TestAReplicaThatMissedASplitStopsNoGroupWhileKeysThatSplitOffAreDown(t *testing.T) {
	t.Parallel()
	for _, left := range []string{"needs it", "has removed it"} {
		t.Run("the left half "+left, func(t *testing.T) {
			t.Parallel()
			s := newScript(t, 1, 1, 1)
			s.quorum(2, 1, 3)
			s.overwrite(0)
			s.retainAll()
			heal := s.sever(3)
			s.sleep(time.Second)
			s.expect(bound, s.startSplit(2, 1))
			s.expect(bound, s.startSplit(2, 2))
			s.relocate(1, 1)
			if left == "has removed it" {
				s.relocate(0, 2)
			}
			s.outrunLog(2, 0)
			s.sleep(5 * time.Second)
			s.crash(s.byID[1])
			heal()
			s.sleep(2 * bound)
			s.put(2, 0, bound)
			s.put(2, 2, bound)
		})
	}
}

// Node 3 stays although it has heard of its removal, since the right half is cut off. It is added again, and the left half
// splits once more. So the news and the snapshot leave it different keys to ask about, and an answer takes several ticks.
func TestAReplicaThatMissedTwoSplitsAndWasAddedAgainCatchesUp(t *testing.T) {
	t.Parallel()
	s := startScript(t, newWorld(1, nil), []int{1, 1, 1, 1}, func(_, _ int) time.Duration { return 120 * time.Millisecond })
	s.quorum(1, 2, 3)
	s.overwrite(0)
	s.retainAll()
	heal := s.sever(3)
	s.sleep(time.Second)
	s.expect(bound, s.startSplit(1, 2))
	s.relocate(2, 4)
	s.relocate(0, 1, 2)
	s.outrunLog(1, 0)
	heal()
	heal = s.sever(4)
	s.sleep(6 * time.Second)
	s.aimAtQuorum(1, 2, 3)
	s.sleep(2 * time.Second)
	s.expect(bound, s.startSplit(1, 1))
	s.sleep(3 * time.Second)
	heal()
	s.expect(5*bound, s.caughtUp(3))
}
