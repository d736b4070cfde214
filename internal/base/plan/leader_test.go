package plan

import "testing"

func TestALeaderNeverRemovesItself(t *testing.T) {
	voters := Nodes{2, 3, 4}
	p := &Plan{
		Epoch: 5, Replicas: voters.With(1), Voters: voters,
		Goal: Layout{Protocol: Owner, Leader: 2, Replicas: voters, Voters: voters, Readers: Nodes{2}},
	}
	well := func(id NodeID) Condition {
		if id == 1 {
			return Condition{Site: "a", Alive: true, CaughtUp: true} // with no session, so that it does not read
		}
		return Condition{Site: "a", Alive: true, CaughtUp: true, Session: 1}
	}
	step := Next(p, 1, Need{}, well)
	for ; step.Plan != nil; step = Next(step.Plan, 1, Need{}, well) {
		if !step.Plan.Replicas.Has(1) {
			t.Fatalf("node 1 leads, and logs %+v", *step.Plan)
		}
	}
	if step.Handover != 2 {
		t.Errorf("it hands over to %d", step.Handover)
	}
}

func TestALeaderBehindAFullLinkLeavesFirst(t *testing.T) {
	all := Nodes{1, 2, 3, 4}
	for name, c := range map[string]struct {
		wanted                  NodeID
		thin, queueing, lagging Nodes
		target                  NodeID
	}{
		"not if nothing is queueing":       {wanted: 4, thin: Nodes{1}},
		"not if it is to stay":             {wanted: 1, thin: Nodes{1}, queueing: all},
		"for the goal's leader":            {wanted: 3, queueing: all, target: 3},
		"for any voter if that one lags":   {wanted: 3, thin: Nodes{1}, queueing: all, lagging: Nodes{3}, target: 2},
		"or if it has no vote":             {wanted: 4, thin: Nodes{1, 2}, queueing: all, target: 3},
		"but not for one that is thin":     {wanted: 4, thin: Nodes{1, 2, 3}, queueing: all},
		"nor if its own link may be clear": {wanted: 4, queueing: all},
	} {
		p := &Plan{Replicas: all, Voters: Nodes{1, 2, 3}, Goal: Layout{Leader: c.wanted}}
		target := Escape(p, 1, func(id NodeID) Condition {
			return Condition{
				Site: Site(rune('a' + id)), Alive: true, CaughtUp: !c.lagging.Has(id),
				Thin: c.thin.Has(id), Queueing: c.queueing.Has(id),
			}
		})
		if target != c.target {
			t.Errorf("%s: it hands over to %d", name, target)
		}
	}
}
