package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// The last node survives. Some of the others exchange no heartbeats with it, so all their peers answer when they wake.
func TestALostNodeThatWatchesNoSurvivorBringsNoOtherBack(t *testing.T) {
	t.Parallel()
	for name, sites := range map[string][]int{"one site": {7}, "three sites": {1, 1, 7}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScript(t, sites...)
			lost, last := s.machines[:len(s.machines)-1], plan.NodeID(len(s.machines))
			voters := plan.Nodes{1, 2, 3}
			s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: voters.With(last), Voters: voters})
			s.sleep(15 * time.Second)
			s.put(1, 0, bound)
			s.sever(last)
			var wake []func()
			for _, m := range lost {
				wake = append(wake, s.suspend(m))
			}
			s.recoverWithout(recovery.Options{AllowEmpty: true}, lost...)
			for _, f := range wake {
				f()
			}
			s.expectSilence(lost, 10*time.Second)
		})
	}
}

// As above, but the survivor has no replica of the group either, and its voters exchange no heartbeats with it. No node restarts.
func TestLostNodesThatWatchNoSurvivorServeNoKeysThatCameBackEmpty(t *testing.T) {
	t.Parallel()
	s := newScript(t, 7)
	lost, last := s.machines[:6], plan.NodeID(7)
	s.quorum(2, 3, 4)
	s.sleep(15 * time.Second)
	s.put(2, 0, bound)
	s.sever(last)
	var wake []func()
	for _, m := range lost {
		wake = append(wake, s.suspend(m))
	}
	s.recoverWithout(recovery.Options{AllowEmpty: true}, lost...)
	s.put(last, 0, 2*bound)
	for _, f := range wake {
		f()
	}
	s.expectSilence(lost, 10*time.Second)
}

// To the others this is the same as the test above, but node 7 is only down.
func TestNodesThatHaveLapsedWaitForAMemberThatTheyDidNotWatch(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*script){
		"it returns":     func(s *script) { s.boot(s.byID[7], false) },
		"it is given up": func(s *script) { s.recoverFrom(s.byID[7]) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScript(t, 7)
			s.quorum(2, 3, 4)
			s.sleep(15 * time.Second)
			s.crash(s.byID[7])
			for _, m := range s.machines[:6] {
				m.process.pause.until = s.now + longOutage
			}
			s.sleep(longOutage + 3*time.Second)
			if blocked := s.byID[3].process.host.Status().Blocked; len(blocked) == 0 || !slices.Equal(blocked[0].Nodes, plan.Nodes{7}) {
				t.Fatalf("node 3 waits for %+v", blocked)
			}
			for range 500 { // for longer than a watch lasts
				if s.sleep(50 * time.Millisecond); s.byID[3].process.host.Serving() {
					t.Fatalf("node 3 serves at %v", s.now)
				}
			}
			end(s)
			s.sleep(2 * bound)
			s.put(2, 0, bound)
			s.checkAnswers()
		})
	}
}

// The survivor's machine comes up before its volume is mounted. That has the only copy of what was written since.
func TestLostNodesDoNotServeBesideASurvivorWhoseDiskIsNotMounted(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	lost := s.machines[:2]
	s.sever(3)
	wake := []func(){s.suspend(lost[0]), s.suspend(lost[1])}
	s.recoverWithout(recovery.Options{}, lost...)
	s.put(3, 0, 2*bound)
	s.crash(s.byID[3])
	for _, f := range wake {
		f()
	}
	s.sleep(3 * time.Second)
	if s.tellAwaiting(3, (*host.Host).ExcuseEmpty) == 0 {
		t.Fatal("nobody has looked for node 3's disk")
	}
	s.expectSilence(lost, 10*time.Second)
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

// One site of three is down, and the other two are long cut off from each other. Nobody has run a recovery.
func TestAMajorityServesUnaidedAfterALongOutage(t *testing.T) {
	if knownbug.Fails(t, "bug-given-up-nodes-serve.md", `the majority waits for an operator`) {
		return
	}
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

// Node 1 restarts, and is accepted by node 3 just before the cut. While the recovery runs it hears only node 2, and two
// sites are no majority. With the old answer they must not be one.
func TestAnAnswerFromBeforeARecoveryBeginsNoProbationThatOutlastsIt(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{2 * time.Second, 4 * time.Second, 8 * time.Second, 12 * time.Second, 20 * time.Second} {
		t.Run(after.String(), func(t *testing.T) {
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
			s.after(after, func() { s.cluster.start(lost[1], false) })
			s.recoverWithout(recovery.Options{}, lost...)
			for _, m := range lost[2:] {
				s.cluster.start(m, false)
			}
			s.expectSilence(lost, 10*time.Second)
		})
	}
}

// Node 3 is back with an empty disk, and the other two are long cut off from each other. Neither of them restarts.
func TestANodeWithAnEmptyDiskRejoinsUnaidedAfterALongOutage(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-seed-gaps.md", `the majority waited for an operator`) {
		return
	}
	for _, outage := range []time.Duration{10 * time.Second, longOutage} { // the short one does no harm
		s := newScript(t, 1, 1, 1)
		s.quorum(1, 2, 3)
		s.crash(s.byID[3])
		s.after(outage, s.sever(2))
		for end := s.now + outage + 30*time.Second; s.now < end && s.failure == nil; s.sleep(time.Second) {
			s.excuse(3) // its machine answers, with an empty disk
		}
		unaided := s.byID[1].process.host.Status().Serving
		if !unaided && outage == longOutage {
			s.recoverWithout(recovery.Options{}, s.byID[3])
		}
		s.put(1, 0, 2*bound)
		if !unaided {
			t.Error("the majority waited for an operator, so nobody could give the empty node a new ID")
		}
	}
}

// The event loop takes a census of the replicas for its status. If that took the square of their number, a node with
// thousands would be too slow ever to get a recent answer, and so to end its lapse.
func TestALapseDoesNotSlowTheCensusOfManyGroups(t *testing.T) {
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
		t.Fatal("the node has not lapsed")
	}
	after := quickest()
	if t.Logf("a census took %v, and after the lapse %v", before, after); after > 20*before {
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

// In one site, nodes with no replica run on through the recovery, and some hear all their peers. The voters are paused.
func TestSpareNodesThatRunOnBringNoLostVoterBack(t *testing.T) {
	t.Parallel()
	for name, restartAfter := range map[string]time.Duration{"none restarts": 0, "one restarts meanwhile": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScript(t, 10)
			ring := s.ringOf()
			survivor := ring[2]
			s.quorum(ring[0], ring[1], survivor)
			s.sleep(15 * time.Second)
			s.put(1, 0, bound)
			s.sever(survivor)
			lost := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.disk.id == survivor })
			wake := []func(){s.suspend(s.byID[ring[0]]), s.suspend(s.byID[ring[1]])}
			if m := s.byID[ring[8]]; restartAfter > 0 {
				s.crash(m)
				s.after(restartAfter, func() { s.cluster.start(m, false) })
			}
			s.recoverWithout(recovery.Options{}, lost...)
			for _, f := range wake {
				f()
			}
			s.expectSilence(lost, 10*time.Second)
		})
	}
}

// In one site, a group's majority runs on. Two nodes with no replica lie between two dead ones, so neither hears all
// its peers, and no share reaches them from neighbour to neighbour.
func TestSpareNodesBetweenDeadOnesKeepServing(t *testing.T) {
	t.Parallel()
	s := newScript(t, 10)
	ring := s.ringOf()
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
