package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

const year = 365 * 24 * time.Hour

// A clockWatch compares every node's cluster time with the true time, from when the node begins to serve.
type clockWatch struct {
	*script
	epsilon time.Duration
	errors  map[*process]time.Duration // the latest of each

	behind, ahead, skew time.Duration // the worst since the last reset
}

// watchClocks starts a cluster whose sites are 60 to 150 ms apart, and whose monotonic clocks are 5% apart.
func watchClocks(t *testing.T, sites ...int) *clockWatch {
	w := &clockWatch{script: newScript(t, sites...), errors: make(map[*process]time.Duration)}
	var voters []plan.NodeID
	for _, m := range w.machines {
		if len(sites) == 1 || m.index == 0 || w.machines[m.index-1].site != m.site {
			voters = append(voters, m.disk.id)
		}
	}
	w.move(0, voters[:min(len(voters), 3)]...)
	for _, m := range w.machines {
		w.crash(m)
		m.rate = []float64{1.024, 0.976, 1}[m.index%3]
		for _, to := range w.machines {
			if to.site != m.site {
				w.network.links[m.index][to.index].delay = min(15*time.Duration(1+m.site+to.site), 75) * time.Millisecond
			}
		}
	}
	w.bootAll(w.machines)
	w.sleep(3 * time.Second)
	w.epsilon = w.machines[0].process.status().Time.Epsilon
	w.sample()
	return w
}

func (w *clockWatch) sample() {
	const every = 10 * time.Millisecond
	for _, m := range w.machines {
		if p := m.process; p != nil && w.now >= p.pause.until {
			p.input(func() { w.note(p) })
		}
	}
	w.after(every/2, func() {
		maps.DeleteFunc(w.errors, func(p *process, _ time.Duration) bool { return p.dead })
		if all := slices.Collect(maps.Values(w.errors)); len(all) > 0 {
			w.skew = max(w.skew, slices.Max(all)-slices.Min(all))
		}
	})
	w.after(every, w.sample)
}

func (w *clockWatch) note(p *process) {
	if _, served := w.errors[p]; served || p.serving() {
		off := clock.Time(p.reading()).Sub(epoch.Add(w.now))
		w.errors[p], w.behind, w.ahead = off, max(w.behind, -off), max(w.ahead, off)
	}
}

func (w *clockWatch) reset() { w.behind, w.ahead, w.skew = 0, 0, 0 }

func (w *clockWatch) String() string {
	const unit = 100 * time.Microsecond
	return fmt.Sprintf("skew %v, at most %v behind and %v ahead", w.skew.Round(unit), w.behind.Round(unit), w.ahead.Round(unit))
}

// expectUnmoved fails unless all the readings so far have been within epsilon of each other and of the true time.
func (w *clockWatch) expectUnmoved() {
	w.t.Helper()
	if w.t.Log(w); len(w.errors) != len(w.machines) || w.behind+w.ahead > max(w.epsilon, time.Microsecond) {
		w.t.Errorf("%v, with %d nodes serving", w, len(w.errors))
	}
}

func (w *clockWatch) expectOutvoted(want []*machine) {
	w.t.Helper()
	for _, m := range w.machines {
		if m.process == nil {
			continue
		}
		if status := m.process.status().Time; status.Outvoted != slices.Contains(want, m) {
			w.t.Errorf("node %d, whose wall clock is off by %v, has %+v", m.disk.id, m.wallError, status)
		}
	}
}

func (w *clockWatch) bootAll(machines []*machine) {
	for _, m := range machines {
		w.boot(m, false)
	}
}

func (w *clockWatch) restart(machines []*machine, meanwhile func()) {
	for _, m := range machines {
		w.crash(m)
	}
	meanwhile()
	w.bootAll(machines)
}

// setWalls makes some wall clocks wrong by so much, a little apart as a time service would.
func (w *clockWatch) setWalls(machines []*machine, by time.Duration) {
	for _, m := range machines {
		m.wallError = by
		w.sleep(130 * time.Millisecond)
	}
}

func (w *clockWatch) lastSite() []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.site != len(w.scenario.sites)-1 })
}

func (w *clockWatch) suffer(fault *linkFault, lasts time.Duration, meant func(from, to int) bool) {
	fault.lanes = allLanes
	mend := w.network.disturb(fault, meant)
	w.sleep(lasts)
	mend()
}

