package txn

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A request over thousands of groups is a few bytes at the door, and thousands of messages in the queues that
// all clients share. So wide requests are admitted by the groups that they span, one part for each, in order of arrival,
// and those that do not fit wait before they take any lock. Narrow requests never wait here.

const (
	// maxWideWaiting bounds the wide requests that wait. Any more are refused.
	maxWideWaiting = 1024
	// While some node is suspected, a request that takes longer than this may be waiting for a group that
	// is down. It stops counting, so that it does not keep out the wide requests whose groups are up.
	permitLifetime = 2 * time.Second
)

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
	switch {
	case parts < c.Knobs.WideFrom || op.permit != nil:
		return true
	case len(c.wideWaiting) == 0 && c.grant(op, parts):
		return true
	case len(c.wideWaiting) >= maxWideWaiting:
		c.fail(op, kv.ErrTooManyWide)
	default:
		c.wideWaiting = append(c.wideWaiting, wideWaiter{op, parts, resume})
	}
	return false
}

// grant gives an operation a permit if there is room. One that is wider than all the room runs alone.
func (c *Coordinator) grant(op *operation, parts int) bool {
	now, used := c.Clock.Now(), 0
	c.permits = slices.DeleteFunc(c.permits, func(p *permit) bool {
		return p.holders == 0 || (now >= p.expires && c.Peers.AnySuspected())
	})
	for _, p := range c.permits {
		used += p.parts
	}
	if used > 0 && used+parts > c.Knobs.MaxWideParts {
		return false
	}
	op.permit = &permit{parts: parts, holders: 1, expires: now.Add(permitLifetime)}
	c.permits = append(c.permits, op.permit)
	return true
}

// admitWaiting resumes the wide operations for which there is room, and refuses those that have used half
// their time. They might not finish in the rest, and a write's outcome would then be unknown.
func (c *Coordinator) admitWaiting() {
	for len(c.wideWaiting) > 0 {
		next := c.wideWaiting[0]
		op := next.op
		late := c.Clock.Now().Add(c.Knobs.Timeout/2) > op.deadline
		refused := late || (op.caller != nil && op.caller.Err() != nil)
		if !refused && !c.grant(op, next.parts) {
			return
		}
		c.wideWaiting = slices.Delete(c.wideWaiting, 0, 1)
		if refused {
			c.fail(op, kv.ErrTooManyWide)
			continue
		}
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
