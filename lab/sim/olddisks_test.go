package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// TestAnOldDiskThatSkipsASplitElectsNobodyWhoLacksAWrite, but node 3 restarts once more after it has skipped the split.
func TestAnOldDiskThatSkipsASplitAndRestartsElectsNobodyWhoLacksAWrite(t *testing.T) {
	t.Parallel()
	s := newScript(t, 3)
	s.systemOn(1)
	s.ownedBy(1, 2, 3)
	s.sleep(time.Second)
	old := s.byID[3].disk.clone()
	mendLink := s.network.disturb(&linkFault{lanes: allLanes, loss: 1}, func(from, to int) bool { return from == 2 && to == 1 })
	hurry := func(start func(done func())) { // all must happen before node 1 saves what it knows of node 3
		finished := false
		for start(func() { finished = true }); !finished; {
			s.sleep(100 * time.Microsecond)
		}
	}
	leader := s.byID[1].process
	write := func(done func()) {
		o := s.clients.workload.blank()
		o.then = []step{s.clients.workload.put(o, 3)}
		s.clients.send(leader, o, done)
	}
	hurry(func(done func()) { leader.input(func() { leader.host.Split(keyName(2), func(error) { done() }) }) })
	hurry(write)
	s.sleep(30 * time.Millisecond)
	mend := s.sever(2)
	hurry(write)
	s.crash(s.byID[1])
	s.crash(s.byID[3])
	s.sleep(2 * time.Second)
	mendLink()
	mend()
	s.byID[3].disk = old
	s.byID[3].disk.unseen = true

	catchUp := s.network.censor(func(to *machine, m wire.Message) bool {
		return to.disk.id == 3 && is[wire.ToGroup](m) && !is[*wire.LogQuery](m)
	})
	letStand := s.letOnlyNode2Stand()
	s.bootAll(1, 3)
	s.sleep(2 * time.Second)
	for range 15 { // more log than is kept for node 3
		s.put(1, 0, bound)
	}
	catchUp()
	s.sleep(5 * time.Second)
	if len(s.holders(3)) != 2 || s.byID[3].disk.id != 3 {
		t.Fatal("node 3 did not skip the split unnoticed")
	}
	s.crash(s.byID[3])
	s.bootAll(3)
	s.sleep(5 * time.Second)
	letStand()
	s.sleep(3 * time.Second)
	s.expectNoFailure()
	o := s.start(2, func(*operation) []step { return []step{s.clients.workload.get(3)} })
	if s.expect(bound, s.clients.idle); o.err != nil {
		t.Error(o)
	}
	s.checkAnswers()
}

// After a power cut, every replica of the first group stays down. The others are healthy, and every node
// that runs must find them. One answer about where keys are holds one group, which stands for a store of over 256.
func TestAGroupThatCannotBeFoundKeepsNoRestartedNodeFromTheOthers(t *testing.T) {
	t.Parallel()
	s := newScript(t, 12, 12, 12)
	s.move(0, 1, 13, 25)
	s.cutAt(2)
	s.cutAt(3)
	s.expect(5*time.Second, s.settled)
	away := plan.Nodes{4, 16, 28}
	s.own(0, away...)
	s.own(2, 1, 13, 25)
	s.own(3, 1, 13, 25)
	s.put(1, 3, bound)
	s.sleep(15 * time.Second)
	for _, m := range s.machines {
		s.crash(m)
	}
	var up []plan.NodeID
	for id := plan.NodeID(1); id <= 36; id++ {
		if !slices.Contains(away, id) {
			up = append(up, id)
		}
	}
	s.tuning.knobs.MaxDescriptors = 1
	s.bootAll(up...)
	s.sleep(10 * time.Second)
	for _, id := range up {
		o := s.startGets(id, 3)
		s.expect(time.Minute, s.clients.idle)
		if o.err != nil || o.endedAt-o.sentAt > bound {
			t.Error(o)
		}
	}
}

