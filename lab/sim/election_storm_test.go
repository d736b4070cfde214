package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// A node that leads a third of 1,000 groups crashes, and the others are short of processor time. A quarter of the
// speed should make the elections take four times as long. But a campaign is begun again after its round trip,
// however long its answers are queueing, so the retries become the load. Slow processors stand in for more groups:
// the cost of 30 is about that of 4,000 groups on real nodes with a core each.
func TestElectionsTakeNoLongerThanTheirWork(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it takes 15 s")
	}
	if knownbug.Fails(t, "bug-election-storm.md", `the elections feed on themselves`) {
		return
	}
	quick := electAfterACrash(t, 1000, 30, time.Minute)
	slow := electAfterACrash(t, 1000, 120, time.Minute)
	if t.Logf("%v, and at a quarter of the speed %v", quick, slow); slow > 8*quick {
		t.Error("the elections feed on themselves")
	}
}

// electAfterACrash returns how long it takes until every group has an established leader again, up to a limit.
func electAfterACrash(t *testing.T, groups int, cpuCost float64, limit time.Duration) time.Duration {
	s := newScript(t, 1, 1, 1, 1, 1)
	s.move(0, 1, 2, 3, 4, 5)
	s.scenario.fullSize = true // so that the checks do not visit every group in every iteration
	s.widen(groups)
	for from, links := range s.network.links {
		for to := range links {
			links[to].delay = fiveRegions[from][to] * time.Millisecond / 2
		}
	}
	p := s.byID[1].process
	p.input(func() {
		for i := range groups {
			p.host.SetGoal(fmt.Sprint(keyName(0), 10000+i), func(goal plan.Layout) plan.Layout {
				goal.Leader = plan.NodeID(1 + i%3)
				return goal
			})
		}
	})
	s.sleep(10 * time.Second)
	s.expect(30*time.Second, s.inPlace)

	s.scenario.cpuCost = cpuCost
	s.crash(s.byID[1])
	began := s.now
	for established := 0; established <= groups && s.now-began < limit; {
		s.sleep(100 * time.Millisecond)
		established = 0
		for _, r := range s.leaders() {
			if r.Established() {
				established++
			}
		}
	}
	return s.now - began
}
