package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// One node's wall clock steps, and it is outvoted. Its heartbeats then queue for a little longer than the step, and
// a peer restarts. The first bounds on that peer's clock are as wide as the queue, but they are no evidence that a
// majority has stepped too. Seed 800011 of TestCongested tells the same story.
func TestASteppedClockStaysOutvotedBehindAQueue(t *testing.T) {
	t.Parallel()
	w := watchClocks(t, 1, 1, 1)
	wrong := w.lastSite()
	w.setWalls(wrong, 300*time.Millisecond)
	w.sleep(2 * time.Second)
	w.expectOutvoted(wrong)
	for range 40 {
		for to := range w.machines {
			w.network.links[wrong[0].index][to].delay += 10 * time.Millisecond
		}
		w.sleep(50 * time.Millisecond)
	}
	w.restart(w.machines[:1], func() {})
	w.sleep(5 * time.Second)
	w.expectOutvoted(wrong)
	w.expectUnmoved()
}

// A step of less than a sixteenth of the pause is taken for the monotonic clock's drift, and so is followed.
func TestASmallStepDuringALongPauseMovesNothing(t *testing.T) {
	t.Parallel()
	w := watchClocks(t, 1, 1, 1)
	wrong := w.machines[2:]
	wrong[0].process.pause.until = w.now + time.Minute
	w.setWalls(wrong, 3*time.Second)
	w.sleep(time.Minute + 3*time.Second)
	if w.ahead > w.epsilon {
		t.Errorf("one wrong wall clock has moved the cluster time: %v", w)
	}
	w.reset()
	w.sleep(20 * time.Second)
	if w.skew > w.epsilon {
		t.Errorf("and from 3 to 23 s after its node woke: %v", w)
	}
}

// A site that is cut off loses its time service too. Its clock gains 0.05%, and is soon out by more than any trip.
func TestAClockThatDriftsWhileItsSiteIsCutOffMovesNothing(t *testing.T) {
	t.Parallel()
	w := watchClocks(t, 1, 1, 1)
	wrong := w.machines[2]
	mend := w.network.disturb(&linkFault{lanes: allLanes, loss: 1}, func(from, to int) bool { return (from == 2) != (to == 2) })
	for range 6000 {
		wrong.wallError += 50 * time.Microsecond
		w.sleep(100 * time.Millisecond)
	}
	mend()
	w.sleep(time.Second)
	if off := w.errors[w.machines[0].process]; off > w.epsilon {
		t.Errorf("node 1, whose wall clock is right, has been moved %v ahead by one that is out by %v", off, wrong.wallError)
	}
}

// The pause is too short for the node to give up its target, so it must see the step by the rate of its monotonic clock.
func TestASmallStepDuringAShortPauseMovesNothing(t *testing.T) {
	t.Parallel()
	for i := range 3 {
		w := watchClocks(t, 1, 1, 1)
		wrong := w.machines[i : i+1]
		wrong[0].process.pause.until = w.now + 8*time.Second
		w.setWalls(wrong, 250*time.Millisecond)
		w.sleep(9 * time.Second)
		if w.ahead > w.epsilon {
			t.Errorf("node %d has moved the cluster time: %v", i+1, w)
		}
		w.reset()
		w.sleep(time.Second)
		w.expectUnmoved()
	}
}

// chrony slews a wall clock by up to a twelfth, towards a wrong time too. The monotonic clock does not follow.
func TestWallClocksThatAreSlewedHardStopNoRequest(t *testing.T) {
	t.Parallel()
	for _, slewed := range []int{1, 3} {
		for _, gain := range []time.Duration{time.Millisecond / 12, -time.Millisecond / 12} {
			w := watchClocks(t, 1, 1, 1)
			for at := time.Millisecond; at < 10*time.Second; at += time.Millisecond {
				w.after(at, func() {
					for _, m := range w.machines[3-slewed:] {
						m.wallError += gain
					}
				})
			}
			for end := w.now + 12*time.Second; w.now < end; w.sleep(100 * time.Millisecond) {
				w.put(3, 0, bound)
			}
			// The slewed node stays out by a little more than a trip, and takes the others along by the excess.
			if off := w.errors[w.machines[0].process]; slewed == 1 && off.Abs() >= 25*time.Millisecond {
				t.Errorf("node 1, whose wall clock is right, has been moved by %v", off)
			}
		}
	}
}

