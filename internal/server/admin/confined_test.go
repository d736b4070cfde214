package admin

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

func TestAGroupIsNotConfinedUntilItsLeaderHasThePolicy(t *testing.T) {
	sites := []plan.Site{"a", "b", "c"}
	for _, uninformed := range []bool{false, true} {
		err := CheckSites([]Group{{Replicas: sites, Uninformed: uninformed}}, policy.Table{{Sites: sites}}, keys.Users)
		if (err != nil) != uninformed {
			t.Errorf("if it is %t that the leader is uninformed, the check gives %v", uninformed, err)
		}
	}
}

func TestASwitchingGroupIsConfinedUnlessItIsAddingABarredSite(t *testing.T) {
	members := &membership.View{Members: []membership.Member{{ID: 1, Site: "a"}, {ID: 2, Site: "barred"}}}
	one, both := plan.Nodes{1}, plan.Nodes{1, 2}
	check := func(goal plan.Nodes, pending *plan.Plan) error {
		g := wire.GroupStatus{Plan: plan.Plan{Replicas: one, Goal: plan.Layout{Replicas: goal}}, Pending: pending, Switching: true}
		g.Descriptor.Span = keys.Prefix(keys.User("eu/"))
		return CheckSites([]Group{describe(g, members)}, policy.Table{{Prefix: "eu/", Sites: []plan.Site{"a"}}}, keys.Users)
	}
	if err := check(one, nil); err != nil {
		t.Error(err)
	}
	if check(both, nil) == nil || check(one, &plan.Plan{Replicas: both}) == nil {
		t.Error("a group that is adding the barred site is taken to be confined")
	}
}

func TestAGroupIsNotConfinedUntilMostOfItsVotersHaveThePolicy(t *testing.T) {
	voters := plan.Nodes{1, 2, 3}
	g := wire.GroupStatus{Leader: 1, Plan: plan.Plan{Replicas: voters, Voters: voters}}
	if mayActUninformed(g, plan.Nodes{3, 4}) || !mayActUninformed(g, plan.Nodes{1}) || !mayActUninformed(g, plan.Nodes{2, 3}) {
		t.Error("it should wait for the leader and one other voter, and no more")
	}
}
