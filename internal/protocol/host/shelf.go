package host

import (
	"slices"
	"sort"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
)

// A shelf holds a node's copies, and gives a turn to those that want one. The others cost nothing.
type shelf struct {
	clock   *clock.Clock
	byID    map[plan.GroupID]*localCopy
	ordered []*localCopy // by span; the spans do not overlap

	stirred   []*localCopy // to be flushed in this turn
	deferred  []*localCopy // in the next, having used up this one's budget
	awake     []*localCopy // those with a tickAt
	gathering []*localCopy // leaders that hold proposals back

	counted   Census
	countedAt clock.Instant
}

// schedule is the shelf's notes on one copy.
type schedule struct {
	stirred   bool
	gathering bool
	tickAt    clock.Instant // zero while asleep
	gone      bool
}

func newShelf(c *clock.Clock) *shelf {
	return &shelf{clock: c, byID: make(map[plan.GroupID]*localCopy)}
}

// after returns the index of the first copy that ends after key.
func (s *shelf) after(key string) int {
	return sort.Search(len(s.ordered), func(i int) bool { return s.ordered[i].state().Span.End > key })
}

// overlapping returns the copies that have keys in span.
func (s *shelf) overlapping(span keys.Span) []*localCopy {
	from := s.after(span.Start)
	to := from
	for to < len(s.ordered) && s.ordered[to].state().Span.Start < span.End {
		to++
	}
	return slices.Clone(s.ordered[from:to])
}

// holding returns the copy that has all of set and may serve it, or nil.
func (s *shelf) holding(set keys.Set) *localCopy {
	if len(set) == 0 {
		return nil
	}
	if i := s.after(set[0].Start); i < len(s.ordered) {
		if c := s.ordered[i]; c.state().Holds(set) && c.inService() {
			return c
		}
	}
	return nil
}

// leftOf returns the copy that may yet apply a merge with c, and so needs it to stay, or nil.
func (s *shelf) leftOf(c *localCopy) *localCopy {
	if i := s.after(c.state().Span.Start); i > 0 && s.ordered[i-1].state().Right == c.state().ID {
		return s.ordered[i-1]
	}
	return nil
}

func (s *shelf) add(c *localCopy) {
	s.byID[c.state().ID] = c
	s.ordered = slices.Insert(s.ordered, s.after(c.state().Span.Start), c)
	s.stir(c)
}

func (s *shelf) remove(c *localCopy) {
	c.gone = true
	delete(s.byID, c.state().ID)
	i := s.after(c.state().Span.Start)
	s.ordered = slices.Delete(s.ordered, i, i+1)
}

func (s *shelf) stir(c *localCopy) {
	s.queue(c)
	s.wake(c, replica.Soon/2)
}

func (s *shelf) queue(c *localCopy) {
	if !c.stirred {
		c.stirred = true
		s.stirred = append(s.stirred, c)
	}
}

// wake has a copy ticked after d at the latest.
func (s *shelf) wake(c *localCopy, d time.Duration) {
	at := s.clock.Now().Add(d)
	if c.tickAt == 0 {
		s.awake = append(s.awake, c)
		c.tickAt = at
	}
	c.tickAt = min(c.tickAt, at)
}

func (s *shelf) wakeAll() {
	for _, c := range s.ordered {
		s.wake(c, 0)
	}
}

// wakeSharedWith wakes the copies of the groups that a node has, or is to have, a copy of.
func (s *shelf) wakeSharedWith(id plan.NodeID) {
	for _, c := range s.ordered {
		if p := c.state().Plan; p.Copies.Has(id) || p.Goal.Copies.Has(id) || c.replica.Leader() == id {
			s.wake(c, 0)
		}
	}
}

func (s *shelf) wakeLedBy(id plan.NodeID) {
	for _, c := range s.ordered {
		if c.replica.Leader() == id {
			s.wake(c, 0)
		}
	}
}

// tick ticks the copies that are due, up to a bound. Thousands in one turn would hold up the node's
// heartbeats, and the elections that followed would do the same to every other node.
func (s *shelf) tick() {
	const most = 384
	var due []*localCopy
	s.awake = slices.DeleteFunc(s.awake, func(c *localCopy) bool {
		taken := !c.gone && c.tickAt <= s.clock.Now() && len(due) < most
		if taken {
			due = append(due, c)
		}
		return taken || c.gone
	})
	for _, c := range due {
		if c.gone {
			continue
		}
		c.tickAt = 0
		if next := c.tick(); next > 0 {
			s.wake(c, next-replica.Soon/2) // behind those that were left over
		}
		s.queue(c)
	}
}

// hasten hastens the copies that have been stirred, and returns about how many entries they have to apply.
func (s *shelf) hasten() (due int) {
	for _, c := range s.stirred {
		if !c.gone {
			due += c.replica.Hasten()
		}
	}
	return due
}

// flush flushes the copies that have been stirred, and reports whether there were any.
func (s *shelf) flush() (bool, error) {
	stirred := s.stirred
	s.stirred = nil
	for _, c := range stirred {
		if c.gone {
			continue
		}
		c.stirred = false
		more, err := c.flush()
		if err != nil {
			return false, err
		}
		if !c.gathering && c.replica.Gathering() {
			c.gathering = true
			s.gathering = append(s.gathering, c)
		}
		if more && !c.stirred {
			c.stirred = true
			s.deferred = append(s.deferred, c)
		}
	}
	return len(stirred) > 0, nil
}

// stirGathered queues the leaders that have held their proposals for long enough. It needs no timer:
// only a busy node gathers, and that takes turns all the time.
func (s *shelf) stirGathered() {
	s.gathering = slices.DeleteFunc(s.gathering, func(c *localCopy) bool {
		c.gathering = !c.gone && c.replica.Gathering()
		if !c.gathering {
			s.queue(c)
		}
		return !c.gathering
	})
}

// resume queues the deferred copies for the next turn, and reports whether it will have work.
func (s *shelf) resume() bool {
	s.stirred = append(s.stirred, s.deferred...)
	s.deferred = nil
	return len(s.stirred) > 0
}
