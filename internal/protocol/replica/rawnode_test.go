package replica

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A follower applies and trims entries of whose commit the library has not been told. It must then act as if that had.
func TestTheLibraryIsToldOfCommitsBeforeItDecides(t *testing.T) {
	for name, c := range map[string]struct {
		input func(*Replica)
		says  raftpb.MessageType
	}{
		"an old append": {func(r *Replica) { r.Receive(2, appendAtBirth(&group.Advance{})) }, raftpb.MsgAppResp},
		"a campaign":    {func(r *Replica) { r.Stand() }, raftpb.MsgVote},
	} {
		l := newLone(t)
		r := l.open()
		l.receive(r, 2, appendAtBirth(&group.Advance{}, &group.Advance{}, &group.Advance{}))
		last := r.Log().Last()
		r.Learn(last)
		l.flush(r)
		if told := r.raft.node.BasicStatus().GetCommit(); r.State().Applied != last || told >= last.Index {
			t.Fatalf("it has applied %v, and told the library of %d", r.State().Applied, told)
		}
		r.Log().Trim(last.Index)
		l.said()
		c.input(r)
		l.flush(r)
		if !slices.ContainsFunc(l.said(), func(message wire.Message) bool {
			m, ok := message.(*wire.Raft)
			return ok && raftpb.MessageType(m.Type) == c.says && !m.Reject && m.Index == last.Index
		}) {
			t.Errorf("after %s it sent no %v for entry %d", name, c.says, last.Index)
		}
	}
}
