package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// longOutage is long enough for any membership lease to end.
const longOutage = 2 * liveness.MemberLeaseTerm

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
			s.systemOn(1, 2, 3)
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
			s.systemOn(1, 2, 3) // a voter of it that stays away needs a waiver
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

// One site of three is down, and the other two are long cut off from each other. Nobody has run a recovery.
func TestAMajorityServesUnaidedAfterALongOutage(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.crash(s.byID[3])
	mend := s.sever(2)
	s.sleep(longOutage)
	mend()
	s.sleep(30 * time.Second)
	if !s.byID[1].process.host.Status().Serving {
		t.Fatal("the majority waits for an operator, or for the last site")
	}
	s.put(1, 0, bound)
}

// Node 3 is back with an empty disk, and the other two are long cut off from each other. Neither of them restarts.
func TestANodeWithAnEmptyDiskRejoinsUnaidedAfterALongOutage(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{10 * time.Second, longOutage} { // the short one does no harm
		s := newScript(t, 1, 1, 1)
		s.quorum(1, 2, 3)
		s.crash(s.byID[3])
		s.after(outage, s.sever(2))
		for end := s.now + outage + 30*time.Second; s.now < end && s.failure == nil; s.sleep(time.Second) {
			s.excuse(3) // its machine answers, with an empty disk
		}
		unaided := s.byID[1].process.host.Status().Serving
		s.put(1, 0, 2*bound)
		if !unaided {
			t.Error("the majority waited for an operator, so nobody could give the empty node a new ID")
		}
	}
}

func TestANodeWithAnOldDiskRejoinsUnaidedAfterALongOutage(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.rejoinOld = s.rejoinWhenSpared
	s.quorum(1, 2, 3)
	m := s.byID[3]
	copied := m.disk.clone()
	s.put(1, 0, bound)
	s.sleep(5 * time.Second)
	s.crash(m)
	mend := s.sever(2)
	s.sleep(longOutage)
	mend()
	m.disk = copied
	m.disk.old = true
	s.boot(m, false)
	if s.sleep(30 * time.Second); m.disk.id == 3 {
		t.Error("the majority waits for an operator, so nobody can give the node a new ID")
	}
}

// Node 3 is away throughout, and then comes back with an old disk. Nobody has run a recovery.
func TestAnOldDiskNeedsNoOperatorAfterAnOutage(t *testing.T) {
	t.Parallel()
	apart := func(lasts time.Duration) func(*script) {
		return func(s *script) {
			defer s.sever(2)()
			s.sleep(lasts)
		}
	}
	for name, story := range map[string]func(*script){
		"the others run on":             func(s *script) { s.sleep(longOutage) },
		"the others are apart for 20 s": apart(20 * time.Second),
		"a long power cut": func(s *script) {
			s.crash(s.byID[1])
			s.crash(s.byID[2])
			s.sleep(longOutage)
			s.bootAll(1, 2)
		},
		"the others are long apart": apart(longOutage),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScript(t, 1, 1, 1)
			s.rejoinOld = s.rejoinWhenSpared
			s.quorum(1, 2, 3)
			m := s.byID[3]
			copied := m.disk.clone()
			s.put(1, 0, bound)
			s.sleep(5 * time.Second)
			s.crash(m)
			story(s)
			m.disk = copied
			m.disk.old = true
			s.boot(m, false)
			s.sleep(20 * time.Second)
			if m.disk.id == 3 {
				t.Fatal("node 3 has not rejoined")
			}
			s.put(1, 0, bound)
			s.checkAnswers()
		})
	}
}

// Node 3's machine has its old disk all through an outage that node 2 ends by a restart.
func TestAnOldDiskThatWasFoundBeforeAnOutageNeedsNoOperator(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.rejoinOld = s.rejoinWhenSpared
	s.quorum(1, 2, 3)
	m := s.byID[3]
	copied := m.disk.clone()
	s.put(1, 0, bound)
	s.sleep(5 * time.Second)
	s.crash(m)
	m.disk = copied
	m.disk.old = true
	s.boot(m, false)
	s.sleep(100 * time.Millisecond)
	s.crash(s.byID[2])
	if s.sleep(longOutage); m.disk.id != 3 || s.byID[1].process.host.Status().Serving {
		t.Fatal("the script has not kept a majority away")
	}
	s.boot(s.byID[2], false)
	if s.sleep(20 * time.Second); m.disk.id == 3 {
		t.Fatal("node 3 has not rejoined")
	}
	s.put(1, 0, bound)
	s.checkAnswers()
}

