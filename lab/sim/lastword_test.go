package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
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

// leaveLastWord has node 2 stop while node 3 is cut off, and mends that cut.
func (s *script) leaveLastWord() {
	s.t.Helper()
	mend := s.sever(3)
	s.sleep(time.Second)
	if s.stopCleanly(s.byID[2]); s.counts["last words"] == 0 {
		s.t.Fatal("node 2 has left no last word")
	}
	mend()
}

// bootFromCopy boots a machine from a copy of its disk that no peer can tell by its count of syncs.
func (s *script) bootFromCopy(m *machine, copied disk) {
	s.crash(m)
	hidden := m.disk.otherSyncs + 1_000_000
	m.disk = copied.clone()
	m.disk.unseen, m.disk.otherSyncs = true, hidden
	s.boot(m, false)
}

func (s *script) expectNoAnswer(through plan.NodeID) {
	s.t.Helper()
	s.sleep(4 * time.Second)
	if o := s.tryGet(through); o.err == nil {
		s.t.Fatalf("answered while every node that has the last write was away: %v", o)
	}
}

func (s *script) expectAnswer(through plan.NodeID) {
	s.t.Helper()
	s.sleep(5 * time.Second)
	if o := s.tryGet(through); o.err != nil {
		s.t.Error(o)
	}
	s.checkAnswers()
}

func TestTwoOfThreeVotersRestartCleanlyInTurn(t *testing.T) {
	t.Parallel()
	for name, lay := range map[string]func(*script){
		"rowaa":  func(s *script) { s.move(0, 1, 2, 3) },
		"quorum": func(s *script) { s.quorum(3, 1, 2) },
		"owner":  func(s *script) { s.ownedBy(2, 1, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScript(t, 1, 1, 1)
			s.spreadSystemGroup()
			lay(s)
			s.cutAt(2)
			s.sleep(2 * time.Second)
			s.crash(s.byID[3])
			for i, down := range []time.Duration{0, time.Second, 15 * time.Second, 15 * time.Second, 0, 0} {
				m := s.machines[i%2]
				s.put(m.disk.id, 0, 2*bound)
				s.stopCleanly(m)
				s.sleep(down)
				s.boot(m, false)
				s.sleep(4 * time.Second)
				s.put(1, 0, bound)
				s.put(2, 3, bound)
			}
			s.bootAll(3)
			s.expectAnswer(3)
		})
	}
}

func TestALastWordServesOnlyTheNextBoot(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.leaveLastWord()
	copied := s.byID[2].disk.clone()
	s.bootAll(2)
	s.sleep(2 * time.Second)
	mend := s.sever(1)
	s.sleep(2 * time.Second)
	s.put(3, 0, bound)
	s.crash(s.byID[3])
	s.bootFromCopy(s.byID[2], copied)
	mend()
	s.expectNoAnswer(1)
	s.bootAll(3)
	s.expectAnswer(1)
}

func TestAnOldDiskCatchesUpWithItsLastWord(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(3, 1, 2)
	copied := s.byID[2].disk.clone()
	mend := s.network.censor(func(to *machine, m wire.Message) bool { return to.disk.id == 1 && is[*wire.Raft](m) })
	s.put(3, 0, bound)
	s.crash(s.byID[3])
	s.sleep(time.Second)
	s.byID[2].process.input(func() { s.byID[2].process.host.Part(func(bool) {}) }) // it could hand nothing over
	s.sleep(200 * time.Millisecond)
	s.bootFromCopy(s.byID[2], copied)
	mend()
	s.expectNoAnswer(1)
	s.bootAll(3)
	s.expectAnswer(1)
}

// With five voters, a boot can count without meeting the confidant, if its disk is too old to name that.
func TestALastWordDoesNotOutlastItsVoters(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	all := plan.Nodes{1, 2, 3, 4, 5}
	aim := func(voters ...plan.NodeID) {
		s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 3, Replicas: all, Voters: voters})
		s.sleep(3 * time.Second)
	}
	aim(1, 2, 3)
	copied := s.byID[2].disk.clone()
	s.leaveLastWord()
	s.sleep(2 * time.Second)
	aim(all...)
	mend := s.sever(1)
	s.bootFromCopy(s.byID[2], copied)
	s.sleep(3 * time.Second)
	mend5 := s.sever(5)
	s.put(3, 0, bound)
	s.crash(s.byID[3])
	s.crash(s.byID[4])
	s.bootFromCopy(s.byID[2], copied)
	mend()
	mend5()
	s.expectNoAnswer(1)
	s.bootAll(3, 4)
	s.expectAnswer(1)
}

// A recovery lets node 2 do without its confidant, which runs on behind a cut, or is frozen there.
func TestALastWordDoesNotOutlastARecovery(t *testing.T) {
	t.Parallel()
	for _, frozen := range []bool{false, true} {
		t.Run(fmt.Sprint("frozen=", frozen), func(t *testing.T) {
			t.Parallel()
			s := newScript(t, 1, 1, 1)
			s.spreadSystemGroup()
			s.quorum(1, 2, 3)
			s.leaveLastWord()
			confidant, copied, mend := s.byID[1], s.byID[2].disk.clone(), s.sever(1)
			if frozen {
				s.goWild()
				confidant.process.freeze(2 * liveness.LastWordLasts)
			}
			s.bootAll(2)
			s.members = s.members.Fence(plan.Nodes{1}) // at once, as by a recovery that had begun beforehand
			for _, m := range s.machines[1:] {
				m.process.input(func() { m.process.host.Assist(&recovery.Request{Fence: s.members}, func(*recovery.Report, error) {}) })
			}
			s.expect(time.Minute, func() error { return s.serve(s.machines[1:]) })
			s.put(3, 0, 2*bound)
			s.crash(s.byID[3])
			s.crash(s.byID[2])
			s.sleep(max(confidant.process.pause.until-s.now, 0))
			s.bootFromCopy(s.byID[2], copied)
			mend()
			s.expectSilence(s.machines[:2], 10*time.Second)
		})
	}
}

// Each seed stops, crashes, cuts and starts three voters under load, mostly with one of them away. One machine is put
// back again and again to copies of its disk, which nobody notices, and many of which are from just after a clean stop.
// Any that is down may be found empty.
func TestCleanStops(t *testing.T) {
	t.Parallel()
	for seed := *firstFlag; seed < *firstFlag+max(*seedsFlag, share()/25); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed, nil)
			rtt := w.between(2*time.Millisecond, 80*time.Millisecond)
			s := startScript(t, w, pick(w, []int{3}, []int{1, 1, 1}), func(_, _ int) time.Duration { return rtt })
			s.spreadSystemGroup()
			pick(w, func() { s.move(0, 1, 2, 3) }, func() { s.quorum(1, 2, 3) }, func() { s.ownedBy(1, 2, 3) })()
			s.cutAt(2)
			s.sleep(2 * time.Second)
			loaded := true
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
			loaded = false
			s.expect(time.Minute, s.allServe)
			s.expect(time.Minute, s.clients.idle)
			s.expectAnswer(1)
			t.Logf("%d stops with last words", s.counts["last words"])
		})
	}
}
