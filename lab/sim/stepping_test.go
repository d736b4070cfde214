package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// keepStepping moves a node's wall clock every so often, by each of the steps in turn.
func (s *script) keepStepping(id plan.NodeID, every time.Duration, steps ...time.Duration) {
	turn := 0
	var step func()
	step = func() {
		s.byID[id].wallError += steps[turn%len(steps)]
		turn++
		s.after(every, step)
	}
	step()
}

// Its loop is saturated, so its wall clock seems to step in every pause between two iterations.
func TestABusyNodeWhoseWallClockHasStoppedServes(t *testing.T) {
	t.Parallel()
	for _, sites := range [][]int{{3}, {1, 1, 1}} {
		w := watchClocks(t, sites...)
		w.quorum(1, 2, 3)
		w.keepStepping(3, time.Millisecond, -time.Millisecond)
		w.saturate(120 * time.Millisecond)
		w.sleep(3 * time.Second)
		for range 10 {
			w.put(3, 0, 2*bound)
			w.get(3, 0, 2*bound)
			if off := w.errors[w.machines[0].process]; off > w.epsilon {
				t.Fatalf("%v: node 1, whose wall clock is right, has been moved %v ahead", sites, off)
			}
		}
		w.checkAnswers()
	}
}

// By its wall clock, every vote takes an hour to come.
func TestAVoterWhoseWallClockKeepsSteppingCanBeElected(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.keepStepping(2, 10*time.Millisecond, time.Hour, -time.Hour)
	mend := s.drop(raftMessages, 3)
	s.put(1, 0, bound) // so node 3 cannot win
	s.crash(s.byID[1])
	s.sleep(100 * time.Millisecond)
	mend()
	s.sleep(time.Second)
	s.put(3, 0, bound)
	s.put(2, 0, bound)
	s.checkAnswers()
}
