package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// withLeanLearner returns a cluster in which nodes 1 and 2 vote. Node 3 lacks the first revision of key 2, which is pinned.
func withLeanLearner(t *testing.T) (*script, kv.Revision) {
	s := newScript(t, threeOfOne...)
	s.quorum(1, 2)
	first := s.overwrite(2)
	s.retainAll()
	s.addLeanLearners(0, plan.Nodes{1, 2}, 3)
	return s, first
}

func (s *script) unpinAll() { s.tell(func(next *membership.View) { next.Holds = nil }) }

// hideGaps has every answer to an append deny a gap, as one from just before a lean snapshot would.
func (s *script) hideGaps() {
	s.network.censor(func(_ *machine, m wire.Message) bool {
		if answer, ok := m.(*wire.Raft); ok {
			answer.Gap = false
		}
		return false
	})
}

func (s *script) expectWaitForHistory(start string, nodes ...plan.NodeID) {
	s.t.Helper()
	if b := s.leaders()[start].Blocker(); !b.Equal(plan.Blocker{Kind: plan.History, Nodes: nodes}) {
		s.t.Errorf("the leader waits for %+v", b)
	}
}

func TestALearnerVotesOnlyOnceItsGapHasClosed(t *testing.T) {
	t.Parallel()
	for _, by := range []string{"a snapshot", "a snapshot after a crash", "a snapshot after a split", "expiry"} {
		t.Run("by "+by, func(t *testing.T) {
			t.Parallel()
			s, first := withLeanLearner(t)
			send := s.withholdSnapshots(3)
			s.aimAtQuorum(3, 1, 2)
			s.stepAllClocks(time.Hour / 2) // which makes nothing expire
			if s.sleep(3 * time.Second); s.plan().Votes(3) {
				t.Fatal("node 3 votes")
			}
			s.expectWaitForHistory(keys.Users.Start, 3)
			s.expectVersion(s.startReadAt(3, 2, first))
			switch by {
			case "expiry":
				s.unpinAll()
				s.expect(retention+bound, s.inPlace)
				return
			case "a snapshot after a crash":
				s.crash(s.byID[3])
				s.bootAll(3)
			case "a snapshot after a split":
				s.cutAt(2)
			}
			send()
			s.expect(2*bound, s.inPlace)
			s.destroyNode(1)
			s.expect(time.Millisecond, s.readable(3, first))
			s.expectVersion(s.startReadAt(3, 2, first))
		})
	}
}

// No chunk gets through before the gap expires.
func TestASnapshotEndsWhenItsReceiverHasGotPastIt(t *testing.T) {
	t.Parallel()
	s, _ := withLeanLearner(t)
	var last time.Duration
	s.network.censor(func(_ *machine, m wire.Message) bool {
		if is[*wire.Chunk](m) {
			last = s.now
		}
		return is[*wire.Chunk](m)
	})
	s.aimAtQuorum(1, 2, 3)
	s.sleep(time.Second)
	s.unpinAll()
	s.expect(2*retention, s.inPlace)
	promoted := s.now
	if s.sleep(3 * bound); last == 0 || last > promoted+bound {
		t.Errorf("node 3 has voted since %v, and the last chunk came at %v", promoted, last)
	}
}

func TestACompactionClosesAGap(t *testing.T) {
	t.Parallel()
	s, first := withLeanLearner(t)
	s.withholdSnapshots(3)
	s.put(1, 1, bound)
	s.clients.compacted = s.clients.workload.modified[1]
	s.order(func(done func(error)) {
		s.byID[1].process.host.Compact(s.clients.compacted, func(_ kv.Revision, err error) { done(err) })
	})
	s.quorum(3, 1, 2)
	read := s.startReadAt(3, 2, first)
	if s.expect(bound, s.clients.idle); !errors.Is(read.err, kv.ErrCompacted) {
		t.Error(read)
	}
}

