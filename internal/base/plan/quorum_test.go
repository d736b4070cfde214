package plan_test

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

func TestQuorumsIntersect(t *testing.T) {
	in := func(set int) func(plan.NodeID) bool { return func(id plan.NodeID) bool { return set>>(id-1)&1 == 1 } }
	var members plan.Nodes
	for n := 1; n <= 6; n++ {
		members = members.With(plan.NodeID(n))
		majority := plan.MajorityOf(members)
		for set := range 1 << n {
			met, restMet := majority.Met(in(set)), majority.Met(in(^set))
			if met && restMet {
				t.Errorf("%0*b and the rest are both majorities", n, set)
			}
			if blocks := majority.Blocking().Met(in(set)); blocks == restMet {
				t.Errorf("%0*b blocks: %v; the rest are a majority: %v", n, set, blocks, restMet)
			}
		}
	}
}

func TestAQuorumsValue(t *testing.T) {
	q := plan.MajorityOf(plan.NewNodes(1, 2, 3, 4))
	for _, c := range []struct {
		values           map[plan.NodeID]int
		soonest, reached int
	}{
		{map[plan.NodeID]int{1: 40, 2: 10, 3: 30, 4: 20}, 30, 20},
		{map[plan.NodeID]int{1: 40, 2: 10, 4: 20}, 40, 10},
		{map[plan.NodeID]int{1: 40, 2: 10, 9: 20}, 0, 0},
	} {
		value := func(id plan.NodeID) (int, bool) { return c.values[id], c.values[id] != 0 }
		if soonest, reached := plan.Soonest(q, value), plan.Reached(q, value); soonest != c.soonest || reached != c.reached {
			t.Errorf("%v: soonest %d, reached %d; want %d and %d", c.values, soonest, reached, c.soonest, c.reached)
		}
	}
}

func TestSlack(t *testing.T) {
	for _, test := range []struct{ sites, perSite, want int }{
		{1, 5, 0}, {2, 3, 0}, {3, 1, 0}, {4, 1, 0}, {5, 1, 0}, {3, 3, 1}, {4, 3, 0}, {5, 3, 1},
	} {
		var voters plan.Nodes
		for id := range plan.NodeID(test.sites * test.perSite) {
			voters = append(voters, id+1)
		}
		if got := plan.Slack(voters, func(id plan.NodeID) plan.Site { return plan.Site(rune('a' + int(id)%test.sites)) }); got != test.want {
			t.Errorf("%+v: got %d", test, got)
		}
	}
}
