package kv_test

import (
	"errors"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
)

// Sums are on users' disks. The low half is the published check value of CRC-32C.
func TestTheSumOfARecordNeverChanges(t *testing.T) {
	r := kv.Record{Key: "key", Value: []byte("123456789"), Created: 1, Modified: 2, Version: 3, Lease: 4}
	if sum := r.MakeSum(); sum != 0x5862138fe3069283 {
		t.Errorf("the sum is %#x", sum)
	}
}

func summedPut(key, value string, more ...kv.Op) *kv.Txn {
	txn := &kv.Txn{Then: append([]kv.Op{{Kind: kv.OpPut, Span: keys.Point(key), Value: []byte(value), Lease: 4}}, more...)}
	txn.AddSums()
	return txn
}

func TestEveryKindOfPutLeavesASumThatItsRecordMatches(t *testing.T) {
	store, key := new(kvtest.Memory), keys.Point("k")
	for i, ops := range [][]kv.Op{
		{{Kind: kv.OpPut, Span: key, Value: []byte("new"), Lease: 4}},
		{{Kind: kv.OpPut, Span: key, IgnoreValue: true, Lease: 5}},
		{{Kind: kv.OpPut, Span: key, Value: []byte("same lease"), MustExist: true}},
		{{Kind: kv.OpPut, Span: key, Value: []byte("twice")}, {Kind: kv.OpPut, Span: key, IgnoreValue: true, Lease: 6}},
		{{Kind: kv.OpDelete, Span: key}, {Kind: kv.OpPut, Span: key}},
	} {
		txn, rev := &kv.Txn{Then: ops}, kv.Revision(i+1)
		txn.AddSums()
		verdicts, err := kv.CheckEntry(store, txn, rev-1)
		err = errors.Join(err, kv.Apply(store, txn, verdicts, rev))
		if r, _, _ := store.Get("k", rev); err != nil || r.Modified != rev || r.Sum != r.MakeSum() {
			t.Errorf("put %d leaves %+v, %v", i, r, err)
		}
	}
}

func TestAPutWithADamagedKeyOrLeaseWritesNothing(t *testing.T) {
	other := kv.Op{Kind: kv.OpPut, Span: keys.Point("other")}
	for _, change := range []func(*kv.Op){func(op *kv.Op) { op.Span = keys.Point("j") }, func(op *kv.Op) { op.Lease++ }} {
		for _, txn := range []*kv.Txn{summedPut("k", "sound"), summedPut("k", "sound", other)} {
			change(&txn.Then[0])
			store := new(kvtest.Memory)
			err := kv.Apply(store, txn, nil, 1)
			if written := store.Records(keys.Span{Start: "a", End: "z"}, 1); !errors.Is(err, kv.ErrDamaged) || len(written) > 0 {
				t.Errorf("it has written %+v, and ended with %v", written, err)
			}
			// A read of the key that it was meant for must not show the older version.
			if _, _, err := kv.Overlay(store, 1, []kv.Commit{{Txn: txn, Revision: 1}}).Get("k", 1); !errors.Is(err, kv.ErrDamaged) {
				t.Errorf("a read past its lock ends with %v", err)
			}
		}
	}
}

func TestAReadPastALockDoesNotShowItsDamagedValue(t *testing.T) {
	txn := summedPut("k", "sound")
	txn.Then[0].Value[0]++
	overlay := kv.Overlay(new(kvtest.Memory), 1, []kv.Commit{{Txn: txn, Revision: 1}})
	for _, span := range []keys.Span{keys.Point("k"), keys.Prefix("k")} {
		if _, err := kv.EvaluateAll(overlay, &kv.Txn{Then: []kv.Op{{Span: span}}}, 1); !errors.Is(err, kv.ErrDamaged) {
			t.Errorf("a read of %v ends with %v", span, err)
		}
	}
}
