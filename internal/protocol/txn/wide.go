package txn

import (
	"slices"
	"sort"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
)

// This file keeps the queue of wide requests, and counts the groups that those running span, for package admission
// to decide on. A wide request waits before it takes any lock, and narrow requests never wait here. Broad ones,
// which are in between, have a second queue, so that they do not wait behind the wide. A few broad reads may pass that,
// or a bulk load, whose writes take a round trip each, would hold up all of them.

// While some node is suspected, a request that takes longer than permitLifetime may be waiting for a group that
// is down. It stops counting, so that it does not keep out the wide requests whose groups are up.
const permitLifetime = 2 * time.Second

// Broad requests are ordinary work, and their queue only spares the loop. So one stops counting much sooner, and also
// whenever the loop has time to spare: it is then waiting for a lock or a link.
const broadLifetime = 300 * time.Millisecond

// A permit is one wide request's share of Knobs.MaxWideParts. Narrow requests have a nil one.
type permit struct {
	queue   *wideQueue
	parts   int
	holders int // the operation, its forks, and each attempt whose outcome is still being sent
	expires clock.Instant
}

func (p *permit) hold() {
	if p != nil {
		p.holders++
	}
}

func (p *permit) release() {
	if p != nil {
		p.holders--
		invariant.Check(p.holders >= 0, "a permit was released more often than it was held")
	}
}

// A wideWaiter is an operation that resumes once it has a permit for so many parts.
type wideWaiter struct {
	op     *operation
	parts  int
	resume func(*operation)
}

// A Client is a route.Caller that tells which connection it has come by. All other callers count as one.
type Client interface{ Connection() uint64 }

// A line is one connection's waiters, in order of arrival. It is never empty.
type line struct {
	connection uint64
	waiters    []wideWaiter
	turn       uint64 // of the first, on the scale of wideQueue.turn
}

// A wideQueue holds the permits in force, and the operations that wait for one. It shares the parts equally among the
// connections that wait, by self-clocked fair queueing: an operation of n parts waits for about n of each other's.
// But a line's first operation counts for WideFrom at most, and none is overtaken once its turn has come. Otherwise a
// trickle of small ones could keep a large one out for longer than it may wait.
type wideQueue struct {
	*node
	broad   bool
	permits []*permit

	lines        []*line // in order of turn
	byConnection map[uint64]*line
	waiting      int    // in all of them; bounded by admission control
	turn         uint64 // of the last waiter whose turn has come
}

// enter gives an operation over so many groups a permit, or else queues or refuses it. If the queue is full, the
// operation that is refused is the last of the longest line, which may be another than this.
func (q *wideQueue) enter(op *operation, parts int, resume func(*operation)) (admitted bool, refused *operation) {
	verdict := q.Gate.Wide(parts, q.permittedParts(), q.waiting)
	if verdict == admission.Admit {
		q.grant(op, parts)
		return true, nil
	}
	var connection uint64
	if client, ok := op.caller.(Client); ok {
		connection = client.Connection()
	}
	own := q.byConnection[connection]
	if own == nil {
		own = &line{connection: connection, turn: q.turn + uint64(min(parts, q.Knobs.WideFrom))}
	}
	if verdict == admission.Refuse {
		longest := slices.MaxFunc(q.lines, func(a, b *line) int { return len(a.waiters) - len(b.waiters) })
		last := len(longest.waiters) - 1
		if last <= len(own.waiters) {
			return false, op
		}
		refused = longest.waiters[last].op
		longest.waiters = slices.Delete(longest.waiters, last, last+1)
		q.waiting--
	}
	if len(own.waiters) == 0 {
		q.place(own)
	}
	own.waiters = append(own.waiters, wideWaiter{op, parts, resume})
	q.waiting++
	return false, refused
}

// place puts a line behind all those whose turn is no later.
func (q *wideQueue) place(l *line) {
	i := sort.Search(len(q.lines), func(i int) bool { return q.lines[i].turn > l.turn })
	q.lines = slices.Insert(q.lines, i, l)
	if q.byConnection == nil {
		q.byConnection = make(map[uint64]*line)
	}
	q.byConnection[l.connection] = l
}

// pop removes a line's first waiter. The caller must take the line out of q.lines if that was its last.
func (q *wideQueue) pop(l *line) wideWaiter {
	first := l.waiters[0]
	l.waiters[0], l.waiters = wideWaiter{}, l.waiters[1:]
	if q.waiting--; len(l.waiters) == 0 {
		delete(q.byConnection, l.connection)
	}
	return first
}

func (op *operation) abandoned() bool { return op.caller != nil && op.caller.Err() != nil }

