package keys

import (
	"iter"
	"slices"
)

// An Index finds the items whose sets overlap a given one. Among sets of single keys, which is the
// common case, that takes time in proportion to the answer and not to the index, so a long queue
// does not get slower as it gets longer. The zero value is empty.
type Index[T comparable] struct {
	points map[string]holders[T]
	ranges []ranged[T]
}

// holders is the items that have one key. Most keys have just the first.
type holders[T comparable] struct {
	first T
	rest  []T
}

type ranged[T comparable] struct {
	span Span
	item T
}

// Add files an item under a set.
func (x *Index[T]) Add(set Set, item T) {
	for _, span := range set {
		if !span.IsPoint() {
			x.ranges = append(x.ranges, ranged[T]{span, item})
			continue
		}
		if x.points == nil {
			x.points = make(map[string]holders[T])
		}
		if h, taken := x.points[span.Start]; taken {
			x.points[span.Start] = holders[T]{h.first, append(h.rest, item)}
		} else {
			x.points[span.Start] = holders[T]{first: item}
		}
	}
}

// Remove undoes an Add. It is quickest for the oldest item.
func (x *Index[T]) Remove(set Set, item T) {
	for _, span := range set {
		if !span.IsPoint() {
			i := slices.Index(x.ranges, ranged[T]{span, item})
			x.ranges = slices.Delete(x.ranges, i, i+1)
			continue
		}
		switch h := x.points[span.Start]; {
		case len(h.rest) == 0:
			delete(x.points, span.Start)
		case h.first == item:
			x.points[span.Start] = holders[T]{h.rest[0], h.rest[1:]}
		default:
			i := slices.Index(h.rest, item)
			x.points[span.Start] = holders[T]{h.first, slices.Delete(h.rest, i, i+1)}
		}
	}
}

// Overlapping yields the items that share a key with set: in no particular order, and some of them
// more than once. The index must not change meanwhile.
func (x *Index[T]) Overlapping(set Set) iter.Seq[T] {
	return func(yield func(T) bool) { x.each(set, yield) } // small enough to inline, so that a loop over it allocates nothing
}

func (x *Index[T]) each(set Set, yield func(T) bool) {
	for _, r := range x.ranges {
		if set.Touches(r.span) && !yield(r.item) {
			return
		}
	}
	if len(x.points) == 0 {
		return
	}
	if !slices.ContainsFunc(set, func(span Span) bool { return !span.IsPoint() }) {
		for _, span := range set {
			if h, taken := x.points[span.Start]; taken && !h.each(yield) {
				return
			}
		}
		return
	}
	for key, h := range x.points {
		if rest := set.from(key); len(rest) > 0 && rest[0].Start <= key && !h.each(yield) {
			return
		}
	}
}

func (h holders[T]) each(yield func(T) bool) bool {
	return yield(h.first) && !slices.ContainsFunc(h.rest, func(item T) bool { return !yield(item) })
}
