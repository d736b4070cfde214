package mvcc

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/storage/heap"
)

// Heap returns the file of large values, or nil if the store is a small one.
func (s *Store) Heap() *heap.Heap { return s.heap }

// Pointing returns a writer for applying an entry that is durable in the heap. It stores a large value
// as a pointer into the entry.
func (s *Store) Pointing(entry heap.Item) kv.Writer { return pointing{s, entry} }

type pointing struct {
	*Store
	entry heap.Item
}

func (p pointing) Put(r kv.Record) error {
	if len(r.Value) < heap.MinBytes {
		return p.Store.Put(r)
	}
	place, found := p.entry.Within(p.entry.Data, r.Value)
	if !found {
		return p.Store.Put(r)
	}
	if err := p.health.err(); err != nil {
		return err
	}
	v := versionOf(r)
	p.cache.wrote(r.Key, v, r.Value)
	p.row = appendRow(p.row[:0], r.Key, v)
	return p.health.fail(p.backlog.add(r.Key, p.row, p.heap.Pointer(place)))
}

// pointer returns the place that the row under c points to, if it does.
func (c *cursor) pointer() (heap.Place, bool, error) {
	if value := c.LazyValue(); value.Len() != heap.PointerBytes {
		return heap.Place{}, false, nil
	}
	stored, err := c.ValueAndErr()
	place, points := c.heap.Follow(stored)
	return place, points, err
}

// Mark spares all that any version points to. No crash can bring back a pointer to the rest.
func (s *Store) Mark(garbage heap.Blocks) error {
	return s.settled(func() error {
		var o pebble.IterOptions
		o.LowerBound, o.UpperBound = tableBounds(tableVersions)
		it, err := s.db.NewIter(&o)
		if err != nil {
			return err
		}
		c := cursor{Iterator: it, heap: s.heap}
		for c.First(); c.Valid() && err == nil; c.Next() {
			place, points, readErr := c.pointer()
			if err = readErr; points {
				garbage.Spare(place)
			}
		}
		return cmp.Or(c.close(err), s.flush())
	})
}

// Viewed returns a function that reports whether any view that is open now is open still.
func (s *Store) Viewed() func() bool {
	var open []any
	for v := range s.views.Range {
		open = append(open, v)
	}
	return func() bool {
		return slices.ContainsFunc(open, func(v any) bool {
			_, still := s.views.Load(v)
			return still
		})
	}
}
