package sim

import (
	"errors"
	"fmt"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// The limit is on the size of an answer, and a branch that is not taken is no part of that.
func TestABranchThatIsNotTakenDoesNotMakeAnAnswerTooLarge(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1)
	for i := range kv.MaxGroupAnswer>>20 + 1 {
		s.do(1, kv.Op{Kind: kv.OpPut, Span: keys.Point(keys.User(fmt.Sprint("large/", i))), Value: make([]byte, 1<<20)})
	}
	never := []kv.Compare{{Span: keys.Point(keyName(0)), Target: kv.TargetVersion, Relation: kv.Greater}}
	large := keys.Prefix(keys.User("large/"))
	run := func(what string, txn *kv.Txn) {
		answered, p := errors.New("there is no answer"), s.byID[1].process
		p.request(txn, func(_ kv.Result, err error) {
			if answered = nil; err != nil {
				t.Errorf("%s, whose comparison is false and whose answer is empty: %v", what, err)
			}
		})
		s.expect(bound, func() error { return answered })
	}

	run("a read", &kv.Txn{If: never, Then: []kv.Op{{Kind: kv.OpRange, Span: large}}, Room: kv.MaxAnswer})

	remove := &kv.Txn{If: never, Then: []kv.Op{{Kind: kv.OpDelete, Span: large, Previous: true}}, Room: kv.MaxAnswer}
	run("the rehearsal of a delete", remove.Rehearsal())

	past := &kv.Query{Revision: s.do(1, kv.Op{Span: keys.Point(keys.User(fmt.Sprint("large/", kv.MaxGroupAnswer>>20)))}).Records[0].Modified}
	run("a read of the past", &kv.Txn{If: never, Then: []kv.Op{{Span: large, Query: past}}, Room: kv.MaxAnswer})
}

// Reads of the past are made before the comparisons, so all of them are held at once. Each of these fits by itself.
func TestAReadOfThePastThatIsNotTakenLeavesRoomForTheAnswer(t *testing.T) {
	t.Parallel()
	untakenPast(t)
}

func TestAReadOfThePastThatIsNotTakenLeavesRoomForAWritesAnswer(t *testing.T) {
	t.Parallel()
	untakenPast(t, kv.Op{Kind: kv.OpPut, Span: keys.Point(keys.User("own")), Value: []byte("v")})
}

// Each transaction has a read of the past in both branches, and room for one. Its put is in another group, or in the same.
func TestAWriteAnswersTheReadOfThePastThatItComesTo(t *testing.T) {
	t.Parallel()
	for _, split := range []bool{false, true} {
		s := newScript(t, 1)
		if split {
			s.expect(bound, s.startSplit(1, 3))
		}
		key, own := keys.Point(keys.User("a/large")), keys.Point(keys.User("own"))
		var past [2]kv.Op
		for i := range past {
			s.do(1, kv.Op{Kind: kv.OpPut, Span: key, Value: make([]byte, 600+i)})
			past[i] = kv.Op{Span: key, Query: &kv.Query{Revision: s.do(1, kv.Op{Span: key}).Records[0].Modified}}
		}
		var puts int64
		for i := range 16 {
			taken, writing, draft, current := i&1, i>>1&1, i&4 != 0, i&8 != 0
			branches := [2][]kv.Op{{past[0]}, {past[1]}}
			if current { // so that the answer takes another round
				branches[taken] = append(branches[taken], kv.Op{Span: own})
			}
			branches[writing] = append(branches[writing], kv.Op{Kind: kv.OpPut, Span: own})
			exists := kv.Compare{Span: key, Target: kv.TargetVersion, Relation: [...]kv.Relation{kv.Greater, kv.Equal}[taken]}
			result, err := s.submit(&kv.Txn{If: []kv.Compare{exists}, Then: branches[0], Else: branches[1], Room: 1000, DraftOnly: draft})
			if err != nil || result.Succeeded != (taken == 0) || len(result.Ops[0].Records[0].Value) != 600+taken {
				t.Fatalf("case %d, in two groups %t: %+v, %v", i, split, result, err)
			}
			if taken == writing && !draft {
				puts++
			}
		}
		if version := s.do(1, kv.Op{Span: own}).Records[0].Version; version != puts {
			t.Errorf("%d puts have made %d versions", puts, version)
		}
	}
}

// untakenPast runs transactions whose branch taken has a read, and then some more operations.
func untakenPast(t *testing.T, more ...kv.Op) {
	s := newScript(t, 1)
	key := keys.Point(keys.User("large/"))
	s.do(1, kv.Op{Kind: kv.OpPut, Span: key, Value: make([]byte, 600)})
	past := kv.Op{Span: key, Query: &kv.Query{Revision: s.do(1, kv.Op{Span: key}).Records[0].Modified}}
	s.do(1, kv.Op{Kind: kv.OpPut, Span: key, Value: make([]byte, 601)})
	never := []kv.Compare{{Span: keys.Point(keyName(0)), Target: kv.TargetVersion, Relation: kv.Greater}}
	run := func(taken ...kv.Op) (result kv.Result, err error) {
		answered, p := errors.New("there is no answer"), s.byID[1].process
		p.input(func() {
			txn := &kv.Txn{If: never, Then: []kv.Op{past}, Else: append(taken, more...), Room: 1000}
			p.host.Submit(nil, txn, func(r kv.Result, e error) { answered, result, err = nil, r, e })
		})
		s.expect(bound, func() error { return answered })
		return result, err
	}
	for i, taken := range []kv.Op{past, {Span: key}} {
		if result, err := run(taken); err != nil {
			t.Errorf("a read with the query %+v, whose answer fits: %v", taken.Query, err)
		} else if got := result.Ops[0].Records; result.Succeeded || len(got) != 1 || len(got[0].Value) != 600+i {
			t.Errorf("a read with the query %+v gave %+v", taken.Query, result)
		}
	}
	if _, err := run(past, past); !errors.Is(err, kv.ErrTooLarge) {
		t.Errorf("an answer that does not fit: %v", err)
	}
}
