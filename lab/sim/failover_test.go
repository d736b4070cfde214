package sim

import (
	"errors"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// startTransfer has node 1, which leads nodes 1 to 3, transfer leadership to node 2. It calls meanwhile as the
// message that tells node 2 to campaign leaves.
func (s *script) startTransfer(meanwhile func()) {
	s.t.Helper()
	s.quorum(1, 2, 3)
	s.put(1, 0, bound)
	transferred := false
	s.tripwire.cue = func(happening any) bool {
		if is[*wire.Handover](happening) && !transferred {
			transferred = true
			meanwhile()
		}
		return false
	}
	all := plan.Nodes{1, 2, 3}
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 2, Replicas: all, Voters: all})
	s.sleep(200 * time.Millisecond)
	if !transferred {
		s.t.Fatal("there was no handover")
	}
}

// onRaft shows see the messages of Raft's that arrive from now on.
func (s *script) onRaft(see func(to plan.NodeID, kind raftpb.MessageType, m *wire.Raft)) {
	s.network.censor(func(to *machine, message wire.Message) bool {
		if m, ok := message.(*wire.Raft); ok {
			see(to.disk.id, raftpb.MessageType(m.Type), m)
		}
		return false
	})
}

func (s *script) forbidVotes(why string) {
	s.onRaft(func(_ plan.NodeID, kind raftpb.MessageType, _ *wire.Raft) {
		if kind == raftpb.MsgVote {
			s.t.Error(why)
		}
	})
}

func TestNobodyWinsATermThatItCouldForget(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.startTransfer(func() {
		s.byID[2].stuckTill = s.now + time.Minute
		s.forbidVotes("a candidate asked for votes in a term that is not on its disk")
	})
	s.put(3, 0, bound)
}

func TestALeaderTransferDoesNotOutlastAPause(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.startTransfer(func() { s.byID[2].process.pause.until = s.now + 3*time.Second })
	s.put(3, 0, bound)
	s.forbidVotes("the target took up a leader transfer that had lapsed")
	s.sleep(s.byID[2].process.pause.until - s.now + 300*time.Millisecond)
}

func TestANewLeadersSecondAppendIsNotDropped(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.onRaft(func(_ plan.NodeID, kind raftpb.MessageType, m *wire.Raft) {
		if kind == raftpb.MsgAppResp && m.Reject && s.clients.open > 0 {
			t.Errorf("a replica was left with a gap before entry %d", m.Index)
		}
	})
	s.startTransfer(func() {
		for i := range 40 {
			s.after(time.Duration(i)*5*time.Millisecond, func() {
				o := s.clients.workload.blank()
				o.then = []step{s.clients.workload.put(o, 0)}
				s.clients.send(s.byID[3].process, o, func() {})
			})
		}
	})
	s.expect(bound, s.clients.idle)
}

func TestAShortSilenceCostsNoElection(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.forbidVotes("a leader was deposed before it could be suspected")
	for range 10 {
		s.put(2, 0, bound)
		s.byID[1].process.pause.until = s.now + 260*time.Millisecond
		s.sleep(20*time.Second + 10*time.Millisecond) // until heartbeats count as punctual again
	}
}

func TestANodeThatIsCutOffCallsNoRevisionFuture(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.network.disturb(&linkFault{lanes: allLanes, loss: 1}, func(from, to int) bool { return from == 2 || to == 2 })
	s.put(1, 0, bound)
	o := s.clients.workload.blank()
	o.then, o.at = []step{s.clients.workload.get(0)}, s.clients.history[0].result.Revision
	s.clients.send(s.byID[3].process, o, func() {})
	s.expect(bound, s.clients.idle)
	if !errors.Is(o.err, kv.ErrUnavailable) {
		t.Error(o)
	}
}

// A read that meets the locks of a committed transaction reports its revision, even if it changes no key.
func TestTheRevisionOfATransactionThatWroteNothingIsNotFutureAfterARestart(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.cutAt(2)
	s.expect(5*time.Second, s.settled)
	mend := s.drop(proposalsOf[*group.Resolve])
	across := func(kind kv.OpKind) *operation {
		o := s.start(2, func(*operation) []step { return []step{{kind: kind, from: 0, to: 4, ranged: true}} })
		s.expect(bound, s.clients.idle)
		return o
	}
	deleted, read := across(kv.OpDelete), across(kv.OpRange)
	if read.result.Revision <= deleted.result.Revision {
		t.Fatalf("the read did not meet the locks:\n%v\n%v", deleted, read)
	}
	mend()
	s.sleep(2 * time.Second)
	for _, m := range s.machines {
		s.crash(m)
	}
	for _, m := range s.machines {
		s.boot(m, false)
	}
	s.expect(10*time.Second, s.settled)
	o := s.clients.workload.blank()
	o.then, o.at = []step{s.clients.workload.get(0)}, read.result.Revision
	s.clients.send(s.byID[3].process, o, func() {})
	if s.expect(bound, s.clients.idle); o.err != nil {
		t.Error(o)
	}
}

