package backup

import (
	"fmt"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

func TestAParcelGoesThroughNoSiteThatIsBarredFromOneOfItsKeys(t *testing.T) {
	c := new(cluster)
	for _, site := range []plan.Site{"named", "far", "leads"} {
		c.status.Sites = append(c.status.Sites, admin.Site{Name: site})
		c.nodes = append(c.nodes, node{name: string(site), site: site, limits: admin.Limits{MaxRequestBytes: 1}})
	}
	var sites policy.Table
	for prefix, permitted := range map[string][]plan.Site{"eu/": {"far", "named"}, "m/": {"far"}, "n/": {"leads"}} {
		sites = sites.With(policy.Policy{Prefix: prefix, Sites: permitted})
	}
	groups := []admin.Group{{System: true}, {ID: 2, LeaderNode: "leads"}}
	for _, test := range []struct{ first, last, want string }{
		{"a", "b", "[leads named far]"},
		{"a", "eu/1", "[named far]"},
		{"m/1", "m/2", "[far]"},
		{"m/1", "n/1", "[named]"}, // every site is barred from one or the other
	} {
		p := page{{key: []byte(test.first)}, {key: []byte(test.last)}}
		f := fileSource{restore: &restore{cluster: c, sites: sites, pages: map[int]contents{0: {First: p[0].key}}}}
		f.spans = append(f.spans, p.span())
		var way []string
		for _, n := range f.routes(groups, []int{0})[0].via.nodes {
			way = append(way, n.name)
		}
		if fmt.Sprint(way) != test.want {
			t.Errorf("the keys from %s to %s go through %v, want %s", test.first, test.last, way, test.want)
		}
	}
}
