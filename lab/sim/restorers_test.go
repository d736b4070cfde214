package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/feed"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/txn"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

func TestRestores(t *testing.T) { playSeeds(t, RunRestores, share()/7) }

// A scriptedRestore has the keys R/0 and R/1, whose groups are on every node of a script.
type scriptedRestore struct {
	*script
	group.Cordon
}

var restoredKeys = []string{keys.User("R/0"), keys.User("R/1")}

func newScriptedRestore(t *testing.T) *scriptedRestore {
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.mustSplit(restoredKeys[1])
	s.sleep(2 * time.Second)
	return s.restoreOf(keys.Prefix(keys.User("R/")))
}

func (s *script) restoreOf(span keys.Span) *scriptedRestore {
	id := group.CordonID{Began: s.byID[3].process.host.Reading(), Nonce: 1}
	return &scriptedRestore{s, group.Cordon{ID: id, Keys: keys.Set{span}}}
}

// call makes a request through a node, and checks how it ends.
func (r *scriptedRestore) call(through plan.NodeID, want error, call cordonCall) {
	r.t.Helper()
	var got error
	r.orderThrough(through, func(h *host.Host, done func(error)) {
		call(h, func(err error) {
			got = err
			done(nil)
		})
	})
	if !errors.Is(got, want) {
		r.t.Fatalf("got %v, want %v", got, want)
	}
}

func (r *scriptedRestore) raising(h *host.Host, done func(error)) {
	h.Cordon(r.Cordon, func(c group.Cordon, err error) {
		r.Cordon = c
		done(err)
	})
}

func (r *scriptedRestore) loading(names ...string) cordonCall {
	var records []kv.Record
	for i, key := range names {
		records = append(records, kv.Record{Key: key, Value: []byte("restored"), Created: r.Base + 1, Modified: r.Base + 1 + kv.Revision(i), Version: 1})
	}
	return func(h *host.Host, done func(error)) { h.Load(r.Cordon, records, done) }
}

func (r *scriptedRestore) opening(h *host.Host, done func(error)) {
	h.Open(r.Cordon, func(_ kv.Revision, err error) { done(err) })
}

func (r *scriptedRestore) abandoning(h *host.Host, done func(error)) { h.Abandon(r.Cordon, done) }

func doing(txn *kv.Txn) cordonCall {
	return func(h *host.Host, done func(error)) { h.Submit(nil, txn, func(_ kv.Result, err error) { done(err) }) }
}

func putting(names ...string) cordonCall {
	txn := new(kv.Txn)
	for _, key := range names {
		txn.Then = append(txn.Then, kv.Op{Kind: kv.OpPut, Span: keys.Point(key)})
	}
	return doing(txn)
}

func (r *scriptedRestore) expectKeys(through plan.NodeID, want int) {
	r.t.Helper()
	r.expect(bound, r.startTxn(through, &kv.Txn{Then: []kv.Op{{Span: r.Keys[0]}}}, func(result kv.Result) {
		if found := result.Ops[0].Records; len(found) != want {
			r.t.Errorf("there should be %d keys: %+v", want, found)
		}
	}))
}

func TestACordonRefusesClientsAtOnceAndServesTheKeysBesideIt(t *testing.T) {
	t.Parallel()
	r := newScriptedRestore(t)
	r.call(1, nil, r.raising)
	r.call(2, nil, r.loading(restoredKeys...))
	for _, refused := range []cordonCall{
		putting(restoredKeys[0]), putting(restoredKeys...), putting(keys.User("Q"), restoredKeys[1]),
		doing(&kv.Txn{Then: []kv.Op{{Span: keys.Point(restoredKeys[0])}}}),
		doing(&kv.Txn{Then: []kv.Op{{Kind: kv.OpDelete, Span: keys.Span{Start: keys.User("A"), End: keys.User("Z")}}}}),
	} {
		began := r.now
		if r.call(3, kv.ErrCordoned, refused); r.now-began > 500*time.Millisecond {
			t.Errorf("a refusal took %v", r.now-began)
		}
	}
	r.call(3, nil, putting(keys.User("Q"), keys.User("S")))
	r.call(3, kv.ErrCordoned, r.restoreOf(keys.Point(restoredKeys[1])).raising)
	r.call(1, txn.ErrBadCordon, r.loading(restoredKeys[1], restoredKeys[0]))
	r.call(1, txn.ErrBadCordon, r.loading(keys.User("Q")))
	r.call(1, nil, r.opening)
	r.expectKeys(3, 2)

	r.call(2, kv.ErrCordonOpened, r.abandoning)
	r.call(2, kv.ErrCordonEnded, r.loading(keys.User("R/2")))
	r.call(3, kv.ErrCompacted, doing(&kv.Txn{Then: []kv.Op{{Span: r.Keys[0], Query: &kv.Query{Revision: r.Base + 1}}}}))
	r.call(3, nil, doing(&kv.Txn{Then: []kv.Op{{Span: r.Keys[0], Query: &kv.Query{Revision: r.ID.Began}}}}))
	r.expectKeys(2, 2)
}

