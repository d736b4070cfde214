// Package serve sees a request through at one replica, by whichever path the group's plan gives it.
//
// A Put, or any other command, takes the write path (write.go). A follower forwards it to the leader. The leader checks
// it against admission control (admit.go) and the lock table, and proposes it. Every replica that holds the request
// answers it as soon as it applies the entry, without waiting for the leader's reply.
//
// A cross-group transaction has two steps in each of its groups. Its coordinator, in package txn, sends a
// group.Prepare, which locks the keys, and then a group.Resolve, which commits or aborts and unlocks them. The
// second usually rides in another entry (carry.go). A leader whose keys are wanted does not wait for it, but finds out the
// outcome itself (resolve.go).
//
// A Get takes the read path (read.go). That first makes sure that the applied state includes every write acknowledged
// so far: by the replica's own lease, by forwarding the read to a replica with one, or by asking a majority
// (quorum.go). It then reads the snapshot at one revision (snapshot.go), asks about any locks on its keys (locks.go),
// and has the store read (evaluate.go). A read at a given revision needs only those last steps.
//
// Both paths are built on a table of the requests in progress (table.go, forward.go). A request stays there until it
// has an answer, and starts again from the top of its path whenever the way ahead changes. That is always safe, because
// reads have no effect and commands take effect once. It is why a client sees a switch, a split or an election only as
// a short delay.
//
// A Handler changes nothing but itself and its replica. All else that it wants done is in its Output.
//
// Invariants:
//   - A command is answered Busy only if no sending of it can take effect.
//   - A request that has left the table is in no index or lock queue, and has no call outstanding.
//   - The handler sees the state as each entry leaves it, and reads only the keys that the group then holds.
package serve

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/locktable"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A writer that has waited for pressedAfter should not be stopped by a leader transfer or a freeze as well.
const pressedAfter = 500 * time.Millisecond

// A Node is what a handler may ask of its node, besides all that a replica may.
type Node struct {
	*env.Node
	Admission *admission.Controller // read only through the handler's own gate
	Store     kv.Reader
	Outbox    Outbox
	Costs     Costs
}

// Outbox is the read-only part of an outbox.Outbox.
type Outbox interface {
	LaneFor(to plan.NodeID, size int) wire.Lane
	Queued(plan.NodeID, wire.Lane) int
	Unsent(call uint64) bool
	ChaseFrom(to plan.NodeID, due clock.Instant) clock.Instant
	IsOverdue(call uint64, due clock.Instant) bool
}

// Costs tells which transactions are cheap to check.
type Costs interface {
	// Cheap reports whether a transaction's comparisons take little work at a revision. A node that is short of time
	// does not try them, and says that they do not.
	Cheap(txn *kv.Txn, at kv.Revision) (cheap, tried bool)
	// Sound reports whether it is quick to see that a transaction's comparisons meet no damage.
	Sound(txn *kv.Txn, at kv.Revision) bool
	// MetDamage reports whether this node has met a damaged row since it started.
	MetDamage() bool
	// ValueLength returns the length of a key's value at a revision, or zero if it has none.
	ValueLength(key string, at kv.Revision) int
}

// A Handler serves one replica. Its methods are its inputs, and it gives each to the path that it concerns.
type Handler struct {
	table  table
	reads  readPath
	writes writePath
	sweep  admission.Sweep
}

// NewHandler returns the handler of a replica.
func NewHandler(node *Node, r *replica.Replica) *Handler {
	h := &Handler{table: table{node: node, replica: r, gate: admission.NewGate(node.Admission)}}
	t := &h.table
	t.locks = locktable.New[*Request](node.Clock, node.Knobs, r.State(), leaderView{&h.writes})
	h.reads = readPath{table: t, recent: recent{above: r.State().LastWrite}}
	h.writes = writePath{table: t}
	return h
}

// Output returns what the handler wants done. The caller resets it.
func (h *Handler) Output() *Output { return &h.table.out }

// Gate returns what the handler has refused and spent, for the node's admission controller to collect.
func (h *Handler) Gate() *admission.Gate { return &h.table.gate }

// Requests returns how many requests are in progress.
func (h *Handler) Requests() int { return h.table.count }

// Take accepts a request whose keys are all in the group. It is where every request enters.
func (h *Handler) Take(req *Request) {
	t := &h.table
	if h.writes.absorbRepeat(req) {
		return
	}
	waiting := t.count
	t.add(req)
	// A request that was sent on by another handler, before a split or a merge, can no longer be refused.
	if req.sent > 0 || !req.OpensWork() || t.admit(req, t.gate.ReplicaQueue(waiting)) {
		h.start(req)
	}
}

