package plan

import "testing"

func TestALeaderNeverRemovesItself(t *testing.T) {
	voters := Nodes{2, 3, 4}
	p := &Plan{
		Epoch: 5, Copies: voters.With(1), Voters: voters,
		Goal: Layout{Protocol: Owner, Leader: 2, Copies: voters, Voters: voters, Readers: Nodes{2}},
	}
	well := func(id NodeID) Condition {
		if id == 1 {
			return Condition{Site: "a", Alive: true, CaughtUp: true} // with no session, so that it does not read
		}
		return Condition{Site: "a", Alive: true, CaughtUp: true, Session: 1}
	}
	step := Next(p, 1, Need{}, well)
	for ; step.Plan != nil; step = Next(step.Plan, 1, Need{}, well) {
		if !step.Plan.Copies.Has(1) {
			t.Fatalf("node 1 leads, and logs %+v", *step.Plan)
		}
	}
	if step.Handover != 2 {
		t.Errorf("it hands over to %d", step.Handover)
	}
}
