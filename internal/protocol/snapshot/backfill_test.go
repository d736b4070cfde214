package snapshot_test

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host/hosttest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/snapshot"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

func TestOnlyASoundReplicaOfTheSameEraGivesHistory(t *testing.T) {
	for name, spoil := range map[string]func(*group.State, *wire.HistoryQuery){
		"sound":          func(*group.State, *wire.HistoryQuery) {},
		"diverged":       func(s *group.State, _ *wire.HistoryQuery) { s.Diverged = true },
		"secondhand":     func(s *group.State, _ *wire.HistoryQuery) { s.Secondhand = true },
		"in dispute":     func(s *group.State, _ *wire.HistoryQuery) { s.Comparison.Disputed = plan.Nodes{1, 2} },
		"in a recovery":  func(s *group.State, _ *wire.HistoryQuery) { s.Exhausted = &group.Exhaustion{} },
		"of another era": func(_ *group.State, q *wire.HistoryQuery) { q.Era++ },
		"behind":         func(s *group.State, q *wire.HistoryQuery) { q.Rest.UpTo = s.Closed + 1 },
		"split":          func(s *group.State, _ *wire.HistoryQuery) { s.Span.End = keys.User("m") },
		"to a stranger":  func(s *group.State, _ *wire.HistoryQuery) { s.Plan.Replicas = plan.Nodes{1} },
	} {
		h, state := hosttest.New(t, 1), group.New(2, keys.Users, plan.Rowaa, 1)
		state.Plan.Replicas = plan.Nodes{1, 2}
		h.Write(state, "a", 10)
		q := &wire.HistoryQuery{Group: state.ID, Rest: mvcc.Backfill{Keys: state.Span, At: state.Closed, UpTo: state.Closed}}
		spoil(state, q)
		b := snapshot.Backfiller{Config: snapshot.Config{Node: &h.Node, Out: h.Out, Store: h.Store}}
		if b.Answer(2, q, state); (len(b.Effects.Tasks) > 0) != (name == "sound") {
			t.Errorf("%s: it reads %d pages", name, len(b.Effects.Tasks))
		}
	}
}

func TestHistoryIsGivenFromBelowAGapButNotAcrossOne(t *testing.T) {
	h, state := hosttest.New(t, 1), group.New(2, keys.Users, plan.Rowaa, 1)
	state.Plan.Replicas, state.Closed = plan.Nodes{1, 2}, 60
	state.GCThreshold, state.Kept = 50, []group.Interval{{From: 10, To: 20}, {From: 30, To: 40}}
	// The lowest revision that is given to a replica which has those from the first on, or zero.
	for upTo, want := range map[kv.Revision]kv.Revision{10: 0, 11: 10, 20: 10, 21: 0, 30: 0, 31: 30, 40: 30, 41: 0, 50: 0, 51: 50} {
		b := snapshot.Backfiller{Config: snapshot.Config{Node: &h.Node, Out: h.Out, Store: h.Store}}
		q := &wire.HistoryQuery{Group: state.ID, Rest: mvcc.Backfill{Keys: state.Span, At: upTo, UpTo: upTo}}
		if gives := b.MayGive(2, q, state); gives != (want != 0) || gives && state.ReadableFrom(upTo) != want {
			t.Errorf("up to %d, it gives history: %v, from %d", upTo, gives, state.ReadableFrom(upTo))
		}
	}
}

// The right half of a split starts again in the first era, so only the losses that it remembers show a recovery.
func TestAReplicaThatMissedASplitGivesHistoryUnlessARecoveryHasUndoneWrites(t *testing.T) {
	loss := group.Loss{Span: keys.Users, Resumed: 7}
	for name, c := range map[string]struct {
		change func(old, right *group.State)
		gives  bool
	}{
		"with no recovery":          {func(_, _ *group.State) {}, true},
		"from after a recovery":     {func(old, right *group.State) { old.Remember(loss); right.Remember(loss) }, true},
		"from before a recovery":    {func(_, right *group.State) { right.Remember(loss) }, false},
		"to one from before":        {func(old, _ *group.State) { old.Remember(loss) }, false},
		"diverged":                  {func(old, _ *group.State) { old.Diverged = true }, false},
		"of a group that was there": {func(old, right *group.State) { old.Span = right.Span }, false},
	} {
		h, old := hosttest.New(t, 1), group.New(2, keys.Users, plan.Rowaa, 1)
		h.Write(old, "x", 10)
		left := *old
		right := left.Split(&group.Split{Key: keys.User("m"), Right: 3}, 20)
		c.change(old, right)
		rest := mvcc.Backfill{Keys: right.Span, At: old.Closed, UpTo: old.Closed}
		b := snapshot.Backfiller{Config: snapshot.Config{Node: &h.Node, Out: h.Out, Store: h.Store}}
		if gives := b.MayGive(2, &wire.HistoryQuery{Group: right.ID, Lineage: right.Lineage(), Rest: rest}, old); gives != c.gives {
			t.Errorf("%s: it gives history: %v", name, gives)
		}
		if b.MayGive(2, &wire.HistoryQuery{Group: right.ID, Rest: rest}, old) {
			t.Errorf("%s: it gives history to an older version, which says nothing of recoveries", name)
		}
	}
}
