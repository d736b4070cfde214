package outbox

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// ReplyAhead is Reply for a request that skips queues. Unless the reply is large, it goes as an acknowledgement does.
func (o *Outbox) ReplyAhead(to plan.NodeID, reply wire.Reply) {
	if size := reply.Size(); size <= largeRequest {
		o.SendLarge(to, o.AckLane(to), &reply, size)
	} else {
		o.Reply(to, reply.ID, reply)
	}
}
