package serve

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/fifo"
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
	above   kv.Revision // every version above this is in changes
	changes []change
}

type change struct {
	bounds   keys.Span
	keys     keys.Set // nil if that is all of bounds: the set of one span would keep its entry in memory
	revision kv.Revision
	highest  kv.Revision // of this change and all before it, since transactions resolve out of order
}

func (r *recent) add(set keys.Set, revision, highest kv.Revision) {
	c := change{bounds: set.Bounds(), revision: revision, highest: highest}
	if len(set) > 1 {
		c.keys = set
	}
	r.changes = append(r.changes, c)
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
	for len(r.changes) > kept || len(r.changes) > 0 && r.changes[0].revision <= below {
		r.above = max(r.above, r.changes[0].revision)
		r.changes = fifo.Drop(r.changes, 1)
	}
}

// newest returns a revision that no version of some keys is above, or zero if none is above a floor.
func (r *recent) newest(set keys.Set, floor kv.Revision) kv.Revision {
	newest := max(floor, r.above)
	for _, c := range slices.Backward(r.changes) {
		if c.highest <= newest {
			break
		}
		if c.revision > newest && c.overlaps(set) {
			newest = c.revision
		}
	}
	if newest == floor {
		return 0
	}
	return newest
}

// since returns spans that include every key of a span with a version above a revision, if it knows them.
func (r *recent) since(span keys.Span, revision kv.Revision) (written []keys.Span, known bool) {
	for _, c := range r.changes {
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