// Both of a machine's clocks come from one oscillator, so neither shows that the other drifts.
func TestAnOscillatorThatDriftsWhileItsSiteIsCutOffMovesNothing(t *testing.T) {
	t.Parallel()
	w := watchClocks(t, 1, 1, 1)
	wrong := w.machines[2]
	mend := w.sever(3)
	for range 3000 {
		wrong.wallError += 90 * time.Microsecond
		wrong.process.uptime += 90 * time.Microsecond
		w.sleep(100 * time.Millisecond)
	}
	mend()
	w.sleep(time.Second)
	w.reset()
	w.sleep(time.Second)
	w.expectUnmoved()
}

func TestAnOscillatorThatDriftsInAShortCutMovesNothing(t *testing.T) {
	t.Parallel()
	w := watchClocks(t, 3)
	wrong := w.machines[2]
	mend := w.sever(3)
	for range 150 {
		wrong.wallError += 90 * time.Microsecond
		wrong.process.uptime += 90 * time.Microsecond
		w.sleep(100 * time.Millisecond)
	}
	mend()
	for range 20 {
		w.sleep(50 * time.Millisecond)
		if off := w.errors[w.machines[0].process]; off > w.epsilon {
			t.Fatalf("node 1, whose wall clock is right, has been moved %v ahead", off)
		}
	}
}

// A node that has given up its target is behind when it returns, and must not read at that time.
func TestANodeThatReturnsWithoutATargetReadsAtThePresent(t *testing.T) {
	t.Parallel()
	for _, cut := range []bool{false, true} {
		for delay := time.Duration(0); delay < 300*time.Millisecond; delay += 40 * time.Millisecond {
			s := newScript(t, 1, 1, 1)
			s.quorum(1, 2, 3)
			const away = 30 * time.Second
			back := s.now + away
			if cut {
				s.after(away, s.sever(3))
			} else {
				s.byID[3].process.pause.until = back
			}
			s.sleep(away - 500*time.Millisecond)
			s.put(1, 0, bound)
			s.sleep(back + delay - s.now)
			present := s.byID[1].process.host.Reading() - clock.Revisions(5*time.Millisecond)
			read := s.start(3, func(*operation) []step { return []step{s.clients.workload.get(1)} })
			if s.expect(bound, s.clients.idle); read.err == nil && read.result.Revision < present {
				t.Errorf("cut %v, %v after its return: %v is %v behind", cut, delay, read, clock.Duration(present-read.result.Revision))
			}
		}
	}
}

// A restore does this, if the old cluster's time was ahead of the wall clocks.
func TestAClusterTimeThatIsAheadKeepsItsNodesTogether(t *testing.T) {
	t.Parallel()
	for _, sites := range [][]int{{3}, {1, 1, 1}, {3, 2, 1}} {
		w := watchClocks(t, sites...)
		expectTogether := func(when string) {
			w.sleep(2 * time.Second)
			w.reset()
			w.sleep(5 * time.Second)
			if w.skew > w.epsilon || w.ahead > time.Hour {
				t.Errorf("%v, %s: %v", sites, when, w)
			}
		}
		p := w.machines[0].process
		p.input(func() { p.host.Assume(p.host.Reading() + clock.Revisions(time.Hour)) })
		expectTogether("after the jump")
		w.restart(w.lastSite()[:1], func() {})
		expectTogether("after a restart")
		w.restart(w.machines, func() { w.sleep(time.Second) })
		expectTogether("after a power cut")
		w.put(1, 0, bound)
	}
}

// In a single site a node that is cut off still takes requests, and one that waits may outlast the cut.
func TestAReadThatOutlastsALongCutIsOfThePresent(t *testing.T) {
	t.Parallel()
	for _, paused := range []bool{false, true} {
		for _, early := range []time.Duration{100 * time.Millisecond, 1500 * time.Millisecond} {
			s := newScript(t, 3)
			s.quorum(1, 2, 3)
			s.cutAt(1)
			const away = time.Minute
			s.after(away, s.sever(3))
			sendAt := s.now + away - early
			if paused {
				s.byID[3].process.pause.until = sendAt
			}
			s.sleep(sendAt - 500*time.Millisecond - s.now)
			s.put(1, 0, bound)
			written := s.lastOperation().result.Revision
			s.sleep(sendAt - s.now)
			read := s.start(3, func(*operation) []step { return []step{s.clients.workload.get(1)} })
			if s.expect(early+bound, s.clients.idle); read.err != nil || read.result.Revision < written {
				t.Errorf("paused %v: %v, though %d had been acknowledged", paused, read, written)
			}
		}
	}
}

