package mvcc

import (
	"context"
	"sync"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// Dropped rows keep their room until a compaction, and Pebble compacts only as writes arrive. That is enough for a busy
// store. Reclaim is for one that is quiet.

const (
	// minReclaimBytes is the least that is worth a flush and a compaction.
	minReclaimBytes = 1 << 20
	// A span is compacted for at least one part in sparseShare of it.
	sparseShare = 16
	// A store is quiet if it would take over quietRounds of Reclaim's intervals to write as much as it has dropped.
	quietRounds = 32
)

// garbage is what Collect has dropped, and later writes have not made up for.
type garbage struct {
	mu      sync.Mutex
	spans   keys.Set
	bytes   int64
	written int64 // the backlog's count, at the last take
}

// add is given an empty span for what has been compacted already. Those bytes still count, since the log may have them.
func (g *garbage) add(span keys.Span, dropped, kept int64) {
	if dropped > kept/sparseShare {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.spans, g.bytes = keys.NewSet(append(g.spans, span)...), g.bytes+dropped
	}
}

// take reports whether it is time to reclaim, and returns the spans that should then be compacted.
func (g *garbage) take(written int64) (spans keys.Set, due bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	lately := written - g.written
	g.written = written
	if due = g.bytes >= max(minReclaimBytes, quietRounds*lately); due {
		spans, g.bytes = g.spans, 0
	}
	// Twice, so that nothing builds up under steady overwrites, which drop as much as they write.
	if g.bytes -= 2 * lately; g.bytes <= 0 {
		g.spans, g.bytes = nil, 0
	}
	return spans, due
}

// Reclaim frees the room of what has been collected, unless writes will soon do so, and reports whether it did, or
// a sweep already had. It should be called every ten seconds or so.
func (s *Store) Reclaim(ctx context.Context) (bool, error) {
	spans, due := s.garbage.take(s.backlog.written.Load())
	for _, span := range spans {
		if err := s.interruptible(ctx, func(ctx context.Context) error { return s.compact(ctx, span) }); err != nil {
			return false, err
		}
	}
	return due, nil
}

// interruptible runs an operation that ends early if ctx does, or the store stops. The end of ctx is no failure of the store.
func (s *Store) interruptible(ctx context.Context, operation func(context.Context) error) error {
	either, cancel := context.WithCancel(s.health.running)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	err := s.health.do(func() error {
		if err := operation(either); ctx.Err() == nil {
			return err
		}
		return nil
	})
	if err != nil {
		return err
	}
	return ctx.Err()
}