// start begins an attempt at a request, from the top of its path.
func (h *Handler) start(req *Request) {
	t := &h.table
	switch req.Message.Body.(type) {
	case *wire.Propose, *wire.Await:
		h.writes.start(req)
	case *wire.Read, *wire.Replay, *wire.StatusQuery:
		h.reads.start(req)
	case *wire.Ping:
		if t.begin(req) {
			h.ping(req)
		}
	default: // an operator's order, which the leader's host carries out
		switch {
		case !t.begin(req):
		case t.replica.Leads():
			t.out.Orders = append(t.out.Orders, req)
		default:
			t.forwardToLeader(req)
		}
	}
}

// ping answers once the group seems able to commit a write. A coordinator asks that before it takes locks in other
// groups, so as not to hold them through an outage. It promises nothing.
func (h *Handler) ping(req *Request) {
	t := &h.table
	if !t.groupDown() {
		t.answer(req, wire.Reply{})
		return
	}
	t.forwardToLeader(req) // it may be only this replica that is out of touch
	req.held = req.forwarded == nil
}

// Replied takes in the reply to a call.
func (h *Handler) Replied(call *Call, reply *wire.Reply) {
	req := call.request
	invariant.Check(h.table.has(req), "a request's calls are cancelled when it ends")
	switch call.purpose {
	case toForward:
		if h.table.relay(call, reply) {
			h.writes.finish(req, withReader(*reply, call))
		}
	case toProbe:
		h.reads.probed(req, call.To, reply)
	case toSearch:
		h.reads.searched(call, reply)
	case toCompact:
		h.writes.compactedOne(req)
	case toTry:
		h.writes.triedElsewhere(req, reply)
	}
}

// Evaluated takes in the result of an evaluation. It may be called after Close.
func (h *Handler) Evaluated(e *Evaluation, reply wire.Reply) {
	if e.Request.Writes() {
		h.writes.triedHere(e.Request, reply)
	} else {
		h.reads.evaluated(e, reply)
	}
}

// Obeyed takes in the answer to an operator's order.
func (h *Handler) Obeyed(order *Request, reply wire.Reply) { h.table.answer(order, reply) }

// Resolved takes in the combined outcome of the prepare records that a resolution has asked for.
func (h *Handler) Resolved(r *Resolution, others group.Outcome) { h.writes.learnOthers(r, others) }

// Inquired takes in what an inquiry has found.
func (h *Handler) Inquired(q *Inquiry, found group.Finding) { h.reads.inquired(q, found) }

// AwaitsClosing reports whether some read waits for its revision to be closed. For as long as one does, the host must
// call CheckClosed in each iteration, since closings, entries and the clock can all bring that about.
func (h *Handler) AwaitsClosing() bool { return len(h.reads.unclosed) > 0 }

// CheckClosed carries on with the reads whose revisions have been closed.
func (h *Handler) CheckClosed() { h.reads.closingsAdvanced() }

// Pressed reports whether some writer of busy keys has used up much of its time.
func (h *Handler) Pressed() bool {
	for req := range h.table.all() {
		waited := h.table.node.Clock.Age(req.Age.Born)
		if req.Writes() && req.Queued() && waited > pressedAfter && waited < group.Overdue {
			return true
		}
	}
	return false
}

// Recall turns back the requests whose only forward is still waiting for room on a link, with the replies that
// turnBack has for them. None of them has had any effect.
func (h *Handler) Recall(turnBack func(*Request) (wire.Reply, bool)) {
	t := &h.table
	for req := range t.all() {
		if call := req.forwarded; call == nil || req.sent != 1 || !req.OpensWork() || !t.node.Outbox.Unsent(call.ID) {
			continue
		}
		if reply, ok := turnBack(req); ok {
			t.supersede(req)
			invariant.Check(req.sent == 0, "a request that may take effect is not turned back")
			t.answer(req, reply)
		}
	}
}

// Withdraw drops a read that its sender no longer waits for, and so cancels any forward of it too.
func (h *Handler) Withdraw(from plan.NodeID, id uint64) {
	for req := range h.table.all() {
		if req.Message.ID == id && req.From == from {
			h.table.drop(req)
		}
	}
}

// Applied must follow each entry that the replica applies, before it applies the next.
func (h *Handler) Applied(e *replica.Entry) {
	t := &h.table
	invariant.Check(e.Position == t.replica.State().Applied, "the handler sees the state as each entry leaves it")
	h.reads.entryApplied(e)
	h.writes.applied(e)
	h.writes.appliedCarried(e)
	switch e.Command.(type) {
	case *group.Split:
		for req := range t.all() {
			t.owns(req)
		}
	case *group.Thaw:
		for req := range t.all() {
			h.start(req)
		}
	}
}

