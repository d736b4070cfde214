// Package serve takes the requests that reach one replica of a group, and sees each one through by
// whichever path the group's plan gives it: here, by way of another replica, or by asking a majority.
//
// A handler holds a request until it has an answer, and starts it again whenever the way ahead changes.
// That is always safe, because reads have no effect and commands take effect once. It is why a
// client sees a switch, a split or an election only as a short delay.
package serve

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// A request is not passed on if that would leave more than so many bytes waiting to go the same way. Here
	// it is sent only once, and holds up none of the acknowledgements that share the lane. Its own size
	// counts, so as a queue drains the smaller requests fit first, and a flood of large ones cannot shut them out.
	maxQueued = 2 << 20
)

// Env is what a handler needs of its node.
type Env interface {
	// Schedule asks for Tick to be called soon.
	Schedule()
	// Redispatch takes back a request whose keys are no longer all in this group.
	Redispatch(*Request)
	// Evaluate runs work, perhaps twice, on some spans as they are now, and passes its reply to done.
	Evaluate(req *Request, spans []keys.Span, effort Effort, work func(Store) (wire.Reply, error), done func(wire.Reply))
	// Cheap reports whether a transaction's comparisons take little work now. A node that is short of time
	// does not try them, and says that they do not.
	Cheap(*kv.Txn) (cheap, tried bool)
	// Obey carries out an order at the leader.
	Obey(wire.Body) wire.Reply
	// Recover finishes a transaction whose lock has been held for too long.
	Recover(*group.PrepareRecord)
	// Await passes done the sum of the prepare records on some keys, once they have been cast. It may give up.
	Await(id group.RequestID, on keys.Set, done func(group.Outcome))
	// Retains reports whether a revision is within the retention, or is held for a backup.
	Retains(kv.Revision) bool
	// Served is told of each request that has been answered.
	Served(*Request, *wire.Reply)
}

// A Handler serves one replica.
type Handler struct {
	node    *replica.Node
	replica *replica.Replica
	env     Env

	requests         []*Request // includes some that have ended, until the next tick
	reads            reads
	writes           writes
	truces           truces
	recent           recent
	counts           counts
	firsthand        firsthand
	earlyResolutions map[group.RequestID]*earlyResolution
	sweep            admission.Sweep

	appliedAt clock.Instant // when the replica last applied an entry
}

// NewHandler returns the handler of a replica.
func NewHandler(node *replica.Node, r *replica.Replica, env Env) *Handler {
	return &Handler{node: node, replica: r, env: env, recent: recent{above: r.State().LastWrite}}
}

// Take accepts a request whose keys are all in the group.
func (h *Handler) Take(req *Request) {
	if h.writes.repeats(req) {
		return
	}
	req.handler = h
	if req.sent == 0 && len(h.requests) >= h.node.Knobs.MaxRequests && req.OpensWork() {
		h.reject(req)
		return
	}
	h.start(req)
	if req.handler == h && req.listed != h {
		req.listed = h
		h.requests = append(h.requests, req)
		h.env.Schedule()
	}
}

// Withdraw drops a read that its sender no longer waits for, and so withdraws it from any replica that
// it has been passed on to.
func (h *Handler) Withdraw(from plan.NodeID, call uint64) {
	for _, req := range h.requests {
		if req.handler == h && req.Message.ID == call && req.From == from {
			h.drop(req)
		}
	}
}

// Requests returns about how many requests are waiting.
func (h *Handler) Requests() int { return len(h.requests) }

func (h *Handler) start(req *Request) {
	h.abandonRound(req)
	req.startedAt = h.node.Clock.Now()
	req.retryAt, req.hurry = req.startedAt.Add(req.Message.Timeout(h.node.Knobs.RestartAfter)<<min(req.retries/2, 2)), false
	if !h.holds(req) {
		return
	}
	switch body := req.Message.Body.(type) {
	case *wire.Propose:
		h.writes.enter(req)
		h.write(req, body.Request)
	case *wire.Read, *wire.Confirm, *wire.StatusQuery:
		if isFirsthand(body) {
			h.readFirsthand(req)
		} else {
			h.readLatest(req)
		}
	case *wire.Await:
		h.awaitRecord(req, body)
	case *wire.Ping:
		h.ping(req)
	case *wire.Vouch:
		h.vouch(req, body.Proof)
	case *wire.Truce:
		h.noteTruce(req, body)
	case *wire.Recount, *wire.Replay:
		h.readPast(req)
	default:
		if h.replica.Leads() {
			h.finish(req, h.env.Obey(body))
		} else {
			h.forwardToLeader(req)
		}
	}
}

// ping answers from what this replica knows of the others, if it can.
func (h *Handler) ping(req *Request) {
	if !h.replica.Blocker().Kind.Down() {
		h.finish(req, wire.Reply{})
		return
	}
	h.forwardToLeader(req) // it may be only this replica that is out of touch
	if req.forwarded == 0 {
		req.blocked = true
	}
}

