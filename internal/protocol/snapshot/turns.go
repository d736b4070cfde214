package snapshot

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

const (
	// A snapshot that has waited this much longer than another goes before it.
	precedence = 2 * time.Second
	// One that has not been asked for in this long is no longer waiting.
	abandonedAfter = 600 * time.Millisecond
)

// turns keeps any snapshot from waiting for ever. A node that has missed many splits refuses every
// new group until it has had the old one, and those offers would otherwise take all the places.
type turns struct {
	waiting map[job]*wait
	longest map[plan.NodeID]clock.Instant // when the longest wait for each node began, as of the last tick
}

type job struct {
	group plan.GroupID
	to    plan.NodeID
}

type wait struct{ since, askedAt clock.Instant }

// take reports whether a snapshot may start, given whether there is a place. If not, it is waiting.
func (t *turns) take(e job, place bool, now clock.Instant) bool {
	w := t.waiting[e]
	if w == nil {
		w = &wait{since: now}
	}
	if first, some := t.longest[e.to]; place && (!some || w.since.Sub(first) < precedence) {
		delete(t.waiting, e)
		return true
	}
	if t.waiting == nil {
		t.waiting, t.longest = make(map[job]*wait), make(map[plan.NodeID]clock.Instant)
	}
	w.askedAt, t.waiting[e] = now, w
	return false
}

func (t *turns) tick(now clock.Instant) {
	clear(t.longest)
	for e, w := range t.waiting {
		if now.Sub(w.askedAt) > abandonedAfter {
			delete(t.waiting, e)
		} else if first, some := t.longest[e.to]; !some || w.since < first {
			t.longest[e.to] = w.since
		}
	}
}