func TestARestoreThatARecoveryHasRobbedOfALoadIsNotOpened(t *testing.T) {
	t.Parallel()
	r := newScriptedRestore(t)
	r.call(1, nil, r.raising)
	r.call(1, nil, r.loading(restoredKeys[0]))
	r.sleep(time.Second)
	mend := r.sever(3)
	r.call(1, nil, r.loading(restoredKeys[1]))
	r.destroy(1, 2)
	mend()
	r.runRecovery(nil)
	r.expect(recoverWithin, func() error { return r.serve(r.survivors()) })
	r.call(3, kv.ErrCordonEnded, r.opening)
	r.expectKeys(3, 0)
}

// The survivor never had the cordon, so a second run raises it again. The first run's loads are gone.
func TestARunFromBeforeARecoveryOpensNoCordonFromAfterIt(t *testing.T) {
	t.Parallel()
	first := newScriptedRestore(t)
	mend := first.sever(3)
	first.call(1, nil, first.raising)
	first.call(1, nil, first.loading(restoredKeys...))
	first.destroy(1, 2)
	mend()
	first.runRecovery(nil)
	first.expect(recoverWithin, func() error { return first.serve(first.survivors()) })
	second := *first
	second.call(3, nil, second.raising)
	second.call(3, nil, second.loading(restoredKeys[0]))
	first.call(3, kv.ErrCordonEnded, first.loading(restoredKeys[1]))
	first.call(3, kv.ErrCordonEnded, first.opening)
	first.expectKeys(3, 0)
}

// The transaction has been acknowledged, though its keys are still only locked.
func TestKeysThatAreAboutToBeWrittenAreNotCordoned(t *testing.T) {
	t.Parallel()
	r := newScriptedRestore(t)
	release := r.network.censor(func(_ *machine, m wire.Message) bool {
		request, ok := m.(*wire.Request)
		return ok && proposes[*group.Resolve](request.Body)
	})
	r.call(3, nil, putting(restoredKeys...))
	r.after(300*time.Millisecond, release)
	r.call(1, kv.ErrNotEmpty, r.raising)
	r.call(1, nil, r.abandoning)
	r.expectKeys(2, 2)
}

func TestAWatchThatBeginsAfterARestoreIsNotRefusedByAReplicaThatLags(t *testing.T) {
	t.Parallel()
	r := newScriptedRestore(t)
	watching := func(h *host.Host, done func(error)) {
		h.Feeds().Open(feed.Request{Span: r.Keys[0], After: r.Base + 1}, func(b feed.Batch) {
			if b.Err != nil || len(b.Events()) > 0 {
				done(b.Err)
			}
		})
	}
	r.call(1, nil, r.raising)
	r.call(1, nil, r.loading(restoredKeys...))
	r.sleep(time.Second)
	r.call(3, kv.ErrCordoned, watching)
	release := r.network.censor(func(to *machine, m wire.Message) bool { return to.disk.id == 3 && is[*wire.Raft](m) })
	r.call(1, nil, r.opening)
	r.after(500*time.Millisecond, release)
	r.call(3, nil, watching)
}

func TestAWatchFromBeforeARestoreWaitsForItsKeys(t *testing.T) {
	t.Parallel()
	r := newScriptedRestore(t)
	var heard []feed.Batch
	r.call(3, nil, func(h *host.Host, done func(error)) {
		h.Feeds().Open(feed.Request{Span: r.Keys[0], After: r.ID.Began, Named: true}, func(b feed.Batch) {
			if b.Err != nil || len(b.Events()) > 0 {
				heard = append(heard, b)
			}
		})
		done(nil)
	})
	r.call(1, nil, r.raising)
	r.call(1, nil, r.loading(restoredKeys...))
	if r.sleep(retention / 2); len(heard) > 0 { // beyond the retention, it would be told of a compaction
		t.Fatalf("during the restore, the watch got %+v", heard)
	}
	r.call(1, nil, r.opening)
	if r.sleep(2 * time.Second); len(heard) == 0 || heard[0].Err != nil || heard[0].Events()[0].Key != restoredKeys[0] {
		t.Errorf("after the restore, the watch got %+v", heard)
	}
}

func TestACordonThatArrivesAfterItsRestoreWasAbandonedIsRefused(t *testing.T) {
	t.Parallel()
	r := newScriptedRestore(t)
	r.call(1, nil, r.abandoning)
	r.call(2, kv.ErrCordonEnded, r.raising)
	r.call(3, nil, putting(restoredKeys...))
}
