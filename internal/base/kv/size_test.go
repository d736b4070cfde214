package kv_test

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
)

// Half the time, another transaction comes between a rehearsal and its write.
func TestAConfinedWriteIsTheSameOrChangesNothing(t *testing.T) {
	stopped := 0
	forEachTxn(t, func(g generator, txn *kv.Txn, plain, confined *kvtest.Memory) {
		rehearsal, before, rev := txn.Rehearsal(), codec.Marshal(txn), 2*g.now
		if rehearsal == nil {
			return
		}
		rehearsed, _, err := kvtest.Run(confined, rehearsal, kvtest.Cut(g.Rand, universe), rev)
		if err != nil || !rehearsed.Drafted {
			return
		}
		disturbed := g.oneIn(2)
		if other := g.txn(1); disturbed {
			kvtest.Run(plain, other, uncut, rev)
			kvtest.Run(confined, other, uncut, rev)
		}
		got, _, err := kvtest.Run(confined, txn.Confined(&rehearsed), kvtest.Cut(g.Rand, universe), rev+1)
		if disturbed && errors.Is(err, kv.ErrUnrehearsed) {
			stopped++
		} else if want, _, wantErr := kvtest.Run(plain, txn, uncut, rev+1); err != wantErr ||
			!reflect.DeepEqual(kvtest.Send(&got), kvtest.Send(&want)) {
			t.Errorf("got %+v, %v; want %+v, %v", got, err, want, wantErr)
		}
		expectSame(t, confined, plain, rev+1)
		if !bytes.Equal(before, codec.Marshal(txn)) {
			t.Error("the transaction was modified")
		}
	})
	if stopped == 0 {
		t.Error("no write left the branches that were rehearsed")
	}
}

// The read is on every path, but what it returns depends on whether a nested transaction has deleted it all.
func TestAWriteIsConfinedToTheWritesThatItsReadsWereRehearsedWith(t *testing.T) {
	flag, own := keys.Point("\x02x"), keys.Point("\x02y")
	queue, elsewhere := keys.Span{Start: "\x02a", End: "\x02g"}, keys.Span{Start: "\x02m", End: "\x02n"}
	for read, want := range map[keys.Span]error{queue: kv.ErrUnrehearsed, elsewhere: nil} {
		store := filled(universe...)
		txn := &kv.Txn{Then: []kv.Op{
			{Kind: kv.OpPut, Span: own},
			{Kind: kv.OpTxn, Txn: &kv.Txn{
				If:   []kv.Compare{{Span: flag, Target: kv.TargetVersion}},
				Then: []kv.Op{{Kind: kv.OpDelete, Span: queue}},
			}},
			{Kind: kv.OpRange, Span: read},
		}}
		rehearsed, _, err := kvtest.Run(store, txn.Rehearsal(), uncut, 100)
		if err != nil || rehearsed.Size() > 0 {
			t.Fatalf("the rehearsal gave %+v, %v", rehearsed, err)
		}
		kvtest.Run(store, &kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: flag}}}, uncut, 100)
		if got, _, err := kvtest.Run(store, txn.Confined(&rehearsed), uncut, 101); err != want {
			t.Errorf("reading %v gave %d bytes and %v, want %v", read, got.Size(), err, want)
		}
	}
}

func TestNoWriteReturnsMoreThanItsCeiling(t *testing.T) {
	forEachTxn(t, func(g generator, txn *kv.Txn, store, _ *kvtest.Memory) {
		read, added := txn.Ceiling()
		most, _, _ := kvtest.Run(store, read, uncut, g.now)
		got, decision, _ := kvtest.Run(store, txn, kvtest.Cut(g.Rand, universe), g.now)
		if decision.Writes && got.Size() > most.Size()+added {
			t.Errorf("it returned %d bytes, and its ceiling is %d + %d", got.Size(), most.Size(), added)
		}
	})
}
