package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
)

// A leader is paused just after it has been given voters in two sites as its goal, and meanwhile the policy comes to ask for
// three. If it hears of that as it wakes, it must not make the change. If it was paused in mid-iteration it cannot hear
// until it has proposed the change, which the policy that it knew allowed.
func TestALeaderThatWakesProposesNoVotersThatItsPolicyForbids(t *testing.T) {
	t.Parallel()
	threeSites, twoSites := plan.Nodes{1, 3, 4}, plan.Nodes{2, 3, 4}
	for midIteration, want := range map[bool]plan.Nodes{false: threeSites, true: twoSites} {
		s := newScript(t, 1, 2, 1)
		s.scenario.sturdy = true // from their next boot, the nodes heed the policies
		for _, m := range s.machines {
			s.crash(m)
			s.boot(m, false)
		}
		s.expect(10*time.Second, s.settled)
		survive := func(loss policy.Survive) {
			s.tell(func(next *membership.View) { next.Policies = next.Policies.With(policy.Policy{Survive: loss}) })
		}
		aim := func(voters plan.Nodes) {
			s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 4, Replicas: plan.Nodes{1, 2, 3, 4}, Voters: voters})
		}
		survive(policy.SurviveNode)
		aim(threeSites)
		s.sleep(time.Millisecond)
		s.expect(10*time.Second, s.inPlace)

		const lasts = 200 * time.Millisecond // too short for it to be deposed
		if leader := s.byID[4].process; midIteration {
			leader.input(func() { leader.pause.midIteration = lasts })
		} else {
			leader.pause.until = s.now + lasts
		}
		aim(twoSites)
		s.sleep(lasts / 2)
		survive(policy.SurviveSite)
		s.sleep(3 * time.Second)
		if s.failure != nil {
			t.Fatal(s.failure)
		}
		if got := s.plan().Voters; !slices.Equal(got, want) {
			t.Errorf("paused in mid-iteration %v: the voters are %v, and not %v", midIteration, got, want)
		}
	}
}
