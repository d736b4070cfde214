package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A write also reads a range, which is empty when it is rehearsed. Another client fills that before the write itself.
func TestAWriteWhoseAnswerGrowsAfterItsRehearsalIsAnsweredOrRefused(t *testing.T) {
	t.Parallel()
	for _, mib := range []int{1, 60} {
		s := newScript(t, 1)
		own, large := keys.Point(keys.User("own")), keys.Prefix(keys.User("large/"))
		txn := &kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: own}, {Kind: kv.OpRange, Span: large}}, Room: kv.SmallAnswer}
		rehearsed, err := s.submit(txn.Rehearsal())
		if err != nil {
			t.Fatal(err)
		}
		for i := range mib {
			s.do(1, kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(large.Start, i)), Value: make([]byte, 1<<20)})
		}
		_, err = s.submit(txn.Confined(&rehearsed))
		if applied := len(s.do(1, kv.Op{Span: own}).Records) > 0; applied != (err == nil) {
			t.Errorf("with %d MiB more the client got: %v; the write was applied: %v", mib, err, applied)
		}
	}
}

// submit runs a transaction through node 1, and keeps it out of the history that is checked.
func (s *script) submit(txn *kv.Txn) (result kv.Result, err error) {
	answered := errors.New("there is no answer")
	s.byID[1].process.request(txn, func(r kv.Result, e error) { answered, result, err = nil, r, e })
	s.expect(10*bound, func() error { return answered })
	return result, err
}

// Two values of 1 MiB arrive after the rehearsal, and each is in the answer many times over.
func TestAnAnswerThatHasOutgrownAGroupsIsReadInPages(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1)
	large := keys.Prefix(keys.User("large/"))
	first, second := keys.Point(large.Start+"1"), keys.Point(large.Start+"2")
	const reads = 30
	txn := &kv.Txn{Then: slices.Repeat([]kv.Op{{Span: large}}, reads), Room: kv.SmallAnswer}
	txn.Then = append(txn.Then, kv.Op{Kind: kv.OpDelete, Span: large, Previous: true}, kv.Op{Span: large})
	rehearsed, err := s.submit(txn.Rehearsal())
	if err != nil {
		t.Fatal(err)
	}
	s.do(1, kv.Op{Kind: kv.OpPut, Span: first, Value: bytes.Repeat([]byte{1}, 1<<20)})
	s.do(1, kv.Op{Kind: kv.OpPut, Span: second, Value: bytes.Repeat([]byte{2}, 1<<20)})
	result, err := s.submit(txn.Confined(&rehearsed))
	if err != nil {
		t.Fatal(err)
	}
	for i, op := range result.Ops[:reads+1] {
		if r := op.Records; op.Count != 2 || len(r) != 2 || r[0].Key != first.Start || bytes.Count(r[1].Value, []byte{2}) != 1<<20 {
			t.Fatalf("operation %d counted %d keys, and gave %d records or the wrong ones", i, op.Count, len(r))
		}
	}
	if last := result.Ops[reads+1]; last.Count != 0 {
		t.Errorf("a read after the delete counted %d keys", last.Count)
	}
}

func TestTheAnswerOfAWriteCanBeReadAgainAfterACompaction(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1)
	key := keys.Point(keys.User("large/"))
	s.do(1, kv.Op{Kind: kv.OpPut, Span: key, Value: []byte("first")})
	txn := &kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: key, Value: []byte("second"), Previous: true}, {Span: key}}}
	result, err := s.submit(txn)
	if err != nil {
		t.Fatal(err)
	}
	again := txn.Rereading(&result)
	s.do(1, kv.Op{Kind: kv.OpPut, Span: key, Value: []byte("third")})
	third, compacted := s.do(1, kv.Op{Span: key}).Records[0], errors.New("there is no answer")
	p := s.byID[1].process
	p.input(func() { p.host.Compact(third.Modified, func(_ kv.Revision, err error) { compacted = err }) })
	s.expect(bound, func() error { return compacted })
	reread, err := s.submit(again)
	if err != nil {
		t.Fatal(err)
	}
	txn.Refill(&result, reread)
	if was, is := result.Ops[0].Records[0], result.Ops[1].Records[0]; string(was.Value) != "first" ||
		string(is.Value) != "second" || is.Modified != result.Revision {
		t.Errorf("the put replaced %+v with %+v", was, is)
	}
	if now := s.do(1, kv.Op{Span: key}).Records[0]; now.Modified != third.Modified {
		t.Errorf("the rereading wrote %+v", now)
	}
}

// The values take more than the room, and differ only in their last bytes.
func TestAReadOfKeysIsNotRefusedForTheValuesThatItIsSortedBy(t *testing.T) {
	t.Parallel()
	const records = 6
	s := newScript(t, 1)
	large := keys.Prefix(keys.User("large/"))
	key := func(i int) keys.Span { return keys.Point(fmt.Sprint(large.Start, i)) }
	for i := range records {
		s.do(1, kv.Op{Kind: kv.OpPut, Span: key(i), Value: append(make([]byte, 1<<20), byte(records-i))})
	}
	now, own := s.do(1, kv.Op{Span: key(records - 1)}).Records[0].Modified, keys.Point(keys.User("own"))
	put, never := kv.Op{Kind: kv.OpPut, Span: own}, []kv.Compare{{Span: own, Target: kv.TargetVersion, Relation: kv.Less}}
	for _, at := range []kv.Revision{0, now} {
		read := kv.Op{Span: large, Query: &kv.Query{SortBy: kv.TargetValue, KeysOnly: true, Revision: at}}
		for name, txn := range map[string]*kv.Txn{
			"a read":             {Then: []kv.Op{read}},
			"a rehearsal":        {Then: []kv.Op{read, put}, DraftOnly: true},
			"a write":            {Then: []kv.Op{read, put}},
			"a write that fails": {If: never, Then: []kv.Op{put}, Else: []kv.Op{read}},
		} {
			txn.Room = 2 * kv.SmallAnswer
			result, err := s.submit(txn)
			if err != nil || len(result.Ops[0].Records) != records {
				t.Fatalf("%s at revision %d gave %d operations, and %v", name, at, len(result.Ops), err)
			}
			for i, r := range result.Ops[0].Records {
				if r.Key != key(records-1-i).Start || len(r.Value) > 0 {
					t.Errorf("%s at revision %d has %q in place %d, with %d bytes", name, at, r.Key, i, len(r.Value))
				}
			}
		}
	}
}
