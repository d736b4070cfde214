package sim

import (
	"bytes"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// The read comes from a node whose clock is behind, at a revision that the deposed leader has closed.
func TestADeposedLeadersAnswerIsNotPassedOn(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.put(1, 0, bound)
	s.crash(s.byID[4]) // the test speaks for it

	// The others lose touch with node 1 for long enough to replace it, and it hears of none of that.
	hear := s.drop(allBut(heartbeats), 1)
	mute := &linkFault{lanes: allLanes, loss: 1}
	s.after(700*time.Millisecond, s.network.disturb(mute, func(from, _ int) bool { return from == 0 }))
	s.sleep(600 * time.Millisecond)
	s.put(2, 0, bound)
	newest := s.clients.history[1].then[0].value

	const call = 7
	read := s.clients.workload.blank()
	read.then = []step{s.clients.workload.get(0)}
	request := &wire.Request{ID: call, Origin: 4, Body: &wire.Read{Txn: read.txn(), At: s.clients.history[0].result.Revision}}
	packet := &wire.Packet{Boot: wire.Boot{Nonce: 2, Start: math.MaxUint32}, Messages: []wire.Message{request}}
	pending := errors.New("the read has no answer")
	s.tripwire.cue = func(happening any) bool {
		if reply, ok := happening.(*wire.Reply); ok && reply.ID == call && reply.Disposition == wire.Served {
			pending = nil
			result := kv.Assemble(read.txn(), nil, []kv.Answers{reply.Answers}, reply.Outcome.Revision)
			if !bytes.Equal(result.Ops[0].Records[0].Value, newest) {
				t.Error("the read missed an acknowledged write")
			}
		}
		return false
	}
	deposed := s.byID[1].process
	deposed.inject(4, packet)
	s.after(200*time.Millisecond, hear)
	s.expect(5*time.Second, func() error { return pending })
}
