package sim

import (
	"io"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
)

// A real machine's two clocks come from one oscillator, so when that drifts, neither shows that the other is wrong.
// There are two kinds of run with such drift:
//
//   - Every oscillator is out, by as much as the promises allow, amid the usual faults. That excuses skew, and nothing else.
//   - One gains while its machine is cut off. That must move nobody else's cluster time.

// An oscillator says how much both of a machine's clocks have gained.
type oscillator struct {
	drift         float64 // what they gain in a unit of time
	gained, since time.Duration
}

func (o oscillator) gain(now time.Duration) time.Duration {
	return o.gained + time.Duration(float64(now-o.since)*o.drift)
}

func (o *oscillator) set(now time.Duration, drift float64) { *o = oscillator{drift, o.gain(now), now} }

// RunOscillators is Run for a seed of either kind.
func RunOscillators(seed uint64, trace io.Writer) Report {
	w := newWorld(seed, trace)
	s := newScenario(w)
	s.drift, s.timed, s.round = false, false, (*nemesis).stormWithDrift
	if w.chance(0.5) {
		// Heartbeats cannot prove an error of less than a trip, so a clock is believed, and moves the nodes that are
		// nearest to it, if those that check it are further away. Here all are equally far.
		s.spread(w, pick(w, 1, 3, 3, 5))
		for i := range s.sites {
			s.sites[i] = 1
			for j := range i {
				s.rtt[i][j], s.rtt[j][i] = 20*time.Millisecond, 20*time.Millisecond
			}
		}
		if len(s.sites) == 1 {
			s.sites[0] = pick(w, 3, 5)
		}
		s.rounds, s.pause, s.round = 1, max(s.pause, 200*time.Millisecond), (*nemesis).driftInACut
	} else if w.chance(0.5) {
		s.readLag = readLag
	}
	return run(seed, w, s)
}

func (n *nemesis) stormWithDrift() {
	n.goWild()
	for _, m := range n.machines {
		m.oscillator.set(n.now, pick(n.world, 0, 0.0005, 0.004, 0.024, 0.024)*pick(n.world, 1.0, -1))
		n.note("drifting oscillator", "n%d by %v", m.disk.id, m.oscillator.drift)
	}
	n.rest()
	n.storm()
}

func (n *nemesis) driftInACut() {
	n.await(recoverWithin, n.allServe)
	n.sleep(3 * time.Second) // until every node has measured its clocks
	m, drift, mute := pick(n.world, n.machines...), pick(n.world, 0.0005, 0.0009, 0.004), n.chance(0.3)
	lasts := n.between(3*time.Second, pick[time.Duration](n.world, 20, 20, 40)*time.Second)
	n.note("oscillator that drifts in a cut", "n%d by %v for %v, hearing the others %v", m.disk.id, drift, lasts, mute)
	if len(n.scenario.sites) > 1 {
		n.goWild() // its own clients may meet skew, if it has gained less than a trip
	}
	n.cut(allLanes, lasts, func(from, to int) bool { return from != to && (from == m.index || to == m.index && !mute) })
	m.oscillator.set(n.now, drift)
	n.until(lasts, func() { m.oscillator.set(n.now, 0) })
	n.watchOtherClocks(m)
	n.reshapeFor(lasts)
}

// watchOtherClocks fails the run if, from now on, the cluster time gets ahead of the true time on any machine but one.
func (n *nemesis) watchOtherClocks(wrong *machine) {
	limit := epsilon(n.members)
	for _, m := range n.machines {
		if p := m.process; p != nil && m != wrong {
			if ahead := clock.Duration(p.reading() - clock.FromTime(epoch.Add(n.now))); ahead > limit {
				n.fail(Moved, "node %d is %v ahead, and node %d has gained %v", p.id, ahead, wrong.disk.id, wrong.oscillator.gain(n.now))
			}
		}
	}
	n.after(10*time.Millisecond, func() { n.watchOtherClocks(wrong) })
}
