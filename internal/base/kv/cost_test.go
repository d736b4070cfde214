package kv_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
)

func filled(names ...string) *kvtest.Memory { return filledWith([]byte("value"), names...) }

func filledWith(value []byte, names ...string) *kvtest.Memory {
	store := new(kvtest.Memory)
	for _, key := range names {
		store.Put(kv.Record{Key: key, Value: value, Created: 1, Modified: 1, Version: 1})
	}
	return store
}

func numbered(n int) (names []string) {
	for i := range n {
		names = append(names, keys.User(fmt.Sprintf("%03d", i)))
	}
	return names
}

func txnOf(ops ...kv.Op) *kv.Txn { return &kv.Txn{Then: ops} }

func scan(q kv.Query) *kv.Txn { return txnOf(kv.Op{Kind: kv.OpRange, Span: keys.Users, Query: &q}) }

var (
	put       = kv.Op{Kind: kv.OpPut, Span: keys.Point("\x02a"), Value: []byte("value")}
	get       = kv.Op{Kind: kv.OpRange, Span: keys.Point("\x02a")}
	deleteOne = kv.Op{Kind: kv.OpDelete, Span: keys.Point("\x02b")}
)

func TestCheckReadsNothingForPutsAndRanges(t *testing.T) {
	store := filled(universe...)
	if v, _ := kv.Check(store, txnOf(put, get), 1); v != nil || store.Reads > 0 {
		t.Errorf("made %d reads, for the verdicts %v", store.Reads, v)
	}
}

func TestCommonWritesNeedNoAnswers(t *testing.T) {
	deleteAll := kv.Op{Kind: kv.OpDelete, Span: keys.Users}
	deleteNone := kv.Op{Kind: kv.OpDelete, Span: keys.Prefix("\x02z"), Previous: true}
	for name, test := range map[string]struct {
		txn                  *kv.Txn
		writes, needsAnswers bool
	}{
		"a put":                  {txnOf(put), true, false},
		"a put and a delete":     {txnOf(put, deleteOne), true, false},
		"a delete of no keys":    {txnOf(deleteNone), false, false},
		"a read already made":    {txnOf(kv.Op{Kind: kv.OpGiven}), false, false},
		"a delete of many keys":  {txnOf(deleteAll), true, true},
		"the same delete, twice": {txnOf(deleteOne, deleteOne), true, true},
	} {
		_, d, err := kvtest.Run(filled(universe...), test.txn, uncut, 2)
		if err != nil || d.Writes != test.writes || d.NeedsAnswers != test.needsAnswers {
			t.Errorf("%s: decided %+v, %v", name, d, err)
		}
	}
}

func TestOneGroupRefutesAComparisonOfAMissingKey(t *testing.T) {
	exists := kv.Compare{Span: keys.Point("\x02a"), Target: kv.TargetVersion, Relation: kv.Greater}
	txn := &kv.Txn{If: []kv.Compare{exists}}
	if v, _ := kv.Check(filled(), txn, 1); !v.Refutes(txn) {
		t.Error("the key's own group does not refute it")
	}
	if v, _ := kv.Check(filled(), txn.Clip(keys.Prefix("\x02b")), 1); v.Refutes(txn) {
		t.Error("another group refutes it")
	}
}

func TestOnlyValuesThatAreReturnedAreFetched(t *testing.T) {
	for q, want := range map[kv.Query]int{
		{CountOnly: true}:                     0,
		{KeysOnly: true}:                      0,
		{MinModified: 2}:                      0,
		{Limit: 3}:                            3,
		{Limit: 3, Descending: true}:          3,
		{Limit: 3, SortBy: kv.TargetModified}: 3,
	} {
		store := filled(numbered(100)...)
		answers, err := kv.EvaluateAll(store, scan(q), 1)
		if err != nil || answers[0].Count != 100 || store.ValuesRead != want {
			t.Errorf("%+v fetched %d values, want %d (%v)", q, store.ValuesRead, want, err)
		}
	}
}

func TestAnswersAreBounded(t *testing.T) {
	store := filledWith(make([]byte, 1<<20), numbered(200)...)
	for q, want := range map[kv.Query]error{
		{}:                                  kv.ErrTooLarge,
		{Limit: 60}:                         kv.ErrTooLarge,
		{Limit: 60, Descending: true}:       kv.ErrTooLarge,
		{Limit: 60, SortBy: kv.TargetValue}: kv.ErrTooLarge,
		{KeysOnly: true}:                    nil,
		{Limit: 40}:                         nil,
		{Limit: 40, Descending: true}:       nil,
		{Limit: 40, SortBy: kv.TargetValue}: nil,
	} {
		store.ValuesRead = 0
		if _, err := kv.EvaluateAll(store, scan(q), 1); !errors.Is(err, want) {
			t.Errorf("%+v: got %v, want %v", q, err, want)
		}
		if want != nil && store.ValuesRead > 50 {
			t.Errorf("%+v fetched %d values before it gave up", q, store.ValuesRead)
		}
	}
	half := scan(kv.Query{Limit: 30}).Then[0]
	if _, err := kv.Evaluate(store, txnOf(half, half), nil, 1, 2); !errors.Is(err, kv.ErrTooLarge) {
		t.Errorf("two reads that are too large together: got %v", err)
	}
}

func TestDecodingRejectsWhatCannotBeEvaluated(t *testing.T) {
	for name, txn := range map[string]*kv.Txn{
		"no nested transaction": txnOf(kv.Op{Kind: kv.OpTxn}),
		"unknown kind":          txnOf(kv.Op{Kind: 9}),
		"unknown failure":       txnOf(kv.Op{Kind: kv.OpGiven, Failure: 99}),
		"put of a range":        txnOf(kv.Op{Kind: kv.OpPut, Span: keys.Users}),
		"negative limit":        scan(kv.Query{Limit: -1}),
		"sort by lease":         scan(kv.Query{SortBy: kv.TargetLease}),
		"comparison of the key": {If: []kv.Compare{{Target: kv.TargetKey}}},
	} {
		if codec.Unmarshal(codec.Marshal(txn), new(kv.Txn)) == nil {
			t.Errorf("%s: decoded", name)
		}
	}
}

func BenchmarkGet(b *testing.B) {
	store, txn := filled(universe...), txnOf(get)
	b.ReportAllocs()
	for b.Loop() {
		txn.Footprint()
		v, _ := kv.Check(store, txn.Clip(keys.Users), 1)
		answers, _ := kv.EvaluateAll(store, txn, 1)
		kv.Assemble(txn, v, []kv.Answers{answers}, 1)
	}
}

func BenchmarkPut(b *testing.B) {
	store, txn := filled(universe...), txnOf(put)
	b.ReportAllocs()
	for b.Loop() {
		txn.Footprint()
		v, _ := kv.Check(store, txn.Clip(keys.Users), 1)
		kv.Apply(store, txn, v, 2)
		kv.Assemble(txn, v, nil, 2)
	}
}
