package host

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/snapshot"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// unflushed is the Env of a host that is never given an iteration, and so never calls it.
type unflushed struct{ Env }

func hostOf(t *testing.T, states ...*group.State) *Host {
	store, err := mvcc.Open("store", mvcc.Options{FS: vfs.NewMem(), Small: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	change := mvcc.Change{States: make(map[plan.GroupID][]byte)}
	for _, state := range states {
		change.States[state.ID] = codec.Marshal(state)
	}
	if err := store.Save(change); err != nil {
		t.Fatal(err)
	}
	h, err := New(Config{
		Self: 1, Membership: &membership.View{Members: []membership.Member{{ID: 1, Site: "a"}}}, Store: store,
		Recovery: new(Recovery), Env: unflushed{}, Rand: rand.New(rand.NewPCG(1, 2)), Logger: slog.New(slog.DiscardHandler),
	}, 1, time.Unix(1, 0))
	if err != nil {
		t.Fatal(err)
	}
	return h
}

// The node has missed a merge and a split at the same key. Until the left half's snapshot is in, a
// crash would bring back the old left replica, which may need the old right one.
func TestARightReplicaOutlivesTheLeftOneThatASnapshotReplaces(t *testing.T) {
	halves := func() (left, right *group.State) {
		left = group.New(plan.FirstGroup, keys.Users, plan.Quorum, 1)
		return left, left.Split(&group.Split{Key: keys.Users.Start + "m", Right: 10})
	}
	left, right := halves()
	h := hostOf(t, left, right)

	newLeft, merged := halves()
	newLeft.Absorb(merged)
	newLeft.Applied.Index = 9
	newRight := newLeft.Split(&group.Split{Key: right.Span.Start, Right: 11})
	first, second := snapshot.Snapshot{From: 2, Term: 2, State: newLeft}, snapshot.Snapshot{From: 2, Term: 2, State: newRight}

	if _, ready := h.installer.Vacate(first); !ready {
		t.Fatal("there is no room for the left snapshot")
	}
	if h.installer.Wants(second) {
		t.Error("the old right copy would give way to a snapshot")
	}
	movedAway := newRight.Descriptor()
	movedAway.Replicas = plan.Nodes{2}
	h.learn([]plan.Descriptor{movedAway})
	if h.replicas.Get(right.ID) == nil {
		t.Error("the old right copy was discarded")
	}
	h.installer.Installed(first)
	if !h.installer.Wants(second) {
		t.Error("the old right copy is still kept")
	}
}
