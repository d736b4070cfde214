package serve

import "github.com/shapeshift-kv/shapeshift/internal/protocol/wire"

// compactRetries is for how many attempts a compaction waits for replicas that lag, which is about two seconds.
const compactRetries = 3

// finishCompaction answers a compaction that has taken effect, once every live replica has applied it.
//
// Any replica serves past revisions without asking the others, so one that had not applied a compaction would go on
// showing what the client has been told is gone. So the first replica on the request's way holds the reply. What a
// replica that is down or lags would show is still right, so it is not waited for long. An Accept is answered in
// the same way, so that no live replica goes on refusing its keys.
func (w *writePath) finishCompaction(req *Request, reply wire.Reply) {
	if req.Message.Hops > 0 || req.retries >= compactRetries {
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
			w.ask(req, id, toCompact, forOneReplica(*req.Message))
		}
	}
}

// compactedOne notes that one more replica has applied a compaction.
func (w *writePath) compactedOne(req *Request) {
	if req.awaited--; req.awaited == 0 {
		w.answer(req, *req.reply)
	}
}
