package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// thinReserve returns three sites, of which the first leads and the third has a downlink of some bytes a second.
func thinReserve(t *testing.T, link float64) *script { return thinReserveKeeping(t, link, 0) }

// thinReserveKeeping is thinReserve with a budget for each node's logs.
func thinReserveKeeping(t *testing.T, link float64, logBytes int) *script {
	s := newScript(t, 1, 1, 1)
	s.scenario.logBytes, s.scenario.segmentBytes = logBytes, 0 // zero is production's; from the next boot
	for _, m := range s.machines {
		s.crash(m)
		s.boot(m, false)
	}
	s.expect(10*time.Second, s.settled)
	s.control()
	s.expect(10*time.Second, s.pinTo(plan.Quorum, "A"))
	s.scenario.fullSize = true // the witness is not told of these writes
	s.network.capacity.limit(2, link, 0)
	return s
}

// writeWithoutNode1 crashes node 1, and returns how long a small write through node 2 then takes to succeed or fail.
func (s *script) writeWithoutNode1() time.Duration {
	s.t.Helper()
	s.crash(s.byID[1])
	_, took := s.steadyWrites(2, 10, 100, s.now)
	s.sleep(10 * time.Second)
	s.expectNoFailure()
	return *took
}

// For 20 s, four times as much is offered as node 3's link carries. The leader crashes 4 s later. Pacing keeps node 3 near
// if the values are small. Each of the large ones takes 6 s to cross.
func TestAFloodOfLargeValuesLeavesNoVoterInReserveFarBehind(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-background-voter.md", `after a flood of values of 1500000 bytes`) {
		return
	}
	for _, size := range []int{15_000, 1_500_000} {
		s := thinReserve(t, 250e3)
		s.steadyWrites(1, size, 1e6, s.now+20*time.Second)
		s.sleep(24 * time.Second)
		if took := s.writeWithoutNode1(); took > bound {
			t.Errorf("the first write after the crash took %v, after a flood of values of %d bytes", took, size)
		}
	}
}

// Writes take 70% of node 3's link. The leader crashes 3 s after node 3 has come back from a cut of 15 s.
func TestAFailureDoesNotWaitForAVoterThatHasJustReturned(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-background-voter.md", `the other voter had been away for 15s`) {
		return
	}
	for _, away := range []time.Duration{0, 15 * time.Second} {
		s := thinReserve(t, 1e6)
		s.steadyWrites(1, 4000, 0.7e6, s.now+17*time.Second)
		if away > 0 {
			s.after(away, s.sever(3))
		}
		s.sleep(18 * time.Second)
		if took := s.writeWithoutNode1(); took > bound {
			t.Errorf("the first write after the crash took %v; the other voter had been away for %v", took, away)
		}
	}
}

// This is TestWritesThatFitALinkAreNotPacedByANewLeader, but the new leader's node was down while the voter was away.
func TestWritesThatFitALinkAreNotPacedByALeaderThatMissedTheAbsence(t *testing.T) {
	t.Parallel()
	const away = 15 * time.Second
	for _, was := range []string{"up", "down"} {
		s := newScript(t, 1, 2, 1)
		s.scenario.logBytes, s.scenario.segmentBytes = 0, 0 // production's, from the next boot
		s.quorum(1, 2, 4)
		s.control()
		s.expect(10*time.Second, s.pinTo(plan.Quorum, "A"))
		holder, spare := plan.NodeID(2), plan.NodeID(3)
		if s.plan().Replicas.Has(spare) {
			holder, spare = spare, holder
		}
		if was == "down" {
			s.crash(s.byID[spare])
		}
		s.scenario.fullSize = true // the witness is not told of these writes
		s.network.capacity.limit(2, 1e6, 0)
		end := s.now + away + 20*time.Second
		failed, longest := s.steadyWrites(1, 4000, 0.7e6, end)
		s.after(away, s.sever(4))
		s.sleep(away + time.Second)
		if was == "down" {
			s.boot(s.byID[spare], false)
		}
		s.sleep(2 * time.Second)
		s.tell(func(next *membership.View) { next.Members[holder-1].Standing = membership.Draining })
		s.expect(20*time.Second, s.pinTo(plan.Quorum, "B"))
		if s.sleep(end + 4*time.Second - s.now); *failed > 0 || *longest > bound {
			t.Errorf("writes that fit the link were held back by a leader that had been %s: %d failed, and the longest took %v",
				was, *failed, *longest)
		}
	}
}

// The values come 1.5 s apart, at four times the rate of node 3's link. However long that lasts, it must be left only a
// few of them behind.
func TestLargeValuesThatComeSeldomArePacedToo(t *testing.T) {
	t.Parallel()
	const link, size = 250e3, 1_500_000
	s := thinReserve(t, link)
	s.steadyWrites(1, size, 4*link, s.now+time.Minute)
	s.sleep(time.Minute + 4*time.Second)
	s.expect(3*size/link*time.Second, s.caughtUp(3))
}