// Node 4 has no replica, and is never removed. A majority of the sites is in touch at all times after the restarts.
func TestADeadMemberKeepsNoMinorityFromComingBack(t *testing.T) {
	t.Parallel()
	powerCut := func(s *script, alive []*machine) {
		for _, m := range alive {
			s.crash(m)
		}
		s.bootAll(nodesOf(alive)...)
		s.sleep(10 * time.Second)
	}
	start := func(t *testing.T, sites ...int) *script {
		s := newScript(t, sites...)
		s.quorum(1, 2, 3)
		s.crash(s.machines[len(s.machines)-1])
		return s
	}
	t.Run("after a power cut", func(t *testing.T) {
		t.Parallel()
		s := start(t, 1, 1, 2)
		powerCut(s, s.machines[:3])
		for _, id := range []plan.NodeID{2, 3, 1} {
			mend := s.sever(id)
			s.sleep(longOutage)
			mend()
			s.sleep(bound)
			s.put(id, 0, bound)
		}
	})
	t.Run("after a cut many times as long as the cluster had run", func(t *testing.T) {
		t.Parallel()
		s := start(t, 1, 1, 2)
		mend := s.sever(1)
		s.sleep(15 * time.Minute)
		mend()
		s.sleep(bound)
		s.put(1, 0, bound)
	})
	t.Run("when all the others have restarted in turn meanwhile", func(t *testing.T) {
		t.Parallel()
		s := start(t, 1, 1, 1, 1, 2)
		mend := s.sever(4)
		s.sleep(longOutage)
		for _, id := range []plan.NodeID{1, 2, 3, 5} {
			powerCut(s, []*machine{s.byID[id]})
		}
		mend()
		s.sleep(bound)
		s.put(4, 0, bound)
	})
	t.Run("when they have done so in a cut many times as long as the cluster had run", func(t *testing.T) {
		t.Parallel()
		s := start(t, 1, 1, 1, 1, 2)
		mend := s.sever(4)
		s.sleep(6 * time.Minute)
		for _, id := range []plan.NodeID{1, 2, 3, 5} {
			powerCut(s, []*machine{s.byID[id]})
		}
		mend()
		s.sleep(bound)
		s.put(4, 0, bound)
	})
	t.Run("in one site, for nodes that have no replica", func(t *testing.T) {
		t.Parallel()
		s := start(t, 6)
		powerCut(s, s.machines[:5])
		powerCut(s, s.machines[3:4])
		s.sleep(longOutage)
		s.put(5, 0, bound)
		mend := s.sever(5)
		s.sleep(longOutage)
		mend()
		s.sleep(bound)
		s.put(5, 0, bound)
	})
}

// The event loop takes a census of the replicas for its status. If that took the square of their number, a node with
// thousands would be too slow to regain its lease.
func TestTheEndOfALeaseDoesNotSlowTheCensusOfManyGroups(t *testing.T) {
	t.Parallel()
	s := newScript(t, 3)
	s.move(0, 1, 2, 3)
	s.scenario.fullSize = true // so that the checks do not visit every group in every iteration
	s.widen(1000)
	s.crash(s.byID[1])
	s.crash(s.byID[3])
	p := s.byID[2].process
	quickest := func() time.Duration { // of many, since the machine may be crowded
		least := time.Hour
		for range 20 {
			s.sleep(600 * time.Millisecond) // or the last census would be used again
			began := time.Now()
			p.host.Status()
			least = min(least, time.Since(began))
		}
		return least
	}
	before := quickest()
	p.pause.until = s.now + longOutage
	s.sleep(longOutage + bound)
	if p.host.Serving() {
		t.Fatal("the node still has a lease")
	}
	after := quickest()
	if t.Logf("a census took %v, and without a lease %v", before, after); after > 20*before {
		t.Error("each replica looks at all the others")
	}
}

// ringOf returns the nodes of a cluster's only site, from node 1 on. Each watches those on either side of it.
func (s *script) ringOf() (ring []plan.NodeID) {
	members := s.byID[1].process.host.Status().Membership
	for _, m := range members.Row(members.SiteOf(1)) {
		ring = append(ring, m.ID)
	}
	first := slices.Index(ring, 1)
	return slices.Concat(ring[first:], ring[:first])
}

// In one site, a group's majority runs on. Two nodes with no replica lie between two dead ones.
func TestSpareNodesBetweenDeadOnesKeepServing(t *testing.T) {
	t.Parallel()
	s := newScript(t, 10)
	ring := s.ringOf()
	s.systemOn(ring[:5]...)
	s.quorum(ring[0], ring[1], ring[2])
	s.sleep(15 * time.Second)
	s.crash(s.byID[ring[4]])
	s.crash(s.byID[ring[7]])
	for end := s.now + longOutage; s.now < end; s.sleep(10 * time.Millisecond) {
		for _, id := range ring[5:7] {
			if !s.byID[id].process.host.Serving() {
				t.Fatalf("node %d does not serve at %v", id, s.now)
			}
		}
	}
	for _, id := range []plan.NodeID{ring[5], ring[2]} { // and one of them, or a voter, returns from a long absence
		mend := s.sever(id)
		s.sleep(longOutage)
		mend()
		s.sleep(bound)
		s.put(id, 0, bound)
	}
	s.checkAnswers()
}

