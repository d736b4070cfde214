package serve

import (
	"math"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A compaction waits this many rounds for replicas that lag, which is about two seconds.
const spreadRounds = 3

// mustSpread reports whether a reply tells a client of a compaction that some replica may not have
// applied. Any replica serves the past without asking the others, so it would go on showing what the
// client has been told is gone. What it showed would be right, so a replica that is away is not waited for.
func mustSpread(req *Request, reply *wire.Reply) bool {
	_, compacts := requestOf(req).(*group.Compact)
	return compacts && reply.Outcome.Status == group.Done && req.Message.Hops == 0 && req.retries < spreadRounds
}

// spread gives a reply once every live replica has applied the request's command.
func (h *Handler) spread(req *Request, reply wire.Reply) {
	if req.asking() {
		return
	}
	waiting := 0
	for _, id := range h.replica.State().Plan.Replicas {
		if id != h.node.Self && !h.node.Peers.Alive(id) {
			continue
		}
		waiting++
		req.ask(h.node.Out, id, forOneReplica(*req.Message), func(*wire.Reply) {
			waiting--
			if waiting == 0 {
				h.answer(req, reply)
			}
		})
	}
}

// forOneReplica returns a request that may go no further, so that a replica answers it from its own state.
func forOneReplica(request wire.Request) wire.Request {
	request.Hops = math.MaxUint8
	return request
}

func isForOneReplica(request *wire.Request) bool { return request.Hops == math.MaxUint8 }
