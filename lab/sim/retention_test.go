package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// overwrite gives a key far more history than data, all of it older than any transaction under way.
// It returns the first of its revisions.
func (s *script) overwrite(key int) kv.Revision {
	s.put(1, key, bound)
	first := s.clients.workload.modified[key]
	for range 10 {
		s.write(1, key, 1<<20)
		s.expect(bound, s.clients.idle)
	}
	s.sleep(5 * time.Second)
	return first
}

// startReadAt sends a read of a key at a revision, and does not wait.
func (s *script) startReadAt(through plan.NodeID, key int, at kv.Revision) *operation {
	o := s.clients.workload.blank()
	o.then, o.at = []step{s.clients.workload.get(key)}, at
	s.clients.send(s.byID[through].process, o, func() {})
	return o
}

func (s *script) expectVersion(o *operation) {
	s.t.Helper()
	s.expect(2*bound, s.clients.idle)
	if o.err != nil || len(o.result.Ops[0].Records) != 1 || o.result.Ops[0].Records[0].Modified != o.at {
		s.t.Fatal(o)
	}
}

func (s *script) gcThresholdOf(id plan.NodeID) (gcThreshold kv.Revision) {
	for _, r := range s.byID[id].process.host.Replicas() {
		gcThreshold = max(gcThreshold, r.State().GCThreshold)
	}
	return gcThreshold
}

func TestAReplicaRebuiltBySnapshotLeadsWithTheHistory(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.crash(s.byID[3])
	first := s.overwrite(0)
	s.boot(s.byID[3], false)
	s.move(0, 3, 1, 2)
	s.expectVersion(s.startReadAt(3, 0, first))
}

func TestHistorySurvivesTheMovingOfEveryReplica(t *testing.T) {
	t.Parallel()
	s := newScript(t, 2, 2, 2)
	s.move(0, 1, 3, 5)
	first := s.overwrite(0)
	s.move(0, 2, 4, 6)
	s.cutAt(1)
	s.expectVersion(s.startReadAt(4, 0, first))
}

// withShortHistory returns a cluster in which node 3 is a learner that lacks the revision that is also returned.
func withShortHistory(t *testing.T) (*script, kv.Revision) {
	s := newScript(t, 1, 1, 1)
	s.aimAt(0, plan.Nodes{1, 2}, 3)
	s.sleep(time.Second)
	first := s.outrunNode3()
	if s.expect(5*time.Second, s.caughtUp(3)); s.gcThresholdOf(3) <= first {
		s.t.Fatal("node 3 was sent all the history, although its first snapshot was of no use")
	}
	return s, first
}

// outrunNode3 has node 3 miss the revision that is returned, and come back to a snapshot that writes will outrun.
func (s *script) outrunNode3() kv.Revision {
	s.crash(s.byID[3])
	first := s.overwrite(0)
	outrun := false
	s.network.censor(func(_ *machine, m wire.Message) bool {
		if chunk, ok := m.(*wire.Chunk); ok && chunk.Seq == 1 && !outrun {
			outrun = true
			for range 12 { // more log than is kept behind a snapshot
				s.write(1, 1, 200<<10)
			}
		}
		return false
	})
	s.boot(s.byID[3], false)
	return first
}

func TestALearnerWithShortHistoryAsksTheOtherReplicas(t *testing.T) {
	t.Parallel()
	s, first := withShortHistory(t)
	s.expectVersion(s.startReadAt(3, 0, first))

	s.sleep(time.Minute)
	expired := s.startReadAt(3, 0, first)
	s.expect(bound, s.clients.idle)
	if !errors.Is(expired.err, kv.ErrCompacted) {
		t.Errorf("long after the retention: %v", expired)
	}
}

func TestARetainedRevisionWaitsForTheReplicaThatHasIt(t *testing.T) {
	t.Parallel()
	s, first := withShortHistory(t)
	s.crash(s.byID[1])
	s.network.censor(func(to *machine, m wire.Message) bool { return to.disk.id == 2 && is[*wire.Request](m) })
	read := s.startReadAt(3, 0, first)
	s.sleep(1500 * time.Millisecond)
	s.boot(s.byID[1], false)
	s.expectVersion(read)
}

func TestASmallDeleteOfLargeValuesIsCollectedInTime(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1)
	s.write(1, 0, 1<<20)
	s.sleep(25 * time.Second) // so that the put has been garbage collected already
	o := s.clients.workload.blank()
	o.then = []step{{kind: kv.OpDelete, to: 1}}
	s.clients.send(s.byID[1].process, o, func() {})
	s.sleep(45 * time.Second)
	if o.err != nil || s.gcThresholdOf(1) < o.result.Revision {
		t.Errorf("nearly three retentions after %v, the GC threshold is %d", o, s.gcThresholdOf(1))
	}
}

// Node 3 lacks the history, and is a second behind on a split. The others have the history, but no one replica of theirs
// holds all the keys that it asks them for.
func TestARetainedRevisionIsNotCalledCompactedDuringASplit(t *testing.T) {
	t.Parallel()
	s, first := withShortHistory(t)
	s.expectVersion(s.startReadAt(3, 0, first))

	mend := s.network.censor(func(to *machine, m wire.Message) bool {
		return to.disk.id == 3 && (is[*wire.Raft](m) || is[*wire.Located](m))
	})
	s.after(time.Second, mend)
	s.cutAt(2)
	s.sleep(100 * time.Millisecond)
	o := s.clients.workload.blank()
	o.then, o.at = []step{{kind: kv.OpRange, from: 0, to: 4, ranged: true}}, first
	s.clients.send(s.byID[3].process, o, func() {})
	s.expectVersion(o)
}

// Only the voters have the history, and the only one that gets node 3's reads is a second behind on a merge. So no one
// replica of its holds all the keys that it is asked for.
func TestARetainedRevisionIsNotCalledCompactedDuringAMerge(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1)
	s.quorum(2, 1, 4)
	first := s.overwrite(0)
	s.addLeanLearners(0, plan.Nodes{2, 1, 4}, 3)
	s.cutAt(2)
	s.expect(5*time.Second, s.settled)

	s.after(time.Second, s.network.censor(func(to *machine, m wire.Message) bool {
		if request, ok := m.(*wire.Request); ok {
			_, reads := request.Body.(*wire.Read)
			return reads && (to.disk.id == 2 || to.disk.id == 4)
		}
		r, ok := m.(*wire.Raft)
		return ok && to.disk.id == 1 && r.Group == plan.FirstGroup
	}))
	merged, p := s.startMergeAt(3, 2), s.byID[3].process
	var reads []*operation
	for range 100 {
		o := s.clients.workload.blank()
		o.then, o.at = []step{{kind: kv.OpRange, from: 0, to: 4, ranged: true}}, first
		s.clients.send(p, o, func() {})
		reads = append(reads, o)
		s.sleep(5 * time.Millisecond)
	}
	s.expect(bound, merged)
	for _, o := range reads {
		s.expectVersion(o)
	}
}

// Node 3 is outrun, and then it and node 2 get new replicas over thin links. Node 1's disk is destroyed as soon as they vote.
func TestARetainedRevisionOutlivesAReplicaThatCouldNotSendIt(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	first := s.outrunNode3()
	s.move(0, 3, 1, 2)
	s.move(0, 1)
	s.addThinVoters(plan.Nodes{1}, 2, 3)
	s.move(0, 3, 1, 2)
	s.destroyNode(1)
	s.aimAtQuorum(3, 2)
	s.sleep(2 * time.Second)
	s.expectVersion(s.startReadAt(3, 0, first))
}
