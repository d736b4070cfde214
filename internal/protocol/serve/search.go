package serve

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// search answers a read from below this replica's GC threshold, by asking all the other replicas.
//
// A revision that has expired may still be on one of those that are up. One that is in this replica's gap is on every
// voter, and the read waits until some replica answers it, or knows it to have expired.
func (r *readPath) search(req *Request, at kv.Revision) {
	retained := !r.replica.State().Expired(at)
	if isForOneReplica(req.Message) {
		if retained {
			r.answer(req, wire.Reply{Disposition: wire.Later})
		} else {
			r.answer(req, wire.Reply{Failure: kv.Compacted})
		}
		return
	}
	if req.retained = retained; retained {
		r.neverRetry(req)
	}
	r.askOthers(req)
}

// askOthers has each of the other replicas answer a read from its own state, if it can.
func (r *readPath) askOthers(req *Request) {
	peers := r.node.Peers
	for _, id := range r.replica.State().Plan.Replicas.Without(r.node.Self) {
		if !peers.Membership().Removed(id) && (req.retained || peers.Health(id) != liveness.Down) {
			req.awaited++
			r.ask(req, id, toSearch, forOneReplica(*req.Message))
		}
	}
	if req.awaited == 0 {
		r.searchedAll(req)
	}
}

// searched takes in one replica's answer to a search. A node that has the keys in no one replica has said nothing of
// their history: it or this one may only be behind on a split, a merge or a move.
func (r *readPath) searched(call *Call, reply *wire.Reply) {
	req := call.request
	if call.round != req.round { // an earlier attempt's answer is as good, but its refusal counts for nothing
		if reply.Disposition == wire.Served && reply.Failure == 0 {
			r.answer(req, *reply)
		}
		return
	}
	later := func(d plan.Descriptor) bool { return d.Epoch > r.replica.State().Plan.Epoch }
	req.damaged = req.damaged || reply.Failure == kv.Damaged
	lacks := reply.Failure == kv.Damaged || reply.Failure == kv.Compacted && !req.retained
	switch {
	case reply.Disposition == wire.Served && !lacks:
		r.answer(req, *reply)
	case reply.Disposition == wire.Moved && slices.ContainsFunc(reply.Groups, later):
		r.answer(req, *reply) // this replica is the one behind, so the router must cut the read afresh
	case reply.Disposition != wire.Busy:
		if req.awaited--; req.awaited == 0 {
			r.searchedAll(req)
		}
	}
}

// searchedAll ends a search that no replica could answer.
func (r *readPath) searchedAll(req *Request) {
	switch {
	case req.retained:
		r.retrySoon(req)
	case req.damaged:
		r.answer(req, wire.Reply{Failure: kv.Damaged})
	default:
		r.answer(req, wire.Reply{Failure: kv.Compacted})
	}
}