// next removes the waiter whose turn it is, if it is admitted or refused. The verdict is Hold if it is neither.
func (q *wideQueue) next() (wideWaiter, admission.Verdict) {
	if len(q.lines) == 0 {
		return wideWaiter{}, admission.Hold
	}
	l := q.lines[0]
	first, verdict := l.waiters[0], admission.Refuse
	if !first.op.abandoned() {
		verdict = q.Gate.WideWaiter(first.parts, q.permittedParts(), first.op.deadline.Sub(q.Clock.Now()))
	}
	if verdict != admission.Refuse {
		q.turn = l.turn
	}
	if verdict == admission.Hold {
		return first, verdict
	}
	if q.pop(l); len(l.waiters) == 0 || verdict == admission.Admit {
		q.lines = slices.Delete(q.lines, 0, 1)
	}
	if verdict == admission.Admit {
		q.grant(first.op, first.parts)
		if len(l.waiters) > 0 {
			l.turn += uint64(l.waiters[0].parts)
			q.place(l)
		}
	}
	return first, verdict
}

// expire removes the waiters that are refused before their line's turn has come.
func (q *wideQueue) expire() (refused []*operation) {
	spent := func(op *operation) bool { return op.abandoned() || q.Gate.WideOverdue(op.deadline.Sub(q.Clock.Now())) }
	q.lines = slices.DeleteFunc(q.lines, func(l *line) bool {
		for len(l.waiters) > 0 && spent(l.waiters[0].op) {
			refused = append(refused, q.pop(l).op)
		}
		return len(l.waiters) == 0
	})
	return refused
}

// permittedParts drops the permits that no longer count, and returns the sum of the others.
func (q *wideQueue) permittedParts() (parts int) {
	q.permits = slices.DeleteFunc(q.permits, func(p *permit) bool {
		return p.holders == 0 || q.Clock.Now() >= p.expires && (q.Peers.AnySuspected() || q.broad && !q.Gate.Busy())
	})
	for _, p := range q.permits {
		parts += p.parts
	}
	return parts
}

func (q *wideQueue) grant(op *operation, parts int) {
	lifetime := permitLifetime
	if q.broad {
		lifetime = broadLifetime
	}
	op.permit = &permit{queue: q, parts: parts, holders: 1, expires: q.Clock.Now().Add(lifetime)}
	q.permits = append(q.permits, op.permit)
}

// admitWidth reports whether an operation over so many groups may begin now. If not, it has failed or been
// queued, and in the latter case it either fails later or is passed to resume.
func (c *Coordinator) admitWidth(op *operation, parts int, resume func(*operation)) bool {
	queue := &c.wide
	switch {
	case c.Gate.IsWide(parts) && (op.permit == nil || op.permit.queue != queue):
		op.dropPermit()
	// The cluster's own records are not kept waiting, or an operator could not mend what is wrong.
	case c.Gate.IsBroad(parts) && op.permit == nil && !op.footprint.All.Touches(keys.System):
		queue = &c.broad
		if len(op.footprint.Writes) > 0 { // where another waits for its locks, a group that has its list asks all the rest
			parts += parts * min(parts, c.Knobs.MaxListings) / 16
		} else if c.Gate.MayPass(parts, c.passing.permittedParts()) {
			c.passing.grant(op, parts)
			return true
		}
	default:
		return true
	}
	admitted, refused := queue.enter(op, parts, resume)
	if !admitted {
		c.NotStarted++
	}
	if refused != nil {
		c.fail(refused, kv.ErrTooManyWide)
	}
	return admitted
}

func (op *operation) dropPermit() {
	op.permit.release()
	op.permit = nil
}

// admitWaiting resumes or fails a queue's waiting operations in turn, until one must go on waiting.
func (c *Coordinator) admitWaiting(q *wideQueue) {
	for w, verdict := q.next(); verdict != admission.Hold; w, verdict = q.next() {
		if verdict == admission.Refuse {
			c.fail(w.op, kv.ErrTooManyWide)
			continue
		}
		w.op.age, w.op.began = c.nextAge(), c.Clock.Now() // or it might be overdue before it had begun
		w.resume(w.op)
	}
	for _, op := range q.expire() {
		c.fail(op, kv.ErrTooManyWide)
	}
}

// historyWidth is readWidth for reads at earlier revisions. Each is a job of its own, even in the same group.
func (c *Coordinator) historyWidth(historic []*kv.Op) (parts int) {
	most := max(c.Knobs.MaxWideParts, c.Knobs.WideFrom)
	for _, read := range historic {
		if read.Span.IsPoint() {
			parts++
		} else {
			parts += max(c.Router.Width(keys.Set{read.Span}, most-parts), 1)
		}
		if parts >= most {
			break
		}
	}
	return parts
}

// readWidth returns how many groups a read spans, as far as that matters, or zero if it has one or unknown ones.
func (c *Coordinator) readWidth(op *operation) int {
	all := op.footprint.All
	if len(all) == 0 || (len(all) == 1 && all[0].IsPoint()) || !c.Router.Scattered(all) {
		return 0
	}
	return c.Router.Width(all, max(c.Knobs.MaxWideParts, c.Knobs.WideFrom))
}
