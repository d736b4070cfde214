package sim

import (
	"errors"
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
)

// Runs with a disaster are runs of their own. In the middle of a storm some machines are lost for good,
// usually a majority. Operators then run the production recovery, one or two at a time, while faults go
// on and interrupt them. The lost machines come back with their disks, and at last are replaced.

// passing are the troubles that leave every disk and clock as it was.
var passing = []fault{
	crash, crash, powerCut, pauseProcess, isolate, isolate, cutOneWay, cutSomeLinks, blockLane, losePackets,
	delayPackets, stickDisk, slowDisk, leave, loseOneKind, loseOneKind, capDisk, splitUnderCommits,
}

// withDisaster turns any scenario into one of those.
func (s *scenario) withDisaster(w *world) {
	s.disaster, s.timed, s.keys = true, false, max(s.keys, 4)
	if len(s.sites) == 1 {
		s.sites[0] = max(s.sites[0], 3)
	}
	s.cutting, s.ambushed = pick(w, 0.4, 0.9), w.chance(0.5)
}

func (n *nemesis) disaster() {
	n.faults = shuffled(n.world, passing)[:1+n.IntN(5)]
	for range n.IntN(4) {
		n.split()
	}
	n.storm()
	if n.scenario.absentInDisaster {
		n.absent()
	}
	doomed := n.doom()
	n.sleep(n.between(0, 3*time.Second))

	options := n.givingUp()
	options.AllowEmpty = true
	n.troubleSurvivors(n.now + pick(n.world, 0, 12*time.Second, 16*time.Second))
	n.recoverAsOperators(options, pick(n.world, 1, 1, 2))
	n.await(3*time.Minute, n.over)
	n.acceptDoubt()
	n.serveFromSurvivors()
	n.loss.served = true
	if n.chance(0.5) {
		n.haunt(doomed)
	}
	n.replace(doomed)
}

// doom destroys some machines, and returns them. They may first be cut off, or have their entries held
// back, so that they get ahead of the survivors.
func (n *nemesis) doom() []*machine {
	mixed := shuffled(n.world, n.machines)
	if n.chance(0.6) {
		order := n.Perm(len(n.scenario.sites))
		slices.SortStableFunc(mixed, func(a, b *machine) int { return order[a.site] - order[b.site] })
	}
	count := min(pick(n.world, 1+n.IntN(len(mixed)), len(mixed)/2+1, len(mixed)/2+1), len(mixed)-1)
	doomed, lead := mixed[:count], n.between(0, pick(n.world, 0, 300*time.Millisecond, 4*time.Second))
	switch n.IntN(3) {
	case 0:
		isolate(n, doomed, lead)
	case 1:
		loseOneKind(n, mixed[count:], lead)
	}
	for end := n.now + lead; n.now < end && n.failure == nil; n.sleep(min(end-n.now, 300*time.Millisecond)) {
		n.reshape()
	}
	struck := errors.New("the disaster has not struck")
	strike := func(*machine) {
		if struck != nil {
			n.note("disaster", "%v", ids(doomed))
			for _, m := range doomed {
				n.crash(m)
				m.disk.lost = true
			}
			struck = nil
		}
	}
	n.ambush(n.reshape(), strike)
	n.after(time.Second, func() { strike(nil) })
	n.await(2*time.Second, func() error { return struck })
	n.tripwire.cue = nil
	return doomed
}

func (c *cluster) survivors() []*machine {
	return slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return m.disk.lost })
}

// givingUp returns what an operator asks for who has seen that the lost machines are off.
func (c *cluster) givingUp() recovery.Options {
	options := recovery.Options{TheyAreOff: true, Apply: true}
	for _, m := range c.machines {
		if member, _ := c.members.Member(m.disk.id); m.disk.lost {
			options.Named = append(options.Named, member.Name)
		}
	}
	return options
}

// shrunken reports whether a recovery has left too few nodes for the policies to ask what they usually do.
func (c *cluster) shrunken(r *membership.View) bool {
	return len(r.Fenced) > 0 && !(&operator{c}).acceptable(r)
}

// troubleSurvivors keeps up faults and changes to groups until a time.
func (n *nemesis) troubleSurvivors(until time.Duration) {
	if n.now >= until {
		return
	}
	pick(n.world, n.split, n.merge, n.switchGroup)()
	if n.active < 3 && n.chance(0.4) {
		pick(n.world, n.faults...)(n, []*machine{pick(n.world, n.survivors()...)}, n.between(0, 2*time.Second))
	}
	n.until(n.between(0, 2*time.Second), func() { n.troubleSurvivors(until) })
}

