package admin

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/server/census"
)

// The node that is asked exchanges no heartbeats with node 3, as is usual in a large cluster.
func TestNothingIsLeftToCopyOnlyOnceEveryCopyExists(t *testing.T) {
	two, all := plan.Nodes{1, 2}, plan.Nodes{1, 2, 3}
	r := &membership.View{Members: []membership.Member{{ID: 1, Site: "a"}, {ID: 2, Site: "b"}, {ID: 3, Site: "c"}}}
	one := Copies{Replicas: 1}
	for name, test := range map[string]struct {
		planned, heard, live, roomless plan.Nodes
		replicas                       int
		incoming, outgoing, noRoom     Copies
	}{
		"whole":         {planned: all, heard: all, live: all, replicas: 1},
		"in a new site": {planned: two, heard: two, live: two, incoming: one},
		"being sent":    {planned: all, heard: all, live: two, incoming: one},
		"declined":      {planned: all, heard: all, live: two, roomless: plan.Nodes{3}, noRoom: one},
		"down":          {planned: all, heard: two, live: two, replicas: 1, outgoing: one},
	} {
		var g census.Group
		g.Descriptor = plan.Descriptor{Group: 2, Span: keys.Users}
		g.Plan.Replicas, g.Plan.Goal.Replicas, g.Heard, g.Live, g.Roomless = test.planned, test.planned, test.heard, test.live, test.roomless
		var nodes []Node
		for _, m := range r.Members {
			nodes = append(nodes, Node{ID: m.ID, Site: m.Site, Standing: "active", Health: unknown})
		}
		countCopies(nodes, []census.Group{g}, r)
		if n := nodes[2]; *n.Replicas != test.replicas || n.Incoming != test.incoming || n.Outgoing != test.outgoing || n.NoRoom != test.noRoom {
			t.Errorf("%s: %d replicas, %v incoming, %v outgoing, and no room for %v", name, *n.Replicas, n.Incoming, n.Outgoing, n.NoRoom)
		}
		if left, known := LeftToCopy(nodes); !known || (left.Replicas == 0) != (name == "whole") {
			t.Errorf("%s: %v is left", name, left)
		}
	}
}