// It gives up its target after a while, but has nobody to wait for.
func TestTheOnlyVoterOfTwoNodesDoesNotStallWhileTheOtherIsDown(t *testing.T) {
	t.Parallel()
	onBothLayouts(t, writeBesideADeadNode)
}

func writeBesideADeadNode(t *testing.T, systemOn systemMover) {
	s := newScript(t, 2)
	systemOn(s, 1)
	s.move(0, 1)
	s.crash(s.byID[2])
	s.sleep(3 * time.Second)
	for range 200 {
		s.put(1, 0, bound/4)
		s.sleep(100 * time.Millisecond)
	}
}

// A node that has just booted may believe its slow wall clock until a second site has answered. It must not make a
// longer lead of that.
func TestASlowClockThatRestartsDoesNotLengthenALead(t *testing.T) {
	t.Parallel()
	w := watchClocks(t, 1, 1, 1)
	w.setWalls(w.lastSite(), -200*time.Millisecond)
	p := w.machines[0].process
	p.input(func() { p.host.Assume(p.host.Reading() + clock.Revisions(time.Hour)) })
	w.sleep(2 * time.Second)
	lead, began := w.errors[p], w.now
	for range 8 {
		w.restart(w.lastSite(), func() {})
		w.sleep(1500 * time.Millisecond)
	}
	if excess := w.errors[p] - lead + (w.now-began)/clock.Slowing; excess > w.epsilon {
		t.Errorf("one wrong wall clock has moved the cluster time by %v", excess)
	}
}

// Every clock is right. Node 3 is the only voter of the second group, so it answers for that with no word from any other.
func TestWhatANodeAnswersAloneInALongCutIsOfThePresent(t *testing.T) {
	t.Parallel()
	s := newScript(t, 3)
	s.quorum(1, 2, 3)
	s.cutAt(1)
	s.move(1, 3)
	s.sever(3)
	for _, lasts := range []time.Duration{10 * time.Second, 50 * time.Second} {
		s.sleep(lasts)
		s.put(1, 0, bound)
		written := s.lastOperation().result.Revision
		read := s.start(3, func(*operation) []step { return []step{s.clients.workload.get(1)} })
		if s.sleep(5 * time.Second); read.end != 0 && read.err == nil && read.result.Revision < written {
			t.Fatalf("%v is %v behind a write that had been acknowledged", read, clock.Duration(written-read.result.Revision))
		}
	}
}

// The same goes for whatever else needs no other node, however this one came to be alone. It serves again afterwards.
func TestNoAnswerOfANodeWhoseClockIsUncheckedIsBehind(t *testing.T) {
	t.Parallel()
	for name, isolate := range map[string]func(s *script) (mend func()){
		"a cut":         func(s *script) func() { return s.sever(3) },
		"a one-way cut": func(s *script) func() { return s.lose(func(from, _ int) bool { return from == 2 }) },
		"a restart in a cut": func(s *script) func() {
			s.crash(s.byID[3])
			s.after(20*time.Second, func() { s.bootAll(3) })
			return s.sever(3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScript(t, 3)
			s.quorum(1, 2, 3)
			s.cutAt(1)
			s.move(1, 3)
			s.put(3, 1, bound)
			old := s.lastOperation().result.Revision
			s.sleep(time.Second)
			mend := isolate(s)
			s.sleep(30 * time.Second)
			s.put(1, 0, bound)
			written := s.lastOperation().result.Revision
			p, answers := s.byID[3].process, 0
			p.input(func() {
				if status := p.host.Status(); status.Present < written || !status.Unchecked {
					t.Errorf("its status is %v behind, and says that it waits: %v", clock.Duration(written-status.Present), status.Unchecked)
				}
				p.host.Submit(nil, &kv.Txn{}, func(result kv.Result, err error) {
					if answers++; err == nil && result.Revision < written {
						t.Errorf("an empty transaction is %v behind", clock.Duration(written-result.Revision))
					}
				})
			})
			all := []*operation{s.startGets(3, 1), s.startPuts(3, 1), s.startReadAt(3, 1, old)}
			s.expect(time.Minute, s.clients.idle)
			for _, o := range all {
				if o.err == nil && o.result.Revision < written || o.err != nil && !errors.Is(o.err, kv.ErrUnavailable) {
					t.Errorf("%v, though %d had been acknowledged", o, written)
				}
			}
			if s.sleep(time.Second); answers != 1 {
				t.Errorf("the empty transaction has had %d answers", answers)
			}
			mend()
			s.sleep(3 * time.Second)
			s.put(3, 1, bound)
			s.checkAnswers()
		})
	}
}

