package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// withOneKeeperOfFive returns a cluster that is led by node 3, in which node 1 alone has the revision that is returned.
func withOneKeeperOfFive(t *testing.T) (*script, kv.Revision) {
	s := newScript(t, 1, 1, 1, 1, 1)
	s.withholdHistory()
	s.move(0, 1)
	first := s.overwrite(0)
	s.retainAll()
	s.addWithoutHistory(plan.Nodes{1}, 2, 3, 4, 5)
	s.quorum(3, 1, 2, 4, 5)
	return s, first
}

// startSplit has a node ask for a split, and does not wait. It returns the obstacle that the split has not ended.
func (s *script) startSplit(through plan.NodeID, key int) func() error {
	split, p := errors.New("the split has not ended"), s.byID[through].process
	p.input(func() { p.host.Split(keyName(key), func(err error) { split = err }) })
	return func() error { return split }
}

// outrunLog writes more log than is kept for a replica that is behind.
func (s *script) outrunLog(through plan.NodeID, key int) {
	s.t.Helper()
	for range 6 {
		s.write(through, key, 1<<20)
		s.expect(bound, s.clients.idle)
	}
}

// The group is to have three voters and a learner. With node 1 as a fifth replica, evicting a reader would take three.
func TestTheLastReplicaWithARetainedRevisionStaysWhileItIsDownBesideALearner(t *testing.T) {
	t.Parallel()
	s, first := withOneKeeperOfFive(t)
	s.crash(s.byID[1])
	s.sleep(time.Second)
	voters := plan.Nodes{2, 3, 4}
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 3, Replicas: voters.With(5), Voters: voters})
	s.sleep(2 * time.Second)
	s.boot(s.byID[1], false)
	s.sleep(time.Second)
	s.expectVersion(s.startReadAt(3, 0, first))
}

// This is TestOfTwoReplicasThatAreDownTheOneWithTheHistoryStays, but the leader has heard from neither in its term.
func TestOfTwoReplicasThatAreDownTheOneWithTheHistoryStaysUnderANewLeader(t *testing.T) {
	t.Parallel()
	s, first := withOneKeeperOfFive(t)
	s.crash(s.byID[1])
	s.crash(s.byID[2])
	s.sleep(time.Second)
	s.aimAtQuorum(4, 1, 2, 3, 5)
	s.sleep(2 * time.Second)
	s.aimAtQuorum(4, 3, 5)
	s.sleep(2 * time.Second)
	s.bootAll(1, 2)
	s.sleep(time.Second)
	s.expectVersion(s.startReadAt(4, 0, first))
}

// With nodes 1 and 2 kept, the two that are left after one more failure could not evict a reader.
func TestReplicasThatStayWhileTheyAreDownLetNoFailureStopWrites(t *testing.T) {
	t.Parallel()
	for _, fails := range []plan.NodeID{4, 5} {
		t.Run(fmt.Sprint("node ", fails), func(t *testing.T) {
			s, first := withOneKeeperOfFive(t)
			s.crash(s.byID[1])
			s.crash(s.byID[2])
			s.sleep(time.Second)
			s.aimAtQuorum(4, 1, 2, 3, 5)
			s.sleep(2 * time.Second)
			rest := plan.Nodes{3, 4, 5}
			s.aim(keyName(0), plan.Layout{Protocol: plan.Rowaa, Leader: 4, Replicas: rest, Voters: rest, Readers: rest})
			s.sleep(2 * time.Second)
			if b := s.leaders()[keys.Users.Start].Blocker(); !b.Equal(plan.Blocker{Kind: plan.History, Nodes: plan.Nodes{1, 2}}) {
				t.Errorf("the leader waits for %+v", b)
			}
			s.crash(s.byID[fails])
			s.put(3, 1, bound)
			s.bootAll(1, 2, fails)
			s.sleep(time.Second)
			s.expectVersion(s.startReadAt(3, 0, first))
			s.expect(5*bound, func() error {
				if p := s.plan(); !slices.Equal(p.ReaderNodes(), rest) {
					return fmt.Errorf("the readers are not back: %+v", p)
				}
				return nil
			})
			s.tell(func(next *membership.View) { next.GCPins = nil })
			s.expect(retention+bound, s.inPlace)
		})
	}
}

