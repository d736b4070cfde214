package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A backup reads all its pages at one revision. Those after a recovery must not come from another history.
func TestARevisionThatARecoveryHasLostIsNotAnsweredOtherwise(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.retainAll()
	s.quorum(1, 2, 3)
	s.put(1, 0, bound)
	kept := s.lastOperation().result.Revision
	s.sleep(time.Second)
	mend := s.sever(3)
	s.put(1, 0, bound)
	lost := s.lastOperation().result.Revision
	s.destroy(1, 2)
	mend()
	resumed := s.runRecovery(nil).Spans[0].Resumed
	s.sleep(5 * time.Second)

	read := func(at kv.Revision) kv.Op { return kv.Op{Span: keys.Point(keyName(0)), Query: &kv.Query{Revision: at}} }
	for _, at := range []kv.Revision{kept, resumed} {
		if records := s.do(3, read(at)).Records; len(records) != 1 || records[0].Modified != kept {
			t.Errorf("at revision %d the key is %v", at, records)
		}
	}
	outcome, p := errors.New("there is no answer"), s.byID[3].process
	p.input(func() {
		p.host.Submit(nil, &kv.Txn{Then: []kv.Op{read(lost)}}, func(_ kv.Result, err error) { outcome = err })
	})
	if s.sleep(bound); !errors.Is(outcome, kv.ErrCompacted) {
		t.Errorf("a read at the lost write's revision got the error %v", outcome)
	}
}
