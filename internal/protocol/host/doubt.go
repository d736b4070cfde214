package host

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Accept has some keys that a recovery has left in doubt served again, as they are.
func (h *Host) Accept(set keys.Set, done func(error)) { h.coordinator.Accept(set, done) }

// Withheld is Inspect, with the nth of the transactions that are withheld from a span, if it has so many.
func (h *Host) Withheld(span keys.Span, nth int, done func(wire.GroupStatus, error)) {
	h.inspect(&wire.Inspect{Key: span.Start, End: span.End, Withheld: nth}, done)
}
