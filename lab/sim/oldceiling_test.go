package sim

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	events "github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Nodes 1 and 2 see the clocks leap, and node 1 answers a read. Node 2 forgets the ceiling that it granted for that.
// Node 1 is left down.
func forgetCeiling(t *testing.T, delay time.Duration) (_ *script, read *operation) {
	s := newScript(t, 3)
	s.ownedBy(1, 2, 3)
	s.put(1, 0, bound)
	s.sleep(delay)
	one, two := s.byID[1], s.byID[2]
	old, mend := two.disk.clone(), s.sever(3)
	one.wallError, two.wallError = time.Hour, time.Hour
	s.sleep(1500 * time.Millisecond)
	one.stuckTill = s.now + time.Second
	s.sleep(300 * time.Millisecond)
	first := s.start(1, func(*operation) []step { return []step{s.clients.workload.get(0)} })
	s.sleep(5 * time.Millisecond)
	s.crash(one)
	s.crash(two)
	if first.err != nil {
		t.Fatal(first)
	}
	s.witness.ledger.log(plan.FirstGroup).beliefs = nil // only what a client has seen is judged here
	one.wallError, two.wallError, two.disk = 0, 0, old
	two.disk.unseen = true
	mend()
	s.bootAll(2)
	s.sleep(6 * time.Second) // its count of syncs passes the one that node 1 remembers
	s.crash(two)
	s.bootAll(2)
	s.sleep(3 * time.Second)
	s.network.censor(func(to *machine, m wire.Message) bool { // so that node 1 is not the one elected
		r, ok := m.(*wire.Raft)
		return ok && raftpb.MessageType(r.Type) == raftpb.MsgPreVote && to != one
	})
	return s, first
}

func TestAnOldDiskForgetsNoCeilingThatItGranted(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 100*time.Millisecond; delay += 20 * time.Millisecond {
		s, first := forgetCeiling(t, delay)
		write := s.startPuts(3, 0)
		s.bootAll(1)
		s.sleep(5 * time.Second)
		s.expectNoFailure()
		if write.err != nil || write.result.Revision <= first.result.Revision {
			t.Errorf("%v is not above the earlier %v", write, first)
		}
	}
}

// Node 4 is down throughout, so node 2 never hears from all its peers after its restart. Its word on the leader's
// ceilings must count all the same, since it has heard from the leader.
func TestARestartBesideAnUnrelatedOutageHoldsUpNoLaterFailover(t *testing.T) {
	t.Parallel()
	s := newScript(t, 4)
	s.ownedBy(1, 2, 3)
	s.crash(s.byID[4])
	s.crash(s.byID[2])
	s.bootAll(2)
	s.sleep(4 * time.Second)
	s.crash(s.byID[1])
	s.put(3, 0, bound)
}

// emptyOnceElected has node 1 fail as soon as a leader is elected, and come up without its volume.
func (s *script) emptyOnceElected() {
	for began, elected := s.now, false; !elected; s.sleep(100 * time.Microsecond) {
		for p, r := range s.replicas() {
			elected = elected || r.State().ID == plan.FirstGroup && r.Leader() == p.id
		}
		if s.now > began+10*time.Second {
			s.t.Fatal("nobody was elected")
		}
	}
	s.crash(s.byID[1])
	s.sleep(10 * time.Millisecond)
	for _, id := range []plan.NodeID{2, 3} { // as they would find, if any other group of theirs were waiting for it
		p := s.byID[id].process
		p.input(func() { p.host.ExcuseEmpty(1) })
	}
}

// Node 1 has the only sound disk that knows of the ceiling. It votes, but its heartbeats that would say so are lost.
func TestAnEmptyDiskExcusesNoCeilingThatAnOldOneHasForgotten(t *testing.T) {
	t.Parallel()
	s, first := forgetCeiling(t, 0)
	high := func(r wire.Revocation) bool { return r.Granted >= first.result.Revision }
	mend := s.network.censor(func(to *machine, m wire.Message) bool {
		beat, ok := m.(*wire.Heartbeat)
		return ok && (to.disk.id == 2 && beat.Lease.WantsHighest && beat.Echo != 0 || slices.ContainsFunc(beat.Lease.Revoked, high))
	})
	write := s.startPuts(3, 0)
	s.bootAll(1)
	s.emptyOnceElected()
	s.sleep(time.Second)
	mend()
	s.bootAll(1)
	s.sleep(5 * time.Second)
	s.expectNoFailure()
	if write.err != nil || write.result.Revision <= first.result.Revision {
		t.Errorf("%v is not above the earlier %v", write, first)
	}
}

