package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// slew has some wall clocks gain so much in each millisecond, from now on for a time.
func (s *script) slew(machines []*machine, gain, lasts time.Duration) {
	for at := time.Millisecond; at <= lasts; at += time.Millisecond {
		s.after(at, func() {
			for _, m := range machines {
				m.wallError += gain
			}
		})
	}
}

// The nodes are mostly idle. Across a stall of over 50 ms, the start or end of a slew looks like a step.
func TestSlewsFailNoRequestOfNodesThatPledgeAndStall(t *testing.T) {
	t.Parallel()
	for _, slewed := range [][2]int{{0, 1}, {2, 3}, {0, 2}, {0, 3}} {
		for _, gain := range []time.Duration{500, -500, 100 * time.Microsecond, -100 * time.Microsecond} {
			t.Run(fmt.Sprint(slewed, gain), func(t *testing.T) {
				t.Parallel()
				s := newPledgedScript(t, func(*script) {})
				s.pledge(0, 1, plan.Timing{Ahead: farTrip / 2})
				s.goWild()
				s.slew(s.machines[slewed[0]:slewed[1]], gain, 20*time.Second)
				unload := s.loadEveryNode()
				for range 30 {
					s.sleep(time.Second)
					pick(s.world, s.machines...).process.pause.until = s.now + s.between(30*time.Millisecond, 120*time.Millisecond)
				}
				unload()
				s.expect(bound, s.clients.idle)
				for _, o := range s.clients.history {
					if o.err != nil || o.endedAt-o.sentAt > bound {
						t.Error(o)
					}
				}
				s.checkAnswers()
			})
		}
	}
}

// The clock is out by up to a second, and has been outvoted at no cost. chrony then takes 12 s to put it right.
func TestClusterTimesAgreeWhileAnOutvotedClockIsSlewedBack(t *testing.T) {
	t.Parallel()
	const lasts = 12 * time.Second
	for _, sites := range [][]int{{1, 1, 1}, {3, 3, 3}, {1, 1, 1, 1, 1}} {
		for _, by := range []time.Duration{time.Second, -time.Second, 120 * time.Millisecond, -30 * time.Millisecond} {
			for wrong := range 3 { // their monotonic clocks are fast, slow and true
				t.Run(fmt.Sprint(sites, by, wrong), func(t *testing.T) {
					t.Parallel()
					w := watchClocks(t, sites...)
					wrong := w.machines[wrong:][:1]
					w.setWalls(wrong, by)
					w.sleep(3 * time.Second)
					w.expectUnmoved()
					w.slew(wrong, -by/(lasts/time.Millisecond), lasts)
					if w.sleep(lasts + 3*time.Second); w.skew > w.epsilon {
						t.Errorf("the slew has left the cluster times apart: %v", w)
					}
					t.Log(w)
					w.expectOutvoted(nil)
				})
			}
		}
	}
}

// The node has never seen its wall clock run true, so only the others can tell it which of its two clocks is slewed.
func TestANodeThatBootsDuringASlewAgreesWithTheOthers(t *testing.T) {
	t.Parallel()
	for _, by := range []time.Duration{2 * time.Second, -2 * time.Second} {
		w := watchClocks(t, 1, 1, 1)
		w.restart(w.lastSite(), func() {
			w.setWalls(w.lastSite(), by)
			w.slew(w.lastSite(), -by/24_000, 24*time.Second)
		})
		w.sleep(3 * time.Second)
		w.reset()
		if w.sleep(27 * time.Second); w.skew > w.epsilon {
			t.Errorf("from an error of %v: %v", by, w)
		}
		w.expectOutvoted(nil)
	}
}

func TestAnOutvotedClockIsSlewedBackAmidTroubles(t *testing.T) {
	t.Parallel()
	for name, trouble := range clockTroubles {
		for _, by := range []time.Duration{3 * time.Second, -3 * time.Second} {
			t.Run(fmt.Sprint(name, by), func(t *testing.T) {
				t.Parallel()
				w := watchClocks(t, 1, 1, 1)
				w.setWalls(w.lastSite(), by)
				w.sleep(3 * time.Second)
				ends := w.now + 36*time.Second
				w.slew(w.lastSite(), -by/36_000, ends-w.now)
				w.sleep(2 * time.Second)
				trouble(w)
				w.sleep(4 * time.Second)
				w.put(3, 0, bound)
				w.get(3, 0, bound)
				w.sleep(ends + 3*time.Second - w.now)
				if losesTarget := name == "a cut" || name == "pauses" || name == "restarts" || name == "a lopsided route"; losesTarget {
					w.reset()
				}
				w.sleep(2 * time.Second)
				w.expectUnmoved()
				w.expectOutvoted(nil)
			})
		}
	}
}

// A time service with a bad source does that. The clock is believed until it is out by a trip.
func TestClusterTimesAgreeWhileAGoodClockIsSlewedAway(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-slewed-clock.md", `the slew has left the cluster times apart`) {
		return
	}
	w := watchClocks(t, 1, 1, 1)
	w.slew(w.lastSite(), -time.Millisecond/12, 12*time.Second)
	if w.sleep(15 * time.Second); w.skew > w.epsilon {
		t.Errorf("the slew has left the cluster times apart: %v", w)
	}
}

// The slew ends at the right time in two cases, and at a wrong one in the rest.
func TestClusterTimesAgreeSoonAfterASlew(t *testing.T) {
	t.Parallel()
	for _, from := range []time.Duration{0, time.Second, -time.Second} {
		for _, gain := range []time.Duration{time.Millisecond / 12, -time.Millisecond / 12} {
			t.Run(fmt.Sprint(from, gain), func(t *testing.T) {
				w := watchClocks(t, 1, 1, 1)
				w.setWalls(w.lastSite(), from)
				w.sleep(3 * time.Second)
				w.slew(w.lastSite(), gain, 12*time.Second)
				w.sleep(15 * time.Second)
				during := w.skew
				w.skew = 0
				if w.sleep(10 * time.Second); w.skew > w.epsilon {
					t.Errorf("3 s after the slew, the cluster times are %v apart", w.skew)
				}
				t.Logf("the greatest skew was %v during the slew, and %v after it", during, w.skew)
			})
		}
	}
}
