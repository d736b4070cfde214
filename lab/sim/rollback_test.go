package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// ownedBy gives the first key's group these voters, of which the first leads and reads.
func (s *script) ownedBy(voters ...plan.NodeID) {
	s.t.Helper()
	all := plan.NewNodes(voters...)
	s.aim(keyName(0), plan.Layout{
		Protocol: plan.Owner, Leader: voters[0], Replicas: all, Voters: all, Readers: plan.Nodes{voters[0]},
	})
	s.sleep(time.Millisecond)
	s.expect(5*time.Second, s.settled)
}

// sever cuts some nodes off from the rest, and returns the function that mends that.
func (s *script) sever(nodes ...plan.NodeID) func() {
	side := func(index int) bool { return slices.Contains(nodes, s.machines[index].disk.id) }
	return s.network.disturb(&linkFault{lanes: allLanes, loss: 1}, func(from, to int) bool { return side(from) != side(to) })
}

// loseWrite has a write acknowledged by some nodes alone, which crash at that instant. The disks of
// some are then replaced by copies from just before the write.
func (s *script) loseWrite(acknowledgers []plan.NodeID, old ...plan.NodeID) {
	mend := s.sever(acknowledgers...)
	replicas := map[plan.NodeID]disk{}
	for _, id := range old {
		replicas[id] = s.byID[id].disk.clone()
	}
	o := s.clients.workload.blank()
	o.then = []step{s.clients.workload.put(o, 0)}
	s.clients.send(s.byID[acknowledgers[0]].process, o, func() {
		s.after(0, func() {
			for _, id := range acknowledgers {
				s.crash(s.byID[id])
			}
		})
	})
	s.expect(bound, s.clients.idle)
	s.sleep(time.Second)
	if o.err != nil {
		s.t.Fatal(o)
	}
	mend()
	for _, id := range old {
		s.byID[id].disk = replicas[id]
		s.byID[id].disk.unseen = true
	}
}

func (s *script) bootAll(nodes ...plan.NodeID) {
	for _, id := range nodes {
		s.boot(s.byID[id], false)
	}
}

func (s *script) tryGet(through plan.NodeID) *operation {
	o := s.start(through, func(*operation) []step { return []step{s.clients.workload.get(0)} })
	s.expect(10*time.Second, s.clients.idle)
	return o
}

func (s *script) checkAnswers() {
	s.t.Helper()
	if f := checkHistory(s.clients.history, s.witness.versions, true); f != nil {
		s.t.Fatal(f)
	}
}

func TestAnOldDiskThatNobodyPresentCanCheckIsWaitedOut(t *testing.T) {
	t.Parallel()
	withAndWithoutFreeLeases(t, func(t *testing.T, newScript starter) {
		for name, story := range map[string]struct {
			voters, acknowledgers, old []plan.NodeID
			away                       plan.NodeID
		}{
			"a follower's": {[]plan.NodeID{1, 2, 3}, []plan.NodeID{1, 2}, []plan.NodeID{2}, 1},
			"the leader's": {[]plan.NodeID{1, 2, 3}, []plan.NodeID{1, 2}, []plan.NodeID{1}, 2},
			"two of five":  {[]plan.NodeID{1, 2, 3, 4, 5}, []plan.NodeID{1, 2, 3}, []plan.NodeID{2, 3}, 1},
		} {
			t.Run(name, func(t *testing.T) {
				s := newScript(t, slices.Repeat([]int{1}, len(story.voters))...)
				s.ownedBy(story.voters...)
				s.loseWrite(story.acknowledgers, story.old...)
				s.crash(s.byID[3])
				s.bootAll(plan.Nodes(story.voters).Without(story.away)...)
				s.sleep(4 * time.Second)
				if o := s.tryGet(3); o.err == nil {
					t.Errorf("answered while the only node that has the write was away: %v", o)
				}
				want := plan.Blocker{Kind: plan.DiskCheck, Nodes: plan.Nodes{story.away}}
				if blocked := s.byID[3].process.host.Status().Blocked; len(blocked) != 1 || !blocked[0].Equal(want) {
					t.Errorf("node 3 says that it waits for %v", blocked)
				}
				s.bootAll(story.away)
				s.sleep(5 * time.Second)
				if o := s.tryGet(story.voters[len(story.voters)-1]); o.err != nil && len(story.old) == 1 {
					t.Error(o)
				}
				s.checkAnswers()
			})
		}
	})
}

// Here everybody is present, but the crash came before anybody had saved what it knew of the old disk.
func TestAnOldDiskElectsNobodyWhoLacksWhatItAcknowledged(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.ownedBy(1, 2, 3)
	s.loseWrite([]plan.NodeID{2, 1}, 1)
	mend := s.network.censor(func(to *machine, m wire.Message) bool { return to.disk.id == 2 && is[*wire.Raft](m) })
	s.bootAll(1, 2)
	s.sleep(3 * time.Second)
	mend()
	s.sleep(3 * time.Second)
	if o := s.tryGet(3); o.err != nil {
		t.Error(o)
	}
	s.checkAnswers()
}