// Node 3's disk is put back to before it had a replica, or before its first boot, and no peer can tell. Node 1 has
// restarted, and hears nothing of the group. So only node 3 can keep node 2, which lacks a write, from leading.
func TestAnOldDiskThatHasNoTraceOfAGroupElectsNobodyWhoLacksAWrite(t *testing.T) {
	t.Parallel()
	for name, booted := range map[string]bool{"before its first replica": true, "before its first boot": false} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 3)
			old := s.byID[3].disk.clone()
			if !booted {
				old.fs = vfs.NewCrashableMem()
			}
			s.ownedBy(1, 2, 3)
			s.sleep(time.Second)
			mend := s.sever(2)
			s.put(1, 0, bound)
			s.crash(s.byID[1])
			s.crash(s.byID[3])
			s.sleep(2 * time.Second)
			mend()
			s.byID[3].disk = old
			s.byID[3].disk.unseen, s.byID[3].disk.otherSyncs = true, 1000
			tell := s.network.censor(func(to *machine, m wire.Message) bool {
				about, ok := m.(wire.ToGroup)
				return ok && about.GroupID() == plan.FirstGroup && to.disk.id == 1
			})
			s.bootAll(1, 3)
			s.sleep(8 * time.Second)
			s.expectNoFailure()
			tell()
			s.sleep(3 * time.Second)
			if o := s.tryGet(2); o.err != nil {
				t.Error(o)
			}
			s.checkAnswers()
		})
	}
}

// The voters are 1, 3 and 8. While 8 is down, 2 replaces 1, which is then removed. After a power cut, 3 has an old disk and
// 2 is late. Node 3 and node 8 both remember the old voters, and hear from a node of 8's site that 1 has been removed.
func TestOneOldDiskLosesNoWriteAfterAnotherVoterWasRemoved(t *testing.T) {
	t.Parallel()
	withAndWithoutFreeLeases(t, func(t *testing.T, newScript starter) {
		s := newScript(t, 2, 5, 5)
		s.ownedBy(1, 3, 8)
		s.put(1, 0, bound)
		s.sleep(12 * time.Second)
		s.crash(s.byID[8])
		s.sleep(time.Second)
		old := s.byID[3].disk.clone()
		now := plan.Nodes{2, 3, 8}
		s.aim(keyName(0), plan.Layout{Protocol: plan.Owner, Leader: 2, Replicas: now, Voters: now, Readers: plan.Nodes{2}})
		s.sleep(5 * time.Second)
		if len(s.holders(0)) != 2 {
			t.Fatalf("the key is on %v", s.holders(0))
		}
		s.crash(s.byID[1])
		next := s.nextMembership()
		next.Members[0].Standing = membership.Removed
		p := s.byID[2].process
		p.Adopt(next)
		p.input(func() { p.host.SetMembership(next) })
		s.sleep(2 * time.Second)
		s.put(2, 0, bound)

		var stranger plan.NodeID // it has no dealings with node 3
		for _, id := range []plan.NodeID{9, 10, 11, 12} {
			known := false
			for _, peer := range s.byID[id].process.host.Status().Peers {
				known = known || peer.ID == 3 && peer.Health.Alive()
			}
			if !known {
				stranger = id
			}
		}
		if stranger == 0 {
			t.Fatal("every node exchanges heartbeats with node 3")
		}
		for _, m := range s.machines {
			s.crash(m)
		}
		s.byID[3].disk = old
		s.byID[3].disk.unseen = true
		s.bootAll(3, 8, stranger)
		s.sleep(6 * time.Second)
		s.expectNoFailure()
		s.tryGet(8)
		s.checkAnswers()
	})
}

// removeFirst has node 1 of the voters 1, 2 and 3 fail, and be removed.
func removeFirst(t *testing.T) *script {
	s := newScript(t, 1, 1, 1)
	s.ownedBy(2, 1, 3)
	s.aim(keys.System.Start, plan.Layout{
		Protocol: plan.Quorum, Leader: 2, Replicas: plan.Nodes{1, 2, 3}, Voters: plan.Nodes{1, 2, 3},
	})
	s.sleep(3 * time.Second)
	s.put(2, 0, bound)
	s.crash(s.byID[1])
	s.sleep(time.Second)
	next := s.nextMembership()
	next.Members[0].Standing = membership.Removed
	for _, m := range s.machines[1:] {
		m.process.Adopt(next)
		m.process.input(func() { m.process.host.SetMembership(next) })
	}
	return s
}

