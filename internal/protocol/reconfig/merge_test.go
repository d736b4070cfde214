package reconfig

import (
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

func TestMovingOntoANeighbourKeepsEveryVote(t *testing.T) {
	siteOf := func(id plan.NodeID) plan.Site { return []plan.Site{"a", "b", "c"}[id/10] }
	for name, c := range map[string]struct {
		replicas, voters, onto plan.Nodes
		want                   plan.Nodes // nil if there is no such layout
	}{
		"to other nodes":                  {plan.Nodes{1, 11, 21}, plan.Nodes{1, 11, 21}, plan.Nodes{1, 12, 22}, plan.Nodes{1, 12, 22}},
		"to its own learner":              {plan.Nodes{1, 3, 4, 6}, plan.Nodes{1, 3, 4}, plan.Nodes{1, 4, 6}, plan.Nodes{1, 4, 6}},
		"with too few replicas in a site": {plan.Nodes{1, 2, 11}, plan.Nodes{1, 2, 11}, plan.Nodes{1, 11, 12}, nil},
	} {
		goal := plan.Layout{Protocol: plan.Rowaa, Leader: 1, Replicas: c.replicas, Voters: c.voters, Readers: c.voters}
		moved := moveOnto(goal, c.onto, siteOf)
		if moved.Valid() != (c.want != nil) || moved.Valid() && !slices.Equal(moved.Voters, c.want) {
			t.Errorf("%s: got %v, want the voters %v", name, moved, c.want)
		}
	}
}