// It still hears the others, but their heartbeats all answer the same old one of its own, and so check nothing.
func TestAnOscillatorThatDriftsInAOneWayCutMovesNothing(t *testing.T) {
	t.Parallel()
	w := watchClocks(t, 3)
	wrong := w.machines[2]
	mend := w.lose(func(from, _ int) bool { return from == wrong.index })
	w.drift(wrong, 90*time.Microsecond, time.Minute)
	mend()
	for range 20 {
		w.sleep(50 * time.Millisecond)
		if off := w.errors[w.machines[0].process]; off > w.epsilon {
			t.Fatalf("node 1, whose wall clock is right, has been moved %v ahead", off)
		}
	}
}

// drift has both of a machine's clocks gain so much in each tenth of a second, for some time.
func (w *clockWatch) drift(m *machine, gain, lasts time.Duration) {
	for range lasts / (100 * time.Millisecond) {
		m.wallError += gain
		m.process.uptime += gain
		w.sleep(100 * time.Millisecond)
	}
}

// The others are not moved, so the node is ahead of them for a while. What it answers must not be.
func TestANodeThatReturnsAheadKeepsRevisionsInOrder(t *testing.T) {
	t.Parallel()
	for _, sites := range [][]int{{3}, {1, 1, 1}} {
		for _, lasts := range []time.Duration{3 * time.Second, 19 * time.Second, 22 * time.Second} {
			w := watchClocks(t, sites...)
			w.cutAt(1)
			w.move(1, 3, 2, 1)
			mend := w.sever(3)
			w.drift(w.machines[2], 400*time.Microsecond, lasts)
			mend()
			for until := w.now + 3*time.Second; w.now < until; {
				w.startGets(3, 1)
				w.startPuts(3, 1)
				w.expect(2*bound, w.clients.idle)
				w.get(1, 0, bound)
				w.put(1, 0, bound)
				if off := w.errors[w.machines[0].process]; off > w.epsilon {
					t.Fatalf("%v, after %v: node 1 has been moved %v ahead", sites, lasts, off)
				}
			}
			w.checkAnswers()
		}
	}
}

// A connection that survives a cut delivers the heartbeats that waited in it. The first answer then bounds the node's
// clock only to within that wait, which is no reason to believe the clock, or to aim at the middle of the bounds.
func TestAHeartbeatThatWaitedOutACutVouchesForNoClock(t *testing.T) {
	t.Parallel()
	for _, boots := range []bool{false, true} {
		for _, ahead := range []time.Duration{20 * time.Millisecond, -20 * time.Millisecond} {
			for phase := time.Duration(0); phase < 100*time.Millisecond; phase += 25 * time.Millisecond {
				w := watchClocks(t, 3)
				wrong := w.machines[2]
				mend := w.network.disturb(&linkFault{lanes: allLanes, holds: true}, func(from, _ int) bool { return from == wrong.index })
				if boots {
					w.restart(w.machines[2:], func() { wrong.wallError = ahead })
					w.sleep(3 * time.Second)
				} else {
					w.drift(wrong, ahead/250, 25*time.Second)
				}
				w.sleep(phase)
				mend()
				for range 50 {
					w.sleep(10 * time.Millisecond)
					if off := w.errors[w.machines[0].process]; off > w.epsilon {
						t.Errorf("a clock that is out by %v (booted so: %v) has moved node 1 %v ahead", ahead, boots, off)
						break
					}
				}
			}
		}
	}
}

// Node 3 has heard only from node 1, whose wall clock is behind. That node has the true time from before node 2 failed.
func TestANodeThatBootsBesideAnOutvotedOneKeepsItsGoodClock(t *testing.T) {
	t.Parallel()
	for _, sites := range [][]int{{1, 1, 1}, {3}} {
		for _, by := range []time.Duration{-300 * time.Millisecond, -time.Hour, time.Hour} {
			w := watchClocks(t, sites...)
			w.setWalls(w.machines[:1], by)
			w.sleep(time.Second)
			w.crash(w.machines[1])
			w.kill(w.machines[2])
			w.boot(w.machines[2], false)
			w.sleep(10 * time.Second)
			w.put(3, 0, bound)
			w.expectOutvoted(w.machines[:1])
			w.boot(w.machines[1], false)
			w.sleep(3 * time.Second)
			w.expectUnmoved()
		}
	}
}
