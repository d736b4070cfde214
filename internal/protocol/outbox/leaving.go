package outbox

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Leaving visits the lanes on which the next Flush will send a packet. A small message that is
// added to one of those costs no packet of its own.
func (o *Outbox) Leaving(yield func(plan.NodeID, wire.Lane) bool) {
	for _, queues := range [...][]*queue{o.used, o.held} {
		for _, q := range queues {
			if slices.Contains(promptLanes[:], q.lane) && o.leaves(q) && !yield(q.to, q.lane) {
				return
			}
		}
	}
}

// HoldsAppends reports whether all that is queued on the Log lane to a node is waiting for another message to share a packet.
func (o *Outbox) HoldsAppends(to plan.NodeID) bool {
	q := o.peek(to, wire.Log)
	return len(q.messages) > 0 && q.heldUntil != 0
}

// Clear reports whether a packet on a lane would meet no queue.
func (o *Outbox) Clear(to plan.NodeID, lane wire.Lane) bool {
	return !o.config.Links.Full(to) && o.config.Network.Queued(to, lane) <= largeRequest
}
