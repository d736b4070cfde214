package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A node that has just restarted stamps writes far ahead of the clock. One of those follows a freeze, and so closes
// nothing. The next leader must stamp above it all the same.
func TestStampsRiseAcrossAChangeOfLeaderInAFrozenGroup(t *testing.T) {
	t.Parallel()
	s := startScript(t, newWorld(1, nil), []int{1, 1}, func(_, _ int) time.Duration { return 4 * time.Millisecond })
	s.move(0, 1, 2)
	s.cutAt(2)
	s.expect(5*time.Second, s.settled)
	s.move(0, 2, 1)
	s.sleep(5 * time.Second)
	restart := func() {
		s.crash(s.byID[1])
		s.boot(s.byID[1], false)
	}
	restart()
	next := plan.NodeID(1) // only this one can be elected
	mend := s.network.censor(func(to *machine, m wire.Message) bool {
		if vote, ok := m.(*wire.Raft); ok {
			return raftpb.MessageType(vote.Type) == raftpb.MsgPreVote && to.disk.id == next
		}
		request, ok := m.(*wire.Request)
		return ok && is[*wire.Absorb](request.Body)
	})
	p := s.byID[1].process
	for end := s.now + 5*time.Second; ; s.sleep(time.Millisecond) {
		r := s.leaders()[keyName(2)]
		if r != nil && r.Steering().FreezesIn() != 0 {
			break
		} else if s.now > end {
			t.Fatal("the group is not being frozen")
		}
		if r != nil && r.Leader() == 1 {
			p.merge(keyName(3), func(error) {})
		}
	}
	s.startPuts(1, 3)
	s.sleep(20 * time.Millisecond)
	next = 2
	restart()
	s.sleep(time.Second)
	mend()
	s.expect(10*time.Second, s.clients.idle)
	s.put(2, 3, 10*time.Second)
}
