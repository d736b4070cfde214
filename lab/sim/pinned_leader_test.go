package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// Node 3 leads, and its downlink comes to carry only 70% of what node 1's clients write. The four other sites have no
// need of that link, and if only the protocol is pinned, the leader moves to one of them in time.
func TestAPinnedLeaderBehindAFullLinkFailsNoWrite(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-pin-behind-full-link.md", `writes failed while the leader was pinned`) {
		return
	}
	const rate = 100e3
	failures := func(leader plan.Site) int {
		s := newScript(t, 1, 1, 1, 1, 1)
		s.scenario.logBytes, s.scenario.segmentBytes = 0, 0 // production's, from the next boot
		s.control()
		s.expect(10*time.Second, s.pinTo(plan.Quorum, "C"))
		s.scenario.fullSize = true // the witness is not told of these writes
		s.pinTo(plan.Quorum, leader)
		s.network.capacity.limit(2, 0.7*rate, 0)
		failed, _ := s.steadyWrites(1, 4000, rate, s.now+30*time.Second)
		s.sleep(40 * time.Second)
		s.expectNoFailure()
		return *failed
	}
	if pinned, free := failures("C"), failures(""); pinned > 0 && free <= pinned/4 {
		t.Errorf("%d writes failed while the leader was pinned, and %d if it was not", pinned, free)
	} else if pinned+free > 0 {
		t.Errorf("%d writes failed with no pin of the leader, and %d with one", free, pinned)
	}
}

// Node 3 leads, with no pin, and its uplink comes to carry only 70% of what node 1's clients write. It leaves a link of
// 150 KB a second in time, but one of 120 is never believed to be full.
func TestALeaderLeavesAnUplinkOfUnderOneMegabit(t *testing.T) {
	t.Parallel()
	for _, link := range []float64{150e3, 120e3} {
		s := newScript(t, 1, 1, 1)
		s.scenario.logBytes, s.scenario.segmentBytes = 0, 0 // production's, from the next boot
		s.control()
		s.expect(10*time.Second, s.pinTo(plan.Quorum, "C"))
		s.scenario.fullSize = true // the witness is not told of these writes
		s.publish(func(next *membership.View) { next.Policies = next.Policies.With(policy.Policy{}) })
		s.network.capacity.limit(2, 0, link)
		failed, _ := s.steadyWrites(1, 4000, link/0.7, s.now+15*time.Second)
		s.sleep(25 * time.Second)
		s.expectNoFailure()
		if *failed > 0 {
			t.Errorf("%d writes failed behind an uplink of %.0f bytes a second", *failed, link)
		}
	}
}

func TestALeaderIsPinnedBehindADeepBufferThatWritesFill(t *testing.T) {
	t.Parallel()
	pinBehindADeepBuffer(t, 20_000)
}

func TestALeaderIsPinnedBehindADeepBufferThatLargeValuesFill(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-pin-behind-deep-buffer.md", `the pin is not in force`) {
		return
	}
	pinBehindADeepBuffer(t, 60_000)
}

// pinBehindADeepBuffer pins the leader to a site whose link is offered twice what it carries, in puts of some size.
func pinBehindADeepBuffer(t *testing.T, size int) {
	for _, link := range []float64{150e3, 250e3} {
		s := thinReserve(t, link)
		s.network.capacity.discipline = Bloated
		s.steadyWrites(1, size, 2*link, s.now+70*time.Second)
		s.sleep(10 * time.Second)
		pinned := s.pinTo(plan.Quorum, "C")
		if s.sleep(time.Minute); pinned() != nil {
			t.Errorf("behind %v bytes a second, the pin is not in force after a minute: %v", link, pinned())
		}
	}
}
