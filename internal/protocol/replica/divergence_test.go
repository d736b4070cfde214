package replica

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/election"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/rollback"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// In both tests, the leader has stepped down into a later term, and takes no part in the next election.

func TestACandidateAppliesWhatADivergedVoterIsWaitingFor(t *testing.T) {
	l := newLone(t)
	r := l.open()
	l.receive(r, 2, appendAtBirth(nil, &group.Advance{}))
	_ = r.informRaft().Campaign()
	l.flush(r)
	r.Learn(group.Position{Term: election.FirstTerm, Index: 3})
	r.HurryApply()
	l.flush(r)
	if applied := r.State().Applied; applied.Index != 3 {
		t.Errorf("it has applied only %v", applied)
	}
}

func TestARestartedVoterTellsACandidateOfTheTermThatItMayNotVoteIn(t *testing.T) {
	l := newLone(t)
	r := l.open()
	r.check = rollback.NewCheck()
	for _, id := range []plan.NodeID{2, 3} {
		r.Receive(id, &wire.LogReport{Nonce: 1, Term: election.FirstTerm + 1})
	}
	l.said()
	r.Receive(3, &wire.Raft{Type: uint8(raftpb.MsgPreVote), Term: election.FirstTerm + 1, LogTerm: election.FirstTerm, Index: 9})
	if !slices.ContainsFunc(l.said(), func(m wire.Message) bool {
		refusal, ok := m.(*wire.Raft)
		return ok && refusal.Reject && refusal.Term == election.FirstTerm+1
	}) {
		t.Error("the candidate would ask for the same term for ever")
	}
}
