package census

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
)

func TestAMemberAnswersOnlyOnceItHasTheAskersMembership(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q question
		if err := codec.Unmarshal(codec.Marshal(&question{Membership: 9}), &q); err != nil {
			t.Fatal(err)
		}
		own := &membership.View{Revision: 5}
		if q.awaitMembership(t.Context(), func() *membership.View { return own }) == nil {
			t.Error("a member that is behind has answered")
		}
		if err := q.awaitMembership(t.Context(), func() *membership.View { own.Revision++; return own }); err != nil || own.Revision != 9 {
			t.Errorf("one that catches up answered at revision %d, with %v", own.Revision, err)
		}
	})
}

func TestAMemberOfAnEarlierReleaseIsAskedWhatItHasHeard(t *testing.T) {
	own := &membership.View{Revision: 2, Members: []membership.Member{{ID: 1, Peer: "current"}, {ID: 2, Peer: "behind"}, {ID: 3}}}
	views := map[string]*membership.View{"current": own, "behind": {Revision: 1}}
	n := Node{MembershipAt: func(_ context.Context, address string) *membership.View { return views[address] }}
	if got := n.withEarlierReleases(t.Context(), own, nil); len(got) != 2 || got.Has(1) {
		t.Errorf("the uninformed members are %v, want 2 and 3", got)
	}
}