// This is TestASplitWaitsForTheSecondReplicaWithARetainedRevision, but node 2 is up, and needs a snapshot only later.
func TestASplitWaitsForASecondReplicaWithARetainedRevisionThatLags(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.withholdHistory()
	s.move(0, 1, 2)
	first := s.overwrite(2)
	s.retainAll()
	s.addWithoutHistory(plan.Nodes{1, 2}, 3)
	s.quorum(3, 1, 2)
	mend := s.network.censor(func(to *machine, m wire.Message) bool { return to.disk.id == 2 && is[*wire.Raft](m) })
	s.put(3, 0, bound)
	s.sleep(1500 * time.Millisecond)
	split := s.startSplit(3, 2)
	s.sleep(200 * time.Millisecond)
	s.outrunLog(3, 0)
	s.tuning.knobs.AssumeThin = 1 << 2
	mend()
	s.expect(2*bound, split)
	s.sleep(2 * time.Second)
	s.loseNode1()
	s.sleep(2 * time.Second)
	s.expectVersion(s.startReadAt(3, 2, first))
}

// This is TestASplitWaitsForTheLastReplicaWithARetainedRevision, but the leader has yet to notice that node 1 is down.
func TestTheLastReplicaWithARetainedRevisionKeepsItIfItCrashesAsTheGroupSplits(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	mend := s.withholdHistory()
	s.move(0, 1)
	first := s.overwrite(2)
	s.retainAll()
	s.addWithoutHistory(plan.Nodes{1}, 2, 3)
	s.quorum(3, 1, 2)
	s.crash(s.byID[1])
	mend()
	split := s.startSplit(3, 2)
	s.sleep(200 * time.Millisecond)
	s.outrunLog(3, 0)
	s.boot(s.byID[1], false)
	s.expect(2*bound, split)
	s.sleep(2 * time.Second)
	s.expectVersion(s.startReadAt(3, 2, first))
}

// Node 1 comes back to a snapshot, and has room for that but not for writing its own history again beside it.
func TestTheLastReplicaWithARetainedRevisionKeepsItUnderASnapshotWithLittleRoom(t *testing.T) {
	t.Parallel()
	returnWithLittleRoom(t, 0)
}

func TestHistoryIsFetchedFromAReplicaWhoseSnapshotWaitsForThat(t *testing.T) {
	t.Parallel()
	returnWithLittleRoom(t, 3)
}

func returnWithLittleRoom(t *testing.T, fetchedFirstBy plan.NodeID) {
	s := newScript(t, 1, 1, 1)
	mend := s.withholdHistory()
	s.move(0, 1)
	first := s.overwrite(0)
	s.retainAll()
	s.addWithoutHistory(plan.Nodes{1}, 2, 3)
	s.quorum(3, 1, 2)
	s.byID[1].process.flushStore()
	s.crash(s.byID[1])
	s.outrunLog(3, 1)
	send := s.withholdSnapshots(1)
	s.boot(s.byID[1], false)
	s.setFree(1, 28<<20) // of which a snapshot may take half
	s.sleep(time.Second)
	send()
	s.sleep(3 * time.Second)
	if fetchedFirstBy != 0 {
		mend()
		s.expect(2*bound, s.fetched(fetchedFirstBy, first))
	}
	s.setFree(1, roomy)
	mend()
	s.expect(2*bound, s.caughtUp(1))
	s.expectVersion(s.startReadAt(3, 0, first))
}