// Nodes 1 and 2 end node 3's lease, and write without it. Then node 2 forgets, and finds itself beside node 3.
func TestAnOldDiskRenewsNoLeaseThatItHelpedToEnd(t *testing.T) {
	t.Parallel()
	withAndWithoutLag(t, func(t *testing.T, newScript starter) {
		renewFromOldDisk(t, newScript)
		renewFromOldDisk(t, withFreeLeases(newScript))
	})
}

func renewFromOldDisk(t *testing.T, newScript starter) {
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.put(1, 0, bound)
	mend := s.sever(3)
	reader := s.byID[3].process
	reader.pause.until = s.now + 2*time.Second // or it would notice the cut, and end its session itself
	s.sleep(100 * time.Millisecond)
	old := s.byID[2].disk.clone()
	s.put(1, 0, bound)
	s.crash(s.byID[1])
	s.crash(s.byID[2])
	s.byID[2].disk = old
	s.byID[2].disk.unseen = true
	mend()
	s.bootAll(2)
	s.sleep(reader.pause.until - s.now)
	for range 40 {
		s.sleep(100 * time.Millisecond)
		s.start(3, func(*operation) []step { return []step{s.clients.workload.get(0)} })
	}
	s.expect(10*time.Second, s.clients.idle)
	s.checkAnswers()
}

func TestAVoterRestartsWhileOneOfFiveIsAway(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	s.move(0, 1, 2, 3, 4, 5)
	s.crash(s.byID[5])
	for _, id := range []plan.NodeID{1, 2, 3, 4} {
		s.crash(s.byID[id])
		s.sleep(time.Second)
		s.bootAll(id)
		s.sleep(3 * time.Second)
		s.put(id, 0, bound)
	}
	s.crash(s.byID[1]) // the three that are left have all restarted, and must all count
	s.put(2, 0, bound)
}

// One more old disk would make a majority of three voters, but not of five.
func TestAnEmptyDiskIsExcusedOnlyIfAnOldOneCouldDoNoHarm(t *testing.T) {
	t.Parallel()
	withAndWithoutFreeLeases(t, func(t *testing.T, newScript starter) {
		for _, c := range []struct {
			voters, empty int
			serves        bool
		}{{3, 1, false}, {4, 1, true}, {5, 1, true}, {5, 2, false}} {
			s := newScript(t, slices.Repeat([]int{1}, c.voters)...)
			all := plan.Nodes{1, 2, 3, 4, 5}[:c.voters]
			s.move(0, all...)
			s.sleep(time.Second)
			for _, m := range s.machines {
				s.crash(m)
			}
			s.bootAll(all[c.empty:]...)
			s.sleep(3 * time.Second)
			for _, id := range all[:c.empty] {
				s.excuse(id)
			}
			if !c.serves {
				if s.sleep(5 * time.Second); s.leaders()[keys.Users.Start] != nil {
					t.Fatalf("%+v: there is a leader", c)
				}
				s.giveUp(all[:c.empty]...)
			}
			s.putOnceServing(3, 0, bound)
		}
	})
}

// Nodes 1 and 2 have the write. Node 2's disk is put back, and node 1 boots before its volume is mounted.
func TestAnOldDiskBesideAnEmptyOneLosesNoWrite(t *testing.T) {
	t.Parallel()
	withAndWithoutFreeLeases(t, func(t *testing.T, newScript starter) {
		s := newScript(t, 1, 1, 1)
		s.ownedBy(1, 2, 3)
		s.crash(s.byID[3])
		s.sleep(time.Second)
		old := s.byID[2].disk.clone()
		s.put(1, 0, bound)
		s.crash(s.byID[1])
		s.crash(s.byID[2])
		s.byID[2].disk = old
		s.byID[2].disk.unseen = true
		s.sleep(time.Second)
		s.bootAll(2, 3)
		s.sleep(3 * time.Second)
		s.excuse(1)
		s.sleep(3 * time.Second)
		s.expectNoFailure()
		if s.byID[2].disk.id != 2 {
			t.Fatal("the old disk was noticed")
		}
		s.tryGet(3)
		s.checkAnswers()
	})
}

