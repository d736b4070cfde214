package readpool

import (
	"slices"
	"sort"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
)

type client struct {
	origin     plan.NodeID
	connection uint16
}

func clientOf(req *serve.Request) client { return client{req.Message.Origin, req.Message.Connection} }

// A scanQueue has the scans that wait in rounds, each with one of every client that has any. So a flood puts one scan ahead
// of another client's. Those that go ahead are in round zero.
type scanQueue[R comparable] struct {
	waiting, running []*scan[R]
	lines            map[client]line // none is empty
	added            uint64
}

type line struct {
	waiting int
	round   uint64 // of its last scan
}

// add puts a scan at the end of its client's next round.
func (q *scanQueue[R]) add(s *scan[R]) {
	endOf := func(round uint64) int {
		return sort.Search(len(q.waiting), func(i int) bool { return q.waiting[i].round > round })
	}
	c := clientOf(s.request())
	own := q.lines[c]
	if s.round = 0; !s.request().GoesAhead() {
		if own.round++; endOf(0) < len(q.waiting) {
			own.round = max(own.round, q.waiting[endOf(0)].round+1)
		}
		s.round = own.round
	}
	if q.lines == nil {
		q.lines = make(map[client]line)
	}
	own.waiting++
	q.added++
	q.lines[c], s.serial = own, q.added
	q.waiting = slices.Insert(q.waiting, endOf(s.round), s)
}

// take removes a scan that waits.
func (q *scanQueue[R]) take(i int) *scan[R] {
	s := q.waiting[i]
	q.waiting = slices.Delete(q.waiting, i, i+1)
	q.leave(s)
	return s
}

// leave counts the removal of a scan that waited.
func (q *scanQueue[R]) leave(s *scan[R]) {
	c := clientOf(s.request())
	if own := q.lines[c]; own.waiting > 1 {
		q.lines[c] = line{own.waiting - 1, own.round}
	} else {
		delete(q.lines, c)
	}
}

// newest returns the place of the last to be added of the scans that match, or -1.
func (q *scanQueue[R]) newest(match func(*scan[R]) bool) int {
	found := -1
	for i, s := range slices.Backward(q.waiting) {
		if (found < 0 || s.round > 0 && s.serial > q.waiting[found].serial) && match(s) {
			found = i
		}
	}
	return found
}
