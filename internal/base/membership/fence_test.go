package membership

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

func TestNoMembershipLiftsAFence(t *testing.T) {
	before := &View{Revision: 5, Members: []Member{{ID: 1}, {ID: 2}, {ID: 3}}}
	ours := before.Fence(plan.Nodes{2, 3})
	theirs := &View{Revision: 900, Members: before.Members}
	if !ours.Supersedes(before) || !ours.Supersedes(theirs) || ours.Supersedes(ours) {
		t.Error("a fence must replace just the views that lack it")
	}
	if theirs.Supersedes(ours) || theirs.Fence(plan.Nodes{1}).Supersedes(ours) {
		t.Error("the lost nodes' view replaces the survivors'")
	}
	if ours.Ignores(1) || !ours.Ignores(2) || !ours.Ignores(4) || before.Ignores(4) {
		t.Error("lost nodes and strangers must be ignored, but only after a recovery")
	}
}

func TestMergeUndoesNoJoinOrRemoval(t *testing.T) {
	older := &View{Revision: 5, Members: []Member{{ID: 1, Standing: Removed}, {ID: 2}, {ID: 4}}, Fenced: plan.Nodes{3}}
	newer := &View{Revision: 6, Members: []Member{{ID: 1}, {ID: 3}, {ID: 4, Standing: Draining}}}
	merged := Merge(older, newer)
	for id, want := range map[plan.NodeID]Standing{1: Removed, 2: Active, 3: Removed, 4: Draining} {
		if m, listed := merged.Member(id); !listed || m.Standing != want || merged.Revision != 6 {
			t.Errorf("member %d is %+v in %+v", id, m, merged)
		}
	}
}
