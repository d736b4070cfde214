package policy_test

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
)

// The system group holds the members and the policies, so it must survive whatever every key is to survive.
func TestTheSystemGroupSurvivesTwoSitesIfEveryKeyMust(t *testing.T) {
	table := policy.Table{{Survive: policy.SurviveTwoSites}}
	nodes := map[plan.Site]int{"a": 1, "b": 1, "c": 1, "d": 1, "e": 1}
	if system, users := table.Need(keys.System, nodes), table.Need(keys.Users, nodes); system.Voters != users.Voters || system.Sites != users.Sites {
		t.Errorf("the system group needs %+v, and the others %+v", system, users)
	}
}

func TestTheSystemGroupAsksNoMoreThanTheSitesAllow(t *testing.T) {
	table, nodes := policy.Table{{Survive: policy.SurviveTwoSites}}, map[plan.Site]int{"a": 2, "b": 2}
	if got, want := table.Need(keys.System, nodes), (policy.Policy{}).Need(nodes); got != want {
		t.Errorf("the system group needs %+v, want %+v", got, want)
	}
}
