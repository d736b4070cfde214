package mvcc

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/google/btree"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// maxGaps bounds the gaps that are remembered. Past it, the lightest are forgotten.
const maxGaps = 4096

// A gap is a span in which no key exists at any revision from since on.
//
// Deleted keys keep their rows for the retention, and a queue has all of them in front of its head. A scan
// that has stepped over many leaves a gap, which later scans jump. Gaps affect only speed.
type gap struct {
	span   keys.Span
	since  kv.Revision
	weight int    // about how many steps it saves
	tail   string // from this key on, the span has no rows to jump
}

// gaps is a set of disjoint gaps, ordered by their ends. The zero value is empty.
type gaps struct{ tree *btree.BTreeG[gap] }

// first returns the first gap that overlaps span and holds at a revision.
func (g gaps) first(span keys.Span, at kv.Revision) (first gap, found bool) {
	if g.tree == nil {
		return gap{}, false
	}
	g.tree.AscendGreaterOrEqual(gap{span: keys.Span{End: span.Start}}, func(next gap) bool {
		first, found = next, next.since <= at && next.span.Overlaps(span)
		return !found && next.span.End < span.End
	})
	return first, found
}

// A gapCache is the gaps that a store knows of. Any goroutine may use it.
type gapCache struct {
	inUse atomic.Bool // there are gaps or searches; if not, a put need not take the lock

	mu       sync.Mutex
	known    gaps
	searches []*keys.Span // the keys that each search under way may claim: a put cuts that short
}

// snapshot returns the present gaps, which later changes leave alone.
func (c *gapCache) snapshot() gaps {
	if !c.inUse.Load() {
		return gaps{}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return gaps{c.known.tree.Clone()}
}

// forgetKey must follow each put, once the backlog has it. A search that begins later then finds the row.
func (c *gapCache) forgetKey(key string) {
	if c.inUse.Load() {
		c.forget(keys.Point(key))
	}
}

// forget must follow whatever may bring keys of span into being.
func (c *gapCache) forget(span keys.Span) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, search := range c.searches {
		if search.Overlaps(span) {
			search.End = span.Start
		}
	}
	c.cutOut(span)
	c.noteUse()
}

func (c *gapCache) noteUse() {
	c.inUse.Store(len(c.searches) > 0 || c.known.tree != nil && c.known.tree.Len() > 0)
}

func (c *gapCache) cutOut(span keys.Span) {
	for old, found := c.known.first(span, latest); found; old, found = c.known.first(span, latest) {
		c.known.tree.Delete(old)
		left, right := old, old
		left.span.End, right.span.Start = span.Start, span.End
		if span.End >= old.tail {
			right.weight = 0
		} else if !left.span.Empty() {
			left.weight, right.weight = old.weight/2, old.weight/2
		}
		c.keep(left)
		c.keep(right)
	}
}

func (c *gapCache) keep(g gap) {
	if g.span.Empty() || g.weight == 0 {
		return
	}
	c.known.tree.ReplaceOrInsert(g)
	if c.known.tree.Len() <= maxGaps {
		return
	}
	// The survivors lose weight, or heavy gaps whose rows have long been collected would stay for ever.
	var all []gap
	c.known.tree.Ascend(func(g gap) bool {
		g.weight = (g.weight + 1) / 2
		all = append(all, g)
		return true
	})
	slices.SortStableFunc(all, func(a, b gap) int { return b.weight - a.weight })
	c.known.tree.Clear(false)
	for _, g := range all[:maxGaps/2] {
		c.known.tree.ReplaceOrInsert(g)
	}
}

// search has find look for a gap at the start of span, and keeps as much of it as was not written meanwhile.
func (c *gapCache) search(span keys.Span, find func() (gap, error)) error {
	c.mu.Lock()
	if c.known.tree == nil {
		c.known.tree = btree.NewG(8, func(a, b gap) bool { return a.span.End < b.span.End })
	}
	c.searches = append(c.searches, &span)
	c.noteUse()
	c.mu.Unlock()

	found, err := find()

	c.mu.Lock()
	defer c.mu.Unlock()
	c.searches = slices.DeleteFunc(c.searches, func(other *keys.Span) bool { return other == &span })
	if found.span = found.span.Intersect(span); err == nil && !found.span.Empty() {
		c.cutOut(found.span)
		c.keep(found)
	}
	c.noteUse()
	return err
}

// learnGap remembers the gap, if any, with which span begins as of a revision. It looks at the store as
// it is now, since the scan that asks may be reading an old view.
func (s *Store) learnGap(span keys.Span, at kv.Revision) error {
	return s.gaps.search(span, func() (gap, error) {
		if err := s.backlog.drain(); err != nil {
			return gap{}, err
		}
		w := walker{reader: s.present(), at: at, searching: true, patient: true}
		w.gaps, w.unchecked = s.gaps.snapshot(), true
		w.visit = func(r kv.Record, _ func() ([]byte, error)) bool {
			span.End = r.Key
			return false
		}
		// A short gap would cost more to jump than to step over.
		if _, err := w.walk(span); err != nil || w.run.steps <= s.tuning.gapSteps && len(w.run.jumped) == 0 {
			return gap{}, err
		}
		return w.run.gap(span), nil
	})
}
