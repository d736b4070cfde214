package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// longOutage is long enough for any node without a majority to lapse.
const longOutage = 2 * liveness.Continuity

func nodesOf(machines []*machine) (nodes []plan.NodeID) {
	for _, m := range machines {
		nodes = append(nodes, m.disk.id)
	}
	return nodes
}

// suspend pauses a machine's process until it is resumed.
func (s *script) suspend(m *machine) (resume func()) {
	p, paused := m.process, true
	var prolong func()
	prolong = func() {
		if paused {
			p.pause.until = s.now + 200*time.Millisecond
			s.after(100*time.Millisecond, prolong)
		}
	}
	prolong()
	return func() { paused = false }
}

// recoverWithout recovers without some machines, whatever they are doing.
func (s *script) recoverWithout(options recovery.Options, lost ...*machine) {
	s.t.Helper()
	s.loss = newLoss(s.clients)
	for _, m := range lost {
		m.disk.lost = true
	}
	options.Named, options.TheyAreOff, options.Apply = s.givingUp().Named, true, true
	newNemesis(s.operator, s.clients).recoverAsOperators(options, 1)
	s.expectNoFailure()
}

// expectSilence sends reads and writes to machines that have been given up. None may succeed.
func (s *script) expectSilence(lost []*machine, lasts time.Duration) {
	s.t.Helper()
	for end := s.now + lasts; s.now < end && s.failure == nil; s.sleep(50 * time.Millisecond) {
		p, o := pick(s.world, lost...).process, s.clients.workload.blank()
		if p == nil {
			continue
		}
		o.then = []step{pick(s.world, s.clients.workload.get(0), s.clients.workload.put(o, 0))}
		p.submit(o.txn(), 0, func() {}, func(_ kv.Result, err error) {
			if err == nil {
				s.fail(WrongAnswer, "node %d has been given up, and has answered %v", p.id, o)
			}
		})
	}
	s.expectNoFailure()
}

// Each seed gives up the voters of a group behind a cut. Meanwhile each of them is paused, or off, or runs alone, and
// may have restarted first. Then they all run again, still behind the cut.
func TestGivenUp(t *testing.T) {
	t.Parallel()
	for seed := *firstFlag; seed < *firstFlag+max(*seedsFlag, share()/25); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed, nil)
			sites := pick(w, []int{3}, []int{5}, []int{1, 1}, []int{1, 1, 1}, []int{2, 2, 2}, []int{1, 1, 1, 1, 1})
			rtt := w.between(2*time.Millisecond, 150*time.Millisecond)
			s := startScript(t, w, sites, func(_, _ int) time.Duration { return rtt })
			mixed := shuffled(w, s.machines)
			lost := mixed[:max(len(mixed)/2+w.IntN((len(mixed)+1)/2), 1)]
			gone := nodesOf(lost)
			voters := plan.NewNodes(gone[:min(len(gone), pick(w, 1, 3, 3, 5))]...)
			goal := plan.Layout{Protocol: plan.Quorum, Leader: voters[0], Replicas: plan.NewNodes(nodesOf(mixed)...), Voters: voters}
			if w.chance(0.5) {
				goal.Protocol, goal.Readers = plan.Owner, voters[:1]
			}
			t.Logf("of the sites %v, nodes %v are lost, under %v", sites, gone, goal)
			s.aim(keyName(0), goal)
			s.sleep(4 * time.Second)
			s.put(gone[0], 0, bound)

			s.sever(gone...)
			var wake []func()
			for i, m := range lost {
				if w.chance(0.2) {
					s.crash(m)
					s.boot(m, false)
					s.sleep(w.between(0, 2*time.Second))
				}
				soleVoter := len(voters) == 1 || m.index == 0 // the founder is the system group's
				switch {
				case i == 0 && (len(sites) > 1 || !soleVoter) && w.chance(0.5):
				case w.chance(0.5):
					wake = append(wake, s.suspend(m))
				default:
					s.crash(m)
					wake = append(wake, func() { s.cluster.start(m, false) })
				}
			}
			s.recoverWithout(recovery.Options{}, lost...)
			for _, f := range wake {
				s.after(w.between(0, pick(w, 0, 3*time.Second)), f)
			}
			s.expectSilence(lost, 10*time.Second)
			s.put(mixed[len(mixed)-1].disk.id, 0, 2*bound)
		})
	}
}

// Node 1 restarts, is accepted by node 3 alone, and waits for more. That answer must not count once node 3 has given it up.
func TestAnAnswerFromBeforeARecoveryLetsNoRestartedNodeServe(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: plan.Nodes{1, 2, 3, 4, 5}, Voters: plan.Nodes{1, 2, 4}})
	s.sleep(3 * time.Second)
	lost := []*machine{s.byID[1], s.byID[2], s.byID[4], s.byID[5]}
	for _, m := range lost {
		s.crash(m)
	}
	s.boot(lost[0], false)
	s.sleep(time.Second)
	s.sever(3)
	s.recoverWithout(recovery.Options{}, lost...)
	for _, m := range lost[1:] {
		s.cluster.start(m, false)
	}
	s.expectSilence(lost, 10*time.Second)
}

