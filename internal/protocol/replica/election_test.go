package replica

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Two rivals that each stood again at once would depose each other for ever, each just after the other had won.
func TestOnlyALeaderThatHasCommittedStandsAgainAtOnce(t *testing.T) {
	const term = heirsTerm + 1
	for _, committed := range []bool{false, true} {
		l := newLone(t)
		r := l.open()
		l.elect(r)
		if committed {
			l.receive(r, 3, &wire.Raft{Type: uint8(raftpb.MsgAppResp), Term: term, Index: r.Log().Last().Index})
		}
		l.receive(r, 2, raftMessage(raftpb.MsgAppResp, term+1))
		standsWithin := func(d time.Duration) bool {
			l.Clock.Advance(l.Clock.Now().Add(d), time.Time{})
			r.Tick()
			l.flush(r)
			return slices.ContainsFunc(l.said(), func(m wire.Message) bool {
				raft, ok := m.(*wire.Raft)
				return ok && raftpb.MessageType(raft.Type) == raftpb.MsgPreVote
			})
		}
		if atOnce := standsWithin(Soon); atOnce != committed {
			t.Errorf("it had committed an entry: %v, and stood again at once: %v", committed, atOnce)
		}
		if !committed && !standsWithin(time.Second) {
			t.Error("it never stood again")
		}
	}
}
