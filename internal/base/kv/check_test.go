package kv_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
)

// visits counts how often each key is scanned.
type visits struct {
	*kvtest.Memory
	of map[string]int
}

func (v visits) Scan(span keys.Span, at kv.Revision, visit func(kv.Record, func() ([]byte, error)) bool) error {
	return v.Memory.Scan(span, at, func(r kv.Record, value func() ([]byte, error)) bool {
		v.of[r.Key]++
		return visit(r, value)
	})
}

func exists(span keys.Span) kv.Compare {
	return kv.Compare{Span: span, Target: kv.TargetVersion, Relation: kv.Greater}
}

func TestOverlappingComparisonsPassEachKeyOnce(t *testing.T) {
	names := numbered(100)
	store, txn := visits{filled(names...), make(map[string]int)}, new(kv.Txn)
	for i := range 50 {
		txn.If = append(txn.If, exists(keys.Span{Start: names[49-i], End: names[99-i]}))
	}
	verdicts, err := kv.CheckEntry(store, txn, 1)
	if err != nil || !kv.Decide(txn, verdicts).Succeeded {
		t.Errorf("got %v, %v", verdicts, err)
	}
	for _, name := range names[:99] {
		if store.of[name] != 1 {
			t.Fatalf("%q was visited %d times", name, store.of[name])
		}
	}
}

func TestOneGroupOverItsBudgetFailsTheTransactionInAll(t *testing.T) {
	store := filledWith(make([]byte, 1<<20), numbered(40)...)
	differs := kv.Compare{Span: keys.Prefix("\x020"), Target: kv.TargetValue, Relation: kv.NotEqual}
	txn := &kv.Txn{If: []kv.Compare{differs}, Then: []kv.Op{put}, Else: []kv.Op{put}}
	costly, _ := kv.CheckEntry(store, txn.Clip(differs.Span), 1)
	cheap, _ := kv.CheckEntry(store, txn.Clip(put.Span), 1)
	if got := kv.Decide(txn, cheap.Combine(costly)); got != (kv.Decision{Failure: kv.TooCostly}) {
		t.Errorf("decided %+v", got)
	}
	if all, _ := kv.Check(store, txn, 1); !kv.Decide(txn, all).Succeeded {
		t.Error("a read, which no replica waits for, has a budget too")
	}
}

func TestOnlyWritesThatMayReturnMuchAreRehearsed(t *testing.T) {
	first := scan(kv.Query{Limit: 1, SortBy: kv.TargetCreated}).Then[0]
	deleteAll := kv.Op{Kind: kv.OpDelete, Span: keys.Users}
	takeAll := kv.Op{Kind: kv.OpDelete, Span: keys.Users, Previous: true}
	gets := slices.Repeat([]kv.Op{get}, 100)
	for name, test := range map[string]struct {
		txn       *kv.Txn
		rehearsed bool
	}{
		"taking a mutex":           {&kv.Txn{Then: []kv.Op{put, first}, Else: []kv.Op{get, first}}, false},
		"a commit of STM":          {&kv.Txn{Then: []kv.Op{put}, Else: gets}, false},
		"a count":                  {txnOf(put, scan(kv.Query{CountOnly: true}).Then[0]), false},
		"a delete of a range":      {txnOf(deleteAll), false},
		"the same, with prev_kv":   {txnOf(takeAll), true},
		"many reads, and a put":    {txnOf(append(gets, put)...), true},
		"a nested read, and a put": {txnOf(put, kv.Op{Kind: kv.OpTxn, Txn: scan(kv.Query{})}), true},
	} {
		if rehearsal := test.txn.Rehearsal(); (rehearsal != nil) != test.rehearsed {
			t.Errorf("%s: got %v", name, rehearsal)
		}
	}
	large := kv.Op{Kind: kv.OpPut, Span: put.Span, Value: make([]byte, 1<<20)}
	rehearsal := txnOf(append([]kv.Op{large}, gets...)...).Rehearsal()
	if _, _, err := kvtest.Run(new(kvtest.Memory), rehearsal, []keys.Span{keys.Users}, 1); !errors.Is(err, kv.ErrTooLarge) {
		t.Error("a transaction may read its own megabyte a hundred times")
	}
}
