package group

import (
	"fmt"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

func withHistory(gcThreshold, closed kv.Revision, kept ...Interval) *State {
	s := New(2, keys.Users, plan.Quorum, 1)
	s.GCThreshold, s.Closed, s.Kept = gcThreshold, closed, kept
	return s
}

func TestASnapshotInheritsTheHistoryThatIsRetainedAndTrustworthy(t *testing.T) {
	diverged, narrower, recovered := withHistory(10, 30), withHistory(10, 30), withHistory(10, 30)
	diverged.Diverged, narrower.Span.End, recovered.Applied.Term = true, keys.User("m"), NextEra(1)
	for name, c := range map[string]struct {
		old  *State
		want string // what the store must keep, and then the history of a snapshot that began at 50
	}{
		"with a gap":       {withHistory(10, 30), "{10 30} [{10 30}] 50"},
		"with none":        {withHistory(10, 60), "{10 50} [] 10"},
		"for the second":   {withHistory(35, 40, Interval{10, 30}), "{10 40} [{10 30} {35 40}] 50"},
		"from a short one": {withHistory(55, 60, Interval{10, 30}), "{10 30} [{10 30}] 50"},
		"partly expired":   {withHistory(35, 40, Interval{10, 19}), "{35 40} [{35 40}] 50"},
		"nothing older":    {withHistory(50, 60), "{0 0} [] 50"},
		"diverged":         {diverged, "{0 0} [] 50"},
		"before a merge":   {narrower, "{0 0} [] 50"},
		"another era":      {recovered, "{0 0} [] 50"},
	} {
		s := withHistory(50, 90)
		kept, _ := s.InheritHistory(c.old, func(rev kv.Revision) bool { return rev >= 20 })
		if got := fmt.Sprint(kept, s.Kept, s.GCThreshold); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestAMergedGroupIsReadableWhereBothHalvesWere(t *testing.T) {
	left, right := withHistory(50, 90, Interval{10, 30}), withHistory(25, 90, Interval{5, 15})
	left.Span.End, right.Span.Start = keys.User("m"), keys.User("m")
	left.Absorb(right, 0)
	if got := fmt.Sprint(left.Kept, left.GCThreshold); got != "[{10 15} {25 30}] 50" {
		t.Error(got)
	}
}
