package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// withKeeperLeaving returns a cluster in which node 1 stays only for the revision that is returned, until mend lets the
// others fetch that.
func withKeeperLeaving(t *testing.T) (s *script, first kv.Revision, mend func()) {
	s = newScript(t, 1, 1, 1)
	mend = s.withholdHistory()
	first = s.shortenHistory()
	s.rebuildOverThinLink()
	rest := plan.Nodes{2, 3}
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 3, Replicas: rest, Voters: rest})
	s.sleep(time.Second)
	return s, first, mend
}

// Node 3 is killed as it gives up node 1, whose history it has just fetched as the second copy. No disk is lost.
func TestFetchedHistoryIsDurableBeforeItsSourceIsGivenUp(t *testing.T) {
	t.Parallel()
	killAsSourceIsGivenUp(t, false)
}

// The leader has cause to look for a step while its store is still flushing.
func TestFetchedHistoryIsNoCopyUntilItIsFlushed(t *testing.T) {
	t.Parallel()
	killAsSourceIsGivenUp(t, true)
}

func killAsSourceIsGivenUp(t *testing.T, steer bool) {
	s := newScript(t, 1, 1, 1)
	mend := s.withholdHistory()
	first := s.shortenHistory()
	s.retainAll() // before any fetch begins, or a second would follow it, and wait for its flush
	s.rebuildOverThinLink()
	s.aimAtQuorum(3, 2)
	s.sleep(time.Second)
	release := s.network.censor(func(to *machine, m wire.Message) bool { return to.disk.id == 3 && is[*wire.HistoryPage](m) })
	mend()
	s.expect(bound, s.fetched(2, first))
	s.sleep(1500 * time.Millisecond)
	s.byID[3].capped = 20 * time.Millisecond // which a flush then takes
	release()
	for end := s.now + 2*bound; s.leaders()[keys.Users.Start].Newest().Replicas.Has(1); s.sleep(100 * time.Microsecond) {
		if s.now > end {
			t.Fatal("node 1 still has a replica")
		}
		if steer && s.fetched(3, first)() == nil {
			steer = false
			s.aimAtQuorum(3, 2)
		}
	}
	s.sleep(time.Millisecond)
	s.crash(s.byID[3])
	s.withholdHistory()
	s.sleep(time.Second)
	s.boot(s.byID[3], false)
	s.expect(2*bound, s.inPlace)
	s.sleep(500 * time.Millisecond)
	s.expect(time.Millisecond, s.fetched(3, first))
	s.expectVersion(s.startReadAt(3, 0, first))
}

func TestTheLastReplicaWithARetainedRevisionStaysThroughASplitThatItMissed(t *testing.T) {
	t.Parallel()
	s, first, mend := withKeeperLeaving(t)
	s.crash(s.byID[1])
	mend()
	p := s.byID[3].process
	p.input(func() { p.host.Split(keyName(0), func(error) {}) })
	s.sleep(time.Second)
	if s.leaders()[keyName(0)] == nil {
		t.Fatal("no split", s.leaders())
	}
	s.boot(s.byID[1], false)
	s.sleep(2 * time.Second)
	s.expectVersion(s.startReadAt(3, 0, first))
}

func TestTheLastReplicaWithARetainedRevisionStaysThroughASnapshot(t *testing.T) {
	t.Parallel()
	s, first, mend := withKeeperLeaving(t)
	s.crash(s.byID[1])
	mend()
	s.tuning.knobs.AssumeThin = 1 << 1
	for range 6 {
		s.write(3, 1, 1<<20)
		s.expect(bound, s.clients.idle)
	}
	outrun := false
	s.network.censor(func(to *machine, m wire.Message) bool {
		if _, ok := m.(*wire.Chunk); ok && !outrun {
			outrun = true
			for range 24 { // more log than is kept behind a snapshot
				s.write(3, 1, 200<<10)
			}
		}
		return false
	})
	s.boot(s.byID[1], false)
	s.sleep(2 * time.Second)
	if !outrun {
		t.Fatal("node 1 was sent no snapshot")
	}
	s.expectVersion(s.startReadAt(3, 0, first))
}

