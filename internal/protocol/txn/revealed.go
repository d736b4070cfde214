package txn

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// An answer's keys are remembered only if it reveals a revision that is less than recentWithin old.
const recentWithin = time.Second

// revealed bounds the revisions that a node's answers have revealed: by key for the latest, and as one for the rest.
type revealed struct {
	latest [1024]revealedSpan // a ring
	next   int
	rest   kv.Revision
}

type revealedSpan struct {
	span     keys.Span
	revision kv.Revision
}

func (c *Coordinator) noteRevealed(op *operation) {
	r := &c.revealed
	if op.reveals <= r.rest || c.Clock.Age(op.reveals) > recentWithin {
		r.rest = max(r.rest, op.reveals)
		return
	}
	for _, span := range op.footprint.All {
		r.rest = max(r.rest, r.latest[r.next].revision)
		r.latest[r.next], r.next = revealedSpan{span, op.reveals}, (r.next+1)%len(r.latest)
	}
}

// RevealedAbove reports whether some answer may have acknowledged or shown a write to a span above a revision.
func (c *Coordinator) RevealedAbove(span keys.Span, revision kv.Revision) bool {
	for i := range c.revealed.latest {
		if r := &c.revealed.latest[i]; r.revision > revision && r.span.Overlaps(span) {
			return true
		}
	}
	return c.revealed.rest > revision
}