// After a power cut, nodes 2 and 3 stay in doubt, since node 4 is down. Node 1 lasts until one of them is elected, and
// then comes up without its volume. It may be the only one that remembers the last ceiling of its earlier boot.
func TestGivingUpAnEmptyDiskEndsTheWaitForItsCeiling(t *testing.T) {
	t.Parallel()
	onBothLayouts(t, giveUpAnAwaitedCeiling)
}

func giveUpAnAwaitedCeiling(t *testing.T, systemOn systemMover) {
	s := newScript(t, 4)
	systemOn(s, 2)
	s.ownedBy(1, 2, 3)
	s.put(1, 0, bound)
	for _, m := range s.machines {
		s.crash(m)
	}
	mend := s.network.censor(func(to *machine, m wire.Message) bool {
		if beat, ok := m.(*wire.Heartbeat); ok {
			beat.Lease.Revoked = nil // as if those answers were late
		}
		r, ok := m.(*wire.Raft)
		return ok && raftpb.MessageType(r.Type) == raftpb.MsgPreVote && to.disk.id != 1
	})
	s.bootAll(1, 2, 3)
	s.emptyOnceElected()
	mend()
	write := s.startPuts(3, 0)
	if s.sleep(4 * time.Second); write.answered() && write.err == nil {
		t.Errorf("%v was stamped on the word of two voters whose disks may be old", write)
	}
	s.giveUp(1)
	s.sleep(3 * time.Second)
	s.put(3, 0, bound)
}

// silentOnceElected cuts the power. Node 1, which led, is the only one elected afterwards, and the last voter fails before
// it has spoken of ceilings. Every rollback check has passed by then, and everybody is still in doubt, since one more
// node is down.
func silentOnceElected(t *testing.T, systemOn systemMover, voters ...plan.NodeID) (_ *script, silent plan.NodeID) {
	s, silent := newScript(t, len(voters)+1), voters[len(voters)-1]
	systemOn(s, 1)
	s.ownedBy(voters...)
	s.put(1, 0, bound)
	for _, m := range s.machines {
		s.crash(m)
	}
	mend := s.network.censor(func(to *machine, m wire.Message) bool {
		if beat, ok := m.(*wire.Heartbeat); ok {
			beat.Lease.Revoked = nil // as if those answers were late
		}
		r, ok := m.(*wire.Raft)
		if ok && to.disk.id != 1 { // of five voters, the others could elect one without node 1
			return raftpb.MessageType(r.Type) == raftpb.MsgPreVoteResp
		}
		return ok && raftpb.MessageType(r.Type) == raftpb.MsgPreVote
	})
	s.bootAll(voters...)
	s.sleep(4 * time.Second)
	s.crash(s.byID[silent])
	s.sleep(100 * time.Millisecond)
	mend()
	s.sleep(2 * time.Second)
	return s, silent
}

// A node calls only the members that it says it awaits, so a wait that it keeps to itself would never end.
func TestALeaderSaysWhoseWordOnCeilingsItAwaits(t *testing.T) {
	t.Parallel()
	onBothLayouts(t, nameTheAwaitedCeiling)
}

func nameTheAwaitedCeiling(t *testing.T, systemOn systemMover) {
	three, five := []plan.NodeID{1, 2, 3}, []plan.NodeID{1, 2, 3, 4, 5}
	for name, story := range map[string]struct {
		voters []plan.NodeID
		end    func(*script, plan.NodeID)
	}{
		"found old":            {three, func(s *script, id plan.NodeID) { s.tellAwaiting(id, (*host.Host).ExcuseOld) }},
		"one of five is empty": {five, (*script).excuse},
		"given up":             {three, func(s *script, id plan.NodeID) { s.giveUp(id) }},
		"started again":        {five, func(s *script, id plan.NodeID) { s.bootAll(id) }},
	} {
		t.Run(name, func(t *testing.T) {
			s, silent := silentOnceElected(t, systemOn, story.voters...)
			status, want := s.byID[1].process.host.Status(), plan.Blocker{Kind: plan.DiskCheck, Nodes: plan.Nodes{silent}}
			if !slices.ContainsFunc(status.Blocked, func(b host.Blocked) bool { return b.Equal(want) }) {
				t.Errorf("the leader waits for %v, not for %v", status.Blocked, want)
			}
			if evictions := status.Events.Total(events.Eviction); evictions > 2 {
				t.Errorf("the leader has logged %d evictions of its own earlier boot", evictions)
			}
			story.end(s, silent)
			s.sleep(3 * time.Second)
			s.put(2, 0, bound)
		})
	}
}
