package mvcc

import (
	"errors"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/google/btree"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A deletion removes, as of its revision, every earlier version in its span.
type deletion struct {
	span keys.Span
	rev  kv.Revision
}

// A fragment is a span whose keys all lie under the same deletions.
type fragment struct {
	span keys.Span
	revs []kv.Revision // ascending, not empty, and never modified
}

// between returns the revisions r with after < r <= upTo.
func (f fragment) between(after, upTo kv.Revision) []kv.Revision {
	return f.revs[f.count(min(after, upTo)):f.count(upTo)]
}

// count returns how many revisions are at most rev.
func (f fragment) count(rev kv.Revision) int {
	i, found := slices.BinarySearch(f.revs, rev)
	if found {
		return i + 1
	}
	return i
}

// deletions is the index in memory of all the store's deletions. Pebble keeps them too, but is
// asked only on opening, so reads of other keys pay nothing for them. An index is never modified:
// its methods return a new one that shares most of the old. Only one may be derived at a time.
type deletions struct {
	tree *btree.BTreeG[fragment] // disjoint, ordered by their ends
}

func newDeletions() deletions {
	return deletions{btree.NewG(8, func(a, b fragment) bool { return a.span.End < b.span.End })}
}

func loadDeletions(db *pebble.DB) (deletions, error) {
	lower, upper := tableBounds(tableDeletions)
	it, err := db.NewIter(&pebble.IterOptions{
		LowerBound: lower, UpperBound: upper, KeyTypes: pebble.IterKeyTypeRangesOnly,
	})
	if err != nil {
		return deletions{}, err
	}
	d := newDeletions()
	for ok := it.First(); ok; ok = it.Next() {
		start, end := it.RangeBounds()
		f := fragment{span: keys.Span{Start: keyOf(start), End: keyOf(end)}}
		for _, rangeKey := range slices.Backward(it.RangeKeys()) {
			f.revs = append(f.revs, parseSuffix(rangeKey.Suffix).rev)
		}
		d.tree.ReplaceOrInsert(f)
	}
	return d, errors.Join(it.Error(), it.Close())
}

// row returns the Pebble range key that keeps d.
func (d deletion) row() (lower, upper, suffix []byte) {
	lower, upper = bounds(tableDeletions, d.span)
	return lower, upper, appendSuffix(nil, version{rev: d.rev})
}

// hides reports whether a version of key at rev has been deleted as of at.
func (d deletions) hides(key string, rev, at kv.Revision) bool {
	if d.tree.Len() == 0 {
		return false
	}
	hidden := false
	d.tree.AscendGreaterOrEqual(fragment{span: keys.Span{End: key}}, func(f fragment) bool {
		hidden = f.span.Contains(key) && len(f.between(rev, at)) > 0
		return f.span.End == key
	})
	return hidden
}

// floors cuts span into parts, in order, each with its newest deletion at or below at, or else zero.
func (d deletions) floors(span keys.Span, at kv.Revision) iter.Seq2[keys.Span, kv.Revision] {
	return func(yield func(keys.Span, kv.Revision) bool) {
		rest, more := span, true
		d.tree.AscendGreaterOrEqual(fragment{span: keys.Span{End: span.Start}}, func(f fragment) bool {
			if n, part := f.count(at), f.span.Intersect(span); n > 0 && !part.Empty() {
				gap := keys.Span{Start: rest.Start, End: part.Start}
				more = (gap.Empty() || yield(gap, 0)) && yield(part, f.revs[n-1])
				rest.Start = part.End
			}
			return more && f.span.End < span.End
		})
		if more && !rest.Empty() {
			yield(rest, 0)
		}
	}
}

// overlapping returns the fragments that share a key with span, in order.
func (d deletions) overlapping(span keys.Span) []fragment {
	var found []fragment
	d.tree.AscendGreaterOrEqual(fragment{span: keys.Span{End: span.Start}}, func(f fragment) bool {
		if f.span.Overlaps(span) {
			found = append(found, f)
		}
		return f.span.End < span.End
	})
	return found
}

// within returns the parts in span of the deletions with after < rev <= upTo, by span and revision.
func (d deletions) within(span keys.Span, after, upTo kv.Revision) []deletion {
	var found []deletion
	for _, f := range d.overlapping(span) {
		for _, rev := range f.between(after, upTo) {
			found = append(found, deletion{f.span.Intersect(span), rev})
		}
	}
	return found
}

// with adds a deletion.
func (d deletions) with(added deletion) deletions {
	return d.rewrite(added.span, func(f fragment) []kv.Revision {
		i, found := slices.BinarySearch(f.revs, added.rev)
		if found {
			return f.revs
		}
		return slices.Insert(slices.Clip(f.revs), i, added.rev)
	})
}

// without drops the deletions at or below upTo from span.
func (d deletions) without(span keys.Span, upTo kv.Revision) deletions {
	return d.rewrite(span, func(f fragment) []kv.Revision { return f.revs[f.count(upTo):] })
}

// rewrite gives each part of span, gaps between fragments included, the revisions that edit returns.
func (d deletions) rewrite(span keys.Span, edit func(fragment) []kv.Revision) deletions {
	tree := d.tree.Clone()
	keep := func(start, end string, revs []kv.Revision) {
		if start < end && len(revs) > 0 {
			tree.ReplaceOrInsert(fragment{keys.Span{Start: start, End: end}, revs})
		}
	}
	done := span.Start
	for _, f := range d.overlapping(span) {
		inside := f.span.Intersect(span)
		tree.Delete(f)
		keep(f.span.Start, inside.Start, f.revs)
		keep(done, inside.Start, edit(fragment{}))
		keep(inside.Start, inside.End, edit(f))
		keep(inside.End, f.span.End, f.revs)
		done = inside.End
	}
	keep(done, span.End, edit(fragment{}))
	return deletions{tree}
}
