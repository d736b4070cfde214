package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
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
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.crash(s.byID[3])
	first := s.overwrite(0)
	s.boot(s.byID[3], false)
	s.move(0, 3, 1, 2)
	s.expectVersion(s.startReadAt(3, 0, first))
}

func TestHistorySurvivesTheMovingOfEveryReplica(t *testing.T) {
	s := newScript(t, 2, 2, 2)
	s.move(0, 1, 3, 5)
	first := s.overwrite(0)
	s.move(0, 2, 4, 6)
	s.cutAt(1)
	s.expectVersion(s.startReadAt(4, 0, first))
}

// withholdHistory keeps replicas from fetching what their snapshots left out, as a link with no room would.
func (s *script) withholdHistory() (mend func()) {
	return s.network.censor(func(_ *machine, m wire.Message) bool {
		if page, ok := m.(*wire.HistoryPage); ok {
			page.Data = nil
		}
		return false
	})
}

// withShortHistory returns a cluster that is led by node 3, which lacks the revision that is also returned. No replica
// can fetch what it lacks.
func withShortHistory(t *testing.T) (*script, kv.Revision) {
	s := newScript(t, 1, 1, 1)
	s.withholdHistory()
	return s, s.shortenHistory()
}

// shortenHistory has node 3 lead, once it has been caught up without the revision that is returned.
func (s *script) shortenHistory() kv.Revision {
	s.quorum(1, 2, 3)
	s.crash(s.byID[3])
	first := s.overwrite(0)
	outrun, lacked := false, false
	s.network.censor(func(to *machine, m wire.Message) bool {
		lacked = lacked || to.disk.id == 3 && s.gcThresholdOf(3) > first
		if chunk, ok := m.(*wire.Chunk); ok && chunk.Seq == 1 && !outrun {
			outrun = true
			for range 12 { // more log than is kept behind a snapshot
				s.write(1, 1, 200<<10)
			}
		}
		return false
	})
	s.boot(s.byID[3], false)
	s.move(0, 3, 1, 2)
	if !lacked {
		s.t.Fatal("node 3 was sent all the history, although its first snapshot was of no use")
	}
	return first
}

func TestALeaderWithShortHistoryAsksTheOtherReplicas(t *testing.T) {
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
	s, first := withShortHistory(t)
	s.rebuildOverThinLink()
	if s.gcThresholdOf(2) <= first {
		t.Fatal("node 2 still has the history")
	}
	s.crash(s.byID[1])
	read := s.startReadAt(3, 0, first)
	s.sleep(1500 * time.Millisecond)
	s.boot(s.byID[1], false)
	s.expectVersion(read)
}

func TestASmallDeleteOfLargeValuesIsCollectedInTime(t *testing.T) {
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
	s, first := withShortHistory(t)
	s.quorum(1, 2, 3)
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

// Only node 1 has the history, and it is a second behind on a merge. So no one replica of its holds all the keys that node 3
// asks it for.
func TestARetainedRevisionIsNotCalledCompactedDuringAMerge(t *testing.T) {
	s, first := withShortHistory(t)
	s.rebuildOverThinLink()
	s.tuning.knobs.AssumeThin = 1 << 2
	s.quorum(3, 1, 2)
	s.cutAt(2)
	s.expect(5*time.Second, s.settled)
	all := plan.Nodes{1, 2, 3} // only a leader that has the history will begin the merge
	s.aim(keyName(2), plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: all, Voters: all})
	s.sleep(time.Millisecond)
	s.expect(5*time.Second, s.inPlace)
	s.sleep(200 * time.Millisecond)

	s.after(time.Second, s.network.censor(func(to *machine, m wire.Message) bool {
		r, ok := m.(*wire.Raft)
		return ok && to.disk.id == 1 && r.Group == plan.FirstGroup
	}))
	merged, p := errors.New("the merge has not ended"), s.byID[3].process
	p.input(func() { p.host.Merge(keyName(2), func(err error) { merged = err }) })
	var reads []*operation
	for range 100 {
		o := s.clients.workload.blank()
		o.then, o.at = []step{{kind: kv.OpRange, from: 0, to: 4, ranged: true}}, first
		s.clients.send(p, o, func() {})
		reads = append(reads, o)
		s.sleep(5 * time.Millisecond)
	}
	s.expect(bound, func() error { return merged })
	for _, o := range reads {
		s.expectVersion(o)
	}
}

