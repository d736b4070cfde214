package registry

import (
	"errors"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
)

// A forced removal leaves the policies of a/ and b/ out of reach. That says nothing of any other.
func TestAPolicyThatIsOutOfReachExcusesNoOther(t *testing.T) {
	n, g := found(t, policy.Policy{})
	set := func(prefix string, p policy.Policy) error {
		_, err := g.EditPolicy(t.Context(), prefix, func(old *policy.Policy) { *old = p })
		return err
	}
	far := member("far")
	far.Site = "newark"
	if err := g.DeclareSites(t.Context(), []plan.Site{far.Site}); err != nil {
		t.Fatal(err)
	}
	lost, b, _ := n.mustJoin(far, 0), n.mustJoin(member("b"), 0), n.mustJoin(member("c"), 0)
	led := policy.Policy{Pin: plan.Owner, PinLeader: far.Site}
	if err := errors.Join(set("a/", led), set("b/", led), g.SetStanding(t.Context(), lost, membership.Removed, true),
		set("y/", policy.Policy{Survive: policy.SurviveNode})); err != nil {
		t.Fatal(err)
	}

	for what, err := range map[string]error{
		"a policy that needs five sites": set("z/", policy.Policy{Survive: policy.SurviveTwoSites}),
		"a drain that leaves two nodes":  g.SetStanding(t.Context(), b, membership.Draining, false),
	} {
		if !errors.As(err, new(Refusal)) {
			t.Errorf("%s was not refused: %v", what, err)
		}
	}
	if err := set("a/", policy.Policy{}); err != nil {
		t.Errorf("the first cannot be taken back: %v", err)
	}
}