func TestNobodyWaitsForARemovedVoterOnceItsGroupHasLoggedThat(t *testing.T) {
	t.Parallel()
	s := removeFirst(t)
	s.sleep(time.Second)
	s.crash(s.byID[2])
	s.crash(s.byID[3])
	s.bootAll(2, 3)
	s.sleep(2 * time.Second)
	s.put(3, 0, bound)
}

// Node 3 restarts before the group has logged the removal, so it cannot tell that its plan is the present one.
func TestARecoveryEndsTheWaitForAVoterThatHasOnlyJustBeenRemoved(t *testing.T) {
	t.Parallel()
	s := removeFirst(t)
	s.crash(s.byID[3])
	s.sleep(time.Second)
	s.bootAll(3)
	s.sleep(5 * time.Second)
	if awaited := s.byID[3].process.host.Status().Awaited; !awaited.Has(1) {
		t.Fatalf("node 3 waits for %v", awaited)
	}
	if spans := s.recoverFrom(); len(spans) > 0 {
		t.Errorf("%+v were rebuilt", spans)
	}
	s.put(3, 0, bound)
	s.checkAnswers()
}

// The same, with no operator.
func TestAGroupServesUnaidedWhenAVoterRestartsDuringAnothersRemoval(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-removed-voter.md", `the group waits for an operator`) {
		return
	}
	s := removeFirst(t)
	s.crash(s.byID[3])
	s.sleep(time.Second)
	s.bootAll(3)
	s.sleep(30 * time.Second)
	if s.byID[3].process.host.Status().Awaited.Has(1) {
		t.Fatal("the group waits for an operator to give up the removed voter")
	}
	s.put(3, 0, bound)
}

// Node 1 runs on, and node 3 is cut off. A write that nodes 1 and 2 alone acknowledged would be lost with node 2's disk.
func TestAVoterThatIsGoneCountsForNothing(t *testing.T) {
	t.Parallel()
	s := removeFirst(t)
	s.sleep(time.Second)
	s.network.censor(func(_ *machine, m wire.Message) bool { return is[*wire.Membership](m) })
	s.bootAll(1)
	s.sleep(3 * time.Second)
	s.sever(3)
	o := s.startPuts(2, 0)
	if s.sleep(3 * time.Second); o.answered() {
		t.Errorf("%v was acknowledged", o)
	}
}

// Node 3 fails just after it has asked about its disk. Until the leader notices, it may yet make node 3 a voter.
func TestNoGroupSparesANodeThatHasOnlyJustAskedAboutItsDisk(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.ownedBy(1, 2, 3)
	s.sleep(time.Second)
	s.crash(s.byID[3])
	s.bootAll(3)
	s.expect(bound, func() error {
		if !s.byID[3].process.host.DiskTrusted() {
			return errors.New("node 3 is still checking its disk")
		}
		return nil
	})
	s.put(1, 0, bound)
	s.sleep(100 * time.Millisecond)
	s.crash(s.byID[3])
	led, _ := s.byID[1].process.host.Led(keys.Users.Start, 1)
	if g := led[0]; g.Live.Has(3) || g.Spares(3, s.members) {
		t.Errorf("the group is %+v", g)
	}
}

