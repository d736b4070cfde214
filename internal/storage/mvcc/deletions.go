package mvcc

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A deletion removes, as of its revision, every earlier version in its span. The keys that it removed are
// those of the span that exist just below that revision.
//
// Each has one row in Pebble, which is read only on opening. Reads consult the tree in the overlay.
type deletion struct {
	span keys.Span
	rev  kv.Revision
}

// row returns the Pebble key of d. Its value is the end of the span.
func (d deletion) row() []byte {
	return appendSuffix(appendPrefix(nil, tableDeletions, d.span.Start), version{rev: d.rev})
}

func loadDeletions(db *pebble.DB) (all *deletions, err error) {
	lower, upper := tableBounds(tableDeletions)
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return nil, err
	}
	for ok := it.First(); ok && err == nil; ok = it.Next() {
		var end []byte
		end, err = it.ValueAndErr()
		start, v := parseRow(it.Key())
		all, _ = all.with(deletion{keys.Span{Start: keyOf(start), End: string(end)}, v.rev})
	}
	return all, cmp.Or(err, it.Close())
}

// within returns, in order, the parts in span of the deletions with after < rev <= upTo.
func (t *deletions) within(span keys.Span, after, upTo kv.Revision) []deletion {
	var parts []deletion
	for d := range t.overlapping(span, after, upTo) {
		parts = append(parts, deletion{d.span.Intersect(span), d.rev})
	}
	// Those that began before span now share its start. Of two with the same revision, the longer is kept.
	slices.SortFunc(parts, func(a, b deletion) int {
		return cmp.Or(compareDeletions(a, b), cmp.Compare(b.span.End, a.span.End))
	})
	return slices.CompactFunc(parts, func(a, b deletion) bool { return compareDeletions(a, b) == 0 })
}

// An edit changes some deletions, in the tree and in Pebble alike.
type edit struct {
	tree  *deletions
	batch *pebble.Batch
	err   error
}

func (e *edit) add(d deletion) {
	e.tree, d = e.tree.with(d)
	e.err = errors.Join(e.err, e.batch.Set(d.row(), []byte(d.span.End), nil))
}

func (e *edit) drop(d deletion) {
	e.tree = e.tree.without(d)
	e.err = errors.Join(e.err, e.batch.Delete(d.row(), nil))
}

// editDeletions makes an edit atomically. The loop may be waiting to make the next, so it must be short.
func (s *Store) editDeletions(change func(*edit)) (err error) {
	s.editOverlay(nil, func(all *deletions) *deletions {
		e := edit{tree: all, batch: s.db.NewBatch()}
		change(&e)
		err = commit(e.batch, e.err)
		return e.tree
	})
	return err
}

// editEach changes the deletions at or below upTo that overlap span, a few at a time, until there are none.
func (s *Store) editEach(span keys.Span, upTo kv.Revision, change func(*edit, deletion)) (err error) {
	for more := true; more && err == nil; {
		err = s.editDeletions(func(e *edit) {
			more = false
			for d := range e.tree.overlapping(span, 0, upTo) {
				if more = int(e.batch.Count()) >= s.tuning.collectRows; more {
					return
				}
				change(e, d)
			}
		})
	}
	return err
}

// isolate cuts in two the deletions at or below upTo that cross an end of span. That changes no answer,
// and lets the span's deletions be dropped without touching a neighbour's.
func (s *Store) isolate(span keys.Span, upTo kv.Revision) (err error) {
	for _, key := range []string{span.Start, span.End} {
		err = errors.Join(err, s.editEach(keys.Span{Start: key, End: key}, upTo, func(e *edit, d deletion) {
			e.drop(d)
			e.add(deletion{keys.Span{Start: d.span.Start, End: key}, d.rev})
			e.add(deletion{keys.Span{Start: key, End: d.span.End}, d.rev})
		}))
	}
	return err
}