// recoverAsOperators has each of some operators run the recovery until it ends well.
func (n *nemesis) recoverAsOperators(options recovery.Options, operators int) {
	busy, last := operators, errors.New("it has not ended")
	for range operators {
		s := &session{nemesis: n, fickle: n.chance(0.5)}
		s.start(n.between(0, pick(n.world, 0, time.Second, 10*time.Second)), func() {
			for err := s.recover(options); err != nil && !s.stopped; err = s.recover(options) {
				s.note("recovery run again", "after %v", err)
				last, s.timeout = err, 1
				_ = s.Sleep(s.between(0, 2*time.Second)) // the loop sees to an interruption
			}
			busy--
		})
	}
	n.await(3*time.Minute, func() error {
		if busy > 0 {
			return fmt.Errorf("an operator is still trying to recover: %w", last)
		}
		return nil
	})
}

// A session is one operator's terminal. It runs as a coroutine, so that recovery.Run can wait for virtual time.
type session struct {
	*nemesis
	resume  func() (struct{}, bool)
	yield   func(struct{}) bool
	stopped bool // the run of the simulation is over

	fickle   bool // it interrupts some of its recoveries
	timeout  int  // the rounds of calls until it does
	applying bool
}

func (s *session) start(after time.Duration, script func()) {
	var stop func()
	s.resume, stop = iter.Pull(func(yield func(struct{}) bool) {
		s.yield = yield
		defer func() {
			if cause := recover(); cause != nil { // or its stack would be lost
				s.fail(Crashed, "%v\n%s", cause, debug.Stack())
			}
		}()
		script()
	})
	s.onClose = append(s.onClose, stop)
	s.after(after, func() { s.resume() })
}

func (s *session) wait() { s.stopped = s.stopped || !s.yield(struct{}{}) }

// recover looks at the plan, and then goes ahead.
func (s *session) recover(options recovery.Options) error {
	known, preview := pick(s.world, s.survivors()...).disk.members, options
	preview.Apply, s.applying, s.timeout = false, false, 1000
	result, err := recovery.Run(s, known, preview)
	if err != nil {
		return err
	}
	s.tracef("** the plan: %+v %+v", result.Spans, result.Transactions)
	s.applying = true
	if s.fickle = s.fickle && s.chance(0.8); s.fickle {
		s.timeout = 5 + s.IntN(14)
	}
	if result, err = recovery.Run(s, known, options); err == nil {
		s.note("recovery", "%+v %+v", result.Spans, result.Transactions)
		s.loss.final = result
	}
	return err
}

// Sleep implements recovery.Cluster.
func (s *session) Sleep(d time.Duration) error {
	if s.stopped || s.timeout <= 0 {
		return errors.New("interrupted")
	}
	s.after(d, func() { s.resume() })
	s.wait()
	return nil
}

// Announce implements recovery.Cluster.
func (s *session) Announce(result *recovery.Result) {
	s.tracef("** forcing: %+v %+v", result.Spans, result.Transactions)
	s.loss.announced(result)
}

// Call implements recovery.Cluster. The round in which the operator is interrupted reaches only some nodes.
func (s *session) Call(calls []*recovery.Call) {
	s.timeout--
	open := len(calls)
	for _, call := range calls {
		ended := false
		call.Err = errors.New("interrupted")
		end := func(report *recovery.Report, err error) {
			if !ended {
				ended, call.Report, call.Err = true, report, err
				if open--; open == 0 {
					s.resume()
				}
			}
		}
		if s.stopped || s.timeout < 0 || s.timeout == 0 && s.chance(0.5) {
			open--
			continue
		}
		s.after(call.Timeout, func() { end(nil, recovery.ErrSilent) })
		s.after(s.between(0, 100*time.Millisecond), func() { s.deliver(call, end) })
	}
	if open > 0 {
		s.wait()
	}
}

func (s *session) deliver(call *recovery.Call, end func(*recovery.Report, error)) {
	request, p := recode(&call.Request), s.byID[call.To.ID].process
	orders := len(request.Seal) + len(request.Exhaust) + len(request.Force)
	changes := request.Leave != nil || request.Fence != nil || request.Give != nil || orders > 0
	if changes && !s.applying {
		s.fail(Unannounced, "showing the plan sent %+v", request)
	}
	if p == nil || p.id != call.To.ID || p.machine.disk.lost {
		end(nil, recovery.ErrSilent)
		return
	}
	if changes {
		s.tracef("** n%d is told %+v", p.id, request)
		if s.scenario.ambushed && s.chance(0.1) {
			delay := s.between(0, pick(s.world, 3*time.Millisecond, 300*time.Millisecond))
			s.until(delay, func() { crash(s.nemesis, []*machine{p.machine}, time.Second) })
		}
	}
	p.onDeath = append(p.onDeath, func() { s.after(0, func() { end(nil, recovery.ErrSilent) }) })
	p.input(func() {
		p.assist(request, func(report *recovery.Report, err error) {
			if report != nil {
				report = recode(report)
			}
			s.after(s.between(0, 100*time.Millisecond), func() { end(report, err) })
		})
	})
}

