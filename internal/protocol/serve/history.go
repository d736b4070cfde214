package serve

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// readElsewhere answers a read from below this replica's GC threshold. Replicas differ in how much history they
// hold, and the leader may hold the least, so it asks them all. A revision that should have been retained is
// called compacted only once every one of them has said so: the read waits for those that are down.
func (h *Handler) readElsewhere(req *Request, at kv.Revision) {
	compacted, retained := wire.Reply{Failure: kv.Compacted}, h.env.Retains(at)
	if isForOneReplica(req.Message) || !retained && req.retries > 0 {
		h.finish(req, compacted)
		return
	}
	if retained { // a large read would never end if it were started again; its sender does that if need be
		req.retryAt = req.Arrived.Add(2 * h.node.Knobs.RequestLifetime)
	}
	awaited := 0
	answered := func(reply *wire.Reply) {
		switch {
		case reply.Disposition == wire.Served && reply.Failure != kv.Compacted:
			h.finish(req, *reply)
		case reply.Disposition != wire.Busy:
			if awaited--; awaited == 0 {
				h.finish(req, compacted)
			}
		}
	}
	for _, id := range h.replica.State().Plan.Replicas.Without(h.node.Self) {
		if !h.node.Peers.Membership().Removed(id) && (retained || !h.node.Peers.Suspect(id)) {
			awaited++
			req.ask(h.node.Out, id, forOneReplica(*req.Message), answered)
		}
	}
	if awaited == 0 {
		h.finish(req, compacted)
	}
}
