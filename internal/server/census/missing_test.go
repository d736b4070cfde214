package census

import (
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

func TestAMissingCopyHasOneReason(t *testing.T) {
	type group = wire.GroupStatus
	two, all := plan.Nodes{1, 2}, plan.Nodes{1, 2, 3}
	onTwo := func(g *group) { g.Plan.Replicas, g.Plan.Goal.Replicas, g.Live, g.Heard = two, two, two, two }
	for name, test := range map[string]struct {
		change func(*group, *membership.View)
		want   Lack
	}{
		"whole":              {func(*group, *membership.View) {}, ""},
		"being sent":         {func(g *group, _ *membership.View) { g.Live = two }, Copying},
		"only in the goal":   {func(g *group, _ *membership.View) { g.Plan.Replicas, g.Live, g.Heard = two, two, two }, Copying},
		"declined":           {func(g *group, _ *membership.View) { g.Live, g.Roomless = two, plan.Nodes{3} }, NoRoom},
		"whole, but cramped": {func(g *group, _ *membership.View) { g.Roomless = plan.Nodes{3} }, ""},
		"silent":             {func(g *group, _ *membership.View) { g.Live, g.Heard = two, two }, Unreachable},
		"removed":            {func(_ *group, r *membership.View) { r.Members[2].Standing = membership.Removed }, Removed},
		"in a new site":      {func(g *group, _ *membership.View) { onTwo(g) }, Unplaced},
		"kept in two sites":  {func(g *group, _ *membership.View) { onTwo(g); g.Plan.Goal.Sites = []plan.Site{"a", "b"} }, ""},
		"in a drained site":  {func(g *group, r *membership.View) { onTwo(g); r.Members[2].Standing = membership.Draining }, ""},
		"in a barred site": {func(g *group, r *membership.View) {
			onTwo(g)
			r.Policies = r.Policies.With(policy.Policy{Sites: []plan.Site{"a", "b"}})
		}, ""},
	} {
		r := &membership.View{Members: []membership.Member{{ID: 1, Site: "a"}, {ID: 2, Site: "b"}, {ID: 3, Site: "c"}}}
		g := &group{Descriptor: plan.Descriptor{Group: 2, Span: keys.Users}, Live: all, Heard: all}
		g.Plan.Replicas, g.Plan.Goal.Replicas = all, all
		test.change(g, r)
		var want []MissingCopy
		if test.want == Unplaced {
			want = []MissingCopy{{0, "c", Unplaced}}
		} else if test.want != "" {
			want = []MissingCopy{{3, "c", test.want}}
		}
		if got, known := NewTally(r).Missing(g); !known || !slices.Equal(got, want) {
			t.Errorf("%s: got %v and %v, want %v", name, got, known, want)
		}
	}
	if _, known := NewTally(new(membership.View)).Missing(new(group)); known {
		t.Error("a group with no leader is taken to be whole")
	}
}
