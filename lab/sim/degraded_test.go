package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// unhindered is more than a write takes in a script's cluster, by way of another site's replica.
const unhindered = 200 * time.Millisecond

// control restarts every node with the controller on.
func (s *script) control() {
	s.t.Helper()
	s.scenario.controlled = true
	for _, m := range s.machines {
		s.crash(m)
		s.boot(m, false)
	}
	s.sleep(5 * time.Second)
	s.expect(10*time.Second, s.settled)
}

// slowest writes through each of the nodes in turn for a time, and returns the longest that one took.
func (s *script) slowest(lasts time.Duration, through ...plan.NodeID) (longest time.Duration) {
	s.t.Helper()
	for turn, end := 0, s.now+lasts; s.now < end; turn++ {
		s.put(through[turn%len(through)], 0, 10*time.Second)
		o := s.clients.history[len(s.clients.history)-1]
		longest = max(longest, o.endedAt-o.sentAt)
	}
	return longest
}

func (s *script) plan() *plan.Plan {
	for _, r := range s.leaders() {
		if r.State().Span.Contains(keyName(0)) {
			return r.State().Plan
		}
	}
	s.t.Fatal("the group has no leader")
	return nil
}

// flap has a node fall silent often enough to earn the longest quarantine.
func (s *script) flap(id plan.NodeID) {
	for range 4 {
		s.byID[id].process.pause.until = s.now + time.Second
		s.sleep(2500 * time.Millisecond)
	}
}

// slowDownThrice earns a node's disk the longest quarantine.
func (s *script) slowDownThrice(id plan.NodeID) {
	for _, rest := range []time.Duration{5 * time.Second, 11 * time.Second, time.Second} {
		s.byID[id].capped = 450 * time.Millisecond
		s.sleep(2 * time.Second)
		s.byID[id].capped = 0
		s.sleep(rest)
	}
}

// pinTo pins every key, and returns what the operator would still be waiting for.
func (s *script) pinTo(protocol plan.Protocol, leader plan.Site) (obstacle func() error) {
	s.publish(func(next *membership.View) {
		next.Policies = next.Policies.With(policy.Policy{Pin: protocol, PinLeader: leader})
	})
	return func() error {
		var led []wire.GroupStatus
		if m, _ := s.leaderOf(keyName(0)); m != nil {
			led, _ = m.process.host.Led(keyName(0), 1)
		}
		if len(led) == 1 && led[0].InForce && led[0].Plan.Goal.Protocol == protocol && s.members.SiteOf(led[0].Leader) == leader {
			return nil
		}
		return fmt.Errorf("the pin is not in force: %v", led)
	}
}

func TestAPinDoesNotWaitOutALongQuarantine(t *testing.T) {
	t.Parallel()
	for name, ail := range map[string]func(*script, plan.NodeID){"flapping": (*script).flap, "slow": (*script).slowDownThrice} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 1, 1, 1)
			s.quorum(1, 2, 3)
			s.control()
			ail(s, 3)
			s.expect(3*time.Second, s.pinTo(plan.Rowaa, "B"))
			if _, reads := s.plan().Reader(3); reads {
				t.Error("a pin that does not name its site has ended a node's quarantine")
			}
			s.expect(7*time.Second, s.pinTo(plan.Owner, "C"))
		})
	}
}

// Every disk is slow for a while, and node 3's so much slower that its site is backlogged. Then it is as good as the
// others again. The site stays backlogged until its syncs average under 27 ms, which takes an idle node long to show, and
// which a crowded machine never manages.
func TestAPinDoesNotWaitForASiteThatIsNoLongerBehind(t *testing.T) {
	t.Parallel()
	const slowFor = 30 * time.Second
	for name, c := range map[string]struct{ slowness, writesFor time.Duration }{
		"idle":             {0, slowFor},
		"crowded":          {80 * time.Millisecond, 2 * slowFor},
		"crowded and idle": {80 * time.Millisecond, slowFor},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScript(t, 1, 1, 1)
			s.control()
			s.expect(10*time.Second, s.pinTo(plan.Quorum, "A"))
			s.scenario.fullSize = true // the witness is not told of these writes
			s.steadyWrites(1, 10, 200, s.now+c.writesFor)
			for i, slowness := range []time.Duration{300, 300, 900} {
				s.machines[i].slowness = slowness * time.Millisecond
			}
			s.sleep(slowFor)
			for _, m := range s.machines {
				m.slowness = c.slowness
			}
			s.sleep(3 * time.Second)
			s.expect(10*time.Second, s.pinTo(plan.Rowaa, "C"))
		})
	}
}

