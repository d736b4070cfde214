package serve

import (
	"iter"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/hashmap"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/locktable"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A table holds a replica's requests in progress. It knows how one begins, is forwarded and ends, but not what it
// asks for. The read and write paths are built on it, and it calls neither.
//
// A request is in at most one table. Once it has left, it is in none of that table's indexes or lock queues, and has
// no call outstanding.
type table struct {
	node    *Node
	replica *replica.Replica
	gate    admission.Gate
	out     Output

	requests []slot // in order of arrival, with gaps for some that have left
	count    int    // those that have not
	byTxn    hashmap.Map[group.RequestID, sameTxn]
	locks    *locktable.Table[*Request]
	carrying carrying
}

// A slot is a request's place in a table. Most writes wait for one reply or entry, which comes in good time. They rest
// until then: a tick learns from the slot that they need nothing, and does not fetch them from memory.
type slot struct {
	req       *Request
	restUntil clock.Instant
	nextHop   plan.NodeID // it rests only while this node, if any, has not been lost
}

// rest has ticks pass over a request that has just been forwarded or proposed, until its reply is to be chased or its
// sender told to wait.
func (t *table) rest(req *Request) {
	until := min(req.retryAt, req.Arrived.Add(min(outbox.PendingEvery, t.node.Knobs.RequestLifetime)))
	if req.nextHop != 0 {
		until = min(until, t.node.Outbox.ChaseFrom(req.nextHop, req.retryAt))
	}
	t.requests[req.slot] = slot{req, until, req.nextHop}
}

// rouse ends a request's rest.
func (t *table) rouse(req *Request) { t.requests[req.slot].restUntil = 0 }

// awake is all, without the requests that are resting.
func (t *table) awake() iter.Seq[*Request] {
	return func(yield func(*Request) bool) {
		now, hop, lost := t.node.Clock.Now(), plan.NodeID(0), false
		for i := 0; i < len(t.requests); i++ {
			s := t.requests[i]
			if now < s.restUntil && s.nextHop != hop {
				hop, lost = s.nextHop, s.nextHop != 0 && t.node.Peers.Lost(s.nextHop, now.Add(-outbox.PendingEvery))
			}
			if s.req != nil && (now >= s.restUntil || lost) && !yield(s.req) {
				return
			}
		}
	}
}

func (t *table) add(req *Request) {
	invariant.Check(req.table == nil, "a request is in one table at a time")
	req.table, req.slot, req.snapshot = t, len(t.requests), snapshotOf(req.Message.Body)
	t.requests, t.count = append(t.requests, slot{req: req}), t.count+1
}

func (t *table) has(req *Request) bool { return req.table == t }

// all yields the requests in order of arrival. Any of them may leave meanwhile.
func (t *table) all() iter.Seq[*Request] {
	return func(yield func(*Request) bool) {
		for i := 0; i < len(t.requests); i++ {
			if req := t.requests[i].req; req != nil && !yield(req) {
				return
			}
		}
	}
}

// compact closes the gaps that requests have left, once they are half of the table.
func (t *table) compact() {
	if len(t.requests) >= 2*t.count {
		t.requests = slices.DeleteFunc(t.requests, func(s slot) bool { return s.req == nil })
		for i, s := range t.requests {
			s.req.slot = i
		}
		invariant.Check(len(t.requests) == t.count, "the table's count of its requests is exact")
	}
	invariant.Check(t.byTxn.Len() <= t.count && t.locks.Len() <= t.count, "a request that has left is in no index or queue")
}

// sameTxn is the requests about one transaction. There is nearly always one.
type sameTxn struct {
	all   []*Request
	first *Request // all[0], which can be had without fetching that
}

// about returns the requests that have been indexed under a transaction. The slice is never modified.
func (t *table) about(id group.RequestID) []*Request { return t.byTxn.Get(id).all }

// index has a request found by its transaction, until it leaves.
func (t *table) index(req *Request) {
	if same, added := t.byTxn.Reserve(req.Txn); added {
		*same = sameTxn{req.alone[:], req}
	} else if !slices.Contains(same.all, req) {
		same.all = append(same.all, req)
	}
}

func (t *table) unindex(req *Request) {
	requests := t.about(req.Txn)
	switch i := slices.Index(requests, req); {
	case i < 0:
	case len(requests) == 1:
		t.byTxn.Delete(req.Txn)
	default:
		rest := slices.Concat(requests[:i], requests[i+1:]) // a caller may be ranging over the old slice
		t.byTxn.Set(req.Txn, sameTxn{rest, rest[0]})
	}
}

// begin starts a new attempt at a request. It reports false if the request has been handed back instead.
func (t *table) begin(req *Request) bool {
	invariant.Check(t.has(req), "only a request in progress is started")
	t.abandon(req)
	req.startedAt, req.failed = t.node.Clock.Now(), false
	backoff := min(req.retries/2, 2)
	req.retryAt = req.startedAt.Add(req.Message.Timeout(t.node.Knobs.RestartAfter) << backoff)
	return t.owns(req)
}

// abandon ends a request's attempt, so that it waits for nothing. Only a reply to a forward or a search can still answer it.
func (t *table) abandon(req *Request) {
	t.rouse(req)
	req.round++
	req.validFrom, req.held = req.round, false
	t.locks.Remove(&req.Waiter)
	t.supersede(req)
	for _, call := range req.questions {
		if call.purpose == toSearch && t.hasLeft(call) { // the only replica that can answer may be slower than an attempt
			req.superseded = append(req.superseded, call)
		} else {
			t.cancel(call)
		}
	}
	req.fanOut = fanOut{}
}

// owns reports whether a request's keys are all in the group, and hands the request back to the host if not.
func (t *table) owns(req *Request) bool {
	if t.replica.State().Holds(req.Footprint.All) {
		return true
	}
	t.handBack(req)
	return false
}

func (t *table) handBack(req *Request) {
	t.drop(req)
	t.out.Redispatch = append(t.out.Redispatch, req)
}

// drop takes a request out of the table, with no answer.
func (t *table) drop(req *Request) {
	invariant.Check(t.has(req) && t.requests[req.slot].req == req, "a request leaves its table once")
	if call := req.forwarded; call != nil && t.hasLeft(call) { // abandon would go on listening for it
		t.cancel(call)
		req.forwarded = nil
	}
	t.abandon(req)
	t.endClosingWait(req)
	for _, call := range req.superseded {
		t.cancel(call)
	}
	if req.Mode != locktable.Read {
		t.unindex(req)
	}
	req.table, req.superseded = nil, nil
	t.requests[req.slot], t.count = slot{}, t.count-1
	for n := len(t.requests); n > 0 && t.requests[n-1].req == nil; n-- {
		t.requests = t.requests[:n-1] // so a read that is answered at once leaves no gap
	}
}

// answer ends a request with a reply, unless it has ended already.
func (t *table) answer(req *Request, reply wire.Reply) {
	if t.has(req) {
		t.drop(req)
		reply.Waited = max(reply.Waited, req.atLeader, group.NewLockWait(req.Waited))
		t.out.reply(req, reply.Disposition == wire.Served, reply)
	}
}

// admit acts on what admission control has decided about a request, and reports whether it may go on.
func (t *table) admit(req *Request, verdict admission.Verdict) bool {
	switch verdict {
	case admission.Hold:
		req.held = true
	case admission.Refuse:
		t.reject(req, wire.Reply{})
	}
	return verdict == admission.Admit
}

// reject answers Busy, which promises that the request has had no effect.
func (t *table) reject(req *Request, reply wire.Reply) {
	invariant.Check(req.sent == 0, "a request that may take effect is not answered Busy")
	reply.Disposition = wire.Busy
	t.answer(req, reply)
}

// wait describes a request to admission control.
func (t *table) wait(req *Request) admission.Wait {
	return admission.Wait{For: t.node.Clock.Since(req.waitsFrom), Refusable: req.sent == 0}
}

// retrySoon has a request whose attempt has failed started again after a short pause.
func (t *table) retrySoon(req *Request) {
	req.failed = true
	req.retryBy(t.node.Clock.Now().Add(replica.Soon))
}

// neverRetry leaves a request to its present attempt, for work so large that starting again would only be slower.
// Its sender tries again if need be.
func (t *table) neverRetry(req *Request) {
	req.retryAt = req.Arrived.Add(2 * t.node.Knobs.RequestLifetime)
}

// groupDown guesses whether the group cannot commit a write now. A wrong guess costs only time.
func (t *table) groupDown() bool { return t.replica.Blocker().Kind.Down() || t.inDispute() }

// inDispute reports whether the replica is known to differ from another, and may be the one that is wrong. Requests for
// its data are then held. Those that only end a transaction go on, since it may have locks in other groups.
func (t *table) inDispute() bool { return t.replica.State().InDispute(t.node.Self) }
