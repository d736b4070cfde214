package kv_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
)

// inPages gives the result of a transaction at a revision, from pages that end at random bounds, and are sometimes too large.
func inPages(rng *rand.Rand, store kv.Reader, txn *kv.Txn, rev kv.Revision, room int) (kv.Result, error) {
	verdicts, err := kv.Check(store, txn, rev-1)
	if err != nil {
		return kv.Result{}, err
	}
	pager := kv.NewPager(txn, verdicts, room)
	for !pager.Done() {
		span := pager.Rest()
		if bound := universe[rng.IntN(len(universe))]; bound > span.Start {
			span.End = min(span.End, bound)
		}
		page, assumed := pager.Page(span)
		if rng.IntN(3) == 0 && pager.Shrink() {
			continue
		}
		answers, err := kv.Evaluate(store, kvtest.Send(page), assumed, rev-1, rev)
		if err == nil {
			err = pager.Take(answers[len(answers)-1])
		}
		if err != nil {
			return kv.Result{}, err
		}
	}
	return kv.Assemble(txn, verdicts, []kv.Answers{pager.Answers()}, rev), nil
}

func TestPagesGiveTheSameResult(t *testing.T) {
	forEachTxn(t, func(g generator, txn *kv.Txn, store, _ *kvtest.Memory) {
		want, _, err := kvtest.Run(store, txn, uncut, g.now)
		if err != nil {
			return
		}
		got, err := inPages(g.Rand, store, txn, g.now, kv.SmallAnswer)
		if err != nil || !reflect.DeepEqual(kvtest.Send(&got), kvtest.Send(&want)) {
			t.Errorf("got %+v, %v; want %+v", got, err, want)
		}
	})
}

// The values are long, and many are equal, begin alike or are the start of another.
func TestKeysAreSortedByValuesThatDoNotFit(t *testing.T) {
	const records, room = 40, 4 << 10
	for seed := range uint64(50) {
		rng, store := rand.New(rand.NewPCG(seed, 0)), new(kvtest.Memory)
		for i := range records {
			value := bytes.Repeat([]byte{1}, 500*rng.IntN(5))
			if len(value) > 0 && rng.IntN(2) == 0 {
				value[rng.IntN(len(value))] = byte(2 * rng.IntN(2))
			}
			_ = store.Put(kv.Record{Key: keys.User(fmt.Sprint("c", i)), Value: value, Created: 1, Modified: 1, Version: 1})
		}
		query := kv.Query{SortBy: kv.TargetValue, KeysOnly: true, Descending: rng.IntN(2) == 0, Limit: rng.Int64N(2) * rng.Int64N(records)}
		want, _, _ := kvtest.Run(store, scan(query), uncut, 2)
		got, err := inPages(rng, store, scan(query), 2, room)
		if err != nil || !reflect.DeepEqual(kvtest.Send(&got), kvtest.Send(&want)) {
			t.Fatalf("seed %d: got %+v, %v; want %+v", seed, got, err, want)
		}
		query.KeysOnly, query.Limit = false, 0
		if _, err := inPages(rng, store, scan(query), 2, room); !errors.Is(err, kv.ErrTooLarge) {
			t.Fatalf("seed %d: with the values: %v", seed, err)
		}
	}
}

func TestARereadingGivesTheSameRecordsAfterLaterWrites(t *testing.T) {
	forEachTxn(t, func(g generator, txn *kv.Txn, store, _ *kvtest.Memory) {
		rev := 2 * g.now
		result, _, err := kvtest.Run(store, txn, uncut, rev)
		want := kvtest.Send(&result)
		if err != nil {
			return
		}
		again := txn.Rereading(&result)
		if result.Size() > 0 {
			t.Errorf("%+v has kept its records", result)
		}
		if kvtest.Run(store, g.txn(1), uncut, rev+1); again == nil {
			return
		}
		verdicts := again.CommittedVerdicts()
		answers, err := kv.Evaluate(store, again, verdicts, again.Committed-1, again.Committed)
		if txn.Refill(&result, kv.Assemble(again, verdicts, []kv.Answers{answers}, rev)); err != nil ||
			!reflect.DeepEqual(kvtest.Send(&result), want) {
			t.Errorf("got %+v, %v; want %+v", result, err, want)
		}
	})
}