func TestASlowDiskIsRoutedAroundUntilItIsWell(t *testing.T) {
	t.Parallel()
	for _, each := range []time.Duration{150 * time.Millisecond, 450 * time.Millisecond, 2 * time.Second} {
		for role, victim := range map[string]plan.NodeID{"leader": 1, "reader": 2} {
			s := newScript(t, 1, 1, 1)
			s.move(0, 1, 2, 3)
			s.byID[victim].capped = each
			onset := s.slowest(3*time.Second, 3, 2, 1)
			later := s.slowest(10*time.Second, 3, 2, 1)
			t.Logf("syncs of %v at the %s: a write took up to %v at first, and %v later", each, role, onset, later)
			if onset > bound || later > unhindered {
				t.Error("that is too long")
			}
			s.byID[victim].capped = 0
			s.expect(10*time.Second, s.settled)
		}
	}
}

func TestASlowDiskLosesItsVoteAndThenItsReplica(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 2, 2, 2, 2)
	three := plan.Nodes{1, 2, 4}
	s.aim(keyName(0), plan.Layout{
		Protocol: plan.Owner, Leader: 1, Replicas: plan.Nodes{1, 2, 4, 6, 8}, Voters: three, Readers: plan.Nodes{1},
	})
	s.sleep(5 * time.Second)
	s.control()
	victim := s.plan().Voters.Without(1)[0]
	s.byID[victim].capped = 450 * time.Millisecond
	s.slowest(4*time.Second, 1)
	if s.plan().Votes(victim) || len(s.plan().Voters) < 3 {
		t.Errorf("node %d is slow, and the plan is %s", victim, describePlan(s.plan()))
	}
	s.slowest(25*time.Second, 1)
	if s.plan().Replicas.Has(victim) || len(s.plan().Replicas) != 5 {
		t.Errorf("node %d has long been slow, and the plan is %s", victim, describePlan(s.plan()))
	}
}

func TestNobodyIsAvoidedWhenEveryDiskIsSlow(t *testing.T) {
	t.Parallel()
	for _, each := range []time.Duration{200 * time.Millisecond, time.Second} {
		s := newScript(t, 1, 1, 1, 1, 1)
		s.move(0, 1, 2, 3, 4, 5)
		before := s.leaders()[keyName(0)[:1]].Term()
		for _, m := range s.machines {
			m.capped = each
		}
		for range 20 {
			s.slowest(time.Second, 2, 3)
			if slices.ContainsFunc(s.machines, func(m *machine) bool { return m.process.status().SlowDisk }) {
				t.Fatalf("with syncs of %v everywhere, a node finds its own slow", each)
			}
		}
		if after := s.leaders()[keyName(0)[:1]].Term(); after != before {
			t.Errorf("with syncs of %v everywhere, there were %d elections", each, after-before)
		}
	}
}

func TestAFlappingNodeIsRoutedAroundUntilItIsSteady(t *testing.T) {
	t.Parallel()
	for role, victim := range map[string]plan.NodeID{"leader": 1, "reader": 3} {
		s := newScript(t, 2, 2, 1)
		s.move(0, 1, 3, 5)
		const down, period, times = 1200 * time.Millisecond, 4 * time.Second, 10
		for i := range time.Duration(times) {
			s.after(i*period, func() { s.byID[victim].process.pause.until = s.now + down })
		}
		onset := s.slowest(2*period, 2, 4, 5)
		later := s.slowest((times-2)*period, 2, 4, 5)
		t.Logf("a flapping %s: a write took up to %v at first, and %v later", role, onset, later)
		if onset > bound || later > unhindered {
			t.Error("that is too long")
		}
		s.expect(30*time.Second, s.settled)
	}
}

func TestANodeThatHearsOnlyAMinorityIsRoutedAround(t *testing.T) {
	t.Parallel()
	for name, layout := range map[string]plan.Layout{
		"owner":  {Protocol: plan.Owner, Leader: 1, Voters: plan.Nodes{1, 3, 4}, Readers: plan.Nodes{1}},
		"leader": {Protocol: plan.Rowaa, Leader: 1, Voters: plan.Nodes{1, 3, 4, 5, 6}, Readers: plan.Nodes{1, 3, 4, 5, 6}},
		"reader": {Protocol: plan.Rowaa, Leader: 4, Voters: plan.Nodes{1, 3, 4, 5, 6}, Readers: plan.Nodes{1, 3, 4, 5, 6}},
	} {
		s := newScript(t, 2, 1, 1, 1, 1)
		layout.Replicas = plan.Nodes{1, 3, 4, 5, 6}
		s.aim(keyName(0), layout)
		s.sleep(time.Second)
		s.expect(5*time.Second, s.settled)
		// Node 1 still hears node 2, in its own site, and node 3.
		deaf := &linkFault{lanes: allLanes, loss: 1}
		mend := s.network.disturb(deaf, func(from, to int) bool { return to == 0 && from > 2 })
		onset := s.slowest(4*time.Second, 2, 5, 3, 6, 4)
		later := s.slowest(10*time.Second, 2, 5, 3, 6, 4)
		t.Logf("a half-deaf %s: a write took up to %v at first, and %v later", name, onset, later)
		if onset > bound || later > unhindered {
			t.Error("that is too long")
		}
		mend()
		s.expect(30*time.Second, s.settled)
	}
}
