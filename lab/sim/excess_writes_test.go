package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// Writes come at twice the rate of a needed voter's link. Each should be served, or refused after about 3 s.
func TestWritesThatExceedALinkWaitOnlyThreeSeconds(t *testing.T) {
	t.Parallel()
	const link = 250e3
	for _, through := range (plan.Nodes{1, 2, 3}) {
		s := thinReserve(t, link)
		_, longest := s.steadyWrites(through, 4000, 2*link, s.now+20*time.Second)
		if s.sleep(30 * time.Second); *longest > 3500*time.Millisecond {
			t.Errorf("an excess write through node %d waited %v", through, *longest)
		}
	}
}

// The leader moves behind that link, so the writes that have waited for it wait in a window next. That allows them 4 s in all.
func TestAnExcessWritesWaitsDoNotAddUpWhenItsLeaderMoves(t *testing.T) {
	t.Parallel()
	const link = 250e3
	s := thinReserve(t, link)
	_, longest := s.steadyWrites(1, 4000, 2*link, s.now+30*time.Second)
	s.sleep(10 * time.Second)
	s.expect(10*time.Second, s.pinTo(plan.Quorum, "C"))
	if s.sleep(30 * time.Second); *longest > 5*time.Second {
		t.Errorf("an excess write waited %v", *longest)
	}
}
