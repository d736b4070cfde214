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

// The clock is a second ahead, and has been outvoted at no cost. chrony then takes 12 s to put it right.
func TestClusterTimesAgreeWhileAnOutvotedClockIsSlewedBack(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-slewed-clock.md", `the slew has left the cluster times apart`) {
		return
	}
	w := watchClocks(t, 1, 1, 1)
	w.setWalls(w.lastSite(), time.Second)
	w.sleep(3 * time.Second)
	if w.expectUnmoved(); t.Failed() {
		return
	}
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
