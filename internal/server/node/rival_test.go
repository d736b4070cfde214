package node

import (
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
)

func TestNoRivalIsSoughtAtARemovedMembersAddress(t *testing.T) {
	ours := &membership.View{Members: []membership.Member{{ID: 1, Peer: "member"}, {ID: 2, Peer: "removed", Standing: membership.Removed}}}
	if asked := foreignAddresses([]string{"own", "member", "removed", "other"}, ours, "own"); !slices.Equal(asked, []string{"other"}) {
		t.Errorf("the node asks %v", asked)
	}
}