// They cannot tell this from a power cut after which the other two sites have not come back.
func TestGivenUpNodesThatAllRestartServeNoKeysThatCameBackEmpty(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-given-up-nodes-serve.md", "has been given up, and has answered") {
		return
	}
	s := newScript(t, 1, 1, 1, 1, 1)
	s.quorum(1, 2, 3)
	lost := s.machines[:3]
	for _, m := range lost {
		s.crash(m)
	}
	s.sever(1, 2, 3)
	s.recoverWithout(recovery.Options{AllowEmpty: true}, lost...)
	for _, m := range lost {
		s.cluster.start(m, false)
	}
	s.expectSilence(lost, 10*time.Second)
}

func TestLongOutagesNeedNoOperator(t *testing.T) {
	t.Parallel()
	pauseFor := func(s *script, lasts time.Duration, machines ...*machine) {
		for _, m := range machines {
			m.process.pause.until = s.now + lasts
		}
		s.sleep(lasts)
	}
	for name, story := range map[string]struct {
		sites  []int
		outage func(*script)
	}{
		"a single node sleeps": {[]int{1}, func(s *script) { pauseFor(s, longOutage, s.machines...) }},
		"every node sleeps":    {[]int{2, 2, 2}, func(s *script) { pauseFor(s, longOutage, s.machines...) }},
		"one sleeps while two sites are down": {[]int{1, 1, 1, 1, 1}, func(s *script) {
			s.crash(s.byID[5])
			resume := s.suspend(s.byID[1])
			s.sleep(longOutage)
			s.crash(s.byID[4])
			resume()
		}},
		"one is cut off while a site is down": {[]int{1, 1, 1, 1, 1}, func(s *script) {
			s.crash(s.byID[5])
			defer s.sever(1)()
			s.sleep(longOutage)
		}},
		"most nodes of the one site are down": {[]int{7}, func(s *script) {
			for _, m := range s.machines[2:] {
				s.crash(m)
			}
			s.sleep(longOutage)
		}},
		"the majority is apart for 20 s": {[]int{1, 1, 1}, func(s *script) {
			s.crash(s.byID[3])
			s.sleep(longOutage)
			pauseFor(s, 20*time.Second, s.byID[2])
		}},
		"the majority is frozen": {[]int{1, 1, 1}, func(s *script) {
			s.goWild()
			s.crash(s.byID[3])
			s.byID[1].process.freeze(longOutage)
			s.byID[2].process.freeze(longOutage)
			s.sleep(longOutage)
		}},
		"nodes restart in turn while a site is down": {[]int{1, 1, 1, 1, 1}, func(s *script) {
			s.crash(s.byID[5])
			for _, m := range s.machines[:4] {
				s.crash(m)
				s.sleep(5 * time.Second)
				s.boot(m, false)
				s.sleep(5 * time.Second)
			}
			pauseFor(s, longOutage, s.byID[1])
		}},
		"two sites are not back from a power cut": {[]int{1, 1, 1, 1, 1}, func(s *script) {
			for _, m := range s.machines {
				s.crash(m)
			}
			for _, m := range s.machines[:3] {
				s.sleep(longOutage)
				s.boot(m, false)
			}
			s.sleep(longOutage)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScript(t, story.sites...)
			s.quorum(nodesOf(s.machines[:min(3, len(s.machines))])...)
			story.outage(s)
			s.sleep(bound)
			s.put(1, 0, bound)
		})
	}
}

// Node 3 could have given up the other two meanwhile.
func TestAMajorityThatHasLapsedWaitsForTheLastSite(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*script){
		"it returns":     func(s *script) { s.boot(s.byID[3], false); s.sleep(2 * bound) },
		"it is given up": func(s *script) { s.recoverFrom(s.byID[3]) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScript(t, 1, 1, 1)
			s.move(0, 1, 2, 3)
			s.crash(s.byID[3])
			mend := s.sever(2)
			s.sleep(longOutage)
			mend()
			s.sleep(5 * time.Second)
			for _, m := range s.machines[:2] {
				status := m.process.host.Status()
				if status.Serving || len(status.Blocked) != 1 || !slices.Equal(status.Blocked[0].Nodes, plan.Nodes{3}) ||
					!strings.Contains(status.Membership.Explain(status.Blocked[0].Blocker), "shapeshift recover --lost") {
					t.Errorf("node %d serves=%v, and waits for %+v", m.disk.id, status.Serving, status.Blocked)
				}
			}
			end(s)
			s.put(1, 0, bound)
		})
	}
}
