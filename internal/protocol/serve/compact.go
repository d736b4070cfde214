package serve

import (
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// spreadRetries is for how many attempts a compaction waits for replicas that lag, which is about two seconds.
const spreadRetries = 3

// finish answers a request with its outcome. That is at once, except for a compaction.
//
// Any replica serves past revisions without asking the others, so one that had not applied a compaction would go on
// showing what the client has been told is gone. So the first replica on the request's way holds the reply until
// every live one has applied it. What the others would show is still right, so they are not waited for.
func (w *writePath) finish(req *Request, reply wire.Reply) {
	_, compacts := req.command().(*group.Compact)
	if !compacts || reply.Outcome.Status != group.Done || req.Message.Hops > 0 || req.retries >= spreadRetries {
		w.answer(req, reply)
		return
	}
	if req.asking() {
		return
	}
	req.reply = new(reply)
	for _, id := range w.replica.State().Plan.Replicas {
		if id == w.node.Self || w.node.Peers.Health(id).Alive() {
			req.awaited++
			w.ask(req, id, toSpread, forOneReplica(*req.Message))
		}
	}
}

// spreadTo notes that one more replica has applied a compaction.
func (w *writePath) spreadTo(req *Request) {
	if req.awaited--; req.awaited == 0 {
		w.answer(req, *req.reply)
	}
}
