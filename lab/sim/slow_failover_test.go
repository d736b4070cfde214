package sim

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// Every disk is slow, though not so slow that a write breaks the bound. One that is sent as the leader crashes waits for
// some four syncs more.
func TestAFailoverKeepsTheBoundWhileEveryDiskIsSlow(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-slow-disk-elections.md", `after the leader's crash, with syncs of`) {
		return
	}
	firstWrite := func(sync time.Duration, crash bool) time.Duration {
		s := newScript(t, 1, 1, 1)
		s.quorum(1, 2, 3)
		for _, m := range s.machines {
			m.capped = sync
		}
		s.slowest(3*time.Second, 1)
		if crash {
			s.crash(s.byID[1])
		}
		put := s.startPuts(2, 0)
		s.expect(time.Minute, s.clients.idle)
		return put.endedAt - put.sentAt
	}
	if took := firstWrite(0, true); took > bound {
		t.Fatalf("a failover took %v on quick disks", took)
	}
	for _, sync := range []time.Duration{300 * time.Millisecond, 500 * time.Millisecond} {
		if usual, took := firstWrite(sync, false), firstWrite(sync, true); usual > bound {
			t.Errorf("a write took %v with no crash", usual)
		} else if took > bound {
			t.Errorf("a write took %v after the leader's crash, with syncs of %v, and %v with no crash", took, sync, usual)
		}
	}
}

// loseLeaderOnSlowDisks has node 1 crash as it leads some voters, whose syncs each take 200 ms.
func loseLeaderOnSlowDisks(t *testing.T, w *world, voters ...plan.NodeID) *script {
	const sync = 200 * time.Millisecond
	s := startScript(t, w, slices.Repeat([]int{1}, len(voters)), func(_, _ int) time.Duration { return 40 * time.Millisecond })
	s.quorum(voters...)
	for _, m := range s.machines {
		m.capped = sync
	}
	s.slowest(3*time.Second, 1)
	s.sleep(s.between(0, sync))
	s.crash(s.byID[1])
	return s
}

// A candidate that syncs before its voters do takes 1.86 s in the mean.
func TestACandidateAndItsVotersSyncTogetherOnSlowDisks(t *testing.T) {
	t.Parallel()
	const runs = 40
	var total time.Duration
	for seed := range uint64(runs) {
		s := loseLeaderOnSlowDisks(t, newWorld(seed+1, nil), 1, 2, 3)
		put := s.startPuts(2, 0)
		s.expect(time.Minute, s.clients.idle)
		total += put.endedAt - put.sentAt
	}
	if total/runs > 1750*time.Millisecond {
		t.Errorf("a failover took %v in the mean", total/runs)
	}
}

// Node 2's disk sticks as it stands for election, and three other votes are a majority. After a crash it could win the same term again.
func TestACandidateDoesNotLeadBeforeItsTermIsDurable(t *testing.T) {
	t.Parallel()
	s := loseLeaderOnSlowDisks(t, newWorld(1, nil), 1, 2, 3, 4, 5)
	s.network.alter = func(from plan.NodeID, packet *wire.Packet) {
		packet.Messages = slices.DeleteFunc(packet.Messages, func(m wire.Message) bool {
			request, ok := m.(*wire.Raft)
			return ok && from != 2 && raftpb.MessageType(request.Type) == raftpb.MsgPreVote
		})
	}
	users, voted := s.usersReplica(2), false
	s.onRaft(func(to plan.NodeID, kind raftpb.MessageType, m *wire.Raft) {
		if kind == raftpb.MsgPreVoteResp && m.Group == users.State().ID {
			s.byID[2].stuckTill = s.now + time.Minute
		}
		voted = voted || to == 2 && kind == raftpb.MsgVoteResp && m.Group == users.State().ID && !m.Reject
	})
	for range 200 {
		if s.sleep(10 * time.Millisecond); users.Leads() {
			t.Fatal("it leads in a term that its disk lacks")
		}
	}
	if !voted {
		t.Error("it was given no vote")
	}
}
