package sim

import (
	"math"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Work takes no time here, so no cluster can be made to collapse. These tests count the messages that
// kept a real one down: see journal/overload.md.

// swallow loses the requests that match from now on, and returns how many they have been.
func (s *script) swallow(match func(any) bool) (count *int) {
	count = new(int)
	s.network.censor(func(_ *machine, message wire.Message) bool {
		request, isRequest := message.(*wire.Request)
		if isRequest && match(request.Body) {
			*count++
		}
		return isRequest && match(request.Body)
	})
	return count
}

// speakFor delivers messages from a node that is down.
func (s *script) speakFor(from, to plan.NodeID, messages ...wire.Message) {
	p, packet := s.byID[to].process, &wire.Packet{Boot: wire.Boot{Nonce: 2, Start: math.MaxUint32}, Messages: messages}
	p.inject(from, packet)
}

// pileUp gives node 3 reads of a busy key that it cannot finish. They come from node 4, which it takes down.
// It returns the count of the requests that they cause.
func (s *script) pileUp(reads int) (caused *int) {
	s.crash(s.byID[4])
	caused = s.swallow(func(body any) bool { return is[*wire.Read](body) || is[*wire.Probe](body) })
	o := s.clients.workload.blank()
	o.then = []step{s.clients.workload.get(0)}
	read := &wire.Read{Txn: o.txn(), At: clock.FromTime(epoch.Add(s.now))}
	var requests []wire.Message
	for call := range uint64(reads) {
		requests = append(requests, &wire.Request{ID: 1 + call, Origin: 4, Body: read})
	}
	s.speakFor(4, 3, requests...)
	s.sleep(100 * time.Millisecond)
	if *caused < reads {
		s.t.Fatalf("only %d of %d reads were passed on", *caused, reads)
	}
	*caused = 0
	return caused
}

func TestAChangeOfLeaderStartsNoWaitingReadAgain(t *testing.T) {
	t.Parallel()
	const reads = 10_000
	s := newScript(t, 1, 1, 1, 1)
	s.quorum(1, 2, 3)
	caused := s.pileUp(reads)
	all := plan.Nodes{1, 2, 3}
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 2, Replicas: all, Voters: all})
	s.sleep(400 * time.Millisecond)
	if leader, _ := s.leaderOf(keyName(0)); leader != s.byID[2] {
		t.Fatal("the lead has not moved")
	}
	if *caused > 0 {
		t.Errorf("%d reads caused %d more requests", reads, *caused)
	}
}

func TestATermWithNoLeaderStartsNoWaitingReadAgain(t *testing.T) {
	t.Parallel()
	const reads, lasts = 10, 4 * time.Second
	s := newScript(t, 1, 1, 1, 1)
	s.quorum(1, 2, 3)
	terms := make(map[uint64]bool)
	s.network.censor(func(_ *machine, message wire.Message) bool {
		m, ok := message.(*wire.Raft)
		if ok && raftpb.MessageType(m.Type) == raftpb.MsgVoteResp {
			terms[m.Term] = true
			return true
		}
		return false
	})
	caused := s.pileUp(reads)
	s.crash(s.byID[1])
	s.sleep(lasts)
	// A read is tried again by the clock, too, but far less often than this.
	if len(terms) < 8 || *caused >= reads*len(terms)/2 {
		t.Errorf("in %d terms, %d reads caused %d more requests", len(terms), reads, *caused)
	}
}

func TestAReadThatHasNoAnswerAsksEachGroupOnce(t *testing.T) {
	t.Parallel()
	const reads, groups = 300, 2
	s := newScript(t, 1, 1, 1, 1)
	s.twoLeaders()
	// The reads meet this write's locks.
	s.swallow(proposes[*group.Resolve])
	s.startPuts(4, 0, 3)
	s.expect(bound, s.clients.idle)

	asked := s.swallow(is[*wire.Read])
	for range reads {
		read := s.clients.workload.blank()
		read.then = []step{s.clients.workload.get(0), s.clients.workload.get(3)}
		s.clients.send(s.byID[4].process, read, func() {})
	}
	s.sleep(900 * time.Millisecond)
	if *asked != reads*groups {
		t.Errorf("%d reads of %d groups sent %d requests before any was answered", reads, groups, *asked)
	}
}
