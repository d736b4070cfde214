package snapshot_test

import (
	"math"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env/envtest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host/hosttest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/snapshot"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// After a crash the store can be ahead of the state, and have the version that a lock is yet to write. The receiver
// makes that write again, from the version before it, which it must be sent even if that is below the GC threshold.
func TestASnapshotHasWhatItsLocksWillBuildOn(t *testing.T) {
	one, two := hosttest.New(t, 1), hosttest.New(t, 2)
	apply := func(h *hosttest.Host, state *group.State, stamp kv.Revision, request group.Request) {
		h.Must(state.Apply(h.Store, group.Entry{Stamp: stamp, Command: request}, request.Footprint()))
	}
	ticket := func(seq uint64) group.Ticket {
		return group.Ticket{RequestID: group.RequestID{Node: 1, Boot: 1, Seq: seq}}
	}
	put := func(key string) *kv.Txn {
		return &kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: keys.Point(keys.User(key))}}}
	}
	left := group.New(2, keys.Users, plan.Rowaa, 1)
	right := left.Split(&group.Split{Key: keys.User("m"), Right: 3}, 5)
	apply(one, right, 10, &group.Write{Ticket: ticket(1), Txn: put("x")})
	apply(one, right, 40, &group.Prepare{Ticket: ticket(2), Txn: put("x"), Everywhere: keys.Set{keys.Users}})
	apply(one, left, 50, &group.Write{Ticket: ticket(3), Txn: put("a")})
	left.GCThreshold = 50
	left.Absorb(right, 60)
	saved := new(group.State)
	one.Must(codec.Unmarshal(codec.Marshal(left), saved))
	resolve := &group.Resolve{Request: ticket(2).RequestID, Keys: keys.Set{keys.Point(keys.User("x"))}, Revision: 40}
	apply(one, left, 70, resolve)

	s := &script{Command: envtest.Quiet(t), one: one, two: two, terms: snapshot.Terms{Wanted: true, Room: math.MaxInt64}}
	s.sender = snapshot.NewSender(snapshot.Config{Node: &one.Node, Out: one.Out, Store: one.Store}, 0)
	s.receiver.Config = snapshot.Config{Node: &two.Node, Out: two.Out, Store: two.Store}
	s.sender.Send(snapshot.Need{Group: saved.ID, To: 2, Lane: wire.Log}, 1, 1, saved, 0)
	s.settle()
	s.deliver()
	s.install()

	if _, found, err := two.Store.Get(keys.User("x"), 39); !found || err != nil {
		t.Errorf("the receiver lacks the version before the lock's (%v)", err)
	}
	apply(two, saved, 70, resolve)
	record, _, err := two.Store.Get(keys.User("x"), 70)
	if err != nil || record.Created != 10 || record.Version != 2 {
		t.Errorf("x was put at 10 and at 40, and the receiver has %+v (%v)", record, err)
	}
}
