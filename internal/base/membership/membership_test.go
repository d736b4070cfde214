package membership

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
)

// The shorter lists were set before the cluster had its other sites.
func TestNoMoreSitesAreNeededThanAPolicyLists(t *testing.T) {
	for _, listed := range [][]plan.Site{{"a"}, {"a", "b"}, {"a", "lost"}, {"a", "gone", "lost"}} {
		confined := policy.Policy{Prefix: "q/", Sites: listed}
		r := &View{Policies: policy.Table{{}, confined}}
		for i, site := range []plan.Site{"a", "a", "a", "b", "c"} {
			r.Members = append(r.Members, Member{ID: plan.NodeID(i + 1), Site: site, Standing: Active})
		}
		for span, sites := range map[keys.Span]int{confined.Span(): len(listed), keys.Users: 3, keys.System: 3} {
			want := plan.Need{Voters: 3, Sites: sites}
			if sites == 2 {
				want.Voters = 2 // the second site cannot match more than one of the first's
			}
			if need, _ := r.Attainable(span, nil); need != want {
				t.Errorf("with q/ in %v, %v needs %+v, want %+v", listed, span, need, want)
			}
		}
	}
}
