package sim

import (
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/pledge"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file runs seeds with --clock-error. Pledges are safe if the wall clocks keep to that bound, or else if the routes
// take as long each way. So each seed breaks one of the two, and keeps to the other with nothing to spare.

// pledged is the bit that gives a seed's nodes the flag. That changes every later draw, so other seeds' nodes lack it.
const pledged = 1 << 43

// RunPledged plays a seed of one of the other kinds, with pledges.
func RunPledged(seed uint64, trace io.Writer) Report {
	kinds := []func(uint64, io.Writer) Report{
		Run, RunLagging, RunShapes, RunWarm, Run, RunWatched, RunOscillators, RunLeased, Run, RunDisaster, RunCutLinks, RunPermits,
		RunCongested,
	}
	report := kinds[seed%uint64(len(kinds))](seed|pledged, trace)
	report.Seed = seed
	return report
}

// RunPledgedReads plays a seed in which pledges often stand in, and reads get no other help from the clocks. Groups have
// many readers, their timings keep changing, and one site is far beyond a majority.
func RunPledgedReads(seed uint64, trace io.Writer) Report {
	const ms = time.Millisecond
	w := newWorld(seed, trace)
	s := newScenario(w)
	s.sites = pick(w, []int{1, 1, 1}, []int{1, 1, 2}, []int{1, 1, 1, 1})
	s.drawDistances(w)
	for i := range s.sites {
		for j := range i {
			if s.rtt[i][j] = w.between(4*ms, 30*ms); i == len(s.sites)-1 || w.chance(0.2) {
				s.rtt[i][j] = w.between(100*ms, 240*ms)
			}
			s.rtt[j][i] = s.rtt[i][j]
		}
	}
	s.timed, s.controlled, s.sturdy, s.largeValues, s.allRead = false, false, false, false, true
	s.rounds, s.keys, s.cutting, s.clientsPerNode, s.pause, s.readLag = 2, 6, 0.2, 2, 100*ms, readLag
	report := run(seed|pledged, w, s)
	report.Seed = seed
	return report
}

// pledging is what such a seed has drawn. In any other it is zero.
type pledging struct {
	dice *world
	// One of these is set: the walls keep to the bound and routes are lopsided, or routes are even and the walls do not.
	trueWalls, evenRoutes bool
	errors                []time.Duration // each machine's flag
}

func (c *cluster) drawPledging(seed uint64) {
	if seed&pledged == 0 {
		return
	}
	const ms = time.Millisecond
	dice := &world{Rand: rand.New(rand.NewPCG(seed, pledged))}
	// A full link is a lopsided route, and some special rounds make clocks drift.
	trueWalls := c.scenario.caps != nil || c.scenario.round == nil && dice.chance(0.5)
	c.pledging = pledging{dice: dice, trueWalls: trueWalls, evenRoutes: !trueWalls}
	bound := pick(dice, ms/10, ms/10, ms, 5*ms, 40*ms)
	c.pledging.errors = slices.Repeat([]time.Duration{bound}, len(c.machines))
	c.pledging.errors[dice.IntN(len(c.machines))] = pick(dice, bound, bound, bound, bound, 2*bound, bound/2, 0)
	switch {
	case trueWalls:
		c.spreadWalls(bound)
		c.tiltRoutes()
	case c.scenario.timed || c.scenario.round != nil: // their checks count on the wall clocks that they have drawn
	case dice.chance(0.7):
		c.spreadWalls(bound + dice.between(0, 12*ms)) // too little for most pairs to notice
	}
}

// spreadWalls puts each site's wall clocks at one end or the other of an interval.
func (c *cluster) spreadWalls(width time.Duration) {
	ahead := c.pledging.dice.Uint64()
	for _, m := range c.machines {
		m.wallError = time.Duration(ahead>>m.site&1)*width - width/2
	}
	c.noteWalls()
}

// tiltRoutes divides each round trip unevenly between its two ways.
func (c *cluster) tiltRoutes() {
	shares := []float64{0.42, 0.58} // too little to be noticed
	if c.pledging.dice.chance(0.25) {
		shares = append(shares, 0.02, 0.3, 0.7, 0.98)
	}
	for a := range c.scenario.sites {
		for b := range a {
			c.tiltRoute(a, b, pick(c.pledging.dice, shares...))
		}
	}
}

// tiltRoute gives the way from one site to another a share of their round trip.
func (c *cluster) tiltRoute(a, b int, share float64) {
	trip := c.scenario.rtt[a][b]
	there := time.Duration(share * float64(trip))
	for _, from := range c.machines {
		for _, to := range c.machines {
			if from.site == a && to.site == b {
				c.network.links[from.index][to.index].delay, c.network.links[to.index][from.index].delay = there, trip-there
			}
		}
	}
}

// pledgeConfig returns a machine's flag.
func (c *cluster) pledgeConfig(m *machine) pledge.Config {
	if c.pledging.dice != nil {
		return pledge.Config{ClockError: c.pledging.errors[m.index]}
	}
	return pledge.Config{ClockError: c.scenario.clockError, Auto: c.scenario.autoClockError}
}

// setEstimate passes on what the machine's kernel says of its wall clock.
func (p *process) setEstimate(e pledge.Estimate) { p.input(func() { p.host.SetClockEstimate(e) }) }

func (p *process) setSynchronised(is bool) { p.setEstimate(pledge.Estimate{Synchronised: is}) }

// timing returns random terms for the pledges of some readers.
func (p *pledging) timing(readers plan.Nodes) (t plan.Timing) {
	if p.dice == nil || len(readers) == 0 || p.dice.chance(0.15) {
		return t
	}
	upTo := func(millis ...time.Duration) time.Duration {
		return p.dice.between(0, pick(p.dice, millis...)*time.Millisecond)
	}
	t = plan.Timing{Pledged: true, Ahead: upTo(0, 10, 10, 120)}
	for _, id := range readers {
		t.Reaches = append(t.Reaches, plan.Reach{Node: id, By: upTo(0, 40, 120)})
	}
	return t
}

// faults returns those that a seed with pledges has besides the usual.
func (p *pledging) faults() []fault {
	switch {
	case p.trueWalls:
		return []fault{delayEntries, delayEntries, starveOfEntries, loseTimeService, pauseProcess, stepClock}
	case p.evenRoutes:
		return []fault{delayEntries, delayEntries, starveOfEntries, loseTimeService, pauseProcess, skewSite}
	}
	return nil
}

// delayEntries delays appends, while pledges and closings get through.
func delayEntries(n *nemesis, victims []*machine, lasts time.Duration) {
	n.note("delay of entries", "for %v", 2*lasts)
	late := &linkFault{jitter: 200 * time.Millisecond}
	late.lanes[wire.Log] = true
	n.degrade(late, victims, 2*lasts)
}

// starveOfEntries loses some of those to the victims.
func starveOfEntries(n *nemesis, victims []*machine, lasts time.Duration) {
	n.note("loss of entries", "to %v for %v", ids(victims), lasts)
	n.until(lasts, n.network.censor(func(to *machine, m wire.Message) bool {
		raft, ok := m.(*wire.Raft)
		return ok && len(raft.Entries) > 0 && slices.Contains(victims, to) && n.chance(0.5)
	}))
}

// loseTimeService has the victims' kernels say that their clocks are not synchronised.
func loseTimeService(n *nemesis, victims []*machine, lasts time.Duration) {
	n.note("loss of the time service", "%v for %v", ids(victims), lasts)
	for _, m := range victims {
		if p := m.process; p != nil {
			p.setSynchronised(false)
			n.until(lasts, func() { p.setSynchronised(true) })
		}
	}
}

// skewSite steps the wall clocks of one site, by anything from a millisecond to a year.
func skewSite(n *nemesis, victims []*machine, _ time.Duration) {
	step := time.Duration(float64(time.Millisecond) * math.Pow(pick(n.world, 300, 3e10), n.Float64()) * pick(n.world, 1.0, -1))
	n.note("skew of a site", "%v by %v", ids(n.siteOf(victims[0])), step)
	for _, m := range n.siteOf(victims[0]) {
		m.stepWall(step)
	}
	if n.noteWalls(); victims[0].wallError.Abs() < 300*time.Millisecond {
		n.goWild() // no majority can prove so small an error, so the order between unrelated keys is not promised
	}
}

// chase follows the answer to a write with a get of one of its keys at another node, before the entry may have got there.
func (c *clients) chase(write *operation) {
	dice := c.pledging.dice
	if dice == nil || c.stopped || c.scenario.rich || write.err != nil {
		return
	}
	for _, s := range write.branch(write.result.Succeeded) {
		m := pick(dice, c.machines...)
		c.after(0, func() {
			if p := m.process; s.kind != kv.OpRange && p != nil && !p.leaving && !c.stopped {
				o := c.workload.blank()
				o.then = []step{c.workload.get(s.from)}
				c.send(p, o, func() {})
			}
		})
	}
}

const shownEarly = "write shown before a reader had it"

// checkPledges is shown each entry when it is first applied. A read that reached any other reader now must wait for it.
func (p *process) checkPledges(state *group.State, e *replica.Entry) {
	if p.pledgeConfig(p.machine) == (pledge.Config{}) || p.loss != nil {
		return
	}
	for _, m := range p.machines {
		other := m.process
		if other == nil || other == p || m.disk.old {
			continue
		}
		hosted := other.hosted()
		i := slices.IndexFunc(hosted, func(r *replica.Replica) bool { return r.State().ID == state.ID })
		if i < 0 || hosted[i].State().Applied.Index >= e.Index {
			continue
		}
		r, gate := hosted[i], hosted[i].Gate()
		switch line, latest := other.line(); {
		case !gate.Open(latest) || len(e.Footprint.Writes) == 0:
		case other.overholds(gate):
			p.counts["write shown past a lease that a blackout kept"]++
		case r.Holds(e.Position):
			if barrier := r.Barrier(e.Footprint.Writes); barrier == nil || barrier.Index < e.Index {
				p.fail(Unawaited, "node %d has %v of group %d, and takes it to be unseen", other.id, e.Position, state.ID)
			}
		case gate.Needs(line) < e.Stamp:
			p.fail(Unawaited, "node %d lacks %v of group %d; its line is %v short of the stamp, and its gate is %+v",
				other.id, e.Position, state.ID, clock.Duration(e.Stamp-line), gate)
		default:
			p.counts[shownEarly]++
		}
	}
}
