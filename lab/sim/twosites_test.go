package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
)

// Three survivors in two sites have a replica, so all three vote at first. One site alone is then a majority, and
// writes are held until the controller has given the sites as many voters each.
func TestTwoSitesThatAreLeftComeToTakeWrites(t *testing.T) {
	t.Parallel()
	for _, survive := range []policy.Survive{0, policy.SurviveNode, policy.SurviveSite} {
		for _, sites := range [][]int{{2, 1}, {2, 2}, {3, 1}, {2, 3}} {
			t.Run(fmt.Sprintf("survive %q in %v", survive, sites), func(t *testing.T) {
				s := governed(t, policy.Policy{Survive: survive, Pin: plan.Quorum}, append([]int{1, 1, 1}, sites...)...)
				s.put(4, 0, bound)
				other := plan.NodeID(4 + sites[0])
				s.aim(keyName(0), plan.Layout{
					Protocol: plan.Quorum, Leader: 1, Replicas: plan.Nodes{1, 2, 3, 4, 5, other}, Voters: plan.Nodes{1, 2, 3, 4, other},
				})
				s.expect(5*time.Second, func() error {
					for _, id := range []plan.NodeID{4, 5, other} {
						if rs := s.byID[id].process.hosted(); len(rs) == 0 {
							return fmt.Errorf("node %d has no replica", id)
						}
					}
					return nil
				})
				s.recoverFrom(s.machines[:3]...)
				s.put(4, 0, 20*time.Second)
			})
		}
	}
}

// Seeds that have no controller need the same of the operator that stands in for it.
func TestTheOperatorStaffsTwoSitesThatAreLeft(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 2, 2)
	s.move(0, 1, 2, 3, 4, 5, 6)
	s.scenario.sturdy = true // from their next boot, the nodes heed the default policy
	for _, m := range s.machines {
		s.crash(m)
		s.boot(m, false)
	}
	s.expect(10*time.Second, s.settled)
	s.recoverFrom(s.machines[:3]...)
	s.sleep(2 * time.Second)
	if voters := s.plan().Voters; len(voters) != 3 || s.acknowledged(4) {
		t.Fatalf("the voters are %v, and writes should be held", voters)
	}
	s.staffRecovered()
	s.put(4, 0, 10*time.Second)
}
