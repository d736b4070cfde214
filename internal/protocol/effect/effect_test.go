package effect

import (
	"errors"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
)

func TestOnlyTheFirstFailureOutlastsAReset(t *testing.T) {
	var q Queue
	first := errors.New("first")
	q.Go(func() error { return nil }, func() {})
	q.Report(event.Event{})
	q.Fail(nil)
	q.Fail(first)
	q.Fail(errors.New("second"))
	if len(q.Tasks) != 1 || len(q.Events) != 1 {
		t.Fatalf("the queue holds %+v", q)
	}
	if q.Reset(); len(q.Tasks)+len(q.Events) > 0 || !errors.Is(q.Err, first) {
		t.Errorf("after a reset, the queue holds %+v", q)
	}
}
