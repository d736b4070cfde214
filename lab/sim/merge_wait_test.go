package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

func TestAMergeSaysWhomItWaitsFor(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		right []plan.NodeID
		kind  plan.BlockerKind
	}{
		"its own replica":      {[]plan.NodeID{1, 2, 3}, plan.Merge},
		"only its neighbour's": {[]plan.NodeID{1, 2, 4}, plan.VoterChange}, // it must move there first
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 1, 1, 2)
			s.move(0, 1, 2, 3)
			s.cutAt(2)
			s.move(2, story.right...)
			p := s.byID[1].process
			expectWait := func(want plan.Blocker) {
				t.Helper()
				if reported, _ := p.host.Report(keys.Point(keyName(2)), 1); !reported[0].Blocker.Equal(want) {
					t.Fatalf("the group waits for %v, and not for %v", reported[0].Blocker, want)
				}
			}
			mend := s.sever(3)
			s.sleep(4 * time.Second)
			expectWait(plan.Blocker{})

			outcome := errors.New("the merge has not ended")
			p.merge(keyName(2), func(err error) { outcome = err })
			for range 10 {
				s.sleep(time.Second)
				expectWait(plan.Blocker{Kind: story.kind, Nodes: plan.Nodes{3}})
			}
			s.put(1, 2, bound)
			mend()
			s.expect(15*time.Second, func() error { return outcome })
			expectWait(plan.Blocker{})
		})
	}
}

// While a site's new replica is not ready, the controller's goal gives that site no vote, and the group waits for a better
// one. The controller leaves a group alone while its merge is wanted, so the merge must not begin with such a goal.
func TestAMergeLetsTheControllerMendAGoalThatHasTooFewVoters(t *testing.T) {
	t.Parallel()
	s := newScript(t, 2, 2, 2)
	s.move(0, 1, 3, 5)
	s.cutAt(2)
	s.control()
	_, left := s.leaderOf(keyName(0))
	m, _ := s.leaderOf(keyName(2))
	short := plan.Layout{Protocol: plan.Quorum, Leader: left.Replicas[0], Replicas: left.Replicas, Voters: left.Replicas[:2]}
	s.aim(keyName(2), short)
	outcome := errors.New("the merge has not ended")
	m.process.merge(keyName(2), func(err error) { outcome = err })
	s.expect(10*time.Second, func() error { return outcome })
}
