package snapshot_test

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env/envtest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host/hosttest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/snapshot"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// A merge takes the higher GC threshold, which may be above a lock of the other half. A replica that keeps its own history
// under a snapshot of that state puts tombstones at the threshold, and those hide what the lock's transaction then writes.
func TestKeptHistoryHidesNoWriteOfAPreparedTransaction(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	type replica struct {
		store *mvcc.Store
		state *group.State
	}
	apply := func(r replica, stamp kv.Revision, request group.Request) {
		check(r.state.Apply(r.store, group.Entry{Stamp: stamp, Command: request}, request.Footprint()))
	}
	ticket := func(seq uint64) group.Ticket {
		return group.Ticket{RequestID: group.RequestID{Node: 1, Boot: 1, Seq: seq}}
	}
	one := func(kind kv.OpKind, key string) *kv.Txn {
		return &kv.Txn{Then: []kv.Op{{Kind: kind, Span: keys.Point(keys.User(key))}}}
	}
	// Both replicas apply the same entries. The sender's left half has come from a snapshot without history.
	var sender, receiver replica
	for _, r := range []*replica{&sender, &receiver} {
		store, err := mvcc.Open("store", mvcc.Options{FS: vfs.NewMem(), Small: true})
		check(err)
		defer store.Close()
		*r = replica{store, group.New(2, keys.Users, plan.Rowaa, 1)}
		right := replica{store, r.state.Split(&group.Split{Key: keys.User("m"), Right: 3}, 5)}
		apply(right, 10, &group.Write{Ticket: ticket(1), Txn: one(kv.OpPut, "x")})
		apply(right, 20, &group.Prepare{Ticket: ticket(2), Txn: one(kv.OpPut, "y"), Everywhere: keys.Set{keys.Users}})
		apply(right, 30, &group.Write{Ticket: ticket(3), Txn: one(kv.OpDelete, "x")})
		apply(right, 40, &group.Prepare{Ticket: ticket(4), Txn: one(kv.OpPut, "x"), Everywhere: keys.Set{keys.Users}})
		apply(*r, 50, &group.Write{Ticket: ticket(5), Txn: one(kv.OpPut, "a")})
		if r == &sender {
			r.state.GCThreshold = min(r.state.Resolved(), r.state.LastWrite)
		}
		r.state.Absorb(right.state, 60)
	}

	// The receiver falls behind, and is sent a snapshot, as by Sender.Send and Receiver.accept.
	offered := new(group.State)
	check(codec.Unmarshal(codec.Marshal(sender.state), offered))
	view := sender.store.View()
	defer view.Close()
	exporter := view.Export(offered.Span, offered.GCThreshold, offered.Closed)
	importer, err := receiver.store.Import(offered.Span)
	check(err)
	gcThreshold := offered.GCThreshold
	if kept, some := offered.InheritHistory(receiver.state, func(kv.Revision) bool { return true }); some {
		importer.Keep(kept.From, kept.To, gcThreshold)
	}
	for done := false; !done; {
		var chunk []byte
		chunk, done, err = exporter.Next(1 << 20)
		check(err)
		check(importer.Add(chunk))
	}
	check(importer.Install(mvcc.Change{Clear: []keys.Span{offered.Span}}))
	receiver.state = offered

	for name, r := range map[string]replica{"sender": sender, "receiver": receiver} {
		apply(r, 70, &group.Resolve{Request: ticket(4).RequestID, Keys: keys.Set{keys.Point(keys.User("x"))}, Revision: 40})
		record, found, err := r.store.Get(keys.User("x"), 70)
		check(err)
		if !found || record.Modified != 40 || record.Version != 1 {
			t.Errorf("x was put at 40, and the %s has %+v (found: %v)", name, record, found)
		}
	}
}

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

// A merge can also put a lock of one half inside history that the other half has kept. The store lacks that lock's writes,
// so if it is resolved in the part of the log that a snapshot skips, those revisions must not be kept.
func TestNoHistoryIsKeptAboveALock(t *testing.T) {
	one, two := hosttest.New(t, 1), hosttest.New(t, 2)
	apply := func(h *hosttest.Host, state *group.State, stamp kv.Revision, request group.Request) {
		h.Must(state.Apply(h.Store, group.Entry{Stamp: stamp, Command: request}, request.Footprint()))
	}
	ticket := func(seq uint64) group.Ticket {
		return group.Ticket{RequestID: group.RequestID{Node: 1, Boot: 1, Seq: seq}}
	}
	x := keys.Point(keys.User("x"))
	put := func(key keys.Span) *kv.Txn { return &kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: key}}} }
	merged := func(h *hosttest.Host, gcThreshold kv.Revision, kept ...group.Interval) *group.State {
		left := group.New(2, keys.Users, plan.Rowaa, 1)
		right := left.Split(&group.Split{Key: keys.User("m"), Right: 3}, 5)
		apply(h, right, 10, &group.Write{Ticket: ticket(1), Txn: put(x)})
		apply(h, right, 40, &group.Prepare{Ticket: ticket(2), Txn: put(x), Everywhere: keys.Set{keys.Users}})
		apply(h, left, 55, &group.Write{Ticket: ticket(3), Txn: put(keys.Point(keys.User("a")))})
		left.GCThreshold, left.Kept = gcThreshold, kept
		left.Absorb(right, 60)
		return left
	}
	// The receiver's left half has been through a snapshot without history before. Now it misses the resolve.
	sender, receiver := merged(one, 0), merged(two, 50, group.Interval{To: 45})
	apply(one, sender, 70, &group.Resolve{Request: ticket(2).RequestID, Keys: keys.Set{x}, Revision: 40})
	apply(one, sender, 80, &group.Write{Ticket: ticket(4), Txn: put(x)})
	sender.GCThreshold = 80

	own := &snapshot.Own{State: receiver, Room: math.MaxInt64, Retains: func(kv.Revision) bool { return true }}
	s := &script{Command: envtest.Quiet(t), one: one, two: two, terms: snapshot.Terms{Wanted: true, Room: math.MaxInt64, Own: own}}
	s.sender = snapshot.NewSender(snapshot.Config{Node: &one.Node, Out: one.Out, Store: one.Store}, 0)
	s.receiver.Config = snapshot.Config{Node: &two.Node, Out: two.Out, Store: two.Store}
	s.sender.Send(snapshot.Need{Group: sender.ID, To: 2, Lane: wire.Log}, 1, 1, sender, 0)
	s.settle()
	s.deliver()
	incoming := s.receiver.Arrived()[0]
	installed := incoming.State
	s.receiver.Install(incoming, mvcc.Change{Clear: []keys.Span{installed.Span}})
	s.settle()

	if !installed.Readable(39) {
		t.Errorf("the history below the lock was not kept: %v", installed.Kept)
	}
	for at := kv.Revision(10); at <= 80; at++ {
		want, _, _ := one.Store.Get(x.Start, at)
		if got, _, err := two.Store.Get(x.Start, at); installed.Readable(at) && (got.Modified != want.Modified || err != nil) {
			t.Fatalf("at %d, x has the revision %d, and the receiver says %d (%v)", at, want.Modified, got.Modified, err)
		}
	}
}
