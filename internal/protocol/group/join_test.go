package group_test

import (
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

func TestASnapshotOfAMergeInheritsOnlyWhatBothHalvesHave(t *testing.T) {
	loss := func(s *group.State) []group.Loss { return []group.Loss{{Span: s.Span, Resumed: 1}} }
	upTo := func(to kv.Revision) []group.Interval { return []group.Interval{{From: 20, To: to}} }
	for name, c := range map[string]struct {
		change func(left, right, merged *group.State)
		kept   []group.Interval
	}{
		"the left is behind":  {func(_, _, _ *group.State) {}, upTo(50)},
		"the right is behind": {func(_, r, _ *group.State) { r.Closed = 40 }, upTo(40)},
		"they share nothing":  {func(_, r, _ *group.State) { r.GCThreshold = 55 }, nil},
		"an earlier recovery": {func(_, r, m *group.State) { r.Losses, m.Losses = loss(r), loss(r) }, upTo(50)},
		"a later recovery":    {func(_, r, m *group.State) { m.Losses = loss(r) }, nil},
		"exhausted":           {func(_, r, _ *group.State) { r.Exhausted = new(group.Exhaustion) }, nil},
		"diverged":            {func(_, r, _ *group.State) { r.Diverged = true }, nil},
		"secondhand":          {func(_, r, _ *group.State) { r.Secondhand = true }, nil},
		"not the neighbour":   {func(l, _, _ *group.State) { l.Right++ }, nil},
	} {
		left, merged := group.New(2, keys.Users, plan.Rowaa, 1), group.New(2, keys.Users, plan.Rowaa, 1)
		right := left.Split(&group.Split{Key: keys.User("m"), Right: 3}, 5)
		left.GCThreshold, left.Closed = 10, 50
		right.GCThreshold, right.Closed = 20, 60
		merged.GCThreshold, merged.Closed = 80, 90
		c.change(left, right, merged)
		if both, trusted := left.JoinHistory(right, merged); trusted {
			merged.InheritHistory(both, func(kv.Revision) bool { return true })
		}
		if !slices.Equal(merged.Kept, c.kept) || merged.GCThreshold != 80 {
			t.Errorf("%s: kept %v below %d", name, merged.Kept, merged.GCThreshold)
		}
	}
}

func TestAGroupThatSplitsOffWhereAnotherWasMergedInheritsItsHistory(t *testing.T) {
	loss := []group.Loss{{Span: keys.Users, Resumed: 1}}
	for name, c := range map[string]struct {
		change   func(old, snapshot *group.State)
		inherits bool
	}{
		"no recovery":         {func(_, _ *group.State) {}, true},
		"an earlier recovery": {func(o, s *group.State) { o.Losses, s.Losses, o.Applied.Term = loss, loss, group.NextEra(1) }, true},
		"a later recovery":    {func(_, s *group.State) { s.Losses = loss }, false},
		"diverged":            {func(o, _ *group.State) { o.Diverged = true }, false},
		"fewer keys":          {func(o, _ *group.State) { o.Span.End = keys.User("m") }, false},
	} {
		old, snapshot := group.New(2, keys.Users, plan.Rowaa, 1), group.New(3, keys.Users, plan.Rowaa, 1)
		old.GCThreshold, old.Closed = 20, 60
		snapshot.GCThreshold, snapshot.Closed = 80, 90
		c.change(old, snapshot)
		if own, trusted := old.HistoryFor(snapshot); trusted {
			snapshot.InheritHistory(own, func(kv.Revision) bool { return true })
		}
		if snapshot.Readable(60) != c.inherits || snapshot.Readable(61) {
			t.Errorf("%s: kept %v below %d", name, snapshot.Kept, snapshot.GCThreshold)
		}
	}
}
