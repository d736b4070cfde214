package serve

import (
	"math"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A Call is a message that a handler sends to another replica of its group, for the sake of one request.
type Call struct {
	Group   plan.GroupID
	To      plan.NodeID
	Message wire.Request
	ID      uint64        // set by the host, when it gives the call to the outbox
	Due     clock.Instant // when the reply was expected, as of the last time that the call was chased

	purpose   purpose
	request   *Request
	round     int
	cancelled bool
}

// Cancelled reports whether the handler has stopped waiting for the reply.
func (c *Call) Cancelled() bool { return c.cancelled }

// A purpose says what is done with the reply to a call.
type purpose uint8

const (
	toForward purpose = iota // it answers the request
	toProbe                  // it counts towards a quorum read
	toSearch                 // it may have history that this replica lacks
	toClose                  // nothing: it has had the leader close a revision
	toCompact                // it shows that a compaction has been applied there
	toTry                    // it shows whether a write's comparisons can be made there
)

// forwarding is where a request has been passed on to.
type forwarding struct {
	sent       int // how often it has been forwarded or proposed; it cannot have had an effect while this is zero
	nextHop    plan.NodeID
	forwarded  *Call   // in this attempt, until it is answered
	superseded []*Call // in earlier attempts, whose answers would be as good
}

// A fanOut is the questions that an attempt has put to several replicas.
type fanOut struct {
	questions []*Call
	awaited   int         // how many more answers are needed, if all are
	poll      *poll       // of a quorum read
	reply     *wire.Reply // that is held until the replicas have applied a compaction

	retained bool // the search is for a revision that is promised an answer
	damaged  bool // some replica has met damage, so the search is for a sound copy
}

func (f *fanOut) asking() bool { return len(f.questions) > 0 }

func (t *table) call(req *Request, to plan.NodeID, p purpose, message wire.Request) *Call {
	invariant.Check(t.has(req), "only a request in progress makes calls")
	call := &Call{Group: t.replica.State().ID, To: to, Message: message, purpose: p, request: req, round: req.round}
	t.out.Calls = append(t.out.Calls, call)
	return call
}

// ask puts a question to a replica. It is cancelled when the attempt ends, unless it is a search's.
func (t *table) ask(req *Request, to plan.NodeID, p purpose, message wire.Request) {
	req.questions = append(req.questions, t.call(req, to, p, message))
}

func (t *table) cancel(call *Call) {
	call.cancelled = true
	if call.ID == 0 {
		t.out.Calls = slices.DeleteFunc(t.out.Calls, func(other *Call) bool { return other == call })
	} else {
		t.out.Cancelled = append(t.out.Cancelled, call)
	}
}

// forward passes a request to another replica, whose answer will be relayed.
func (t *table) forward(req *Request, to plan.NodeID) {
	invariant.Check(req.forwarded == nil, "an attempt has one forward at a time")
	size, wait := req.Message.Size(), t.wait(req)
	wait.Refusable = wait.Refusable && req.OpensWork()
	if !req.Message.SkipsQueues() && !t.admit(req, t.gate.Forward(size, t.node.Outbox.Queued(to, t.node.Outbox.LaneFor(to, size)), wait)) {
		return
	}
	message := *req.Message
	message.Hops++
	message.Waited = wire.NewWaited(wait.For)
	req.sent++
	req.nextHop, req.forwarded = to, t.call(req, to, toForward, message)
}

// forwardToLeader forwards a request if there is a leader to take it. Otherwise the request waits for one.
func (t *table) forwardToLeader(req *Request) {
	switch to := t.replica.LikelyLeader(); {
	case !t.mayForward(req, to):
	case to != t.replica.Elected() && req.Writes() && req.OpensWork() && t.node.Links.Full(to):
		req.held = true // until it is elected, or its last entries and its votes would queue behind the writes
	default:
		t.forward(req, to)
	}
}

// mayForward reports whether a request may be passed to a node. One that has just come from there is kept: the two
// replicas disagree about who leads, and will not for long.
func (t *table) mayForward(req *Request, to plan.NodeID) bool {
	bounces := to == req.From && req.Message.Hops > 0 && req.retries == 0
	spent := int(req.Message.Hops) >= t.node.Knobs.MaxHops
	return to != 0 && to != t.node.Self && !bounces && !spent && t.node.Peers.Health(to) != liveness.Down
}

// supersede keeps listening for the answer to an attempt's forward, or recalls it if it has not left the node.
func (t *table) supersede(req *Request) {
	switch call := req.forwarded; {
	case call == nil:
	case !t.hasLeft(call):
		t.cancel(call)
		req.sent--
		invariant.Check(req.sent >= 0, "only a forward that was counted is recalled")
	default:
		req.superseded = append(req.superseded, call)
	}
	req.nextHop, req.forwarded = 0, nil
}

func (t *table) hasLeft(call *Call) bool { return call.ID != 0 && !t.node.Outbox.Unsent(call.ID) }

// relay takes in the reply to a forward, and reports whether it is the request's answer. It may amend the reply.
func (t *table) relay(call *Call, reply *wire.Reply) bool {
	req := call.request
	if call.round != req.round {
		return reply.Disposition == wire.Served
	}
	req.forwarded = nil
	t.rouse(req)
	switch reply.Disposition {
	case wire.Busy:
		if req.sent == 1 || req.command() == nil && req.OpensWork() {
			return true // no other sending of it can have had an effect
		}
		// A coordinator of an earlier release settles a write only for want of space.
		exhausted := req.OpensWork() && t.gate.Exhausted(t.wait(req).For) && t.node.Peers.Membership().Active(version.Release4)
		if reply.Failure != kv.NoSpace && !exhausted {
			return false // overload passes, so it is waited out
		}
		*reply = wire.Reply{Disposition: wire.Doubtful, Failure: reply.Failure} // the coordinator must settle it
	case wire.Moved:
		if req.retries == 0 {
			t.retrySoon(req)
			return false
		}
		// This replica is out of date, and has had time to catch up. The sender should look elsewhere.
	}
	return true
}

// withReader returns the reply to a forward, and names in it the replica that has answered, if that was a read's first
// try. The coordinator may then send its next reads there itself.
func withReader(reply wire.Reply, call *Call) wire.Reply {
	req := call.request
	reply.Reader = 0
	if req.readsLatest() && req.retries == 0 && req.Message.Hops == 0 {
		reply.Reader = call.To
	}
	return reply
}

// forOneReplica returns a request that may go no further, so that a replica answers it from its own state.
func forOneReplica(request wire.Request) wire.Request {
	request.Hops = math.MaxUint8
	return request
}

func isForOneReplica(request *wire.Request) bool { return request.Hops == math.MaxUint8 }