// recode returns what the other end of a connection would get.
func recode[T any, P interface {
	*T
	codec.Value
}](value P) P {
	received := P(new(T))
	if err := codec.Unmarshal(codec.Marshal(value), received); err != nil {
		panic(err)
	}
	return received
}

// serveFromSurvivors checks that the survivors serve every key by themselves.
func (n *nemesis) serveFromSurvivors() {
	n.tuning.restore()
	for key := 0; key < n.scenario.keys && n.failure == nil; key++ {
		var o *operation
		n.await(recoverWithin, func() error {
			if o != nil && o.answered() {
				return nil
			}
			n.settleDisputes()
			if p := pick(n.world, n.survivors()...).process; p != nil && (o == nil || o.endedAt != 0) {
				o = n.clients.workload.blank()
				if n.heldByPolicy(key) {
					o.then = []step{n.clients.workload.get(key)}
				} else {
					o.then = []step{n.clients.workload.put(o, key)}
				}
				n.clients.send(p, o, func() {})
			}
			return fmt.Errorf("the survivors do not serve key %c: %v", 'a'+key, o)
		})
	}
}

// heldByPolicy reports whether a key's sites have fewer survivors than its policy asks for, and than it could have without
// that list, and the last recovery has said that it takes no write. The policy is the newest that any survivor has. A
// change that reached none of them was lost in the disaster. A node that is being drained counts for no policy.
func (n *nemesis) heldByPolicy(key int) bool {
	known := n.survivors()[0].disk.members
	for _, m := range n.survivors() {
		known = membership.Merge(known, m.disk.members)
	}
	p, census := known.Policies.For(keyName(key)), make(map[plan.Site]int)
	var all, permitted plan.Nodes
	for _, m := range n.survivors() {
		member, _ := known.Member(m.disk.id)
		if member.Standing != membership.Active {
			continue
		}
		census[member.Site]++
		if all = all.With(m.disk.id); p.Permits(member.Site) {
			permitted = permitted.With(m.disk.id)
		}
	}
	need, most, left := p.Need(census), strengthOf(all, n.members), strengthOf(permitted, n.members)
	short := left.voters < min(need.Voters, most.voters) || left.sites < min(need.Sites, most.sites)
	said := func(s recovery.Span) bool { return s.Confined && s.Keys.Contains(keyName(key)) }
	return short && slices.ContainsFunc(n.loss.final.Spans, said)
}

// haunt boots the lost machines with their disks. A real node would be refused at its first handshake,
// and stop. These are never told, and they have a membership view with a higher revision than any survivor's.
func (n *nemesis) haunt(doomed []*machine) {
	n.note("return of the lost", "%v", ids(doomed))
	theirs := *n.members
	theirs.Revision += 1000
	if n.chance(0.5) { // they too have been recovered, as if they were the survivors
		var others plan.Nodes
		for _, m := range n.survivors() {
			others = others.With(m.disk.id)
		}
		theirs = *theirs.Fence(others)
	}
	for _, m := range doomed {
		m.disk.members = &theirs
		if n.start(m, false); m.process != nil {
			m.process.leaving = true // so that it gets no clients
		}
	}
	n.reshapeFor(6 * time.Second)
	for _, m := range doomed {
		if p := m.process; p != nil {
			for _, peer := range p.host.Status().Peers {
				if peer.Health.Alive() && !n.byID[peer.ID].disk.lost {
					n.fail(OldDisk, "node %d answers node %d, which it has fenced", peer.ID, p.id)
				}
			}
		}
		n.crash(m)
	}
	for _, m := range n.survivors() {
		if m.disk.members.Revision >= theirs.Revision {
			n.fail(OldDisk, "node %d has taken the membership of a lost node", m.disk.id)
		}
	}
}

// replace has new nodes join on the lost machines.
func (n *nemesis) replace(doomed []*machine) {
	host := pick(n.world, n.survivors()...).process
	if n.failure != nil {
		return
	}
	n.members = membership.Merge(n.members, host.machine.disk.members)
	for _, m := range doomed {
		n.enrol(m)
	}
	joined := n.members
	host.Adopt(joined)
	host.input(func() { host.host.SetMembership(joined) })
	for _, m := range doomed {
		m.disk.members = joined
		n.boot(m, false)
	}
}
