package serve

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/locktable"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A Request is a request in progress at a replica.
type Request struct {
	From    plan.NodeID
	Message *wire.Request
	// Waiter has the request's footprint, its time of arrival, and the transaction that it is about.
	locktable.Waiter[*Request]

	table   *table      // that holds it; nil once it has been answered, dropped or handed back
	slot    int         // its place there
	alone   [1]*Request // itself, as a list for the table's index
	regions regions

	waitsFrom clock.Instant // see admission.Wait

	attempt
	forwarding
	fanOut

	// For the write path.
	missedAt clock.Instant // since when the prepare that an Await asks about has been missing
	trial    trial
	sentIn   uint64         // the term in which it was first forwarded or proposed
	costly   bool           // its comparisons have been tried, and were not cheap
	addsKeys *bool          // whether it writes a new key; nil until that has been looked up
	paced    bool           // it has been charged to the allowance of a replica that must not fall far behind
	offered  bool           // its Shares have been worked out
	deferred bool           // it waits for its transaction's other groups to prepare; see last.go
	atLeader group.LockWait // by its entry
	copies   int            // the most bytes of stored values that it may copy, when that was last worked out

	// For the read path.
	snapshot
	outgrown bool // it is a replay whose answers need more than their Room
}

// An attempt is one try at a request, from the top of its path. Starting another abandons the last.
type attempt struct {
	round     int // numbers the attempts, so that a late reply to an earlier one is known for that
	validFrom int // whatever was awaited in the rounds before this one no longer counts
	retries   int // the attempts that were started because the last was overdue
	startedAt clock.Instant
	retryAt   clock.Instant
	failed    bool          // it is known to have got nowhere, and is not merely late
	held      bool          // admission control has held it back, or its group is down; it starts again at the next tick
	renewedAt clock.Instant // when its sender last sent it again, or would have if it had not been told to wait
	toldAt    clock.Instant // when its sender was last told to wait
}

// NewRequest returns a request that has just arrived.
func NewRequest(from plan.NodeID, message *wire.Request, now clock.Instant) *Request {
	req := &Request{From: from, Message: message, waitsFrom: now.Add(-message.Waited.Duration())}
	req.Owner, req.alone[0], req.Footprint, req.Arrived = req, req, message.Body.Footprint(), now
	req.regions.list(message)
	switch body := message.Body.(type) {
	case *wire.Propose:
		req.Txn = body.Request.ID()
		switch command := body.Request.(type) {
		case *group.Write:
			req.Mode, req.Age = locktable.Write, command.Age
		case *group.Prepare:
			req.Mode, req.Age = locktable.Prepare, command.Age
		}
	case *wire.Await:
		req.Txn = body.Request
	case *wire.Replay:
		req.Mode, req.Txn = locktable.Read, body.Request
	case *wire.Read:
		req.Mode = locktable.Read
	}
	return req
}

// command returns what the request wants logged, or nil.
func (req *Request) command() group.Request {
	if propose, ok := req.Message.Body.(*wire.Propose); ok {
		return propose.Request
	}
	return nil
}

// OpensWork reports whether a request starts something new, and so may be refused. The others finish what has been
// started, so refusing them would only keep the load from falling. The cluster's own records are exempt too, or an
// operator could not relieve an overload. So are renewals, or an overload would end leases.
func (req *Request) OpensWork() bool {
	switch req.Message.Body.(type) {
	case *wire.Read, *wire.Ping:
	default:
		if !req.Writes() && !req.loads() {
			return false
		}
	}
	return !req.GoesAhead()
}

// GoesAhead reports whether a request is a step of a renewal, or is for the cluster's own records, which include Auth's rules.
func (req *Request) GoesAhead() bool {
	return req.Message.SkipsQueues() || req.Footprint.All.Touches(keys.System)
}

// AnyReaderServes reports whether any reader can answer a request as soon as the leader could.
func (req *Request) AnyReaderServes() bool {
	switch req.Message.Body.(type) {
	case *wire.Read, *wire.StatusQuery:
		return true
	}
	return false
}

// readsLatest reports whether the request is a read that is still on its linearizable path.
func (req *Request) readsLatest() bool {
	_, reads := req.Message.Body.(*wire.Read)
	return reads && req.mayMissWrites()
}

// excuseAttempt gives back the time of an attempt that has waited for a failure, and not for room.
func (req *Request) excuseAttempt(now clock.Instant) {
	req.waitsFrom = req.waitsFrom.Add(now.Sub(req.startedAt))
}

// retryBy has the request looked at again no later than an instant, unless that is zero.
func (req *Request) retryBy(at clock.Instant) {
	if at != 0 {
		req.retryAt = min(req.retryAt, at)
	}
}
