package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// Node 4 is fed in the background, which gets nothing through, and so misses a split. The right half wants it in the
// foreground, where there is room, as a reader. But node 4 refuses that snapshot while its old replica of the left half
// is in the way, and nothing tells the left half's leader that anybody is waiting.
func TestASwitchDoesNotWaitForItsParentsReplicaInTheBackground(t *testing.T) {
	if knownbug.Fails(t, "bug-stuck-switch.md", `the right half is still switching`) {
		return
	}
	s := newScript(t, 1, 1, 1, 1)
	s.own(0, 1, 2, 3, 4)
	starved := &linkFault{holds: true, clogs: true}
	starved.lanes[wire.Bulk] = true
	s.network.disturb(starved, func(_, to int) bool { return to == 3 })
	p, left := s.byID[1].process, s.leaders()[keys.Users.Start]
	p.input(func() {
		left.Steering().SetBackground(plan.Nodes{4})
		p.host.Drain()
	})
	s.sleep(time.Second)
	s.put(1, 0, bound)
	s.cutAt(2)
	s.sleep(time.Second)

	all := plan.Nodes{1, 2, 3, 4}
	s.aim(keyName(2), plan.Layout{Protocol: plan.Rowaa, Leader: 1, Replicas: all, Voters: all, Readers: all})
	s.sleep(time.Second)
	s.expect(time.Minute, func() error {
		if right := s.leaders()[keyName(2)]; !right.Steering().InForce() {
			return errors.New("the right half is still switching: " + describeReplica(right))
		}
		return nil
	})
}
