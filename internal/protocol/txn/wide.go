package txn

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
)

// This file keeps the queue of wide requests, and counts the groups that those running span, for package admission
// to decide on. A wide request waits before it takes any lock, and narrow requests never wait here.

// While some node is suspected, a request that takes longer than permitLifetime may be waiting for a group that
// is down. It stops counting, so that it does not keep out the wide requests whose groups are up.
const permitLifetime = 2 * time.Second

// A permit is one wide request's share of Knobs.MaxWideParts. Narrow requests have a nil one.
type permit struct {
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

// admitWidth reports whether an operation over so many groups may begin now. If not, it has failed or been
// queued, and in the latter case it either fails later or is passed to resume.
func (c *Coordinator) admitWidth(op *operation, parts int, resume func(*operation)) bool {
	if !c.Gate.IsWide(parts) || op.permit != nil {
		return true
	}
	switch c.Gate.Wide(parts, c.permittedParts(), len(c.wideWaiting)) {
	case admission.Admit:
		c.grant(op, parts)
		return true
	case admission.Hold:
		c.wideWaiting = append(c.wideWaiting, wideWaiter{op, parts, resume})
	case admission.Refuse:
		c.fail(op, kv.ErrTooManyWide)
	}
	return false
}

// permittedParts drops the permits that no longer count, and returns the sum of the others.
func (c *Coordinator) permittedParts() (parts int) {
	c.permits = slices.DeleteFunc(c.permits, func(p *permit) bool {
		return p.holders == 0 || (c.Clock.Now() >= p.expires && c.Peers.AnySuspected())
	})
	for _, p := range c.permits {
		parts += p.parts
	}
	return parts
}

func (c *Coordinator) grant(op *operation, parts int) {
	op.permit = &permit{parts: parts, holders: 1, expires: c.Clock.Now().Add(permitLifetime)}
	c.permits = append(c.permits, op.permit)
}

// admitWaiting resumes or fails the waiting operations in order, until one must go on waiting.
func (c *Coordinator) admitWaiting() {
	for len(c.wideWaiting) > 0 {
		next := c.wideWaiting[0]
		op, verdict := next.op, admission.Refuse
		if op.caller == nil || op.caller.Err() == nil {
			verdict = c.Gate.WideWaiter(next.parts, c.permittedParts(), op.deadline.Sub(c.Clock.Now()))
		}
		if verdict == admission.Hold {
			return
		}
		c.wideWaiting = slices.Delete(c.wideWaiting, 0, 1)
		if verdict == admission.Refuse {
			c.fail(op, kv.ErrTooManyWide)
			continue
		}
		c.grant(op, next.parts)
		op.age, op.began = c.nextAge(), c.Clock.Now() // or it might be overdue before it had begun
		next.resume(op)
	}
}

// readWidth returns how many groups a read spans, as far as that matters, or zero if it has one or unknown ones.
func (c *Coordinator) readWidth(op *operation) int {
	all := op.footprint.All
	if len(all) == 0 || (len(all) == 1 && all[0].IsPoint()) || !c.Router.Scattered(all) {
		return 0
	}
	return len(c.Router.Groups(all, max(c.Knobs.MaxWideParts, c.Knobs.WideFrom)))
}
