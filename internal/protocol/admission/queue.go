package admission

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
)

const startsPerIteration = 128 // for each thread: a few milliseconds of work

// Work returns how many small requests or entries one of so many keys counts as, in an iteration's limits. Otherwise large
// batches would make iterations long, and whatever needs several of those, such as a renewal, would wait for seconds.
func Work(keys int) int { return 1 + keys/16 }

// A Queue holds the requests that would start new work at a node's replicas, in order of arrival, and lets only so
// many start in one iteration. All other messages are handled as they arrive, so a node finishes what it has begun
// before it begins more: under overload this is the one queue that grows, and heartbeats and entries stay on time.
//
// The zero value is empty.
type Queue[T any] struct {
	waiting []waiter[T] // from head on; bounded by Knobs.MaxAdmissionQueue
	head    int
	started int // in this iteration
}

type waiter[T any] struct {
	request T
	due     clock.Instant
	part    bool
}

// Len returns how many requests are waiting.
func (q *Queue[T]) Len() int { return len(q.waiting) - q.head }

// Push holds or refuses a request that has arrived so much later than its distance explains. part says that it is
// one group's part of a transaction across several, which is never refused for being late: that would waste the others.
func (q *Queue[T]) Push(c *Controller, request T, late time.Duration, part bool) Verdict {
	if q.Len() >= c.knobs.MaxAdmissionQueue {
		return c.gate.refuse(Overload)
	}
	q.waiting = append(q.waiting, waiter[T]{request, c.clock.Now().Add(-late), part})
	return Hold
}

// Pop removes the oldest request, which is to be started or refused. It returns Hold, and no request, if the queue is
// empty or this iteration has started enough.
func (q *Queue[T]) Pop(c *Controller) (request T, verdict Verdict) {
	if q.Len() == 0 {
		return request, Hold
	}
	next := &q.waiting[q.head]
	late := c.clock.Since(next.due)
	switch {
	case !next.part && c.isStale(late):
		return q.removeHead(), c.refuseLate()
	case q.started >= startsPerIteration*c.threads:
		return request, Hold
	}
	q.started++
	c.noteStart(late)
	return q.removeHead(), Admit
}

func (q *Queue[T]) removeHead() T {
	request := q.waiting[q.head].request
	q.waiting[q.head] = waiter[T]{}
	if q.head++; q.head >= q.Len() {
		kept := copy(q.waiting, q.waiting[q.head:])
		clear(q.waiting[kept:])
		q.waiting, q.head = q.waiting[:kept], 0
	}
	return request
}

// EndIteration makes room for the next iteration's requests.
func (q *Queue[T]) EndIteration() { q.started = 0 }