func TestARevisionThatOnlyFailedNodesKnowIsNotFuture(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 3)
	s.network.disturb(&linkFault{lanes: allLanes, loss: 1}, func(from, to int) bool { return from == 2 || to == 2 })
	s.put(3, 0, bound)
	s.sleep(3 * time.Second)
	o := s.clients.workload.blank()
	o.then, o.at = []step{s.clients.workload.get(0)}, s.clients.history[0].result.Revision
	s.clients.send(s.byID[1].process, o, func() {})
	if s.expect(10*time.Second, s.clients.idle); !errors.Is(o.err, kv.ErrUnavailable) {
		t.Error(o)
	}
}

func TestTheLastRevisionOfALostLeaderIsNotFuture(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	write := s.clients.workload.blank()
	write.then = []step{s.clients.workload.put(write, 0)}
	s.clients.send(s.byID[1].process, write, func() {
		s.network.disturb(&linkFault{lanes: allLanes, loss: 1}, func(from, to int) bool { return from == 0 || to == 0 })
	})
	s.expect(bound, s.clients.idle)

	read := s.clients.workload.blank()
	read.then, read.at = []step{s.clients.workload.get(0)}, write.result.Revision
	s.clients.send(s.byID[3].process, read, func() {})
	s.expect(bound, s.clients.idle)
	if read.err != nil {
		t.Error(read)
	}
}

func TestASiteThatCannotReachTheLeaderIsServedThroughAThird(t *testing.T) {
	t.Parallel()
	for _, protocol := range []plan.Protocol{plan.Quorum, plan.Rowaa, plan.Owner} {
		s := newScript(t, 2, 2, 1)
		all := plan.Nodes{1, 3, 5}
		readers := map[plan.Protocol]plan.Nodes{plan.Rowaa: all, plan.Owner: {1}}[protocol]
		s.aim(keyName(0), plan.Layout{Protocol: protocol, Leader: 1, Replicas: all, Voters: all, Readers: readers})
		s.sleep(3 * time.Second)
		s.network.disturb(&linkFault{lanes: allLanes, loss: 1}, func(from, to int) bool {
			return s.machines[from].site+s.machines[to].site == 1
		})
		for round := range 10 {
			limit := bound / 2
			if round == 0 {
				limit = bound
			}
			for _, through := range []plan.NodeID{3, 4, 2} {
				s.put(through, 0, limit)
				o := s.clients.workload.blank()
				o.then = []step{s.clients.workload.get(0)}
				s.clients.send(s.byID[through].process, o, func() {})
				s.expect(limit, s.clients.idle)
				if o.err != nil {
					t.Fatal(o)
				}
			}
		}
	}
}

func TestAReadOfThePastDoesNotWaitLongForANeglectedLock(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.cutAt(2)
	s.expect(5*time.Second, s.settled)
	// The coordinator stays alive, but the leader never hears the outcome from it.
	s.drop(proposalsOf[*group.Resolve])
	write := s.clients.workload.blank()
	write.then = []step{s.clients.workload.put(write, 0), s.clients.workload.put(write, 3)}
	s.clients.send(s.byID[3].process, write, func() {})
	s.expect(bound, s.clients.idle)

	read := s.clients.workload.blank()
	read.then, read.at = []step{s.clients.workload.get(0)}, write.result.Revision
	s.clients.send(s.byID[2].process, read, func() {})
	s.expect(bound, s.clients.idle)
	if read.err != nil {
		t.Error(read)
	}
}

func TestAReplicaFindsOutThatTheLeadHasPassedBeyondItsReach(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(3, 1, 2)
	s.network.disturb(&linkFault{lanes: allLanes, loss: 1}, func(from, to int) bool { return from+to == 1 })
	s.sleep(3 * time.Second)
	all := plan.Nodes{1, 2, 3}
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 2, Replicas: all, Voters: all})
	s.sleep(2 * time.Second)
	s.slowest(2*time.Second, 1)
	for _, r := range s.byID[1].process.hosted() {
		if r.State().Span.Contains(keyName(0)) && r.Leader() == 3 {
			t.Error("node 1 still takes node 3 for the leader")
		}
	}
}

// The leader gives up on a target that is Down, which may be before its offer has expired.
func TestATargetThatWakesDoesNotDeposeALeaderThatHasGivenUp(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.startTransfer(func() { s.byID[2].process.pause.until = s.now + 600*time.Millisecond })
	s.forbidVotes("the target took up a leader transfer that had been abandoned")
	s.slowest(1500*time.Millisecond, 3)
}
