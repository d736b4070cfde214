package admission

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
)

const servedPerIteration = 128 // a few milliseconds of work

// A Queue is new work in order of arrival, of which only so much is served in one turn. The zero
// value is empty.
type Queue[T any] struct {
	waiting []waiter[T] // from head on
	head    int
	served  int // in this turn
}

type waiter[T any] struct {
	work T
	due  clock.Instant
}

// Join adds work that was due at some instant, and reports whether there was room in a line of at most longest.
func (l *Queue[T]) Join(work T, due clock.Instant, longest int) bool {
	if l.Len() >= longest {
		return false
	}
	l.waiting = append(l.waiting, waiter[T]{work, due})
	return true
}

// Len returns how much is waiting.
func (l *Queue[T]) Len() int { return len(l.waiting) - l.head }

// Head returns the work that is next, if there is any, and how late it is.
func (l *Queue[T]) Head(now clock.Instant) (work T, late time.Duration, ok bool) {
	if l.Len() == 0 {
		return work, 0, false
	}
	return l.waiting[l.head].work, now.Sub(l.waiting[l.head].due), true
}

// Serve removes the head if this turn has room for it, and reports whether it had.
func (l *Queue[T]) Serve() bool {
	if l.served == servedPerIteration {
		return false
	}
	l.served++
	l.Drop()
	return true
}

// Drop removes the head, at no cost to the turn.
func (l *Queue[T]) Drop() {
	l.waiting[l.head] = waiter[T]{}
	l.head++
	if l.head >= l.Len() {
		kept := copy(l.waiting, l.waiting[l.head:])
		clear(l.waiting[kept:])
		l.waiting, l.head = l.waiting[:kept], 0
	}
}

// EndIteration makes room for the next turn's work.
func (l *Queue[T]) EndIteration() { l.served = 0 }
