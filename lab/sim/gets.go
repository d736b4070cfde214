package sim

import (
	"io"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/permit"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file does what package fastget does. Each step of a get is an event of its own, so the loop may run, or anything
// else happen, between any two.

// A get is a client's read of one key, on its way round the loop.
type get struct {
	*process
	txn      *kv.Txn
	key      string
	at       kv.Revision
	fetched  bool
	over     bool
	ordinary func() // has it take the ordinary path
	done     func(kv.Result, error)
}

// submit starts a client's transaction, which has already waited for some time.
func (p *process) submit(t *kv.Txn, waited time.Duration, begins func(), done func(kv.Result, error)) {
	ordinary := func() { p.enqueue(t, waited, begins, done) }
	if !isGet(t) {
		ordinary()
		return
	}
	g := &get{process: p, txn: t, key: t.Then[0].Span.Start, ordinary: ordinary, done: done}
	p.offLoop(func() { g.start(begins) })
}

func isGet(t *kv.Txn) bool {
	if len(t.If)+len(t.Else) > 0 || len(t.Then) != 1 || t.Salvage {
		return false
	}
	op := &t.Then[0]
	return op.Kind == kv.OpRange && op.Span.IsPoint() && op.Query == nil
}

// offLoop runs the next step of a goroutine other than the loop. That is stopped when its process is, and now and then by itself.
func (p *process) offLoop(step func()) {
	var run func()
	run = func() {
		switch {
		case p.dead:
		case p.now < p.pause.until && !(p.midIteration && p.scenario.getPause > 0): // that may be of the loop alone
			p.after(p.pause.until-p.now, run)
		default:
			step()
		}
	}
	delay := p.between(0, 20*time.Microsecond)
	if most := p.scenario.getPause; most > 0 && p.chance(0.2) {
		delay = p.between(0, p.between(0, p.between(0, most)))
	}
	p.after(delay, run)
}

func (g *get) start(begins func()) {
	pass := new(permit.Pass)
	if !g.begin(pass) {
		g.end(pass, nil, permit.NotServing)
		return
	}
	begins()
	g.at = pass.Present()
	if own, neighbour := pass.Find(g.key); neighbour != 0 {
		g.forward(neighbour)
	} else {
		g.readAt(g.process, pass, own, func(a *permit.Answer, outcome permit.Outcome) { g.end(pass, a, outcome) })
	}
}

func (p *process) begin(pass *permit.Pass) bool {
	now, wall := p.clocks()
	return p.host.Permits().Begin(pass, now, wall)
}

// readAt checks a permit, and later reads the cache. If the key is not there, it fetches that and tries once more,
// in a new pass, as package fastget does.
func (g *get) readAt(p *process, pass *permit.Pass, own *permit.Permit, then func(*permit.Answer, permit.Outcome)) {
	p.offLoop(func() {
		ticket, outcome := pass.Enter(own, g.key)
		if outcome != permit.OK {
			then(nil, outcome)
			return
		}
		p.offLoop(func() {
			a := new(permit.Answer)
			if outcome := ticket.Read(g.at, a); outcome != permit.Uncached || g.fetched {
				then(a, outcome)
				return
			}
			g.fetched = true
			p.offLoop(func() {
				p.host.Permits().Fetch(g.key)
				if !p.begin(pass) {
					then(nil, permit.NotServing)
					return
				}
				own, _ := pass.Find(g.key)
				g.readAt(p, pass, own, then)
			})
		})
	})
}

func (g *get) forward(id plan.NodeID) {
	n, from, to := g.network, g.machine, g.byID[id]
	g.after(permit.Patience, func() { g.offLoop(func() { g.end(nil, nil, permit.Unanswered) }) })
	reply := func(a *permit.Answer, outcome permit.Outcome) {
		n.carry(&n.links[to.index][from.index], wire.Client, func() {
			g.offLoop(func() {
				pass := new(permit.Pass)
				if !g.begin(pass) || !pass.Heeds(id) {
					outcome = permit.NotServing
				}
				if g.end(pass, a, outcome) {
					g.counts["get answered by a neighbour"]++
				}
			})
		})
	}
	n.carry(&n.links[from.index][to.index], wire.Client, func() {
		p := to.process
		if p == nil || p.id != id || p.clusterID != g.clusterID {
			return
		}
		p.offLoop(func() {
			pass := new(permit.Pass)
			if !p.begin(pass) || !pass.Heeds(g.id) {
				reply(nil, permit.NotServing)
				return
			}
			p.takesIn(g.id, g.txn)
			own, _ := pass.Find(g.key)
			g.readAt(p, pass, own, reply)
		})
	})
}

// end answers the client if it may, and reports whether it did. Otherwise the get takes the ordinary path.
func (g *get) end(pass *permit.Pass, a *permit.Answer, outcome permit.Outcome) bool {
	if g.over {
		return false
	}
	if g.over = true; outcome == permit.OK {
		outcome = pass.Reveal(a)
	}
	g.tracef("n%d tries a get of %q off its loop: %v", g.id, g.key, outcome)
	if g.counts["get off the loop: "+outcome.String()]++; outcome != permit.OK {
		g.ordinary()
		return false
	}
	var answer kv.Answer
	if a.Found {
		a.Record.Key = g.key
		answer = kv.Answer{Records: []kv.Record{a.Record}, Count: 1}
	}
	g.done(kv.Result{Revision: a.Revision, Succeeded: true, Ops: []kv.OpResult{{Answer: answer}}}, nil)
	return true
}

// RunPermits is Run for a seed with many more gets, which may be paused between their steps, as may the loops amid
// their iterations. In odd seeds they get no help from the clocks.
func RunPermits(seed uint64, trace io.Writer) Report {
	w := newWorld(seed, trace)
	s := newScenario(w)
	s.rounds, s.getEvery = 2, 40*time.Millisecond
	if !s.timed {
		s.getPause = pick(w, 10*time.Millisecond, 2*time.Second)
	}
	if seed%2 == 1 {
		s.readLag = readLag
	}
	return run(seed, w, s)
}

// RunStalls is RunPermits for a seed whose loops are paused soon after they have read the clocks, while gets go on.
func RunStalls(seed uint64, trace io.Writer) Report {
	w := newWorld(seed, trace)
	s := newScenario(w)
	s.rounds, s.getEvery, s.stalls = 1, 40*time.Millisecond, true
	if !s.timed {
		s.getPause = time.Millisecond
	}
	return run(seed, w, s)
}

// poll sends gets without waiting for their answers.
func (c *clients) poll(m *machine) {
	c.after(c.between(0, 2*c.scenario.getEvery), func() {
		if c.stopped {
			return
		}
		if p := m.process; p != nil && !p.leaving {
			o := c.workload.blank()
			o.then = []step{c.workload.get(c.workload.key())}
			c.send(p, o, func() {})
			if c.scenario.getPause > 0 && c.chance(0.1) {
				p.pause.midIteration = max(p.pause.midIteration, c.between(1, 60*time.Millisecond))
				if c.scenario.stalls {
					p.pause.beforeStep = 1 + c.IntN(2)
				}
			}
		}
		c.poll(m)
	})
}
