package policy_test

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// The system group holds the members and the policies, so it must survive whatever every key is to survive.
func TestTheSystemGroupSurvivesTwoSitesIfEveryKeyMust(t *testing.T) {
	if knownbug.Fails(t, "bug-policy-waits.md", `the system group needs`) {
		return
	}
	table := policy.Table{{Survive: policy.SurviveTwoSites}}
	nodes := map[plan.Site]int{"a": 1, "b": 1, "c": 1, "d": 1, "e": 1}
	if system, users := table.Need(keys.System, nodes), table.Need(keys.Users, nodes); system != users {
		t.Errorf("the system group needs %+v, and the others %+v", system, users)
	}
}