// A snapshot of the left half would clear the right half's history from node 1, so the group splits only when it is back.
func TestASplitWaitsForTheLastReplicaWithARetainedRevision(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	mend := s.withholdHistory()
	first := s.shortenHistory()
	s.rebuildOverThinLink()
	s.crash(s.byID[1])
	mend()
	s.sleep(time.Second)
	split, p := errors.New("the split has not ended"), s.byID[3].process
	p.input(func() { p.host.Split(keyName(2), func(err error) { split = err }) })
	s.sleep(200 * time.Millisecond)
	waits := s.leaders()[keys.Users.Start].Blocker()
	for range 6 { // more log than is kept for it
		s.write(3, 0, 1<<20)
		s.expect(bound, s.clients.idle)
	}
	s.boot(s.byID[1], false)
	s.expect(2*bound, func() error { return split })
	s.sleep(time.Second)
	read := s.startReadAt(3, 2, first)
	if s.expect(bound, s.clients.idle); read.err != nil {
		t.Error(read)
	}
	if !waits.Equal(plan.Blocker{Kind: plan.History, Nodes: plan.Nodes{1}}) {
		t.Errorf("the leader waited for %+v", waits)
	}
}

// The retention is measured on the monotonic clock, so the revision is still retained.
func TestTheLastReplicaWithARetainedRevisionStaysThroughAStepOfAllClocks(t *testing.T) {
	t.Parallel()
	s, first, _ := withKeeperLeaving(t)
	s.stepAllClocks(time.Hour)
	s.sleep(3 * time.Second)
	s.expectVersion(s.startReadAt(3, 0, first))
}

// Node 3 cannot by itself tell the step from a long outage.
func TestALeaderThatMissedAStepOfAllClocksAsksAgainForARetainedRevision(t *testing.T) {
	t.Parallel()
	s, first := withShortHistory(t)
	s.stepAllClocksBehind(3)
	s.move(0, 3, 1, 2)
	s.after(time.Second, s.network.censor(func(to *machine, m wire.Message) bool {
		return to.disk.id == 3 && is[*wire.Reply](m)
	}))
	s.expectVersion(s.startReadAt(3, 0, first))
}

func TestTheLastReplicaWithARetainedRevisionStaysThroughAStepThatItsLeaderMissed(t *testing.T) {
	t.Parallel()
	s, first, _ := withKeeperLeaving(t)
	s.stepAllClocksBehind(2, 3)
	s.sleep(3 * time.Second)
	s.expectVersion(s.startReadAt(3, 0, first))
}

// Only node 1 has seen the step. What it has said of that outlasts its own restart, and ends with the retention.
func TestANodeThatMissedAStepOfAllClocksIsToldWhatIsRetained(t *testing.T) {
	t.Parallel()
	for _, until := range []string{"it is fetched", "it expires"} {
		t.Run(until, func(t *testing.T) {
			s, first, mend := withKeeperLeaving(t)
			s.stepAllClocksBehind(2, 3)
			s.sleep(time.Second)
			s.byID[1].process.flushStore()
			s.crash(s.byID[1])
			read := s.startReadAt(3, 0, first)
			s.sleep(time.Second)
			s.boot(s.byID[1], false)
			s.expectVersion(read)
			if until == "it expires" {
				s.expect(retention, s.inPlace)
				return
			}
			mend()
			s.expect(2*bound, s.inPlace)
			s.expectVersion(s.startReadAt(3, 0, first))
		})
	}
}

func (s *script) stepAllClocks(by time.Duration) {
	for _, m := range s.machines {
		m.wallError += by
	}
	s.noteWalls()
}

// stepAllClocksBehind puts every wall clock forward while some nodes are restarting.
func (s *script) stepAllClocksBehind(nodes ...plan.NodeID) {
	for _, id := range nodes {
		s.byID[id].process.flushStore()
		s.crash(s.byID[id])
	}
	s.stepAllClocks(time.Hour)
	s.bootAll(nodes...)
	s.sleep(time.Second)
}

func TestTheLastReplicaWithARetainedRevisionGoesWhenThatExpiresAlthoughItIsDown(t *testing.T) {
	t.Parallel()
	s, _, _ := withKeeperLeaving(t)
	s.crash(s.byID[1])
	s.sleep(retention)
	if s.plan().Replicas.Has(1) {
		t.Error("node 1 still has a replica")
	}
}