var clockTroubles = map[string]func(w *clockWatch){
	"drift alone": func(w *clockWatch) { w.sleep(10 * time.Second) },
	"pauses": func(w *clockWatch) {
		for i, lasts := range []time.Duration{30 * time.Millisecond, 400 * time.Millisecond, 8 * time.Second} {
			w.machines[i%len(w.machines)].process.pause.until = w.now + lasts
			w.sleep(lasts + time.Second)
		}
	},
	"restarts": func(w *clockWatch) {
		for _, machines := range [][]*machine{w.machines[:1], w.lastSite(), w.machines} {
			w.restart(machines, func() { w.sleep(2 * time.Second) })
			w.sleep(2 * time.Second)
		}
	},
	"a cut": func(w *clockWatch) {
		w.suffer(&linkFault{loss: 1}, 15*time.Second, func(from, to int) bool { return among(w.lastSite(), from) != among(w.lastSite(), to) })
	},
	"a detour": func(w *clockWatch) {
		last := len(w.machines) - 1
		w.suffer(&linkFault{loss: 1}, 8*time.Second, func(from, to int) bool { return min(from, to) == 0 && max(from, to) == last })
	},
	"one-way stalls": func(w *clockWatch) {
		w.suffer(&linkFault{holds: true}, 3*time.Second, func(from, _ int) bool { return from == 0 })
		w.suffer(&linkFault{holds: true}, 3*time.Second, func(_, to int) bool { return to == 0 })
	},
	"jitter": func(w *clockWatch) {
		w.suffer(&linkFault{jitter: 300 * time.Millisecond}, 8*time.Second, func(from, to int) bool { return from < to })
	},
	"a full link": func(w *clockWatch) {
		w.network.capacity.discipline = Bloated
		w.network.capacity.limit(0, 0, 1000)
		w.sleep(8 * time.Second)
		w.network.capacity.limit(0, 0, 0)
	},
	"a lopsided route": func(w *clockWatch) {
		for to := range w.machines {
			w.network.links[0][to].delay += 60 * time.Millisecond
		}
		w.restart(w.machines[:1], func() {})
		w.sleep(5 * time.Second)
	},
}

func TestGoodWallClocksKeepClusterTimesTogether(t *testing.T) {
	t.Parallel()
	for _, sites := range [][]int{{1}, {4}, {2, 2}, {1, 1, 1}, {3, 2, 1, 1, 1}} {
		for name, trouble := range clockTroubles {
			t.Run(fmt.Sprint(sites, " ", name), func(t *testing.T) {
				t.Parallel()
				w := watchClocks(t, sites...)
				trouble(w)
				w.sleep(3 * time.Second)
				w.expectUnmoved()
				w.expectOutvoted(nil)
			})
		}
	}
}

func TestAWrongWallClockMovesNothing(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		sites     []int
		wholeSite bool
	}{{[]int{3}, false}, {[]int{3, 3}, false}, {[]int{1, 1, 3}, false}, {[]int{1, 1, 3}, true}, {[]int{1, 1, 1}, true}} {
		for _, by := range []time.Duration{20 * time.Millisecond, time.Hour, year, -20 * time.Millisecond, -time.Hour, -year} {
			t.Run(fmt.Sprint(c, by), func(t *testing.T) {
				t.Parallel()
				w := watchClocks(t, c.sites...)
				wrong := w.lastSite()
				if !c.wholeSite {
					wrong = wrong[:1]
				}
				for _, lasts := range []time.Duration{70 * time.Millisecond, 5 * time.Second} {
					w.setWalls(wrong, by)
					w.sleep(lasts)
					w.expectOutvoted(wrong)
					w.setWalls(wrong, 0)
					w.sleep(time.Second)
					w.expectOutvoted(nil)
				}
				// Nothing can tell a site that boots slightly wrong from a route that is quicker one way than the other.
				if !c.wholeSite || by.Abs() > time.Second {
					w.restart(wrong, func() { w.setWalls(wrong, by) })
					w.sleep(4 * time.Second)
					w.expectOutvoted(wrong)
				}
				w.put(1, 0, bound)
				w.expectUnmoved()
			})
		}
	}
}

func TestAWallClockThatStepsDuringAPauseMovesNothing(t *testing.T) {
	t.Parallel()
	for _, by := range []time.Duration{time.Hour, -time.Hour} {
		w := watchClocks(t, 1, 1, 1)
		wrong := w.machines[:1]
		wrong[0].process.pause.until = w.now + 3*time.Second
		w.setWalls(wrong, by)
		w.sleep(4 * time.Second)
		if t.Log(w); w.ahead > w.epsilon {
			t.Errorf("after a step of %v: %v", by, w)
		}
		w.reset() // the node itself is behind until its heartbeats have been answered
		w.sleep(time.Second)
		w.expectUnmoved()
		w.expectOutvoted(wrong)
	}
}