// Each snapshot is older than the learner's state, unless the leader stops feeding it. And every write waits for it.
func TestAReaderWithAGapIsMadeAVoterWhileWritesGoOn(t *testing.T) {
	t.Parallel()
	s, first := withLeanLearner(t)
	all := plan.Nodes{1, 2, 3}
	s.aim(keyName(0), plan.Layout{Protocol: plan.Rowaa, Leader: 1, Replicas: all, Voters: all[:2], Readers: all})
	s.sleep(time.Millisecond)
	s.expect(bound, s.inPlace)
	s.aim(keyName(0), plan.Layout{Protocol: plan.Rowaa, Leader: 1, Replicas: all, Voters: all, Readers: all})
	for end := s.now + 2*bound; !s.plan().Voters.Has(3); {
		if s.put(1, 0, 300*time.Millisecond); s.now > end {
			t.Fatalf("node 3 has no vote: %+v", s.plan())
		}
	}
	s.expect(bound, s.inPlace)
	s.expect(time.Millisecond, s.readable(3, first))
	s.checkAnswers()
}

func TestGapsAreClosedOverThinLinksWithoutHoldingUpWrites(t *testing.T) {
	t.Parallel()
	closeGapsOverThinLinks(t, func(*script) {})
}

// The writes are to another group, which needs node 2 or 3 for each of them.
func TestGapsAreClosedOverThinLinksWithoutHoldingUpOtherGroups(t *testing.T) {
	t.Parallel()
	closeGapsOverThinLinks(t, func(s *script) {
		s.quorum(1, 2, 3)
		s.cutAt(1)
		s.expect(5*time.Second, s.settled)
	})
}

// Nodes 2 and 3 are to vote for key 0, and are behind links on which the background gets nothing. Key 1 is written to
// meanwhile. Node 1 is lost once they vote.
func closeGapsOverThinLinks(t *testing.T, prepare func(*script)) {
	for name, c := range map[string]struct {
		rate       float64
		rows, size int
		known      uint64
		thinAfter  time.Duration
	}{
		"small values":                   {2 << 20, 800, 12 << 10, 1<<2 | 1<<3, 0},
		"large values":                   {256 << 10, 4, 1 << 20, 1<<2 | 1<<3, 0},
		"large values, unknown capacity": {256 << 10, 4, 1 << 20, 0, 0},
		"small values, unknown capacity": {125e3, 100, 12 << 10, 0, 0},
		"links that turn thin":           {125e3, 300, 12 << 10, 0, 100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScript(t, threeOfOne...)
			prepare(s)
			s.move(0, 1)
			s.put(1, 0, bound)
			first := s.clients.workload.modified[0]
			s.retainAll()
			for range c.rows {
				s.write(1, 0, c.size)
				s.expect(bound, s.clients.idle)
			}
			s.put(1, 0, bound)
			s.sleep(5 * time.Second)
			s.addLeanLearners(0, plan.Nodes{1}, 2, 3)
			s.tuning.knobs.AssumeThin = c.known
			s.after(c.thinAfter, func() {
				s.network.capacity.limit(1, c.rate, 0)
				s.network.capacity.limit(2, c.rate, 0)
			})
			s.network.disturb(&linkFault{lanes: [wire.Lanes]bool{wire.Bulk: true}, loss: 1}, func(int, int) bool { return true })
			s.aimAtQuorum(1, 2, 3)
			began, least := s.now, time.Duration(float64(c.rows*c.size)/c.rate*float64(time.Second))
			for ; len(s.plan().Voters) < 3 || len(s.plan().Outgoing) > 0; s.sleep(100 * time.Millisecond) {
				if s.put(1, 1, 500*time.Millisecond); s.now-began > 2*least {
					t.Fatalf("the links need %v, and after twice that the plan is %+v", least, s.plan())
				}
			}
			s.destroyNode(1)
			s.sleep(2 * time.Second)
			s.expectVersion(s.startReadAt(3, 0, first))
		})
	}
}

