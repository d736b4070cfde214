package locktable

import (
	"iter"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A queue finds waiters by their keys. The zero value is empty.
type queue[T any] struct {
	using    keys.Index[*Waiter[T]] // by all their keys
	changing keys.Index[*Waiter[T]] // by those that they may write
}

func (q *queue[T]) add(w *Waiter[T]) {
	q.using.Add(w.Footprint.All, w)
	q.changing.Add(w.Footprint.Writes, w)
}

func (q *queue[T]) remove(w *Waiter[T]) {
	q.using.Remove(w.Footprint.All, w)
	q.changing.Remove(w.Footprint.Writes, w)
}

// rivals yields, once each, the waiters that pass a cheap test and may conflict with a footprint. Those that only compare a
// key which it too only compares are not among them. There may be thousands, as every put with a lease compares that lease's rows.
func (q *queue[T]) rivals(f kv.Footprint, test func(*Waiter[T]) bool) iter.Seq[*Waiter[T]] {
	return func(yield func(*Waiter[T]) bool) {
		seen := make(map[*Waiter[T]]bool)
		visit := func(w *Waiter[T]) bool {
			if !test(w) || seen[w] {
				return true
			}
			seen[w] = true
			return yield(w)
		}
		for w := range q.using.Overlapping(f.Writes) {
			if !visit(w) {
				return
			}
		}
		for w := range q.changing.Overlapping(f.All.Without(f.Writes)) {
			if !visit(w) {
				return
			}
		}
	}
}

// holdsUp reports whether w conflicts with some waiter here that still waits.
func (q *queue[T]) holdsUp(w *Waiter[T]) bool {
	for other := range q.rivals(w.Footprint, (*Waiter[T]).Queued) {
		if other.conflicts(w.Footprint, w.Shares) {
			return true
		}
	}
	return false
}