// withOneKeeper returns a cluster in which node 1 alone has a revision, since the others were caught up without it.
func withOneKeeper(t *testing.T) (*script, kv.Revision) {
	s, first := withShortHistory(t)
	s.rebuildOverThinLink()
	s.sleep(2 * time.Second)
	return s, first
}

// rebuildOverThinLink gives nodes 2 and 3 new replicas, which are sent no history, and has node 3 lead. Only a group
// that is to have one voter gives up its second copy.
func (s *script) rebuildOverThinLink() {
	s.move(0, 1)
	s.addWithoutHistory(plan.Nodes{1}, 2, 3)
	s.move(0, 3, 1, 2)
}

func TestTheLastReplicaWithARetainedRevisionStays(t *testing.T) {
	for _, leader := range []plan.NodeID{1, 2, 3} {
		for _, until := range []string{"it expires", "it is compacted", "its node is lost"} {
			t.Run(fmt.Sprintf("led by %d, until %s", leader, until), func(t *testing.T) {
				s, first := withOneKeeper(t)
				s.quorum(append(plan.Nodes{leader}, plan.Nodes{1, 2, 3}.Without(leader)...)...)
				s.network.links[0][2].delay = 150 * time.Millisecond // node 3 hears from it last, when it takes over
				rest := plan.Nodes{2, 3}
				for _, next := range rest {
					s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: next, Replicas: rest, Voters: rest})
					s.sleep(time.Second)
				}
				s.expectVersion(s.startReadAt(3, 0, first))
				s.put(3, 1, bound)
				b := s.leaders()[keys.Users.Start].Blocker()
				if !b.Equal(plan.Blocker{Kind: plan.History, Nodes: plan.Nodes{1}}) {
					t.Errorf("the leader waits for %+v", b)
				}

				switch p := s.byID[3].process; until {
				case "it expires":
					s.sleep(retention)
				case "it is compacted":
					s.clients.compacted = s.clients.workload.modified[1]
					p.input(func() { p.host.Compact(s.clients.compacted, func(kv.Revision, error) {}) })
				default:
					s.loseNode1()
				}
				s.expect(bound, func() error {
					if r := s.leaders()[keys.Users.Start]; r == nil || r.State().Plan.Replicas.Has(1) {
						return errors.New("node 1 still has a replica")
					}
					return nil
				})
			})
		}
	}
}

// loseNode1 destroys its disk, and removes it from the cluster.
func (s *script) loseNode1() {
	s.crash(s.byID[1])
	s.enrol(s.byID[1])
	for _, id := range (plan.Nodes{2, 3}) {
		p := s.byID[id].process
		p.input(func() { p.host.SetMembership(s.members) })
	}
}

func TestTheLastReplicaWithARetainedRevisionStaysWhileItIsDown(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	mend := s.withholdHistory()
	first := s.shortenHistory()
	s.rebuildOverThinLink()
	s.crash(s.byID[1])
	mend()
	rest := plan.Nodes{2, 3}
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 3, Replicas: rest, Voters: rest})
	s.sleep(time.Second)
	for range 3 { // more log than is kept for it
		s.write(3, 1, 200<<10)
		s.expect(bound, s.clients.idle)
	}
	read := s.startReadAt(3, 0, first)
	s.sleep(time.Second)
	s.boot(s.byID[1], false)
	s.expectVersion(read)
	s.expect(2*bound, s.inPlace)
	s.expectVersion(s.startReadAt(3, 0, first))
}

// The same replica is lost with its node, but nothing has kept the others from fetching the history.
func TestARetainedRevisionOutlivesTheOnlyReplicaThatHasIt(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	first := s.shortenHistory()
	s.rebuildOverThinLink()
	s.sleep(2 * time.Second)
	s.crash(s.byID[1])
	s.expectToOutliveNode1(first)
}

// Its disk is destroyed before it could send any.
func TestARetainedRevisionOutlivesAReplicaThatCouldNotSendIt(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-history-on-one-replica.md", "has been compacted") {
		return
	}
	s, first := withOneKeeper(t)
	s.loseNode1()
	s.expectToOutliveNode1(first)
}

func (s *script) expectToOutliveNode1(first kv.Revision) {
	s.t.Helper()
	rest := plan.Nodes{2, 3}
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 3, Replicas: rest, Voters: rest})
	s.sleep(2 * time.Second)
	s.expectVersion(s.startReadAt(3, 0, first))
}
