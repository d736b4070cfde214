package backup

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/feed"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
)

func TestAnExportThatDoesNotReadNeverBlocksTheLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // which fails if it blocks
		var failure error
		batches, deliver := relay(100, func(err error) { failure = err })
		for i := range cap(batches) + 2 {
			deliver(feed.Batch{Runs: [][]kv.Event{{{}}}, Resolved: kv.Revision(i)})
		}
		<-batches
		if deliver(feed.Batch{Resolved: 100}); !errors.Is(failure, errOverrun) || len(batches) == cap(batches) {
			t.Errorf("after a batch was dropped, the export has %d more, and the error %v", len(batches), failure)
		}
	})
}

// oneRecord is a store that has the same record for every key at one revision, and none at any other.
type oneRecord struct {
	ttl.Store
	kv.Record
}

func (s oneRecord) Do(t *kv.Txn) (kv.Result, error) {
	result := kv.Result{Ops: make([]kv.OpResult, len(t.Then))}
	for i, op := range t.Then {
		if op.Query.Revision == s.Modified {
			result.Ops[i].Records = []kv.Record{s.Record}
		}
	}
	return result, nil
}

func TestACreationIsRecordedWithWhatItReplaced(t *testing.T) {
	old := kv.Record{Value: []byte("old"), Lease: 7, Modified: 10}
	changes := page{
		{key: []byte("key"), value: []byte("first"), change: &change{revision: 11}},
		{key: []byte("key"), value: []byte("second"), change: &change{revision: 12}},
	}
	err := local{store: oneRecord{Record: old}}.findReplaced(t.Context(), changes, old.Modified)
	if err != nil || changes[0].replaces() != priorOf(old.Value, old.Lease) || changes[1].replaces() != priorOf([]byte("first"), 0) {
		t.Errorf("they replace %+v and %+v (%v)", changes[0].replaces(), changes[1].replaces(), err)
	}
}
