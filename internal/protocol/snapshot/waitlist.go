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

// A waitlist keeps any snapshot from waiting for ever. A node that has missed many splits refuses every
// new group until it has had the old one, and those offers would otherwise take all the places.
type waitlist struct {
	waiting map[pair]*wait
	longest map[queue]clock.Instant // when the longest wait in each queue began, as of the last tick
}

// A queue is the snapshots for one node that compete for the same places.
type queue struct {
	to     plan.NodeID
	pinned bool
}

// A pair names the snapshots of one group for one node.
type pair struct {
	group plan.GroupID
	to    plan.NodeID
}

type wait struct {
	since, askedAt clock.Instant
	pinned         bool
}

// take reports whether a snapshot may start, given whether there is a place. If not, it is waiting.
func (l *waitlist) take(p pair, pinned, place bool, now clock.Instant) bool {
	w := l.waiting[p]
	if w == nil {
		w = &wait{since: now}
	}
	if first, some := l.longest[queue{p.to, pinned}]; place && (!some || w.since.Sub(first) < precedence) {
		delete(l.waiting, p)
		return true
	}
	if l.waiting == nil {
		l.waiting, l.longest = make(map[pair]*wait), make(map[queue]clock.Instant)
	}
	w.askedAt, w.pinned, l.waiting[p] = now, pinned, w
	return false
}

func (l *waitlist) tick(now clock.Instant) {
	clear(l.longest)
	for p, w := range l.waiting {
		if now.Sub(w.askedAt) > abandonedAfter {
			delete(l.waiting, p)
		} else if first, some := l.longest[queue{p.to, w.pinned}]; !some || w.since < first {
			l.longest[queue{p.to, w.pinned}] = w.since
		}
	}
}