// Node 1 sees the step, but restarts before the others are back. No node is down for more than 3 s.
func TestTheLastReplicaWithARetainedRevisionStaysThroughAStepThatNoRunningNodeSaw(t *testing.T) {
	t.Parallel()
	s, first, _ := withKeeperLeaving(t)
	for _, id := range (plan.Nodes{2, 3}) {
		s.byID[id].process.flushStore()
		s.crash(s.byID[id])
	}
	s.stepAllClocks(time.Hour)
	s.sleep(time.Second)
	s.byID[1].process.flushStore()
	s.crash(s.byID[1])
	s.bootAll(1, 2, 3)
	s.sleep(2 * time.Second)
	s.expectVersion(s.startReadAt(3, 0, first))
}

// Node 1 alone has the history of the left half, and node 2 that of the right. Node 2's replica of the left half seems to
// lack none, but only because it is far behind. It is sent a snapshot without history once the merge has begun.
func TestAMergeLosesNoHistoryToASnapshotThatComesAfterItsFreeze(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1)
	mend := s.withholdHistory()
	s.move(0, 1, 2)
	s.cutAt(2)
	s.expect(5*time.Second, s.settled)
	s.retainAll()
	both := plan.Nodes{1, 2}
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: both, Voters: plan.Nodes{1}})
	s.move(2, 2)
	send := s.network.censor(func(to *machine, m wire.Message) bool {
		r, ok := m.(*wire.Raft)
		return to.disk.id == 2 && (ok && r.Group == plan.FirstGroup || is[*wire.Offer](m))
	})
	first := map[int]kv.Revision{}
	for _, key := range []int{0, 2} {
		s.put(1, key, bound)
		first[key] = s.clients.workload.modified[key]
		s.outrunLog(1, key)
	}
	s.sleep(2 * time.Second)
	s.tuning.knobs.AssumeThin = 1<<1 | 1<<2
	s.aim(keyName(2), plan.Layout{Protocol: plan.Quorum, Leader: 2, Replicas: both, Voters: plan.Nodes{2}})
	s.sleep(3 * time.Second)
	if s.fetched(1, first[2])() == nil {
		t.Fatal("node 1 was sent all the history")
	}
	merged, p := errors.New("the merge has not ended"), s.byID[1].process
	p.input(func() { p.host.Merge(keyName(2), func(err error) { merged = err }) })
	s.sleep(300 * time.Millisecond)
	send()
	s.sleep(3 * time.Second)
	s.tuning.knobs.AssumeThin = 0
	mend()
	s.expect(5*time.Second, func() error { return merged })
	for key := range 2 {
		s.expectVersion(s.startReadAt(1, 2*key, first[2*key]))
	}
}

// Node 2 has the history of both halves, and no other has that of the right. Its replica of the left half stops hearing
// from the leader just as the merge is asked for, and later needs a snapshot.
func TestTheOnlyNodeWithTheHistoryOfBothHalvesKeepsItIfItFallsBehindAsTheyMerge(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	mend := s.withholdHistory()
	s.move(0, 2)
	s.cutAt(2)
	s.expect(5*time.Second, s.settled)
	first := s.overwrite(2)
	s.retainAll()
	s.tuning.knobs.AssumeThin = 1<<1 | 1<<3
	s.move(0, 2, 1, 3)
	s.move(2, 2, 1, 3)
	s.tuning.knobs.AssumeThin = 0
	s.quorum(1, 2, 3)
	if s.fetched(1, first)() == nil {
		t.Fatal("node 1 was sent all the history")
	}
	send := s.network.censor(func(to *machine, m wire.Message) bool {
		r, ok := m.(*wire.Raft)
		return to.disk.id == 2 && (ok && r.Group == plan.FirstGroup || is[*wire.Offer](m))
	})
	merged, p := errors.New("the merge has not ended"), s.byID[1].process
	p.input(func() { p.host.Merge(keyName(2), func(err error) { merged = err }) })
	s.sleep(time.Second)
	s.outrunLog(1, 1)
	send()
	s.sleep(3 * time.Second)
	mend()
	s.expect(5*time.Second, func() error { return merged })
	s.expectVersion(s.startReadAt(1, 2, first))
}

