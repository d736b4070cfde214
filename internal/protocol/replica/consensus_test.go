package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

func TestALeaderCountsEachVoterOnlyAsFarAsItHasSynced(t *testing.T) {
	l := newLone(t)
	r := l.open()
	l.elect(r)
	first := r.Log().Last().Index
	propose := func() {
		r.Leadership().Propose(&group.Advance{})
		l.flush(r)
	}
	acknowledge := func(index, want uint64) {
		t.Helper()
		r.Receive(3, &wire.Raft{Type: uint8(raftpb.MsgAppResp), Term: r.Term(), Index: index})
		if l.flush(r); r.Log().Header().Commit != want {
			t.Fatalf("with one follower at %d it has committed %d, want %d", index, r.Log().Header().Commit, want)
		}
	}
	propose()
	l.said()
	acknowledge(first, first) // the follower lacks the proposal
	synced := r.Log().Last().Index
	l.said()
	propose()
	last := r.Log().Last().Index
	acknowledge(last, synced) // the leader's own disk lacks this one
	l.said()
	if l.flush(r); r.Log().Header().Commit != last {
		t.Errorf("after its own sync it has committed %d, want %d", r.Log().Header().Commit, last)
	}
}

// Without the sync, a crash could leave the store ahead of the log.
func TestAFollowerAppliesOnlyWhatIsCommittedAndSynced(t *testing.T) {
	l := newLone(t)
	r := l.open()
	r.Receive(2, appendAtBirth(nil, &group.Advance{}, &group.Advance{}))
	l.flush(r)
	committed := r.Log().At(r.Log().Last().Index - 1)
	r.Learn(committed)
	if l.flush(r); r.Log().Header().Commit != committed.Index || r.State().Applied != group.Birth {
		t.Fatalf("before the sync it has committed %d, and applied %v", r.Log().Header().Commit, r.State().Applied)
	}
	l.said()
	if l.flush(r); r.State().Applied != committed {
		t.Errorf("after the sync it has applied only %v", r.State().Applied)
	}
}
