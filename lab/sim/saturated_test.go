package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// saturate has every node's loop run iterations of about some length, from now on.
func (s *script) saturate(iteration time.Duration) {
	for _, m := range s.machines {
		var stall func()
		stall = func() {
			if m.process == nil {
				return
			}
			length := s.between(iteration/2, 3*iteration/2)
			m.process.pause.until = s.now + length
			s.after(length+time.Millisecond, stall)
		}
		stall()
	}
}

// serving returns the node that leads the first group and has applied an entry of its own term, and that term.
func (s *script) serving() (leader plan.NodeID, term uint64) {
	for p, r := range s.replicas() {
		if r.State().Span.Contains(keyName(0)) && r.Leads() && r.State().Applied.Term == r.Term() && r.Term() > term {
			leader, term = p.id, r.Term()
		}
	}
	return leader, term
}

func TestAHandoverBetweenSaturatedNodesTakesOneElection(t *testing.T) {
	t.Parallel()
	const handovers, iteration = 20, 120 * time.Millisecond
	all := plan.Nodes{1, 2, 3}
	s := newScript(t, 1, 1, 1)
	s.quorum(all...)
	s.saturate(iteration)
	s.sleep(3 * time.Second)
	_, first := s.serving()
	var longest time.Duration
	for i := range handovers {
		target := all[(i+1)%len(all)]
		s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: target, Replicas: all, Voters: all})
		served := s.now
		for range 500 {
			s.sleep(10 * time.Millisecond)
			if leader, _ := s.serving(); leader != 0 {
				served = s.now
			}
			longest = max(longest, s.now-served)
		}
	}
	_, last := s.serving()
	t.Logf("%d handovers took %d terms, and stopped the group for at most %v", handovers, last-first, longest)
	if last-first != handovers || longest > bound {
		t.Fail()
	}
}

func TestATransferTargetWhoseFirstEntriesAreSlowIsNotDeposed(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.startTransfer(func() {
		for _, to := range []plan.NodeID{1, 3} {
			s.network.links[s.byID[2].index][s.byID[to].index].lastAt[wire.Log] = s.now + 900*time.Millisecond
		}
	})
	s.onRaft(func(_ plan.NodeID, kind raftpb.MessageType, _ *wire.Raft) {
		if kind == raftpb.MsgPreVote {
			t.Error("a voter gave up on the transfer target")
		}
	})
	s.put(3, 0, bound)
}

func TestASaturatedLeaderDoesNotWaitForAQuietMoment(t *testing.T) {
	t.Parallel()
	all := plan.Nodes{1, 2, 3}
	s := newScript(t, 1, 1, 1, 1, 1)
	s.twoGroupsApart()
	s.crash(s.byID[4]) // the test speaks for it, as a writer that is short of time
	leader := s.byID[1].process
	for i := range uint64(300) {
		if i == 200 {
			s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 2, Replicas: all, Voters: all})
		}
		if i%10 == 0 {
			s.press(1 + i/10)
		}
		leader.input(func() {
			for range 8 { // these outweigh the simulation's own report
				leader.host.Worked(1, saturatedWait)
			}
		})
		s.sleep(10 * time.Millisecond)
	}
	if id, _ := s.serving(); id != 2 {
		t.Errorf("node %d leads after a second", id)
	}
}