// As above, but the left half has logged nothing since before the revision, and node 2 misses only the merge itself.
func TestTheOnlyNodeWithTheHistoryOfBothHalvesKeepsItIfItMissesAMergeIntoAnIdleGroup(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"it falls behind", "it crashes"} {
		t.Run(fault, func(t *testing.T) {
			s := newScript(t, 1, 1, 1)
			mend := s.withholdHistory()
			s.move(0, 2)
			s.cutAt(2)
			s.expect(5*time.Second, s.settled)
			s.quorum(1, 2, 3)
			first := s.overwrite(2)
			s.retainAll()
			s.tuning.knobs.AssumeThin = 1<<1 | 1<<3
			s.move(2, 2, 1, 3)
			s.tuning.knobs.AssumeThin = 0
			if s.fetched(1, first)() == nil {
				t.Fatal("node 1 was sent all the history")
			}
			s.byID[2].process.flushStore()
			s.sleep(time.Second)
			offered := false
			send := s.network.censor(func(to *machine, m wire.Message) bool {
				if request, ok := m.(*wire.Request); ok {
					offer, ok := request.Body.(*wire.Absorb)
					offered = offered || ok && offer.FrozenAt.Index != 0
				}
				r, ok := m.(*wire.Raft)
				return offered && to.disk.id == 2 && (ok && r.Group == plan.FirstGroup || is[*wire.Offer](m))
			})
			p := s.byID[1].process
			p.input(func() { p.host.Merge(keyName(2), func(error) {}) })
			for end := s.now + 2*bound; !offered && s.now < end; {
				s.sleep(100 * time.Microsecond)
			}
			if fault == "it crashes" {
				s.crash(s.byID[2])
			}
			if s.sleep(time.Second); s.leaders()[keys.Users.Start].State().Span != keys.Users {
				t.Fatal("the groups have not merged")
			}
			s.outrunLog(1, 1)
			if send(); fault == "it crashes" {
				s.boot(s.byID[2], false)
			}
			s.expect(2*bound, s.caughtUp(2))
			s.expectVersion(s.startReadAt(1, 2, first))
			mend()
			s.expect(2*bound, s.fetched(1, first))
			s.expectVersion(s.startReadAt(1, 2, first))
		})
	}
}

// No node that runs afterwards has seen the step, and none is down for more than 3 s. They cannot tell that from an hour's
// outage, after which the revision would have expired.
func TestTheLastReplicaWithARetainedRevisionStaysThroughAStepThatNoNodeSaw(t *testing.T) {
	t.Parallel()
	for _, then := range []string{"it is read", "they restart again", "it expires"} {
		t.Run(then, func(t *testing.T) {
			s, first, _ := withKeeperLeaving(t)
			s.stepAllClocksBehind(1, 2, 3)
			if then == "they restart again" {
				s.crash(s.byID[2])
				s.crash(s.byID[3])
				s.bootAll(2, 3)
			}
			s.sleep(2 * time.Second)
			s.expectVersion(s.startReadAt(3, 0, first))
			if then == "it expires" {
				s.expect(retention, s.inPlace)
			}
		})
	}
}

// Node 1 alone sees the step, and is down by the time that the others are back.
func TestTheLastReplicaWithARetainedRevisionStaysWhileItIsDownAfterAStepThatOnlyItSaw(t *testing.T) {
	t.Parallel()
	s, first, _ := withKeeperLeaving(t)
	for _, id := range (plan.Nodes{2, 3}) {
		s.byID[id].process.flushStore()
		s.crash(s.byID[id])
	}
	s.stepAllClocks(time.Hour)
	s.sleep(500 * time.Millisecond)
	s.byID[1].process.flushStore()
	s.crash(s.byID[1])
	s.bootAll(2, 3)
	s.sleep(2 * time.Second)
	read := s.startReadAt(3, 0, first)
	s.sleep(500 * time.Millisecond)
	s.boot(s.byID[1], false)
	s.expectVersion(read)
}

