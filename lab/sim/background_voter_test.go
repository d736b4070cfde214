package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// Of three voters, node 3 is fed in the background behind a link of 1 MB/s, and gets nothing for 15 s, in which the
// group is written to at 0.3 MB/s. Then the leader crashes. The link could have carried those writes three times over.
func TestAFailureDoesNotWaitForAVoterInTheBackground(t *testing.T) {
	if knownbug.Fails(t, "bug-background-voter.md", `the first write after the crash took`) {
		return
	}
	s := newScript(t, 1, 1, 1)
	s.scenario.logBytes, s.scenario.segmentBytes = 0, 0 // production's, from the next boot
	for _, m := range s.machines {
		s.crash(m)
		s.boot(m, false)
	}
	s.expect(10*time.Second, s.settled)
	s.quorum(1, 2, 3)
	s.network.capacity.limit(2, 1e6, 0)
	starved := &linkFault{holds: true, clogs: true}
	starved.lanes[wire.Bulk] = true
	s.network.disturb(starved, func(_, to int) bool { return to == 2 })
	p, leader := s.byID[1].process, s.leaders()[keys.Users.Start]
	p.input(func() {
		leader.Steering().SetBackground(plan.Nodes{3})
		p.host.Drain()
	})
	for i := range 300 {
		s.write(1, i%4, 15<<10)
		s.sleep(50 * time.Millisecond)
	}
	s.expect(bound, s.clients.idle)
	s.crash(s.byID[1])
	began := s.now
	s.put(2, 0, time.Minute)
	if took := s.now - began; took > bound {
		t.Errorf("the first write after the crash took %v", took)
	}
}
