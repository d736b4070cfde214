package sim

import (
	"math"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// Writes come at twice the rate of a needed voter's link. Each should be served, or refused after about 3 s.
func TestWritesThatExceedALinkWaitOnlyThreeSeconds(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-excess-waits.md", `an excess write .*waited`) {
		return
	}
	const link = 250e3
	for _, through := range (plan.Nodes{1, 2, 3}) {
		s := thinReserve(t, link)
		_, longest := s.steadyWrites(through, 4000, 2*link, s.now+20*time.Second)
		if s.sleep(30 * time.Second); *longest > 3500*time.Millisecond {
			t.Errorf("an excess write through node %d waited %v", through, *longest)
		}
	}
}

// The leader moves behind that link, so the writes that have waited for it wait in a window next. That should allow them 4 s in all.
func TestAnExcessWritesWaitsDoNotAddUpWhenItsLeaderMoves(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-excess-waits.md", `an excess write .*waited`) {
		return
	}
	const link = 250e3
	s := thinReserve(t, link)
	_, longest := s.steadyWrites(1, 4000, 2*link, s.now+30*time.Second)
	s.sleep(10 * time.Second)
	s.expect(10*time.Second, s.pinTo(plan.Quorum, "C"))
	if s.sleep(30 * time.Second); *longest > 5*time.Second {
		t.Errorf("an excess write waited %v", *longest)
	}
}

// All sites write, at twice the rate of node 3's link, and half of that comes through node 3. Each should have about half
// of its writes served.
func TestASiteBehindAFullLinkGetsItsShareOfWrites(t *testing.T) {
	t.Parallel()
	const link, size, length = 1e6, 30_000, 20 * time.Second
	s := thinReserve(t, link)
	s.network.capacity.limit(2, link, link)
	rates := []float64{link / 2, link / 2, link}
	failed := make([]*int, len(rates))
	for range 2 { // the queues fill in the first round
		for i, rate := range rates {
			failed[i], _ = s.steadyWrites(plan.NodeID(i+1), size, rate, s.now+length)
			s.sleep(7 * time.Millisecond)
		}
		s.sleep(length)
	}
	s.sleep(10 * time.Second)
	s.expectNoFailure()
	for i, rate := range rates {
		served, report := 1-float64(*failed[i])/math.Ceil(1+rate*length.Seconds()/size), t.Logf
		if served < 0.25 {
			report = t.Errorf
		}
		report("%.0f%% of the writes through node %d were served", 100*served, i+1)
	}
}