// Nothing is pinned, and no node can tell the step from a long outage. The first answers to node 3 are lost.
func TestAStepOfAllClocksDuringARestartClosesNoGap(t *testing.T) {
	t.Parallel()
	for _, down := range []plan.Nodes{nil, {3}, {2, 3}, {1, 2, 3}} {
		t.Run(fmt.Sprint(down), func(t *testing.T) {
			t.Parallel()
			s, first := withShortHistory(t)
			s.stepAllClocksBehind(down...)
			s.after(time.Second, s.network.censor(func(to *machine, m wire.Message) bool {
				return to.disk.id == 3 && is[*wire.Reply](m)
			}))
			s.expectVersion(s.startReadAt(3, 0, first))
			s.move(0, 3, 1, 2)
			s.expect(time.Millisecond, s.readable(3, first))
		})
	}
}

func TestAFeedFromBelowAGapHasEveryEvent(t *testing.T) {
	t.Parallel()
	s, first := withLeanLearner(t)
	s.after(2*time.Second, s.sever(3))
	f := s.follow(3, keys.Point(keyName(2)), first-1)
	if s.sleep(5 * time.Second); f.last.Err != nil || len(f.events) != len(s.witness.versions[2])-1 {
		t.Errorf("it has %d events of %d, and the error %v", len(f.events), len(s.witness.versions[2])-1, f.last.Err)
	}
}

// Node 3 never runs for long enough to find that its gap has expired.
func TestALearnerThatRestartsOftenLearnsWhatIsCompactedAndCanVote(t *testing.T) {
	t.Parallel()
	s, first := withShortHistory(t)
	for range 8 {
		s.stopFlushed(3)
		s.bootAll(3)
		s.sleep(retention / 3)
		s.put(1, 1, bound)
	}
	read := s.startReadAt(3, 0, first)
	if s.expect(bound, s.clients.idle); !errors.Is(read.err, kv.ErrCompacted) {
		t.Error(read)
	}
	s.quorum(3, 1, 2)
}

func TestALearnerWithAGapDoesNotLogItsPromotion(t *testing.T) {
	t.Parallel()
	s, first := withLeanLearner(t)
	s.hideGaps()
	s.quorum(1, 2, 3)
	s.expect(2*bound, s.caughtUp(3))
	s.expect(time.Millisecond, s.readable(3, first))
}

// withGapInRightHalf returns a cluster in which node 3 votes in the left half, and is a learner with a gap in the right.
func withGapInRightHalf(t *testing.T) (*script, kv.Revision) {
	s, first := withLeanLearner(t)
	s.cutAt(2)
	s.expect(5*time.Second, s.settled)
	s.quorum(1, 2, 3)
	return s, first
}

func TestAMergeGivesNoVoterAGap(t *testing.T) {
	t.Parallel()
	for _, known := range []bool{true, false} {
		t.Run(fmt.Sprint("known to the leaders: ", known), func(t *testing.T) {
			t.Parallel()
			s, first := withGapInRightHalf(t)
			if !known {
				s.hideGaps()
				s.put(1, 3, bound)
				s.sleep(time.Second)
			}
			s.expect(2*bound, s.startMergeAt(1, 2))
			s.expect(2*bound, s.caughtUp(3))
			s.expect(time.Millisecond, s.readable(3, first))
		})
	}
}

// Node 1 alone votes in the left half and has its history, and node 2 in the right.
func TestAMergeOfHalvesThatEachLackHistoryLosesNone(t *testing.T) {
	t.Parallel()
	for _, late := range []bool{false, true} {
		t.Run(fmt.Sprint("node 2's snapshot is late: ", late), func(t *testing.T) {
			t.Parallel()
			s := newScript(t, 1, 1)
			s.move(0, 1, 2)
			s.cutAt(2)
			s.expect(5*time.Second, s.settled)
			s.move(0, 1)
			s.move(2, 2)
			first := []kv.Revision{s.overwrite(0), s.overwrite(2)}
			s.retainAll()
			s.addLeanLearners(2, plan.Nodes{2}, 1)
			var merged func() error
			if late {
				s.after(1500*time.Millisecond, s.withholdSnapshots(2))
				s.after(500*time.Millisecond, func() { merged = s.startMergeAt(1, 2) })
			}
			s.overThinLinks(plan.Nodes{2}, func() {
				s.aimAt(0, plan.Nodes{1}, 2)
				s.sleep(3 * time.Second)
			})
			if !late {
				merged = s.startMergeAt(1, 2)
			}
			s.expect(5*time.Second, merged)
			for i, at := range first {
				s.expectVersion(s.startReadAt(2, 2*i, at))
			}
		})
	}
}

