package replica

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/election"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Two rivals that each stood again at once would depose each other for ever, each just after the other had won.
func TestOnlyALeaderThatHasCommittedStandsAgainAtOnce(t *testing.T) {
	const term = election.FirstTerm + 1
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

func TestAReturningLeaderCallsOffOnlyTheCampaignOfItsOwnTerm(t *testing.T) {
	for _, termMoved := range []bool{false, true} {
		l := newLone(t)
		r := l.open()
		l.flush(r)
		hear := func() {
			l.Peers.Admit(2, &wire.Packet{Boot: wire.Boot{Nonce: 2}, SyncCount: uint64(l.Clock.Now())})
			l.Peers.Hear(2, &wire.Heartbeat{Sent: l.Clock.Now(), Echo: l.Clock.Now(), EchoNonce: 1, Ready: true}, false)
		}
		hear()
		l.Clock.Advance(l.Clock.Now().Add(time.Second), time.Time{})
		r.forgetLeader()
		if termMoved {
			l.receive(r, 3, raftMessage(raftpb.MsgAppResp, election.FirstTerm+1))
		}
		hear()
		before := r.Term()
		r.election.Hurry()
		r.campaign()
		l.flush(r)
		l.said()
		l.receive(r, 3, raftMessage(raftpb.MsgPreVoteResp, before+1))
		if stood := r.Term() > before; stood != termMoved {
			t.Errorf("the term had moved on: %v, and it stood: %v", termMoved, stood)
		}
	}
}

func TestAReplicaThatCannotStandNamesNoLeader(t *testing.T) {
	l := newLone(t)
	state := group.New(loneGroup, keys.Users, plan.Quorum, 2)
	state.Plan.Replicas = plan.Nodes{1, 2}
	r, err := l.openState(state, 0)
	if err != nil {
		t.Fatal(err)
	}
	r.election.Observe(election.Candidate, 0) // it was a candidate until it lost its vote
	r.Stand()
	l.flush(r)
	if r.Leader() != 0 {
		t.Errorf("requests would go to node %d", r.Leader())
	}
}
