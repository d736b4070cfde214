package txn

import (
	"slices"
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

// A wideQueue holds the permits in force, and the operations that wait for one.
type wideQueue struct {
	*node
	broad   bool
	permits []*permit
	waiting []wideWaiter // bounded by admission control
}

// enter gives an operation over so many groups a permit, or else queues or refuses it.
func (q *wideQueue) enter(op *operation, parts int, resume func(*operation)) admission.Verdict {
	verdict := q.Gate.Wide(parts, q.permittedParts(), len(q.waiting))
	switch verdict {
	case admission.Admit:
		q.grant(op, parts)
	case admission.Hold:
		q.waiting = append(q.waiting, wideWaiter{op, parts, resume})
	}
	return verdict
}

// next removes the first waiter if it is admitted or refused. The verdict is Hold if none can be.
func (q *wideQueue) next() (wideWaiter, admission.Verdict) {
	if len(q.waiting) == 0 {
		return wideWaiter{}, admission.Hold
	}
	first, verdict := q.waiting[0], admission.Refuse
	if op := first.op; op.caller == nil || op.caller.Err() == nil {
		verdict = q.Gate.WideWaiter(first.parts, q.permittedParts(), op.deadline.Sub(q.Clock.Now()))
	}
	if verdict != admission.Hold {
		q.waiting = slices.Delete(q.waiting, 0, 1)
	}
	if verdict == admission.Admit {
		q.grant(first.op, first.parts)
	}
	return first, verdict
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
		if len(op.footprint.Writes) > 0 { // each group in which another waits for its locks asks all the rest about it
			parts += parts * parts / 16
		} else if c.Gate.MayPass(parts, c.passing.permittedParts()) {
			c.passing.grant(op, parts)
			return true
		}
	default:
		return true
	}
	verdict := queue.enter(op, parts, resume)
	if verdict != admission.Admit {
		c.NotStarted++
	}
	if verdict == admission.Refuse {
		c.fail(op, kv.ErrTooManyWide)
	}
	return verdict == admission.Admit
}

func (op *operation) dropPermit() {
	op.permit.release()
	op.permit = nil
}

// admitWaiting resumes or fails a queue's waiting operations in order, until one must go on waiting.
func (c *Coordinator) admitWaiting(q *wideQueue) {
	for w, verdict := q.next(); verdict != admission.Hold; w, verdict = q.next() {
		if verdict == admission.Refuse {
			c.fail(w.op, kv.ErrTooManyWide)
			continue
		}
		w.op.age, w.op.began = c.nextAge(), c.Clock.Now() // or it might be overdue before it had begun
		w.resume(w.op)
	}
}

// historyWidth is readWidth for reads at earlier revisions. Each is a job of its own, even in the same group.
func (c *Coordinator) historyWidth(historic []*kv.Op) (parts int) {
	most := max(c.Knobs.MaxWideParts, c.Knobs.WideFrom)
	for _, read := range historic {
		if read.Span.IsPoint() {
			parts++
		} else {
			parts += max(len(c.Router.Groups(keys.Set{read.Span}, most-parts)), 1)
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
	return len(c.Router.Groups(all, max(c.Knobs.MaxWideParts, c.Knobs.WideFrom)))
}
