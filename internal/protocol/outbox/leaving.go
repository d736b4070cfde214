package outbox

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Leaving visits the lanes on which the next Flush will send a packet. A small message that is
// added to one of those costs no packet of its own.
func (o *Outbox) Leaving(yield func(plan.NodeID, wire.Lane) bool) {
	for _, q := range o.used {
		prompt := q.lane == wire.Control || q.lane == wire.Client || q.lane == wire.Log
		if prompt && len(q.messages) > 0 && !yield(q.to, q.lane) {
			return
		}
	}
}

// Clear reports whether a packet on a lane would meet no queue.
func (o *Outbox) Clear(to plan.NodeID, lane wire.Lane) bool {
	return !o.config.Links.Full(to) && o.config.Network.Queued(to, lane) <= largeRequest
}