func TestARestartOfAllKeepsTheClusterTime(t *testing.T) {
	t.Parallel()
	for _, sites := range [][]int{{1}, {3}, {1, 1, 1}} {
		w := watchClocks(t, sites...)
		before := clock.FromTime(epoch.Add(w.now))
		w.restart(w.machines, func() { w.setWalls(w.machines, -year) })
		for _, m := range w.machines {
			if lost := clock.Duration(before - m.process.reading()); lost > 150*time.Millisecond {
				t.Errorf("%v: node %d has gone back by %v, which is more than a heartbeat and a sync", sites, m.disk.id, lost)
			}
		}
		w.expect(5*time.Second, w.settled)
		w.put(1, 0, bound)
	}
}

// The time is saved only with the heartbeats, so a write can be on disk before the jump that gave it its revision.
func TestACrashJustAfterAJumpKeepsTheClusterTime(t *testing.T) {
	t.Parallel()
	for _, sites := range [][]int{{1}, {3}} {
		s := newScript(t, sites...)
		s.quorum([]plan.NodeID{1, 2, 3}[:len(s.machines)]...)
		s.sleep(13 * time.Millisecond) // to between two heartbeats
		p := s.machines[0].process
		p.jumpClock(year)
		s.startPuts(1, 0)
		s.sleep(15 * time.Millisecond)
		for _, m := range s.machines {
			s.crash(m)
		}
		for _, m := range s.machines {
			s.boot(m, false)
		}
		s.sleep(3 * time.Second)
		s.get(1, 0, bound)
		s.put(1, 1, bound)
	}
}

// When the vote cannot help, hearing still keeps the nodes within one trip and one heartbeat's drift of each other.
func TestSkewWhenMostWallClocksAreWrong(t *testing.T) {
	t.Parallel()
	const worst = 90 * time.Millisecond
	for name, c := range map[string]struct {
		sites []int
		walls []time.Duration // by site
	}{
		"all step forward":         {[]int{1, 1, 1}, []time.Duration{time.Hour, time.Hour, time.Hour}},
		"all step back":            {[]int{1, 1, 1}, []time.Duration{-time.Hour, -time.Hour, -time.Hour}},
		"two of three step back":   {[]int{1, 1, 1}, []time.Duration{0, -time.Hour, -time.Hour}},
		"all differ by seconds":    {[]int{1, 1, 1}, []time.Duration{time.Second, 2 * time.Second, 3 * time.Second}},
		"all differ by 20 ms":      {[]int{1, 1, 1}, []time.Duration{20 * time.Millisecond, 40 * time.Millisecond, 60 * time.Millisecond}},
		"one of two steps forward": {[]int{1, 1}, []time.Duration{0, time.Hour}},
		"one of two steps back":    {[]int{1, 1}, []time.Duration{0, -time.Hour}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := watchClocks(t, c.sites...)
			for _, m := range w.machines {
				m.wallError = c.walls[m.site]
			}
			w.sleep(time.Second)
			w.reset()
			w.sleep(20 * time.Second)
			w.put(1, 0, bound)
			if t.Log(w); w.skew > worst {
				t.Error(w)
			}
		})
	}
}

func TestAClusterTimeThatIsAheadRunsSlowUntilItIsRight(t *testing.T) {
	t.Parallel()
	w := watchClocks(t, 1, 1, 1)
	p := w.machines[0].process
	p.jumpClock(time.Second)
	w.sleep(time.Second)
	w.reset()
	w.sleep(26 * time.Second) // the fastest monotonic clock loses 4%
	t.Log(w)
	w.reset()
	w.sleep(time.Second)
	w.expectUnmoved()
}

// Its peers answer its first heartbeats before they know it for a member, and so do not time them.
func TestANewNodeServesOnlyOnceItsClockIsSet(t *testing.T) {
	t.Parallel()
	w := watchClocks(t, 1, 1, 1, 1, 1)
	m := w.machines[4]
	w.crash(m)
	w.enrol(m)
	w.boot(m, false)
	w.sleep(3 * time.Second)
	w.expectUnmoved()
}