// retry starts a request that is overdue again. A plain read goes on with what it was waiting for as well:
// that is enough to answer it, and comes before the newer entries that the next round will wait for.
func (h *Handler) retry(req *Request) {
	validFrom := req.validFrom
	req.retries++
	h.start(req)
	if req.handler == h && isRead(req) && !isFirsthand(req.Message.Body) {
		req.validFrom = validFrom
	}
}

// reroute starts a read again because there may be a quicker way, if the node can afford that. Each may
// become a message to every voter. Thousands at every election would make the node late enough for the next.
func (h *Handler) reroute(req *Request) {
	if h.node.Admission.MayRetry(0) {
		h.start(req)
	}
}

// holds reports whether the request's keys are all in the group, and hands the request back if not.
func (h *Handler) holds(req *Request) bool {
	if h.replica.State().Holds(req.Footprint.All) {
		return true
	}
	h.drop(req)
	h.env.Redispatch(req)
	return false
}

func (h *Handler) abandonRound(req *Request) {
	req.round, req.unproven = req.round+1, nil
	req.validFrom = req.round
	h.writes.unpark(req, h.node.Clock.Now())
	req.supersede(h.node.Out)
	req.withdraw(h.node.Out)
}

func (h *Handler) drop(req *Request) {
	h.abandonRound(req)
	for _, call := range req.superseded {
		h.node.Out.Cancel(call)
	}
	h.writes.leave(req)
	req.handler, req.superseded = nil, nil
}

func (h *Handler) finish(req *Request, reply wire.Reply) {
	switch {
	case req.handler != h:
	case mustSpread(req, &reply):
		h.spread(req, reply)
	default:
		h.answer(req, reply)
	}
}

func (h *Handler) answer(req *Request, reply wire.Reply) {
	h.drop(req)
	if reply.Disposition == wire.Served {
		h.env.Served(req, &reply)
	}
	h.node.Out.Reply(req.From, req.Message.ID, reply)
}

// reject answers Busy. The request must not have been sent anywhere, so that it has had no effect.
func (h *Handler) reject(req *Request) {
	invariant.Check(req.sent == 0, "a request that may take effect is not answered Busy")
	h.finish(req, wire.Reply{Disposition: wire.Busy})
}

// forward passes a request to another replica, and relays the answer.
func (h *Handler) forward(req *Request, to plan.NodeID) {
	size := req.Message.Size()
	req.blocked = h.node.Out.Queued(to, h.node.Out.LaneFor(to, size)) > max(maxQueued-size, 0)
	if req.blocked {
		if req.sent == 0 && req.OpensWork() && h.node.Clock.Since(req.Arrived) > h.node.Knobs.Timeout/2 {
			h.reject(req) // or it would be sent only to arrive after its deadline
		}
		return
	}
	request := *req.Message
	request.Hops++
	req.sent++
	req.nextHop = to
	round := req.round
	req.forwarded = h.node.Out.Call(to, request, func(reply *wire.Reply) {
		if req.round != round {
			if reply.Disposition == wire.Served {
				h.finish(req, *reply)
			}
			return
		}
		req.forwarded = 0
		switch {
		case reply.Disposition == wire.Busy && (req.sent == 1 || requestOf(req) == nil && req.OpensWork()):
			h.finish(req, *reply)
		case reply.Disposition == wire.Busy && reply.Failure == kv.NoSpace:
			// Overload passes, and is waited out. A disk stays full, so the coordinator must settle this.
			h.finish(req, wire.Reply{Disposition: wire.Doubtful, Failure: reply.Failure})
		case reply.Disposition == wire.Busy:
		case reply.Disposition != wire.Moved:
			h.finish(req, *reply)
		case req.retries > 0:
			// This replica is out of date, and has had time to catch up. Let the sender look elsewhere.
			h.finish(req, *reply)
		default:
			h.retrySoon(req)
		}
	})
}

func (h *Handler) retrySoon(req *Request) {
	req.retryAt, req.hurry = min(req.retryAt, h.node.Clock.Now().Add(replica.Soon)), true
}

// mayForward reports whether a request may be passed to a node. One that has just come from there is
// kept: the two replicas disagree about who leads, and will not for long.
func (h *Handler) mayForward(req *Request, to plan.NodeID) bool {
	bounces := to == req.From && req.Message.Hops > 0 && req.retries == 0
	spent := int(req.Message.Hops) >= h.node.Knobs.MaxHops
	return to != 0 && to != h.node.Self && !bounces && !spent && !h.node.Peers.Suspect(to)
}

// forwardToLeader passes a request on if there is anywhere to pass it, and otherwise keeps it.
func (h *Handler) forwardToLeader(req *Request) {
	if to := h.replica.LikelyLeader(); h.mayForward(req, to) {
		h.forward(req, to)
	}
}

