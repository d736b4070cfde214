package census

import (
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
