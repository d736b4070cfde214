package sim

import (
	"errors"
	"fmt"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// A write also reads a range, which is empty when it is rehearsed. Another client fills that before the write itself.
func TestAWriteWhoseAnswerGrowsAfterItsRehearsalIsAnsweredOrRefused(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-rehearsal.md", `the outcome is unknown; the write was applied: true`) {
		return
	}
	for _, mib := range []int{1, 60} {
		s := newScript(t, 1)
		run := func(txn *kv.Txn) (result kv.Result, err error) {
			answered, p := errors.New("there is no answer"), s.byID[1].process
			p.request(txn, func(r kv.Result, e error) { answered, result, err = nil, r, e })
			s.expect(10*bound, func() error { return answered })
			return result, err
		}
		own, large := keys.Point(keys.User("own")), keys.Prefix(keys.User("large/"))
		txn := &kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: own}, {Kind: kv.OpRange, Span: large}}, Room: kv.SmallAnswer}
		rehearsed, err := run(txn.Rehearsal())
		if err != nil {
			t.Fatal(err)
		}
		for i := range mib {
			s.do(1, kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(large.Start, i)), Value: make([]byte, 1<<20)})
		}
		_, err = run(txn.Confined(&rehearsed))
		if applied := len(s.do(1, kv.Op{Span: own}).Records) > 0; applied != (err == nil) {
			t.Errorf("with %d MiB more the client got: %v; the write was applied: %v", mib, err, applied)
		}
	}
}