func TestAMergeThatWaitsForHistorySaysSo(t *testing.T) {
	t.Parallel()
	s, _ := withGapInRightHalf(t)
	s.withholdSnapshots(3)
	merged := s.startMergeAt(1, 2)
	s.sleep(time.Second)
	s.expectWaitForHistory(keyName(2), 3)
	s.put(1, 3, 200*time.Millisecond)
	if s.sleep(31 * time.Second); !strings.Contains(fmt.Sprint(merged()), "etcdctl compact") {
		t.Errorf("the merge ended with: %v", merged())
	}
}

// The right half is rebuilt from node 3, whose gap nobody can fill. The left half has kept its voters, and its history.
func TestARecoveryFromALearnerCompactsItsGapAndNoOtherHistory(t *testing.T) {
	t.Parallel()
	s := newScript(t, fiveOfOne...)
	s.quorum(3, 4, 5)
	s.cutAt(2)
	s.relocate(2, 1, 2)
	left, right := s.overwrite(0), s.overwrite(2)
	s.retainAll()
	s.addLeanLearners(2, plan.Nodes{1, 2}, 3)
	s.aim(keys.System.Start, plan.Layout{Protocol: plan.Quorum, Leader: 3, Replicas: plan.Nodes{3, 4, 5}, Voters: plan.Nodes{3, 4, 5}})
	s.sleep(3 * time.Second)
	s.loss = newLoss(s.clients)
	for _, m := range s.machines[:2] {
		s.crash(m)
		m.disk.lost = true
	}
	operator := &session{nemesis: newNemesis(s.operator, s.clients), applying: true, timeout: 1 << 20}
	outcome, told := errors.New("the recovery has not ended"), false
	operator.start(0, func() {
		result, err := recovery.Run(operator, s.byID[3].disk.members, s.givingUp())
		outcome, told = err, slices.ContainsFunc(result.Spans, func(span recovery.Span) bool { return span.CompactedBelow > right })
	})
	if s.expect(3*time.Minute, func() error { return outcome }); !told {
		t.Error("the recovery does not say that it has given up history")
	}
	s.put(3, 3, 10*time.Second)
	s.startMergeAt(3, 2)
	s.sleep(5 * time.Second)
	s.expectVersion(s.startReadAt(3, 0, left))
	read := s.startReadAt(3, 2, right)
	if s.expect(bound, s.clients.idle); !errors.Is(read.err, kv.ErrCompacted) {
		t.Error(read)
	}
}

// leaveGap stops a node, with a gap in its saved state as disk format 5 could leave one on any replica. It has the
// revisions from its last write on, and some islands below.
func (s *script) leaveGap(id plan.NodeID, islands ...group.Interval) {
	s.scenario.votersHaveGaps = true
	p := s.byID[id].process
	for _, r := range p.host.Replicas() {
		if state := *r.State(); state.ID != plan.SystemGroup {
			state.GCThreshold, state.Collected, state.Islands = state.LastWrite, 0, islands
			err := p.store.Save(mvcc.Change{States: map[plan.GroupID][]byte{state.ID: codec.Marshal(&state)}})
			if err == nil && islands == nil {
				_, err = p.store.Collect(state.Span, state.GCThreshold)
			}
			if err != nil {
				s.t.Fatal(err)
			}
		}
	}
	s.stopFlushed(id)
}

