package ttl

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A Node is what a reaper runs on. Its methods are called concurrently, and all return once it is stopping.
type Node interface {
	Store
	Self() plan.NodeID
	// Failing reports whether another node seems unable to do its duty. It is asked again every second.
	Failing(plan.NodeID) bool
	// Now reads a monotonic clock.
	Now() clock.Instant
	// Lead returns how far the cluster time is ahead of the wall clocks, which it runs slow to meet.
	Lead() time.Duration
	// Sleep reports false if the node is stopping.
	Sleep(time.Duration) bool
	// Go runs a task concurrently.
	Go(task func())
	// Follow passes on the changes to a span after a revision, in whole revisions, until the feed fails or each returns
	// false. It calls each every few seconds at least.
	Follow(span keys.Span, after kv.Revision, each func([]kv.Event) bool)
}

// expiry returns when a lease may be sealed. The margin is for the answer's way to the client, and for what the clock may gain.
func expiry(renewed clock.Instant, ttl time.Duration) clock.Instant {
	return later(later(renewed, ttl), 100*time.Millisecond+min(ttl/20, mostGain))
}

// later is Add that stops at the last instant. The greatest TTL alone nearly fills the clock's range.
func later(t clock.Instant, d time.Duration) clock.Instant {
	if sum := t.Add(d); sum >= t {
		return sum
	}
	return math.MaxInt64
}

// A reaper ends the leases of its node's duty whose rows are in one group. A feed stands still while any of its groups is down,
// and fails if any of its keys is in doubt, so each group has its own. A group may begin among one lease's rows. The
// reaper of the header alone then keeps trying to finish that lease, which does nothing until it is sealed.
type reaper struct {
	Node
	duty  duty
	span  keys.Span
	known marks // when it began
	busy  attempts
	ended atomic.Bool
	// pollers is above zero while polls stand in for the feed.
	pollers atomic.Int32

	mu     sync.Mutex
	leases map[int64]*watched
	source int // the latest poll or feed, which alone may change them
	// A lease whose keys are in a group that is down holds a worker for long, again and again, so it must not delay the others.
	toSeal, toFinish, toRetry queue
}

// A crew is a node's reapers.
type crew struct {
	Node
	ages    Ages
	mu      sync.Mutex
	reapers []*reaper // replaced, and never modified
}

func (c *crew) all() []*reaper {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.reapers
}

// watched is a lease's rows, as a reaper last saw them.
type watched struct {
	id           int64
	header, gate bool
	timer        kv.Revision // zero if there is none
	expires      clock.Instant
	attempts     int

	due   clock.Instant
	queue *queue // nil if it is in none
	place int
}

// Reap starts the tasks that end leases and look after their rows. They run until the node stops.
func Reap(n Node) *Ages {
	steady := newSteadyNode(n)
	c := &crew{Node: steady, ages: Ages{now: steady.Now}}
	n.Go(c.divide)
	n.Go(c.dispatch)
	n.Go(c.saveMarks)
	n.Go(func() { tidy(n) })
	n.Go(func() { repair(n) })
	n.Go(steady.keepComparing)
	return &c.ages
}

// divide keeps one reaper for each group that is believed to hold some of the node's duties.
func (c *crew) divide() {
	for ok := true; ok; ok = c.Sleep(turn) {
		var next []*reaper
		old := c.all()
		for _, d := range dutiesOf(c.Membership(), c.Self(), c.Failing) {
			next = append(next, c.reapersFor(d, old)...)
		}
		for _, r := range old {
			if !slices.Contains(next, r) {
				r.ended.Store(true)
			}
		}
		c.mu.Lock()
		c.reapers = next
		c.mu.Unlock()
	}
}

// reapersFor returns a duty's reapers, and starts those that are not among the old ones.
func (c *crew) reapersFor(d duty, old []*reaper) (reapers []*reaper) {
	for rest := d.of(leaseTable); !rest.Empty(); {
		span := rest
		if group := c.Group(rest.Start); group.Contains(rest.Start) { // or else the node learns it as the reaper reads
			span = span.Intersect(group)
		}
		if i := slices.IndexFunc(old, func(r *reaper) bool { return r.span == span && r.duty == d && !r.ended.Load() }); i >= 0 {
			reapers = append(reapers, old[i])
		} else {
			r := &reaper{Node: c.Node, duty: d, span: span, leases: make(map[int64]*watched)}
			reapers = append(reapers, r)
			c.Go(r.watch)
		}
		rest.Start = span.End
	}
	return reapers
}

// lapse returns the write for a lease whose timer has run out. It does nothing if the lease has been renewed since.
func (w *watched) lapse(timer kv.Revision) kv.Op {
	return seal(w.id, modifiedAt(rowOf(w.id, timerRow), timer))
}
