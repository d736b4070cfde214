package route_test

import (
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route/routetest"
)

func TestALargeClusterRepeatsASearchAtOnceOnlyIfTheLastBroughtNews(t *testing.T) {
	searches := func(members int, news bool) int {
		rig := routetest.New()
		r, view := rig.Router, rig.Membership()
		for id := len(view.Members) + 1; id <= members; id++ {
			view.Members = append(view.Members, membership.Member{ID: plan.NodeID(id), Site: "here"})
		}
		group := plan.Descriptor{Group: 2, Span: keys.Users, Epoch: 1, Replicas: plan.Nodes{2}}
		for range 50 {
			r.Directory.Learn(group)
			r.Clock.Advance(r.Clock.Now().Add(20*time.Millisecond), time.Unix(1, 0))
			r.Locate(keys.User("a"))
			r.Out.Flush()
			if news {
				group.Epoch++
			}
		}
		return strings.Count(rig.Run(t, nil, true), "asks node 4 where")
	}
	if small, large, fruitful := searches(5, false), searches(380, false), searches(380, true); small != 50 || large != 5 || fruitful != 50 {
		t.Errorf("in a second, 5 nodes search %d times; 380 search %d times in vain, and %d with news", small, large, fruitful)
	}
}
