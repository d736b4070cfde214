package mvcc

import (
	"context"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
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

	saved garbageNote
}

// A garbageNote is what a restart must know of the garbage. Its spans are those of whole sweeps, so it names no key but
// the bounds of groups.
type garbageNote struct {
	spans keys.Set
	bytes int64
}

// Code implements codec.Value.
func (n *garbageNote) Code(c *codec.Coder) {
	codec.Struct(c, 1, &n.spans)
	codec.Int(c, 2, &n.bytes)
}

// saveGarbage adds the garbage in a sweep's span to the note. That becomes durable as the dropping of the rows does.
func (s *Store) saveGarbage(swept keys.Span) error {
	g := &s.garbage
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.bytes < minReclaimBytes {
		return nil
	}
	note := garbageNote{g.saved.spans, max(g.saved.bytes, g.bytes)}
	if len(g.spans.Within(swept)) > 0 {
		note.spans = keys.NewSet(append(slices.Clone(note.spans), swept)...)
	}
	return g.save(s.db, note)
}

// forgetGarbage removes from the note what has been reclaimed, or made up for by writes.
func (s *Store) forgetGarbage() error {
	g := &s.garbage
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.bytes < minReclaimBytes {
		return g.save(s.db, garbageNote{})
	}
	done := func(span keys.Span) bool { return len(g.spans.Within(span)) == 0 }
	return g.save(s.db, garbageNote{slices.DeleteFunc(slices.Clone(g.saved.spans), done), g.bytes})
}

func (g *garbage) save(db *pebble.DB, note garbageNote) error {
	if note.bytes == g.saved.bytes && slices.Equal(note.spans, g.saved.spans) {
		return nil
	}
	g.saved = note
	return db.Set(appendPrefix(nil, tableGarbage, ""), codec.Marshal(&note), pebble.NoSync)
}

func (s *Store) loadGarbage() error {
	g := &s.garbage
	err := s.readSoleRow(tableGarbage, &g.saved)
	g.spans, g.bytes = slices.Clone(g.saved.spans), g.saved.bytes
	return err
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
// a sweep already had. It should be called every ten seconds or so. If the store is closed before the next call, the work
// is due again once it has been opened, since the caller may not have finished its own part.
func (s *Store) Reclaim(ctx context.Context) (bool, error) {
	if err := s.health.do(s.forgetGarbage); err != nil {
		return false, err
	}
	if err := s.health.do(s.reviewSlack); err != nil {
		return false, err
	}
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
