package serve

import (
	"math"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/permit"
)

// Terms returns the reads of the present that the read path would answer at once, if nothing were pending on their keys.
// Whatever holds a read up in start, readCurrent or advance must give no terms here.
func (h *Handler) Terms() permit.Terms {
	r := h.table.replica
	gate, state := r.Gate(), r.State()
	if !gate.Open(h.table.node.Clock.Latest()) || h.reads.founding() || state.Frozen() {
		return permit.Terms{}
	}
	if h.table.inDispute() || len(state.Doubt.Keys) > 0 || len(state.Cordons.Standing) > 0 {
		return permit.Terms{}
	}
	terms := permit.Terms{Span: state.Span, Gate: gate, Floor: presentFloor(state)}
	if terms.Closer, terms.Ahead, terms.Ceiling = r.Running(); terms.Closer == 0 { // or the terms would change with every entry
		terms.Closed = r.Closed(math.MaxInt64)
	}
	return terms
}
