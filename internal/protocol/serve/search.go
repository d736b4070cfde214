package serve

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// search answers a read from below this replica's GC threshold. Replicas differ in how much history they hold, and the
// leader may hold the least, so it asks them all. A revision that should have been retained is called compacted only
// once every one of them has said so: the read waits for those that are down. Any other waits for those that are up,
// since it may only seem old after a jump of the cluster time.
func (r *readPath) search(req *Request, at kv.Revision) {
	retained, peers := r.node.Retains(at), r.node.Peers
	if isForOneReplica(req.Message) {
		r.answer(req, wire.Reply{Failure: kv.Compacted})
		return
	}
	if req.retained = retained; retained {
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

// searched takes in one replica's answer to a search. A node that has the keys in no one replica has said nothing of
// their history: it or this one may only be behind on a split, a merge or a move.
func (r *readPath) searched(req *Request, reply *wire.Reply) {
	later := func(d plan.Descriptor) bool { return d.Epoch > r.replica.State().Plan.Epoch }
	switch {
	case reply.Disposition == wire.Served && reply.Failure != kv.Compacted:
		r.answer(req, *reply)
	case reply.Disposition == wire.Moved && slices.ContainsFunc(reply.Groups, later):
		r.answer(req, *reply) // this replica is the one behind, so the router must cut the read afresh
	case reply.Disposition != wire.Busy:
		req.inconclusive = req.inconclusive || reply.Disposition != wire.Served
		switch req.awaited--; {
		case req.awaited > 0:
		case req.inconclusive && req.retained:
			r.retrySoon(req)
		default:
			r.answer(req, wire.Reply{Failure: kv.Compacted})
		}
	}
}
