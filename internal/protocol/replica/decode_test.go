package replica

import (
	"errors"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/election"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// spoilers each make an entry into one that no leader of this version could have written.
var spoilers = map[string]func(*raftpb.Entry){
	"cut short":           func(e *raftpb.Entry) { e.Data = e.Data[:len(e.Data)-1] },
	"an unknown command":  func(e *raftpb.Entry) { e.Data = []byte{0, 0, 127} },
	"an unknown type":     func(e *raftpb.Entry) { e.Type = raftpb.EntryConfChange.Enum() },
	"garbled voters":      func(e *raftpb.Entry) { e.Type, e.Data = raftpb.EntryConfChangeV2.Enum(), []byte{255} },
	"voters with no plan": func(e *raftpb.Entry) { e.Type, e.Data = raftpb.EntryConfChangeV2.Enum(), nil },
}

func TestAnEntryThatDoesNotDecodeStopsAFollower(t *testing.T) {
	for name, spoil := range spoilers {
		t.Run(name, func(t *testing.T) {
			l := newLone(t)
			r := l.open()
			m := appendAtBirth(nil, &group.Dismiss{Node: 1 << 10})
			spoil(m.Entries[1])
			r.Receive(2, m)
			r.Learn(group.Position{Term: election.FirstTerm, Index: 3})
			l.flush(r)
			err := r.Output().Err
			if !errors.Is(err, codec.ErrMalformed) || !strings.Contains(err.Error(), "group 7: entry 3") {
				t.Fatalf("the node should stop and name the entry, but got %v", err)
			}
			if _, err := l.openState(r.State(), 0); !errors.Is(err, codec.ErrMalformed) {
				t.Errorf("a log that holds the entry was opened with %v", err)
			}
		})
	}
}

func writeOf(op kv.Op) *group.Write { return &group.Write{Txn: &kv.Txn{Then: []kv.Op{op}}} }

func TestALeaderAppliesWhatItsFollowersDecode(t *testing.T) {
	l := newLone(t)
	r := l.open()
	l.elect(r)
	// The encoding leaves out the fields that a kind of operation does not use.
	write := writeOf(kv.Op{Kind: kv.OpDelete, Span: keys.Point(keys.User("a")), Value: []byte("not encoded")})
	position := r.Leadership().Propose(write)
	if op := r.tail.between(position.Index-1, position.Index)[0].Command.(*group.Write).Txn.Then[0]; op.Value != nil {
		t.Errorf("the leader will apply %+v, which is not what it logged", op)
	}
}

func TestALeaderLogsNoRequestThatDoesNotDecode(t *testing.T) {
	l := newLone(t)
	r := l.open()
	l.elect(r)
	last := r.Log().Last()
	write := writeOf(kv.Op{Kind: kv.OpPut, Span: keys.Users}) // a put must name one key
	if _, err := r.Leadership().ProposeFor(0, write); !errors.Is(err, codec.ErrMalformed) {
		t.Errorf("the request was not refused: %v", err)
	}
	l.receive(r, 3, &wire.Raft{Type: uint8(raftpb.MsgAppResp), Term: election.FirstTerm + 1, Index: last.Index})
	if r.Log().Last() != last || r.State().Applied != last {
		t.Errorf("the log ends at %v and is applied to %v, not %v", r.Log().Last(), r.State().Applied, last)
	}
}

// BenchmarkDecode is what a leader pays for each put to apply what it logged.
func BenchmarkDecode(b *testing.B) {
	put := kv.Op{Kind: kv.OpPut, Span: keys.Point(keys.User("ship/genoa/0000012345")), Value: make([]byte, 1024)}
	entry := &raftpb.Entry{Data: codec.Marshal(&group.Entry{Stamp: 1 << 50, Command: writeOf(put)})}
	b.ReportAllocs()
	for b.Loop() {
		if _, err := decode(entry); err != nil {
			b.Fatal(err)
		}
	}
}