// LeaderChanged starts again the requests that were meant for the old leader.
func (h *Handler) LeaderChanged() {
	h.table.endCarries(math.MaxUint64)
	for req := range h.table.all() {
		switch req.Message.Body.(type) {
		case *wire.Read, *wire.StatusQuery: // they need nothing from a leader but its closings
		default:
			leader := h.table.replica.LikelyLeader()
			if req.forwarded == nil || req.nextHop != leader && (leader != 0 || !h.mayBeQueued(req)) {
				h.start(req)
			}
		}
	}
}

// Close hands back every request. The replica is going out of service.
func (h *Handler) Close() {
	h.table.endCarries(math.MaxUint64)
	h.writes.resolutions.Clear()
	h.reads.statuses, h.reads.unclosed = nil, nil
	for req := range h.table.all() {
		h.table.handBack(req)
	}
}

// Busy reports whether the handler needs ticks.
func (h *Handler) Busy() bool {
	return h.table.count > 0 || h.writes.busy() || len(h.reads.statuses) > 0
}

// Tick looks after the requests and locks that are overdue.
func (h *Handler) Tick() {
	t := &h.table
	if !h.sweep.Due(t.node.Admission, t.count+len(t.replica.State().Locks())) {
		return
	}
	h.writes.congested, h.writes.slowed.small, h.writes.slowed.large = false, false, false
	h.reads.allowance.refill(t.node.Clock.Now())
	var held []*Request
	for req := range t.awake() {
		if req.held && req.Writes() {
			held = append(held, req)
		} else {
			h.tend(req)
		}
	}
	// A write that has waited on its way here goes first. In order of arrival, none would last until its turn.
	slices.SortStableFunc(held, func(a, b *Request) int { return cmp.Compare(a.waitsFrom, b.waitsFrom) })
	for _, req := range held {
		if t.has(req) {
			h.tend(req)
		}
	}
	t.compact()
	h.reads.tick()
	h.writes.tick(h.Committed)
}

// tend starts a request again if its attempt has got nowhere, and otherwise keeps its sender from doing so.
func (h *Handler) tend(req *Request) {
	t, now := &h.table, h.table.node.Clock.Now()
	lost := func(id plan.NodeID) bool { return t.node.Peers.Lost(id, req.startedAt) }
	due := now >= req.retryAt
	overdue := due
	if call := req.forwarded; call != nil {
		call.Due, t.out.Chased = req.retryAt, append(t.out.Chased, call)
		overdue = t.node.Outbox.IsOverdue(call.ID, call.Due)
	}
	inTransit := due && !overdue // the forward or its reply is in a queue that is moving
	switch {
	case now.Sub(max(req.Arrived, req.renewedAt)) > t.node.Knobs.RequestLifetime:
		t.drop(req)
	case req.held:
		h.start(req)
	case overdue && (req.failed || t.gate.MayRetry(req.Message.Size())):
		if t.groupDown() {
			req.excuseAttempt(now)
		}
		h.retry(req)
	case req.forwarded != nil && lost(req.nextHop) && !h.mayBeQueued(req):
		req.excuseAttempt(now)
		h.start(req)
	case req.poll != nil && req.mayMissWrites() && slices.ContainsFunc(req.poll.needed, lost):
		h.reads.reroute(req)
	case inTransit && req.retries == 0 && req.readsLatest():
		h.reads.hedge(req)
	}
	if t.has(req) && now.Sub(max(req.Arrived, req.toldAt)) >= outbox.PendingEvery && (inTransit || h.inLine(req)) {
		// Its sender is told that it is pending, and so will not renew it by sending it again. Instead it is kept
		// for as long as its client may wait.
		req.renewedAt = max(req.renewedAt, req.Arrived.Add(t.node.Knobs.Timeout-t.node.Knobs.RequestLifetime))
		req.toldAt, t.out.Pending = now, append(t.out.Pending, req)
	}
}

// mayBeQueued reports whether a large forward may itself be why its receiver seems down.
func (h *Handler) mayBeQueued(req *Request) bool {
	return outbox.IsLarge(req.Message.Size()) && h.table.node.Peers.MayBeQueueing(req.nextHop)
}

// retry starts an overdue request again. A read also goes on with what it was waiting for: that is enough to answer
// it, and comes before the newer entries that the next attempt will wait for.
func (h *Handler) retry(req *Request) {
	validFrom := req.validFrom
	req.retries++
	h.start(req)
	if h.table.has(req) && req.readsLatest() {
		req.validFrom = validFrom
	}
}

// inLine reports whether sending a request again could not help: it is held back, or is a command that has reached
// its leader, and the group is up.
func (h *Handler) inLine(req *Request) bool {
	return (req.held || req.command() != nil && h.table.replica.Leads()) && !h.table.groupDown()
}
