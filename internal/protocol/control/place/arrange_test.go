package place

import (
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/roster"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

func TestAVoterThatIsDownIsKeptIfItsReplacementIsRemoved(t *testing.T) {
	m := NewMap(&roster.Roster{Members: []roster.Member{
		{ID: 1, Name: "a-1", Site: "a", Standing: roster.Active},
		{ID: 2, Name: "b-1", Site: "b", Standing: roster.Active},
		{ID: 3, Name: "c-1", Site: "c", Standing: roster.Active},
		{ID: 4, Name: "c-2", Site: "c", Standing: roster.Removed},
	}})
	goal := plan.Layout{Protocol: plan.Quorum, Leader: 1, Copies: plan.Nodes{1, 2, 4}, Voters: plan.Nodes{1, 2, 4}}
	g := &Group{
		Leader: 1,
		Plan:   &plan.Plan{Copies: plan.Nodes{1, 2, 3, 4}, Voters: plan.Nodes{1, 2, 3}, Goal: goal},
		Condition: func(node plan.NodeID) Condition {
			if node >= 3 {
				return Down
			}
			return Ready
		},
	}
	got := m.Arrange(g, m.Choice(goal), model.NewWorld(m.Sites), 0)
	if want := (plan.Nodes{1, 2, 3}); !slices.Equal(got.Voters, want) {
		t.Errorf("the voters are %v, want %v", got.Voters, want)
	}
}
