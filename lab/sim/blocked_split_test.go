package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Node 4 is fed in the background, which gets nothing through, and so misses a split. The right half wants it in the
// foreground, where there is room, as a reader. But node 4 refuses that snapshot while its old replica of the left half
// is in the way, and nothing tells the left half's leader that anybody is waiting.
func TestASwitchDoesNotWaitForItsParentsReplicaInTheBackground(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1)
	s.own(0, 1, 2, 3, 4)
	starved := &linkFault{holds: true, clogs: true}
	starved.lanes[wire.Bulk] = true
	s.network.disturb(starved, func(_, to int) bool { return to == 3 })
	p, left := s.byID[1].process, s.leaders()[keys.Users.Start]
	p.feedInBackground(left, plan.Nodes{4})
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

// A merge needs every replica to have caught up, and node 4 gets nothing in the background.
func TestAMergeDoesNotWaitForAReplicaInTheBackground(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1)
	s.own(0, 1, 2, 3, 4)
	s.cutAt(2)
	s.sleep(time.Second)
	starved := &linkFault{holds: true, clogs: true}
	starved.lanes[wire.Bulk] = true
	s.network.disturb(starved, func(_, to int) bool { return to == 3 })
	p, right := s.byID[1].process, s.leaders()[keyName(2)]
	p.feedInBackground(right, plan.Nodes{4})
	s.sleep(time.Second)
	s.put(1, 2, bound)
	s.sleep(time.Second)

	outcome := errors.New("the groups have not been merged")
	p.merge(keyName(2), func(err error) { outcome = err })
	s.expect(10*time.Second, func() error { return outcome })
}
