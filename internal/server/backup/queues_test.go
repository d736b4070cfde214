package backup

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
)

// A batchLog is a target that notes the keys of each batch.
type batchLog struct {
	target
	mu      sync.Mutex
	batches []string
}

func (*batchLog) batchRecords() int { return 100 }

func (l *batchLog) create(_ context.Context, _ guard, _ record, batch page) (bool, error) {
	var names []string
	for _, r := range batch {
		names = append(names, string(r.key))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.batches = append(l.batches, strings.Join(names, " "))
	return true, nil
}

func TestWithoutAnOrderNoTwoKeysOfALockShareABatch(t *testing.T) {
	p := page{
		{key: []byte("a/1"), lease: 1}, {key: []byte("a/1x"), lease: 1}, {key: []byte("a/2a"), lease: 42},
		{key: []byte("b/1"), lease: 1}, {key: []byte("b/host"), lease: 2},
	}
	var log batchLog
	err := ingest{}.write(t.Context(), &log, p)
	if slices.Sort(log.batches); err != nil || !slices.Equal(log.batches, []string{"a/1 a/1x", "a/2a b/1 b/host"}) {
		t.Errorf("the batches are %q (%v)", log.batches, err)
	}
}