// In one site, a node with no replica is dead. All those with replicas are down for well under the 30 s of a lease.
func TestSpareNodesBesideADeadOneServeAfterAShortOutage(t *testing.T) {
	t.Parallel()
	s := newScript(t, 10)
	ring := s.ringOf()
	voters, dead := ring[:3], ring[6]
	s.systemOn(voters...)
	s.quorum(voters...)
	s.crash(s.byID[dead])
	s.sleep(15 * time.Second)
	for _, id := range voters {
		s.crash(s.byID[id])
	}
	s.sleep(22 * time.Second)
	s.bootAll(voters...)
	s.sleep(20 * time.Second)
	s.put(voters[0], 0, bound)
	serves := func(id plan.NodeID) bool { return id == dead || s.byID[id].process.host.Serving() }
	if out := slices.DeleteFunc(slices.Clone(ring[3:]), serves); len(out) > 0 {
		t.Errorf("nodes %v have no replica, and still do not serve", out)
	}
}

// In one site, a node with no replica is dead. Two voters of three return from a long absence.
func TestRestartedVotersWaitForNoDeadSpareNode(t *testing.T) {
	t.Parallel()
	s := newScript(t, 10)
	ring := s.ringOf()
	restarted, dead := ring[:2], ring[6]
	s.systemOn(ring[:3]...)
	s.quorum(ring[:3]...)
	s.crash(s.byID[dead])
	s.sleep(15 * time.Second)
	for _, id := range restarted {
		s.crash(s.byID[id])
	}
	s.sleep(longOutage)
	s.bootAll(restarted...)
	s.sleep(10 * time.Second)
	for _, id := range restarted {
		if blocked := s.byID[id].process.host.Status().Blocked; len(blocked) > 0 {
			t.Errorf("node %d waits for %+v", id, blocked)
		}
		s.put(id, 0, bound)
	}
}

// The dead node is one of the system group's fifteen voters.
func TestAHundredNodesBesideADeadOneServeAfterAnyOutage(t *testing.T) {
	t.Parallel()
	s := newScript(t, 20, 20, 20, 20, 20)
	s.quorum(10, 30, 50, 70, 90)
	s.crash(s.byID[1])
	alive := s.machines[1:]
	s.sleep(5 * time.Second)
	servesAgain := func(after string) {
		began := s.now
		s.sleep(time.Millisecond)
		s.expect(bound, func() error { return s.serve(alive) })
		t.Logf("all serve %v after %s", s.now-began, after)
		s.put(100, 0, bound)
	}
	for _, m := range alive {
		m.process.pause.until = s.now + 10*time.Minute
	}
	s.sleep(10 * time.Minute)
	servesAgain("a pause")
	mend := s.network.disturb(&linkFault{lanes: allLanes, loss: 1}, func(from, to int) bool { return true })
	if s.sleep(liveness.MemberLeaseTerm + 5*time.Second); s.byID[100].process.host.Status().Waiting.Kind != plan.NoLease {
		t.Fatal("the partition has not ended the leases")
	}
	mend()
	servesAgain("a partition")
	s.checkAnswers()
}

// Node 9 votes in no group, and shares none with node 1.
func TestEveryNodeNamesTheVoterThatTheSystemGroupAwaits(t *testing.T) {
	t.Parallel()
	s := newScript(t, 9)
	s.systemOn(1, 2, 3)
	s.quorum(4, 5, 6)
	expect := func(want plan.Blocker, machines []*machine) {
		t.Helper()
		for _, m := range machines {
			status := m.process.host.Status()
			if status.Serving || !status.Waiting.Equal(want) {
				t.Errorf("node %d serves=%v, and waits for %+v; want %+v", m.disk.id, status.Serving, status.Waiting, want)
			}
			for _, peer := range status.Peers {
				if peer.Health == liveness.Down && s.byID[peer.ID].process != nil {
					t.Errorf("node %d calls node %d down, which is running", m.disk.id, peer.ID)
				}
			}
		}
	}
	s.crash(s.byID[1])
	resume := s.suspend(s.byID[2])
	s.sleep(longOutage)
	s.crash(s.byID[2])
	resume()
	expect(plan.Blocker{Kind: plan.NoLease, Nodes: plan.Nodes{1, 2}}, s.machines[2:])
	s.boot(s.byID[2], false)
	s.sleep(5 * time.Second)
	expect(plan.Blocker{Kind: plan.DiskCheck, Nodes: plan.Nodes{1}}, s.machines[1:])
	if spans := s.recoverFrom(s.byID[1]); len(spans) > 0 {
		t.Errorf("the recovery has rebuilt %v, where a waiver would do", spans)
	}
	s.put(9, 0, bound)
}

// The leader's heartbeats go on, so nobody finds it down.
func TestALeaderThatAloneGetsNoLeaseIsReplaced(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.network.censor(func(to *machine, m wire.Message) bool { return to.disk.id == 1 && is[*wire.MemberReport](m) })
	s.sleep(liveness.MemberLeaseTerm)
	s.put(2, 0, bound)
	if leader := s.leaders()[keys.Users.Start].Leader(); leader == 1 || s.byID[1].process.host.Serving() {
		t.Errorf("node %d leads, and node 1 serves=%v", leader, s.byID[1].process.host.Serving())
	}
}
