package serve

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A Request is a request in a handler's hands.
type Request struct {
	From      plan.NodeID
	Message   *wire.Request
	Footprint kv.Footprint
	Arrived   clock.Instant
	Held      time.Duration // how long it has waited behind other requests for its keys

	handler  *Handler    // nil once answered or dropped
	listed   *Handler    // the handler whose list it is on
	outgrown bool        // it is a replay whose answers need more than their Room
	unproven *wire.Proof // it is being answered firsthand, with no lease

	rounds
	onward
	fanOut
	queueing
}

// rounds is when a request has been started, and when it will be again.
type rounds struct {
	round     int // rises each time it is started
	validFrom int // what it waited for in rounds before this one is void
	retries   int
	startedAt clock.Instant // this round
	retryAt   clock.Instant
	hurry     bool          // it is known to have got nowhere, and is not merely late
	renewedAt clock.Instant // when its sender last sent it again, or would have but for being told to wait
	toldAt    clock.Instant // when its sender was last told to wait
}

// onward is where a request has been passed on to.
type onward struct {
	sent       int  // how often it has been passed on or proposed
	blocked    bool // it waits for room on a lane, or for a slow replica
	nextHop    plan.NodeID
	forwarded  uint64
	superseded []uint64 // forwarded in earlier rounds, whose answers would be as good
}

func (o *onward) supersede(out *outbox.Outbox) {
	switch {
	case o.forwarded == 0:
	case out.Recall(o.forwarded):
		o.sent--
	default:
		o.superseded = append(o.superseded, o.forwarded)
	}
	o.nextHop, o.forwarded, o.blocked = 0, 0, false
}

// fanOut is the questions that a request has put to several replicas in this round.
type fanOut struct {
	questions []uint64
	relyOn    plan.Nodes // those asked, if every one of them must answer
}

func (f *fanOut) ask(out *outbox.Outbox, to plan.NodeID, question wire.Request, answered func(*wire.Reply)) {
	f.questions = append(f.questions, out.Call(to, question, answered))
}

func (f *fanOut) asking() bool { return len(f.questions) > 0 }

func (f *fanOut) withdraw(out *outbox.Outbox) {
	for _, question := range f.questions {
		out.Cancel(question)
	}
	*f = fanOut{}
}

// queueing is how a request stands among others that want its keys.
type queueing struct {
	parkedAt   clock.Instant // zero unless it waits for a lock
	missedAt   clock.Instant // since when the prepare that it asks about has not been in hand
	costly     bool          // its comparisons have been tried, and were not cheap
	addsKeys   *bool         // whether it writes a new key; nil until that has been looked up
	underTruce bool          // a truce held it when it was last started
}

// NewRequest returns the request for a request that has just arrived.
func NewRequest(from plan.NodeID, request *wire.Request, now clock.Instant) *Request {
	return &Request{From: from, Message: request, Footprint: request.Body.Footprint(), Arrived: now}
}

// Stake returns how many times later than others a request may be before an overloaded node refuses it.
// Refusing a prepare wastes the work of the other groups too.
func (req *Request) Stake() time.Duration {
	if _, prepares := requestOf(req).(*group.Prepare); prepares {
		return 2
	}
	return 1
}

// OpensWork reports whether a request starts something new. The others finish what has been started,
// so turning them away would only keep the load from falling.
func (req *Request) OpensWork() bool {
	if req.Footprint.All.Touches(keys.System) {
		return false
	}
	switch req.Message.Body.(type) {
	case *wire.Read, *wire.Recount, *wire.Ping:
		return true
	}
	_, contends := ageOf(requestOf(req))
	return contends
}

func isRead(req *Request) bool {
	_, reads := req.Message.Body.(*wire.Read)
	return reads
}

// AnyReaderServes reports whether a request can be answered as soon by any reader as by the leader.
func (req *Request) AnyReaderServes() bool {
	switch req.Message.Body.(type) {
	case *wire.Read, *wire.Confirm, *wire.StatusQuery, *wire.Recount:
		return !isFirsthand(req.Message.Body)
	}
	return false
}
