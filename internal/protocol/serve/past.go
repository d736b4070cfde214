package serve

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/locktable"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// readPast reads at a revision. That needs no lease, only a state in which nothing at or below the revision can change
// any more: the revision is closed, and no lock on the keys is at or below it.
func (r *readPath) readPast(req *Request) {
	state := r.replica.State()
	var at kv.Revision
	var work Work
	switch body := req.Message.Body.(type) {
	case *wire.ReadAt:
		at, work = body.At, read(body.Txn, body.At, body.At)
		if at < state.Compacted {
			r.answer(req, wire.Reply{Failure: kv.Compacted})
			return
		}
	case *wire.Replay:
		at, work = body.Outcome.Revision-1, replay(body, req.outgrown)
	}
	if !state.Readable(at) {
		r.search(req, at)
		return
	}
	switch result := r.locks.ReadAt(&req.Waiter, at); {
	case result == locktable.Stuck:
		r.answer(req, wire.Reply{Failure: kv.Locked})
	case result == locktable.Wait:
		if req.retries > 0 {
			r.forwardToLeader(req) // it may be this replica that is behind
		}
	case at > state.Closed && !state.LockedBy(req.Txn, req.Footprint.All): // its own lock keeps later writes off
		r.closeRevision(req, at)
	default:
		r.evaluate(Evaluation{Request: req, Spans: req.Footprint.All, Work: work})
	}
}

// closeRevision has all later writes take revisions above at, and then starts the read again.
func (r *readPath) closeRevision(req *Request, at kv.Revision) {
	state := r.replica.State()
	if !r.replica.Leads() {
		r.forwardToLeader(req)
		return
	}
	if state.Frozen() {
		return
	}
	if r.closing.Term != r.replica.Term() || r.closingAt < at || state.Applied.Passed(r.closing) {
		// Closing as much as the clock allows spares the next readers the same wait.
		r.closingAt = max(at, r.node.Clock.Newest())
		r.closing = r.replica.Leadership().Propose(&group.Advance{Revision: r.closingAt}, kv.Footprint{})
	}
	r.await(req, r.closing, func() { r.start(req) })
}

// search answers a read from below this replica's GC threshold. Replicas differ in how much history they hold, and the
// leader may hold the least, so it asks them all. A revision that should have been retained is called compacted only
// once every one of them has said so: the read waits for those that are down.
func (r *readPath) search(req *Request, at kv.Revision) {
	retained, peers := r.node.Retains(at), r.node.Peers
	if isForOneReplica(req.Message) || !retained && req.retries > 0 {
		r.answer(req, wire.Reply{Failure: kv.Compacted})
		return
	}
	if retained {
		r.neverRetry(req)
	}
	for _, id := range r.replica.State().Plan.Replicas.Without(r.node.Self) {
		if !peers.Membership().Removed(id) && (retained || peers.Health(id) != liveness.Down) {
			req.awaited++
			r.ask(req, id, toSearch, forOneReplica(*req.Message))
		}
	}
	if req.awaited == 0 {
		r.answer(req, wire.Reply{Failure: kv.Compacted})
	}
}

// searched takes in one replica's answer to a search.
func (r *readPath) searched(req *Request, reply *wire.Reply) {
	switch {
	case reply.Disposition == wire.Served && reply.Failure != kv.Compacted:
		r.answer(req, *reply)
	case reply.Disposition != wire.Busy:
		if req.awaited--; req.awaited == 0 {
			r.answer(req, wire.Reply{Failure: kv.Compacted})
		}
	}
}