// Its peers have been running all the while, so node 3 need not take its outage for a step.
func TestANodeThatWasLongDownWaitsForNoHistoryThatHasExpired(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.withholdHistory()
	s.quorum(1, 2, 3)
	s.crash(s.byID[3])
	first := s.overwrite(0)
	s.sleep(2 * retention)
	s.boot(s.byID[3], false)
	s.quorum(3, 1, 2)
	s.crash(s.byID[1])
	s.sleep(time.Second)
	read := s.startReadAt(3, 0, first)
	if s.expect(bound, s.clients.idle); !errors.Is(read.err, kv.ErrCompacted) {
		t.Error(read)
	}
}

// withWritesHeldForHistory returns a cluster in which node 2 is down. Node 1 has the last copy of the revision that is
// returned, and no room to keep it under the snapshot that it needs.
func withWritesHeldForHistory(t *testing.T) (*script, kv.Revision) {
	s := newScript(t, 1, 1, 1)
	s.withholdHistory()
	s.move(0, 1)
	first := s.overwrite(0)
	s.retainAll()
	s.addWithoutHistory(plan.Nodes{1}, 2, 3)
	s.quorum(3, 1, 2)
	s.byID[1].process.flushStore()
	s.crash(s.byID[1])
	s.outrunLog(3, 1)
	send := s.withholdSnapshots(1)
	s.boot(s.byID[1], false)
	s.setFree(1, 28<<20)
	s.sleep(time.Second)
	send()
	s.sleep(time.Second)
	s.crash(s.byID[2])
	s.sleep(time.Second)
	return s, first
}

func TestWritesGoOnWhileAVoterIsDownAndAnotherHasNoRoomToKeepItsHistory(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-history-on-one-replica.md", `there is no answer to op .*\[put b\]`) {
		return
	}
	s, first := withWritesHeldForHistory(t)
	s.put(3, 1, 2*bound)
	s.expectVersion(s.startReadAt(3, 0, first))
}

func TestAGroupWhoseWritesWaitForRoomToKeepHistorySaysSo(t *testing.T) {
	t.Parallel()
	s, first := withWritesHeldForHistory(t)
	s.write(3, 1, 1)
	s.sleep(2 * time.Second)
	var waits plan.Blocker
	p := s.byID[3].process
	p.input(func() { p.host.Inspect(keyName(1), func(g wire.GroupStatus, _ error) { waits = g.Blocker }) })
	if s.sleep(100 * time.Millisecond); !waits.Equal(plan.Blocker{Kind: plan.History, Nodes: plan.Nodes{1}}) {
		t.Errorf("the group waits for %+v", waits)
	}
	s.setFree(1, roomy)
	s.expect(2*bound, s.caughtUp(1))
	s.expect(2*bound, s.clients.idle)
	s.put(3, 1, bound)
	s.expectVersion(s.startReadAt(3, 0, first))
}

// Nodes 1 and 2 ran through node 3's outage and collected, but have just restarted. Node 3 must not wait for what is gone.
func TestAMergeAfterAStaggeredOutageWaitsForNoHistoryThatHasBeenCollected(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.cutAt(2)
	s.expect(5*time.Second, s.settled)
	s.crash(s.byID[3])
	for range 3 {
		s.outrunLog(1, 0)
		s.outrunLog(1, 2)
		s.sleep(retention / 2)
	}
	for _, id := range (plan.Nodes{1, 2}) {
		s.byID[id].process.flushStore()
		s.crash(s.byID[id])
	}
	s.bootAll(1, 2, 3)
	s.sleep(2 * time.Second)
	all := plan.Nodes{1, 2, 3}
	for _, key := range []int{0, 2} {
		s.aim(keyName(key), plan.Layout{Protocol: plan.Quorum, Leader: 3, Replicas: all, Voters: all})
	}
	s.expect(bound, s.inPlace)
	merged, p := errors.New("the merge has not ended"), s.byID[3].process
	p.input(func() { p.host.Merge(keyName(2), func(err error) { merged = err }) })
	s.expect(bound, func() error { return merged })
}
