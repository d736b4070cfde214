package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A comparison of the keys from a to c, both included, is clipped to the one key c in a group that starts there. That c
// has a later revision is then no lasting reason for it to fail: once c is deleted, the comparison holds again.
func TestARangeComparisonHoldsAgainOnceItsNewerKeyIsDeleted(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.cutAt(2)
	s.expect(5*time.Second, s.settled)

	s.put(1, 0, bound)
	s.put(1, 1, bound)
	s.put(1, 2, bound)
	s.start(1, func(*operation) []step { return []step{{kind: kv.OpDelete, from: 1, to: 2}} })
	s.expect(bound, s.clients.idle)
	s.sleep(time.Second)
	unchanged := kv.Compare{
		Span:   keys.Span{Start: keyName(0), End: keys.Point(keyName(2)).End},
		Target: kv.TargetModified, Relation: kv.Equal, Number: int64(s.clients.workload.modified[0]),
	}

	// Deleting b and c leaves only a. The same client then compares, as soon as the delete is acknowledged.
	remove := s.clients.workload.blank()
	remove.then = []step{{kind: kv.OpDelete, from: 1, to: 2}, {kind: kv.OpDelete, from: 2, to: 3}}
	var result kv.Result
	outcome, p := errors.New("there is no answer"), s.byID[1].process
	s.clients.send(p, remove, func() {
		txn := &kv.Txn{If: []kv.Compare{unchanged}, Then: []kv.Op{{Kind: kv.OpPut, Span: keys.Point(keys.User("z"))}}}
		p.request(txn, func(r kv.Result, err error) { result, outcome = r, err })
	})
	s.expect(bound, func() error { return outcome })

	there := s.do(1, kv.Op{Kind: kv.OpRange, Span: unchanged.Span, Query: &kv.Query{Revision: result.Revision}})
	if remove.err != nil || len(there.Records) != 1 || int64(there.Records[0].Modified) != unchanged.Number {
		t.Fatalf("after %v, the range holds %v", remove, there.Records)
	}
	if !result.Succeeded {
		t.Errorf("the comparison failed at %d, where its only key has the revision %d that it asks for; c was deleted at %d",
			result.Revision, unchanged.Number, remove.result.Revision)
	}
}

// The same verdict is given to another group's leader, which aborts the transaction there. The coordinator's copy of it is
// lost. By the time that the prepare is sent again c has been deleted, so it succeeds, and the client is told so.
func TestARangeComparisonThatHoldsAgainLeavesNoTransactionInPart(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.twoLeaders()
	s.put(1, 0, bound)
	s.put(1, 2, bound)
	s.network.links[2][1].delay = 150 * time.Millisecond
	s.sleep(2 * time.Second)

	// The witness does not know these keys. The first is in the group of a, and the second in that of c.
	left, right := keys.Point(keys.User("0")), keys.Point(keys.User("z"))
	txn := &kv.Txn{
		If: []kv.Compare{{
			Span:   keys.Span{Start: keyName(0), End: keys.Point(keyName(2)).End},
			Target: kv.TargetModified, Relation: kv.Equal, Number: int64(s.clients.workload.modified[0]),
		}},
		Then: []kv.Op{{Kind: kv.OpPut, Span: left}, {Kind: kv.OpPut, Span: right}},
	}
	var result kv.Result
	outcome, p := errors.New("there is no answer"), s.byID[3].process
	p.request(txn, func(r kv.Result, err error) { result, outcome = r, err })
	s.after(400*time.Millisecond, s.drop(replies, p.id))
	s.sleep(30 * time.Millisecond)
	s.start(1, func(*operation) []step { return []step{{kind: kv.OpDelete, from: 1, to: 2}} }) // it wants the lock
	s.sleep(170 * time.Millisecond)
	s.start(2, func(*operation) []step { return []step{{kind: kv.OpDelete, from: 2, to: 3}} })

	for _, b := range s.witness.ballots { // it would stop the run itself, and this is to show what the client sees
		b.missing = keys.Set{keys.System}
	}
	s.sleep(bound)
	s.expect(bound, func() error { return outcome })
	wroteLeft, wroteRight := s.do(1, kv.Op{Span: left}).Count == 1, s.do(1, kv.Op{Span: right}).Count == 1
	if wroteLeft != result.Succeeded || wroteRight != result.Succeeded {
		t.Errorf("the client was told that it succeeded: %v; its first put exists: %v; its second: %v",
			result.Succeeded, wroteLeft, wroteRight)
	}
}
