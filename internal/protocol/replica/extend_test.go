package replica

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// appendAfter returns an append of one entry of a term.
func appendAfter(last group.Position, term uint64) *wire.Raft {
	data := codec.Marshal(&group.Entry{Stamp: 1 << 50, Command: &group.Advance{}})
	return &wire.Raft{
		Group: loneGroup, Type: uint8(raftpb.MsgApp), Term: term, LogTerm: last.Term, Index: last.Index,
		Entries: []*raftpb.Entry{{Term: new(term), Index: new(last.Index + 1), Data: data}},
	}
}

// acknowledged returns the indexes that some messages acknowledge.
func acknowledged(messages []wire.Message) (indexes []uint64) {
	for _, message := range messages {
		if m, ok := message.(*wire.Raft); ok && raftpb.MessageType(m.Type) == raftpb.MsgAppResp && !m.Reject {
			indexes = append(indexes, m.Index)
		}
	}
	return indexes
}

// extended returns a follower that has logged entries 3 and 4 without the library, and has yet to sync them.
func extended(t *testing.T) (*lone, *Replica) {
	l := newLone(t)
	r := l.open()
	l.receive(r, 2, appendAtBirth(nil))
	for range 2 {
		r.Receive(2, appendAfter(r.Log().Last(), r.Term()))
		l.flush(r)
	}
	l.drain()
	if l.Out.Flush(); r.raft.node != nil || r.Log().Last().Index != 4 || len(l.sent) > 0 {
		t.Fatalf("its log ends at %v, its library is %v, and it has said %+v", r.Log().Last(), r.raft.node, l.sent)
	}
	return l, r
}

func TestAppendsThatShareASyncShareAnAcknowledgement(t *testing.T) {
	l, _ := extended(t)
	if got := acknowledged(l.said()); !slices.Equal(got, []uint64{4}) {
		t.Errorf("it acknowledged %v", got)
	}
}

// The new library takes the whole log for durable.
func TestARepeatedAppendIsNotAcknowledgedBeforeItsSync(t *testing.T) {
	l, r := extended(t)
	r.Receive(2, appendAfter(r.Log().At(3), r.Term()))
	l.flush(r)
	l.drain()
	if l.Out.Flush(); len(l.sent) > 0 || r.Leader() != 2 {
		t.Fatalf("it follows %d, and has said %+v", r.Leader(), l.sent)
	}
	if got := acknowledged(l.said()); !slices.Equal(got, []uint64{4, 4}) {
		t.Errorf("it acknowledged %v", got)
	}
}

func TestASyncOfEntriesThatHaveBeenReplacedCountsForNothing(t *testing.T) {
	l, r := extended(t)
	l.Logs.Next(false)
	m := appendAfter(r.Log().At(2), r.Term()+1)
	m.Commit = 3
	r.Receive(3, m)
	l.flush(r)
	l.drain()
	l.Logs.Synced()
	if l.flush(r); r.committed != 2 {
		t.Errorf("after the old entries' sync it may apply up to %d", r.committed)
	}
	l.said()
	if l.flush(r); r.committed != 3 {
		t.Errorf("after the new entry's sync it may apply up to %d", r.committed)
	}
}

func TestAnAppendThatFollowsAnotherEntryIsRejected(t *testing.T) {
	l, r := extended(t)
	last, term := r.Log().Last(), r.Term()+1
	r.follow(3, term, 0)
	l.flush(r)
	l.said()
	r.Receive(3, appendAfter(group.Position{Term: term, Index: last.Index}, term))
	l.flush(r)
	if got := acknowledged(l.said()); len(got) > 0 || r.Log().Last() != last {
		t.Errorf("its log ends at %v, and it acknowledged %v", r.Log().Last(), got)
	}
}