// Applied must follow each entry that the replica applies.
func (h *Handler) Applied(e *replica.Entry) {
	h.appliedAt = h.node.Clock.Now()
	h.counts.note(e)
	if h.isReadFirsthand() {
		h.recent.note(h.replica.State(), e)
		h.recent.trim(h.node.Knobs.MaxRecent)
	} else {
		h.recent.forget(h.replica.State())
	}
	if request, ok := e.Command.(group.Request); ok {
		h.writeApplied(request, e.Footprint)
	}
	h.readsApplied(e)
	switch e.Command.(type) {
	case nil: // a term's first entry: a leader can now answer sooner than the way that these have gone
		h.each(func(req *Request) {
			if isFirsthand(req.Message.Body) && h.replica.FirstToKnow() {
				h.reroute(req)
			}
		})
	case *group.Split:
		h.each(func(req *Request) { h.holds(req) })
	case *group.Thaw:
		h.each(h.start)
	}
}

// LeaderChanged starts again the requests that were meant for the old leader.
func (h *Handler) LeaderChanged() {
	h.each(func(req *Request) {
		switch req.Message.Body.(type) {
		case *wire.Read, *wire.Confirm, *wire.StatusQuery:
			// Were every replica on a read's way to send it again, each change would multiply it.
			astray := req.Message.Hops == 0 && req.nextHop != h.replica.Leader()
			noBetter := h.replica.Leader() == 0 && req.asking()
			if isFirsthand(req.Message.Body) && (req.forwarded == 0 || astray) && !noBetter {
				h.reroute(req)
			}
		case *wire.Vouch:
		default:
			if req.forwarded == 0 || req.nextHop != h.replica.LikelyLeader() {
				h.start(req)
			}
		}
	})
}

// Close hands back every request. The replica is about to go.
func (h *Handler) Close() {
	h.earlyResolutions = nil
	h.each(func(req *Request) {
		h.drop(req)
		h.env.Redispatch(req)
	})
}

func (h *Handler) each(visit func(*Request)) {
	for _, req := range h.requests {
		if req.handler == h {
			visit(req)
		}
	}
}

// Tick looks after calls and locks that are overdue. It reports whether there are any to look after.
func (h *Handler) Tick() bool {
	if !h.sweep.Due(h.node.Admission, len(h.requests)+len(h.replica.State().Locks())) {
		return true
	}
	h.writes.congested = false
	h.each(h.tend)
	h.requests = slices.DeleteFunc(h.requests, func(req *Request) bool {
		if req.handler != h && req.listed == h {
			req.listed = nil
		}
		return req.handler != h
	})
	h.reads.sweep()
	h.tendTruces()
	freed := keys.NewSet(h.writes.freed...)
	h.writes.freed = nil
	h.wake(freed)
	h.forgetEarlyResolutions()
	h.prove()
	if h.replica.Leads() {
		h.chaseLocks()
	}
	return h.busy()
}

// tend starts a request again if it has got nowhere, and otherwise keeps its sender from doing so.
func (h *Handler) tend(req *Request) {
	now := h.node.Clock.Now()
	lost := func(id plan.NodeID) bool { return h.node.Peers.Lost(id, req.startedAt) }
	overdue := now >= req.retryAt
	if req.forwarded != 0 {
		overdue = h.node.Out.Overdue(req.forwarded, req.nextHop, req.retryAt)
	}
	queued := req.forwarded != 0 && now >= req.retryAt && !overdue
	switch {
	case now.Sub(max(req.Arrived, req.renewedAt)) > h.node.Knobs.RequestLifetime:
		h.drop(req)
	case req.blocked:
		h.start(req)
	case now >= req.retryAt && req.parkedAt != 0 && isRead(req):
		h.resume(req) // it has waited long enough for the lock, and the state is still current
	case overdue && (req.hurry || h.node.Admission.MayRetry(req.Message.Size())):
		h.retry(req)
	case req.forwarded != 0 && lost(req.nextHop):
		h.start(req)
	case slices.ContainsFunc(req.relyOn, lost):
		h.reroute(req)
	case queued && req.retries == 0 && isRead(req):
		h.readAround(req)
	}
	if req.handler == h && now.Sub(max(req.Arrived, req.toldAt)) >= outbox.PendingEvery && (queued || h.waitsItsTurn(req)) {
		// It is kept for as long as its client may wait, since its sender will not renew it.
		req.toldAt, req.renewedAt = now, max(req.renewedAt, req.Arrived.Add(h.node.Knobs.Timeout-h.node.Knobs.RequestLifetime))
		h.node.Out.Send(req.From, wire.Client, &wire.Pending{ID: req.Message.ID})
	}
}

// waitsItsTurn reports whether a request waits for room, or is a write that has reached its leader, in a group
// that is up.
func (h *Handler) waitsItsTurn(req *Request) bool {
	return (req.blocked || requestOf(req) != nil && h.replica.Leads()) && !h.replica.Blocker().Kind.Down()
}

func (h *Handler) busy() bool {
	locks := h.replica.Leads() && len(h.replica.State().Locks()) > 0
	return locks || len(h.requests) > 0 || len(h.truces.byReader) > 0 || len(h.earlyResolutions) > 0 || h.isReadFirsthand()
}

// A waiter is a request in one round. It is void once the request has ended or been started again.
type waiter struct {
	*Request
	round int
	since clock.Instant
}

func (h *Handler) waiter(req *Request) waiter { return waiter{req, req.round, h.node.Clock.Now()} }

func (w waiter) void() bool { return w.round < w.validFrom }