// Nodes 2 and 3 vote, and have gaps. Node 1 has the only copy, and the group is to leave it.
func TestVotersThatAnOlderFormatLeftWithGapsLoseNothingAndHeal(t *testing.T) {
	t.Parallel()
	for _, keeper := range []string{"a voter", "a learner", "a learner that is down", "a learner with an island"} {
		t.Run("the copy is on "+keeper, func(t *testing.T) {
			t.Parallel()
			s := newScript(t, threeOfOne...)
			s.quorum(3, 1, 2)
			first := s.overwrite(2)
			s.retainAll()
			if keeper != "a voter" {
				s.aimAt(0, plan.Nodes{3, 2}, 1)
			}
			s.sleep(time.Second)
			if keeper == "a learner with an island" {
				s.leaveGap(1, group.Interval{From: 0, To: first})
			} else {
				s.stopFlushed(1)
			}
			s.leaveGap(2)
			s.leaveGap(3)
			s.bootAll(1, 2, 3)
			if s.sleep(2 * time.Second); keeper == "a learner that is down" {
				s.crash(s.byID[1])
			}
			s.aimAtQuorum(3, 2)
			s.sleep(3 * time.Second)
			s.put(3, 0, bound)
			read := s.startReadAt(3, 2, first)
			if s.sleep(time.Second); keeper == "a learner that is down" {
				s.bootAll(1)
			}
			s.expectVersion(read)
			s.unpinAll()
			s.expect(retention+2*bound, s.inPlace)
		})
	}
}

// Node 3 leads, until it finds a voter that can rebuild it.
func TestVotersWithGapsAreRebuiltOneAtATime(t *testing.T) {
	t.Parallel()
	s := newScript(t, threeOfOne...)
	s.quorum(3, 1, 2)
	first := s.overwrite(2)
	s.retainAll()
	s.sleep(time.Second)
	s.stopFlushed(1)
	s.leaveGap(2)
	s.leaveGap(3)
	send := s.network.censor(func(_ *machine, m wire.Message) bool { return is[*wire.Offer](m) })
	s.bootAll(1, 2, 3)
	s.sleep(3 * time.Second)
	s.put(2, 0, bound)
	send()
	s.expect(5*bound, func() error { return errors.Join(s.readable(2, first)(), s.readable(3, first)(), s.inPlace()) })
	s.destroyNode(1)
	s.expectVersion(s.startReadAt(3, 2, first))
}

// Disk format 5 did not record what had been collected. The nodes stop at various times after a sweep. A node records what
// has expired once a heartbeat, so one that stops sooner may seem to have a gap, which must then close.
func TestAnOlderFormatsCollectionsAreNotTakenForGaps(t *testing.T) {
	t.Parallel()
	s := newScript(t, threeOfOne...)
	s.quorum(1, 2, 3)
	whole := func() error {
		for p, r := range s.replicas() {
			if !r.State().Whole() {
				return fmt.Errorf("node %d has a gap in group %d", p.id, r.State().ID)
			}
		}
		return nil
	}
	for _, after := range []time.Duration{time.Second, 100 * time.Millisecond, 0} {
		for before := s.gcThresholdOf(1); s.gcThresholdOf(1) == before; s.sleep(50 * time.Millisecond) {
			s.startPuts(1, 0)
		}
		s.sleep(after)
		for id := plan.NodeID(1); id <= 3; id++ {
			p, state := s.byID[id].process, *s.dataReplicas(id)[0].State()
			state.Collected = 0
			if err := p.store.Save(mvcc.Change{States: map[plan.GroupID][]byte{state.ID: codec.Marshal(&state)}}); err != nil {
				t.Fatal(err)
			}
		}
		s.stopFlushed(1, 2, 3)
		s.bootAll(1, 2, 3)
		if err := whole(); err != nil && after > 0 {
			t.Errorf("stopped %v after a sweep, %v", after, err)
		}
		s.putOnceServing(1, 0, 2*bound)
		s.expect(retention, whole)
	}
}

// No replica may send node 3 a snapshot until the gaps have expired, and writes need it.
func TestAGroupThatAnOlderFormatLeftWithNoWholeReplicaHeals(t *testing.T) {
	t.Parallel()
	s := newScript(t, threeOfOne...)
	s.quorum(1, 2, 3)
	s.overwrite(2)
	s.leaveGap(3)
	s.outrunLog(1, 0)
	s.sleep(2 * time.Second)
	s.leaveGap(1)
	s.leaveGap(2)
	s.bootAll(1, 2, 3)
	s.sleep(3 * time.Second)
	s.put(1, 1, bound)
	s.crash(s.byID[2])
	s.expect(retention, s.caughtUp(3))
	s.put(1, 1, bound)
}
