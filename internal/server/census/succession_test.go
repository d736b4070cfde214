package census

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Node 4 has taken over from node 3, and node 2 is silent.
func TestWhichGroupsHaveYetToReplaceALostDisk(t *testing.T) {
	before, others, after := plan.Nodes{1, 2, 3}, plan.Nodes{1, 2}, plan.Nodes{1, 2, 4}
	goal := func(protocol plan.Protocol, voters plan.Nodes) plan.Layout {
		return plan.Layout{Protocol: protocol, Replicas: after, Voters: voters}
	}
	for name, test := range map[string]struct {
		plan   plan.Plan
		awaits plan.Nodes
		want   int
	}{
		"not begun":                       {plan: plan.Plan{Replicas: before, Voters: before}, want: 1},
		"waiting for a node that is down": {plan: plan.Plan{Replicas: before, Voters: before}, awaits: plan.Nodes{2}},
		"catching up, where all vote":     {plan: plan.Plan{Replicas: after, Voters: others, Goal: goal(plan.Quorum, others)}, want: 1},
		"joint":                           {plan: plan.Plan{Replicas: after, Voters: after, Outgoing: others, Goal: goal(plan.Owner, after)}, want: 1},
		"a learner for good":              {plan: plan.Plan{Replicas: after, Voters: others, Goal: goal(plan.Owner, others)}},
		"voting":                          {plan: plan.Plan{Replicas: after, Voters: after, Goal: goal(plan.Quorum, after)}},
	} {
		var replica wire.ReplicaStatus
		replica.Descriptor.Span = keys.Users
		replica.Plan, replica.Blocker.Nodes = test.plan, test.awaits
		roll := Roll{Replicas: []wire.ReplicaStatus{replica}, Silent: plan.Nodes{2}}
		succession := Succession{Removed: plan.Nodes{3}, Successor: 4}
		if got := succession.Left(roll); got != test.want {
			t.Errorf("%s: %d groups", name, got)
		}
	}
}

// The two groups take turns to switch, so no roll shows both at rest.
func TestASwitchAfterAReplacementIsNotTakenForOne(t *testing.T) {
	all := plan.Nodes{1, 2, 4}
	succession := Succession{Removed: plan.Nodes{3}, Successor: 4}
	for round, want := range []int{1, 0, 0} {
		var roll Roll
		for i, prefix := range []string{"a", "b"} {
			var replica wire.ReplicaStatus
			replica.Descriptor.Group, replica.Descriptor.Span = plan.GroupID(2+i), keys.Prefix(keys.User(prefix))
			replica.Plan = plan.Plan{Replicas: all, Voters: all, Goal: plan.Layout{Protocol: plan.Quorum, Replicas: all, Voters: all}}
			if round%2 == i {
				replica.Plan.Outgoing = plan.Nodes{1, 2}
			}
			roll.Replicas = append(roll.Replicas, replica)
		}
		if got := succession.Left(roll); got != want {
			t.Errorf("roll %d leaves %d groups, and not %d", round, got, want)
		}
	}
}
