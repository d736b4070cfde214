package kv_test

import (
	"reflect"
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// One store applies each transaction when it commits. The other keeps some as locks for a while, as a replica does, and
// applies the transactions on other keys meanwhile. With those locks laid over it, no read can tell it from the first.
func TestAnOverlayReadsAsIfItsTransactionsWereApplied(t *testing.T) {
	var locks []kv.Commit
	forEachTxn(t, func(g generator, txn *kv.Txn, applied, locked *kvtest.Memory) {
		if g.now == firstRevision {
			locks = nil
		}
		verdicts, spans := must(kv.Check(applied, txn, g.now-1)), kvtest.Cut(g.Rand, universe)
		for _, span := range spans { // as after a merge, each part has a lock of its own
			commit := kv.Commit{Txn: txn.Clip(span), Verdicts: verdicts, Revision: g.now}
			locks = slices.DeleteFunc(locks, func(lock kv.Commit) bool {
				return (conflict(lock, commit) || g.oneIn(10)) && apply(locked, lock)
			})
			if apply(applied, commit); g.oneIn(4) {
				apply(locked, commit)
			} else {
				locks = append(locks, commit)
			}
		}
		g.Shuffle(len(locks), func(i, j int) { locks[i], locks[j] = locks[j], locks[i] })
		at := g.now - kv.Revision(g.IntN(3))
		below := slices.DeleteFunc(slices.Clone(locks), func(lock kv.Commit) bool { return lock.Revision > at })
		expectSameReads(t, g, kv.Overlay(locked, at, below), applied, at)
	})
}

func conflict(a, b kv.Commit) bool {
	return a.Txn.Footprint().Writes.Overlaps(b.Txn.Footprint().Writes)
}

func apply(store kv.Writer, c kv.Commit) bool {
	return must(true, kv.Apply(store, c.Txn, c.Verdicts, c.Revision))
}

func expectSameReads(t *testing.T, g generator, overlay, store kv.Reader, at kv.Revision) {
	read := &kv.Txn{If: g.txn(0).If, Then: []kv.Op{{Kind: kv.OpRange, Span: keys.Users}}}
	for range 8 {
		read.Then = append(read.Then, kv.Op{Kind: kv.OpRange, Span: g.span(), Query: g.query()})
	}
	for _, key := range universe {
		read.Then = append(read.Then, kv.Op{Kind: kv.OpRange, Span: keys.Point(key)})
	}
	if got, want := must(kv.Check(overlay, read, at)), must(kv.Check(store, read, at)); !reflect.DeepEqual(got, want) {
		t.Errorf("at %d the verdicts are %v, want %v", at, got, want)
	}
	read.If = nil
	got, want := must(kv.EvaluateAll(overlay, read, at)), must(kv.EvaluateAll(store, read, at))
	if !reflect.DeepEqual(kvtest.Send(&got), kvtest.Send(&want)) {
		t.Errorf("at %d the answers are %+v, want %+v", at, got, want)
	}
}
