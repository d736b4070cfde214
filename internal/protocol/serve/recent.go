package serve

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
)

// recentFor covers the time that a read takes to come from the farthest site.
const recentFor = 300 * time.Millisecond

// recent is the keys that the last few entries may have written or deleted. It tells a read whether its keys have a
// version above its revision, which the store could tell only by scanning them all. Where it cannot tell it says that
// they may, which costs the read a second round at most.
type recent struct {
	above kv.Revision // every version above this is in changes
	// The changes are all[first:], in the order of the log. The forgotten ones before them make room for later ones.
	all   []change
	first int

	// The revisions of the first few changes, by their keys. A change is added only once a read would have had to go through
	// many, which at a replica that serves no reads is never.
	byKey   keys.Index[kv.Revision]
	indexed int
}

// fewChanges is how many changes a read goes through, before it turns to the index.
const fewChanges = 16

func (r *recent) changes() []change { return r.all[r.first:] }

type change struct {
	bounds   keys.Span
	keys     keys.Set // nil if that is all of bounds: the set of one span would keep its entry in memory
	revision kv.Revision
	highest  kv.Revision // of this change and all before it, since transactions resolve out of order
}

func (r *recent) add(set keys.Set, revision, highest kv.Revision) {
	if len(set) == 0 {
		return
	}
	c := change{bounds: set.Bounds(), revision: revision, highest: highest}
	if len(set) > 1 {
		c.keys = set
	}
	if len(r.all) == cap(r.all) && r.first >= len(r.all)/2 {
		r.all, r.first = slices.Delete(r.all, 0, r.first), 0
	}
	r.all = append(r.all, c)
}

// set returns the change's keys, and may use spare to hold them.
func (c *change) set(spare *[1]keys.Span) keys.Set {
	if c.keys != nil {
		return c.keys
	}
	spare[0] = c.bounds
	return spare[:]
}

func (c *change) overlaps(set keys.Set) bool {
	return set.Touches(c.bounds) && (c.keys == nil || c.keys.Overlaps(set))
}

// note follows each entry that is applied.
func (r *recent) note(state *group.State, e *replica.Entry) {
	resolved := func(id group.RequestID, revision kv.Revision) {
		for set := range state.Prepared(id) {
			r.add(set, revision, state.LastWrite)
		}
	}
	switch command := e.Command.(type) {
	case *group.Write, *group.Accept, group.CordonRequest:
		if state.LastWrite == state.Closed {
			r.add(e.Footprint.Writes, state.LastWrite, state.LastWrite)
		}
	case *group.Prepare:
		if command.Others != nil {
			resolved(command.ID(), state.LastWrite)
		}
	case *group.Merge:
		*r = recent{above: state.LastWrite}
	}
	for resolve := range e.Resolves() {
		if resolve.Revision != 0 {
			resolved(resolve.Request, min(resolve.Revision, state.LastWrite))
		}
	}
}

// trim forgets the changes at or below a revision, and all but so many.
func (r *recent) trim(below kv.Revision, kept int) {
	var spare [1]keys.Span
	for len(r.changes()) > kept || len(r.changes()) > 0 && r.all[r.first].revision <= below {
		c := &r.all[r.first]
		if r.indexed > 0 {
			r.byKey.Remove(c.set(&spare), c.revision)
			r.indexed--
		}
		r.above, *c = max(r.above, c.revision), change{}
		r.first++
	}
	if live := r.changes(); cap(r.all) > 8*max(len(live), fewChanges) { // a burst is over
		r.all, r.first = slices.Clone(live), 0
	}
}

// newest returns a revision that no version of some keys is above, or zero if none is above a floor.
func (r *recent) newest(set keys.Set, floor kv.Revision) kv.Revision {
	newest, changes := max(floor, r.above), r.changes()
	if n := len(changes); n > fewChanges && changes[n-1-fewChanges].highest > newest {
		newest = max(newest, r.lookUp(set))
		changes = nil
	}
	for i := len(changes) - 1; i >= 0 && changes[i].highest > newest; i-- {
		if c := &changes[i]; c.revision > newest && c.overlaps(set) {
			newest = c.revision
		}
	}
	if newest == floor {
		return 0
	}
	return newest
}

// lookUp returns the highest revision of the changes to some keys.
func (r *recent) lookUp(set keys.Set) (newest kv.Revision) {
	var spare [1]keys.Span
	for changes := r.changes(); r.indexed < len(changes); r.indexed++ {
		c := &changes[r.indexed]
		r.byKey.Add(c.set(&spare), c.revision)
	}
	for revision := range r.byKey.Overlapping(set) {
		newest = max(newest, revision)
	}
	return newest
}

// since returns spans that include every key of a span with a version above a revision, if it knows them.
func (r *recent) since(span keys.Span, revision kv.Revision) (written []keys.Span, known bool) {
	for _, c := range r.changes() {
		switch {
		case c.revision <= revision || !c.bounds.Overlaps(span):
		case c.keys == nil:
			written = append(written, c.bounds.Intersect(span))
		default:
			written = append(written, c.keys.Within(span)...)
		}
	}
	return written, r.above <= revision
}