// As above, but the first answer to node 3's search is from node 4, which has not heard that node 3 joined the group.
func TestAStaleDirectoryLetsNoOldDiskElectOneWhoLacksAWrite(t *testing.T) {
	t.Parallel()
	s := newScript(t, 4)
	old := s.byID[3].disk.clone()
	s.tryGet(4)
	announce := s.network.censor(func(to *machine, m wire.Message) bool {
		news, ok := m.(*wire.Located)
		return ok && slices.ContainsFunc(news.Groups, func(d plan.Descriptor) bool { return d.Replicas.Has(3) })
	})
	s.ownedBy(1, 2, 3)
	s.sleep(time.Second)
	mend := s.sever(2)
	s.put(1, 0, bound)
	s.crash(s.byID[1])
	s.crash(s.byID[3])
	s.sleep(2 * time.Second)
	mend()
	s.byID[3].disk = old
	s.byID[3].disk.unseen, s.byID[3].disk.otherSyncs = true, 1000
	tell := s.network.censor(func(to *machine, m wire.Message) bool {
		about, ok := m.(wire.ToGroup)
		return ok && about.GroupID() == plan.FirstGroup && to.disk.id == 1
	})
	s.bootAll(1, 3)
	s.sleep(8 * time.Second)
	s.expectNoFailure()
	if !s.byID[3].process.host.DiskTrusted() {
		t.Fatal("node 3 has not been misled")
	}
	tell()
	announce()
	s.sleep(3 * time.Second)
	if o := s.tryGet(2); o.err != nil {
		t.Error(o)
	}
	s.checkAnswers()
}

// As above, and node 1 then sends node 3 a snapshot from before its promotion. It has been deposed unawares since.
func TestASnapshotFromBeforeItsPromotionLetsNoOldDiskElectOneWhoLacksAWrite(t *testing.T) {
	t.Parallel()
	s := newScript(t, 5)
	s.systemOn(1)
	old := s.byID[3].disk.clone()
	s.ownedBy(1, 2, 4)
	s.tryGet(5)
	announce := s.network.censor(func(to *machine, m wire.Message) bool {
		news, ok := m.(*wire.Located)
		return ok && slices.ContainsFunc(news.Groups, func(d plan.Descriptor) bool { return d.Replicas.Has(3) })
	})
	offer := s.network.censor(func(_ *machine, m wire.Message) bool {
		o, ok := m.(*wire.Offer)
		return ok && o.Leader == 1
	})
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: plan.Nodes{1, 2, 3, 4}, Voters: plan.Nodes{1, 2, 4}})
	s.sleep(time.Second)
	firstTerm := s.leaders()[keys.Users.Start].Term()
	tell1 := s.network.censor(func(to *machine, m wire.Message) bool {
		raft, ok := m.(*wire.Raft)
		_, about := m.(wire.ToGroup)
		return to.disk.id == 1 && (about && !ok || ok && raft.Term > firstTerm || is[*wire.Located](m) || is[*wire.Depose](m))
	})
	resume := s.suspend(s.byID[1])
	s.sleep(2 * time.Second)
	voters := plan.Nodes{2, 3, 4}
	s.aim(keyName(0), plan.Layout{Protocol: plan.Owner, Leader: 4, Replicas: voters, Voters: voters, Readers: plan.Nodes{4}})
	s.sleep(3 * time.Second)
	mend := s.sever(2)
	s.put(4, 0, bound)
	s.crash(s.byID[4])
	s.crash(s.byID[3])
	s.sleep(2 * time.Second)
	mend()
	s.byID[3].disk = old
	s.byID[3].disk.unseen, s.byID[3].disk.otherSyncs = true, 1000
	tell4 := s.network.censor(func(to *machine, m wire.Message) bool {
		about, ok := m.(wire.ToGroup)
		return ok && about.GroupID() == plan.FirstGroup && to.disk.id == 4
	})
	tell3 := s.network.censor(func(to *machine, m wire.Message) bool {
		raft, ok := m.(*wire.Raft)
		notice, redirects := m.(*wire.Notice)
		return to.disk.id == 3 && (ok && raft.Term > firstTerm || redirects && notice.Redirect != nil)
	})
	resume()
	s.bootAll(3, 4)
	s.sleep(8 * time.Second)
	if !s.byID[3].process.host.DiskTrusted() {
		t.Fatal("node 3 has not been misled")
	}
	offer()
	s.sleep(8 * time.Second)
	if len(s.byID[3].process.host.Replicas()) == 0 {
		t.Fatal("node 3 has not had the snapshot")
	}
	s.crash(s.byID[1])
	tell3()
	s.sleep(5 * time.Second)
	s.expectNoFailure()
	s.boot(s.byID[1], false)
	tell1()
	tell4()
	announce()
	s.sleep(3 * time.Second)
	if o := s.tryGet(2); o.err != nil {
		t.Error(o)
	}
	s.checkAnswers()
}
