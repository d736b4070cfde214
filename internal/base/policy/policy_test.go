package policy

import (
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

func table(policies ...Policy) Table {
	var t Table
	for _, p := range policies {
		t = t.With(p)
	}
	return t
}

func TestUnsetFieldsAreInherited(t *testing.T) {
	policies := table(
		Policy{Prefix: "a/b", Pin: plan.Rowaa},
		Policy{Survive: SurviveTwoSites},
		Policy{Prefix: "a", Pin: plan.Owner, PinLeader: "x", Sites: []plan.Site{"x", "y"}},
		Policy{Prefix: "c", Copies: 5},
		Policy{Prefix: "c/d", Pin: plan.Rowaa},
	)
	for key, want := range map[string]Policy{
		"b":    {Survive: SurviveTwoSites},
		"c/d":  {Survive: SurviveTwoSites, Pin: plan.Rowaa, Copies: 5},
		"a/a":  {Survive: SurviveTwoSites, Pin: plan.Owner, PinLeader: "x", Sites: []plan.Site{"x", "y"}},
		"a/bc": {Survive: SurviveTwoSites, Pin: plan.Rowaa, Sites: []plan.Site{"x", "y"}},
	} {
		if got := policies.For(keys.User(key)); !got.Same(want) {
			t.Errorf("For(%q) = %+v, want %+v", key, got, want)
		}
	}
	if got := policies.For(keys.System.Start); !got.Same(Policy{Pin: plan.Quorum}) {
		t.Errorf("the system's keys have policy %+v", got)
	}
}

func TestBoundsAreWherePoliciesDiffer(t *testing.T) {
	policies := table(
		Policy{Survive: SurviveSite},
		Policy{Prefix: "a", Pin: plan.Owner},
		Policy{Prefix: "b", Pin: plan.Owner},
		Policy{Prefix: "d", Survive: SurviveSite},
		Policy{Prefix: "\xff", Pin: plan.Quorum},
	)
	want := []string{keys.User("a"), keys.User("c"), keys.User("\xff")}
	if got := policies.Bounds(); !slices.Equal(got, want) {
		t.Errorf("Bounds() = %q, want %q", got, want)
	}
	if got := policies.With(Policy{Prefix: "a"}); len(got) != len(policies)-1 {
		t.Errorf("an empty policy was kept: %+v", got)
	}
}

func TestCheckNamesTheField(t *testing.T) {
	three := map[plan.Site]int{"x": 1, "y": 1, "z": 3}
	five := map[plan.Site]int{"v": 3, "w": 3, "x": 1, "y": 1, "z": 3}
	for _, test := range []struct {
		policy Policy
		nodes  map[plan.Site]int
		field  string // "" if it can be met
	}{
		{Policy{Pin: plan.Owner}, map[plan.Site]int{"x": 1}, ""},
		{Policy{Survive: SurviveSite}, three, ""},
		{Policy{Survive: SurviveNode, Sites: []plan.Site{"z"}}, three, ""},
		{Policy{Survive: SurviveNode, Sites: []plan.Site{"x"}}, three, "survive:"},
		{Policy{Survive: SurviveNode}, map[plan.Site]int{"x": 3, "y": 1}, `the only node in "y"`},
		{Policy{Survive: SurviveNode}, map[plan.Site]int{"x": 2, "y": 2}, ""},
		{Policy{Survive: SurviveTwoSites}, three, "survive:"},
		{Policy{Sites: []plan.Site{"z"}}, three, "sites:"},
		{Policy{Sites: []plan.Site{"x", "y", "w"}}, three, "sites:"},
		{Policy{Pin: plan.Owner, PinLeader: "w"}, three, "leader:"},
		{Policy{Survive: SurviveNode, Sites: []plan.Site{"z"}, PinLeader: "x"}, three, "leader:"},
		{Policy{Copies: 3}, five, ""},
		{Policy{Copies: 5, Survive: SurviveTwoSites}, five, ""},
		{Policy{Copies: 2}, five, "copies: 2 cannot survive the loss of a site"},
		{Policy{Copies: 4, Survive: SurviveTwoSites}, five, "copies: 4 cannot survive the loss of two sites"},
		{Policy{Copies: 6}, five, "copies: 6 is more than the 5 sites"},
		{Policy{Copies: 4, Sites: []plan.Site{"x", "y", "z"}}, five, "copies: 4 is more than the 3 sites"},
		{Policy{Copies: 2, Survive: SurviveNode}, five, "copies: 2 may leave a group only 2 of the 3 nodes"},
		{Policy{Copies: 1, Survive: SurviveNode, Sites: []plan.Site{"v", "w", "z"}}, five, ""},
	} {
		err := Check(table(test.policy), test.nodes)
		if (err == nil) != (test.field == "") || err != nil && !strings.Contains(err.Error(), test.field) {
			t.Errorf("Check(%+v) = %v, want an error about %q", test.policy, err, test.field)
		}
	}
}

func TestASpanNeedsTheMostThatAnyOfItsKeysDoes(t *testing.T) {
	nodes := map[plan.Site]int{"x": 3, "y": 1, "z": 1}
	policies := table(Policy{Prefix: "a", Survive: SurviveNode}, Policy{Prefix: "am", Survive: SurviveTwoSites})
	for bounds, want := range map[[2]string]plan.Need{
		{"a", "am"}: {Voters: 3, Sites: 1}, {"an", "c"}: {Voters: 3, Sites: 3}, {"a", "b"}: {Voters: 5, Sites: 5},
	} {
		if got := policies.Need(keys.Span{Start: keys.User(bounds[0]), End: keys.User(bounds[1])}, nodes); got != want {
			t.Errorf("the keys %q need %+v, want %+v", bounds, got, want)
		}
	}
}

// The lists were set before the cluster had site z. The nodes of x are 1 to 3, and those of y are 4 and 5.
func TestAShortListLetsItsVotersFollowItsSitesNodes(t *testing.T) {
	condition := func(id plan.NodeID) plan.Condition {
		return plan.Condition{Site: []plan.Site{"x", "y"}[id/4], CaughtUp: true}
	}
	for _, c := range []struct {
		sites    []plan.Site
		x, y     int
		from, to plan.Nodes
		allowed  bool
	}{
		{[]plan.Site{"x", "y"}, 2, 2, plan.Nodes{1, 4}, plan.Nodes{1, 2, 4, 5}, true},
		{[]plan.Site{"x", "y"}, 2, 1, plan.Nodes{1, 2, 4, 5}, plan.Nodes{1, 4}, true}, // a drain
		{[]plan.Site{"x", "y"}, 2, 2, plan.Nodes{1, 2, 4, 5}, plan.Nodes{1, 4}, false},
		{[]plan.Site{"x", "y"}, 2, 1, plan.Nodes{1, 4}, plan.Nodes{1, 2, 4}, false},
		{[]plan.Site{"x"}, 3, 1, plan.Nodes{1}, plan.Nodes{1, 2, 3}, true},
		{[]plan.Site{"x"}, 3, 1, plan.Nodes{1, 2, 3}, plan.Nodes{1}, false},
	} {
		p, nodes := Policy{Prefix: "a", Sites: c.sites}, map[plan.Site]int{"x": c.x, "y": c.y, "z": 1}
		if allowed := table(p).Need(p.Span(), nodes).KeptBy(c.from, c.to, condition); allowed != c.allowed {
			t.Errorf("in %v of %v, a change of voters from %v to %v is allowed: %v", c.sites, nodes, c.from, c.to, allowed)
		}
		if Check(table(p), nodes) == nil {
			t.Errorf("a new policy may list only %v of %v", c.sites, nodes)
		}
	}
}