// A node is cut off for a moment, and its peers are left with detours to it. It then boots from an old disk.
func TestAnOldDiskBehindStaleDetoursIsTold(t *testing.T) {
	t.Parallel()
	for cutFor := 400 * time.Millisecond; cutFor <= 1600*time.Millisecond; cutFor += 130 * time.Millisecond {
		for _, lives := range []time.Duration{150 * time.Millisecond, 400 * time.Millisecond, 3 * time.Second} {
			s := newScript(t, 1, 1, 1)
			s.move(0, 1, 2, 3)
			m := s.byID[3]
			old := m.disk.clone()
			cut := func(other int, lasts, then time.Duration) {
				mend := s.network.disturb(&linkFault{lanes: allLanes, loss: 1}, func(from, to int) bool {
					return min(from, to) == other && max(from, to) == m.index
				})
				s.sleep(lasts)
				mend()
				s.sleep(then)
			}
			s.sleep(2 * time.Second)
			cut(0, cutFor, 150*time.Millisecond)
			cut(1, 350*time.Millisecond, lives)
			s.crash(m)
			m.disk, m.disk.old = old, true
			s.sleep(time.Second)
			s.boot(m, false)
			s.expect(bound, func() error {
				if m.disk.old {
					return fmt.Errorf("cut for %v, lived %v more: it is still in its rollback check", cutFor, lives)
				}
				return nil
			})
		}
	}
}

// ownedWithLearners has nodes 1 to 3 vote, and cuts them off from the learners 4 and 5. To the voters,
// that is how it looks just after a recovery has carried on from those two.
func ownedWithLearners(t *testing.T) (s *script, mend func()) {
	s = newScript(t, 1, 1, 1, 1, 1)
	voters := plan.Nodes{1, 2, 3}
	s.aim(keyName(0), plan.Layout{
		Protocol: plan.Owner, Leader: 1, Replicas: plan.Nodes{1, 2, 3, 4, 5}, Voters: voters, Readers: plan.Nodes{1},
	})
	s.sleep(time.Second)
	s.put(1, 0, bound)
	return s, s.sever(4, 5)
}

func TestVotersThatHaveAllRestartedDoNotWaitForTheirLearners(t *testing.T) {
	t.Parallel()
	s, mend := ownedWithLearners(t)
	mend()
	s.systemOn(1, 2, 3)
	s.sever(4, 5)
	for _, m := range s.machines[:3] {
		s.crash(m)
	}
	s.bootAll(1, 2, 3)
	s.sleep(5 * time.Second)
	s.put(1, 0, bound)
	s.checkAnswers()
}

func TestVotersThatWakeTogetherLeaveTimeToBeRefused(t *testing.T) {
	t.Parallel()
	s, _ := ownedWithLearners(t)
	for _, m := range s.machines[:3] {
		m.process.pause.until = s.now + 9*time.Second
	}
	s.sleep(9 * time.Second)
	for range 10 {
		s.startPuts(1, 1)
		s.start(1, func(*operation) []step { return []step{s.clients.workload.get(0)} })
		s.sleep(100 * time.Millisecond)
	}
	for _, o := range s.clients.history[1:] {
		if o.endedAt != 0 && o.err == nil {
			t.Fatalf("answered within a second of waking: %v", o)
		}
	}
	s.sleep(time.Second)
	s.put(1, 0, bound)
}

// A node that boots takes each peer's first answer for all that the peer refuses. Were that left out, an
// old disk could renew a lease that it had helped to end.
func TestANodeThatHasJustWokenStillTellsABootWhatItRefuses(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	earlierBoots := map[uint32]bool{0: true}
	var answer *wire.Heartbeat
	var booted bool
	s.network.censor(func(_ *machine, m wire.Message) bool {
		switch h, ok := m.(*wire.Heartbeat); {
		case ok && !booted:
			earlierBoots[h.EchoNonce] = true
		case ok && answer == nil && !earlierBoots[h.EchoNonce]:
			answer = h
		}
		return false
	})
	s.sleep(time.Second)
	s.crash(s.byID[3])
	s.put(1, 0, bound) // which ends node 3's lease
	s.byID[1].process.pause.until = s.now + 6*time.Second
	s.crash(s.byID[2])
	s.sleep(6 * time.Second)
	booted = true
	s.bootAll(2)
	s.sleep(time.Second)
	if answer == nil || len(answer.Lease.Refusals) == 0 {
		t.Errorf("node 1 answered the boot without the session that it refuses: %+v", answer)
	}
}

// No power is cut and no disk is old. Node 3 runs throughout.
func TestAGroupServesUnaidedWhenOneVoterIsWipedAndAnotherRestarts(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-empty-disk-excuse.md", `the group waited for an operator`) {
		return
	}
	s := newScript(t, 1, 1, 1)
	s.quorum(3, 1, 2)
	s.put(3, 0, bound)
	s.crash(s.byID[1])
	s.sleep(time.Second)
	s.crash(s.byID[2])
	s.bootAll(2)
	for range 30 {
		s.sleep(time.Second)
		s.excuse(1) // its machine answers, with an empty disk
	}
	unaided := s.leaders()[keys.Users.Start] != nil && s.acknowledged(3)
	if !unaided {
		s.giveUp(1)
	}
	s.putOnceServing(3, 0, bound)
	if !unaided {
		t.Error("the group waited for an operator to give up the empty disk")
	}
}
