package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// stopCleanly stops a node as an operator would, and returns once what it sent has arrived.
func (s *script) stopCleanly(m *machine) {
	s.t.Helper()
	running := errors.New("the node has not stopped")
	m.process.leave(func() { running = nil })
	s.expect(10*time.Second, func() error { return running })
	s.sleep(100 * time.Millisecond)
}

func (s *script) spreadSystemGroup() {
	all := plan.Nodes{1, 2, 3}
	s.aim(keys.System.Start, plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: all, Voters: all})
}

// bootFromCopy boots a machine from a copy of its disk that no peer can tell by its count of syncs.
func (s *script) bootFromCopy(m *machine, copied disk) {
	s.crash(m)
	hidden := m.disk.otherSyncs + 1_000_000
	m.disk = copied.clone()
	m.disk.unseen, m.disk.otherSyncs = true, hidden
	s.boot(m, false)
}

func (s *script) expectAnswer(through plan.NodeID) {
	s.t.Helper()
	s.sleep(5 * time.Second)
	if o := s.tryGet(through); o.err != nil {
		s.t.Error(o)
	}
	s.checkAnswers()
}

// Each seed stops, crashes, cuts and starts three voters under load, mostly with one of them away. One machine is put
// back again and again to copies of its disk, which nobody notices, and many of which are from just after a clean stop.
// Any that is down may be found empty.
func TestCleanStops(t *testing.T) {
	t.Parallel()
	for seed := *firstFlag; seed < *firstFlag+max(*seedsFlag, share()/25); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			stopBesideAnAbsentVoter(t, seed, false)
			stopBesideAnAbsentVoter(t, seed, true)
		})
	}
}

func stopBesideAnAbsentVoter(t *testing.T, seed uint64, freeLeases bool) {
	w := newWorld(seed, nil)
	rtt := w.between(2*time.Millisecond, 80*time.Millisecond)
	s := startScript(t, w, pick(w, []int{3}, []int{1, 1, 1}), func(_, _ int) time.Duration { return rtt })
	s.spreadSystemGroup()
	if freeLeases {
		s.grantLeasesFreely()
	}
	pick(w, func() { s.move(0, 1, 2, 3) }, func() { s.quorum(1, 2, 3) }, func() { s.ownedBy(1, 2, 3) })()
	s.cutAt(2)
	s.sleep(2 * time.Second)
	unload := s.loadEveryNode()

	unlucky := pick(w, s.machines...)
	copies := []disk{unlucky.disk.clone()}
	for range 12 {
		m := pick(w, unlucky, unlucky, pick(w, s.machines...))
		away := pick(w, slices.DeleteFunc(slices.Clone(s.machines), func(other *machine) bool { return other == m })...)
		comeBack := s.sever(away.disk.id)
		if w.chance(0.3) {
			comeBack()
			s.crash(away)
			comeBack = func() { s.boot(away, false) }
		}
		s.sleep(w.between(0, 2*time.Second))
		if w.chance(0.6) {
			s.stopCleanly(m)
		}
		s.crash(m)
		if m == unlucky {
			copies = append(copies, m.disk.clone())
		}
		if w.chance(0.3) { // the other voter is away in its stead
			comeBack()
			away = s.machines[3-m.index-away.index]
			comeBack = s.sever(away.disk.id)
		}
		s.sleep(w.between(0, time.Second))
		if m == unlucky && w.chance(0.5) {
			s.bootFromCopy(m, pick(w, copies[max(len(copies)-3, 0):]...))
		}
		s.boot(m, false)
		if p := m.process; away.process == nil && w.chance(0.5) {
			p.input(func() { p.host.ExcuseEmpty(away.disk.id) })
		}
		s.sleep(w.between(0, 4*time.Second))
		comeBack()
		s.sleep(w.between(0, pick(w, 0, 2*time.Second, 2*time.Second)))
	}
	unload()
	s.expect(time.Minute, s.allServe)
	s.expect(time.Minute, s.clients.idle)
	s.expectAnswer(1)
}

// loadEveryNode sends about ten reads and writes a second, through any node that runs.
func (s *script) loadEveryNode() (stop func()) {
	w, loaded := s.world, true
	var load func()
	load = func() {
		if p, key := pick(w, s.machines...).process, w.IntN(4); loaded && p != nil && !p.leaving {
			o := s.clients.workload.blank()
			o.then = []step{pick(w, s.clients.workload.get(key), s.clients.workload.put(o, key))}
			s.clients.send(p, o, func() {})
		}
		if loaded {
			s.after(w.between(0, 200*time.Millisecond), load)
		}
	}
	load()
	return func() { loaded = false }
}
