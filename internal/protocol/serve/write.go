package serve

import (
	"fmt"
	"iter"
	"reflect"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/hashmap"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/locktable"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A writePath gets commands into the log, and answers each once the applied state has its outcome.
type writePath struct {
	*table
	admissionState
	resolutions  hashmap.Map[group.RequestID, *Resolution] // bounded by Knobs.MaxEarlyResolutions
	keepsDamage  bool                                      // see Handler.SetKeepsDamage
	sharingUntil clock.Instant                             // until then, every prepare offers to share its locks
	atBound      map[string]*boundKey
}

// start begins an attempt at a request that needs the leader.
func (w *writePath) start(req *Request) {
	if !w.begin(req) {
		return
	}
	switch body := req.Message.Body.(type) {
	case *wire.Propose:
		w.index(req)
		w.write(req, body.Request)
	case *wire.Await:
		w.awaitRecord(req)
	}
}

// write takes a command as far towards the log as it can go now. Wherever it stops, it is answered by applied, or
// started again.
func (w *writePath) write(req *Request, command group.Request) {
	if req.sent == 0 {
		req.sentIn = w.replica.Term()
	}
	switch {
	case req.Writes() && w.inDispute():
		req.held = true
	case w.answerIfDecided(req): // an earlier sending has taken effect, or has been refused
	case !w.replica.Leads():
		if w.forwardToLeader(req); req.forwarded != nil {
			w.rest(req)
		}
	case w.replica.Steering().Stopped(): // until the group is thawed or merged
	case w.inLog(req):
		req.sent++
	case req.loads():
		if w.admitLoad(req) {
			w.propose(req, command)
		}
	case !req.Writes(): // it only ends a transaction or compacts, so nothing may hold it back
		w.propose(req, command)
	case w.replica.State().UsesDoubted(req.Footprint), w.replica.State().Cordons.Bars(req.Footprint):
		w.refuse(req)
	case w.admitWrite(req) && w.admitComparisons(req) && w.admitLast(req) && w.acquire(req) && w.admitCostly(req):
		w.propose(req, command)
	}
}

// answerIfDecided ends a request if the applied state has its outcome, and reports whether it did.
func (w *writePath) answerIfDecided(req *Request) bool {
	state, command := w.replica.State(), req.command()
	_, refusal := command.(*group.Refuse)
	fromCoordinator := req.Writes() || refusal && req.Message.Origin == req.Txn.Node
	if fromCoordinator && state.Dismissed(req.Txn) {
		w.drop(req) // the state says Refused even if it took effect, and a client must not be told that
		return true
	}
	outcome, decided := state.Outcome(command, req.Footprint.All)
	if !decided {
		return false
	}
	reply := wire.Reply{Outcome: outcome, Everywhere: listFor(state, command)}
	if fromCoordinator && outcome.Status == group.Refused {
		reply.Outranked = state.Outranked(req.Txn)
	}
	switch {
	case outcome.Status != group.Refused:
	case req.Writes() && state.UsesDoubted(req.Footprint):
		reply.Failure = kv.InDoubt
	case req.Writes() && state.Cordons.Bars(req.Footprint):
		reply.Failure = kv.Cordoned
	case w.locks.MeetsStaleLock(&req.Waiter):
		reply.Failure = kv.Locked
	}
	if req.Writes() {
		w.noteVerdicts(req, outcome)
	}
	w.finish(req, reply)
	return true
}

// finish answers a request with its outcome, which this replica has applied or another has replied with.
func (w *writePath) finish(req *Request, reply wire.Reply) {
	if w.replica.State().ID == plan.SystemGroup && req.Writes() && req.sentIn != w.replica.Term() {
		reply.Stray = true
	}
	if reply.Outcome.Status == group.Prepared && req.Writes() {
		reply.Leader = w.whereToResolve()
	}
	_, compacts := req.command().(*group.Compact)
	if _, accepts := req.command().(*group.Accept); (compacts || accepts) && reply.Outcome.Status == group.Done {
		w.finishCompaction(req, reply)
	} else {
		w.answer(req, reply)
	}
}

// whereToResolve returns the node to which a coordinator should send its resolve. It is zero if the usual way is better.
func (w *writePath) whereToResolve() plan.NodeID {
	leader := w.replica.Leader()
	if leader != 0 && leader != w.node.Self && w.node.Links.Full(leader) {
		return 0
	}
	return leader
}

// inLog reports whether an unapplied entry will decide a request, so that proposing it would be pointless.
func (w *writePath) inLog(req *Request) bool {
	for e := range w.replica.Tail().InFlight(req.Txn) {
		_, refusal := e.Command.(*group.Refuse)
		decides := reflect.TypeOf(e.Command) == reflect.TypeOf(req.command()) || refusal && req.Writes()
		if decides && len(req.Footprint.All.Without(e.Footprint.All)) == 0 {
			return true
		}
	}
	return false
}

// acquire reports whether the lock table lets a write or a prepare be proposed now. If not, it has been queued or ended.
func (w *writePath) acquire(req *Request) bool {
	decision := w.lock(req)
	if decision.Ahead > 0 && !w.admitToQueue(req, decision) {
		return false
	}
	for _, holder := range decision.Holders {
		w.resolveEarly(holder.Request, holder.Keys, holder.Everywhere)
	}
	switch decision.Result {
	case locktable.Wait:
		req.retryBy(decision.RetryAt)
		if prepare, ok := req.command().(*group.Prepare); ok {
			w.resolveEarly(req.Txn, req.Footprint.All, prepare.Everywhere) // if it turns out to be the last, it needs no lock
			if w.yields(req, prepare) {
				w.locks.Remove(&req.Waiter)
				w.locks.Touch(req.Footprint.All) // others may have been waiting behind it
				w.refuse(req)
			}
		}
	case locktable.Stuck, locktable.Overdue:
		w.refuse(req)
	case locktable.Doomed: // that is a lasting fact, so it needs no entry
		for _, other := range w.about(req.Txn) {
			if other == req || other.command() == nil { // other groups' leaders may be awaiting it
				now := max(w.replica.State().Closed, w.node.Clock.Reading())
				w.answer(other, wire.Reply{Outcome: group.Outcome{Status: group.Refuted, Revision: now}})
			}
		}
	}
	return decision.Result == locktable.Granted
}

// refuse logs that a write or a prepare will never take effect.
func (w *writePath) refuse(req *Request) {
	refusal := &group.Refuse{Request: req.Txn, Keys: req.Footprint.All}
	switch command := req.command().(type) { // the ticket lets the group forget its sender's earlier refusals
	case *group.Write:
		refusal.Ticket = &command.Ticket
	case *group.Prepare:
		refusal.Ticket = &command.Ticket
	}
	req.sent++
	w.replica.Leadership().Propose(refusal)
}

// propose appends a request's command to the log.
func (w *writePath) propose(req *Request, command group.Request) {
	invariant.Check(w.has(req) && !req.Queued() && !req.held, "a request that is proposed waits for nothing else")
	if !w.admitSound(req, command) {
		return
	}
	if prepare, ok := command.(*group.Prepare); ok {
		// If others wait for these keys, its lock should be as short as it can be.
		if w.locks.Wanted(req.Footprint.All) {
			w.resolveEarly(req.Txn, req.Footprint.All, prepare.Everywhere)
		}
		command = w.withOthers(prepare, req)
	}
	if len(req.Shares) > 0 {
		command = sharing(command)
	}
	command = group.WithLockWait(command, group.NewLockWait(req.Waited))
	// The replica that has forwarded the request gets direct acks, and so need not wait for the leader's reply.
	var direct plan.NodeID
	_, unlocks := command.(*group.Resolve)
	if !unlocks {
		direct = req.From
	}
	asked := req.Message.Body.(*wire.Propose)
	if _, err := w.replica.Leadership().ProposeCopying(direct, command, req.copies, asked.Until, asked.Rules); err != nil {
		w.discard(req, err)
		return
	}
	req.sent++
	w.rest(req)
	if unlocks {
		w.wake(req.Footprint.All) // the writers will follow it in the log, so they need not wait until it is stable
	}
}

// discard ends a request whose command has come too late, or would not decode from the log.
func (w *writePath) discard(req *Request, err error) {
	if err == replica.ErrTooLate {
		if req.Writes() {
			w.refuse(req)
		} else {
			w.drop(req) // its sender repeats it, with a later limit if it may
		}
		return
	}
	w.out.Errors = append(w.out.Errors, fmt.Errorf("a request from node %d would not decode: %w", req.Message.Origin, err))
	if req.sent == 0 {
		w.reject(req, wire.Reply{})
	} else {
		w.drop(req) // it has been sent on before, so nothing can be said of its outcome
	}
}

// applied answers the requests that an entry has decided, and wakes those that it has unblocked. Every replica does
// this, and not only the leader.
func (w *writePath) applied(e *replica.Entry) {
	w.appliedAt = w.node.Clock.Now()
	command, ok := e.Command.(group.Request)
	if !ok {
		return
	}
	if _, ok := command.(group.CordonRequest); ok {
		w.appliedForCordon(e, command.ID())
		return
	}
	for _, req := range w.about(command.ID()) {
		req.atLeader = max(req.atLeader, group.LockWaitOf(command))
		switch {
		case !w.has(req):
		case req.command() == nil: // an Await
			w.start(req)
		case !w.answerIfDecided(req) && w.replica.Leads(): // the entry met a lock
			w.start(req)
		}
	}
	w.resolveIfDecided(command.ID())
	switch _, plain := command.(*group.Write); {
	case plain:
		w.locks.Touch(e.Footprint.Writes) // it has freed nothing, but may have doomed some prepares
	case w.metLock(command, e.Footprint.All):
		w.locks.Touch(e.Footprint.All) // shares that cannot be granted come in crowds
	default:
		w.wake(e.Footprint.All)
	}
}

// metLock reports whether a command that has just been applied is a prepare that could not share its keys, and so has done nothing.
func (w *writePath) metLock(command group.Request, on keys.Set) bool {
	if prepare, ok := command.(*group.Prepare); !ok || !prepare.Shares {
		return false
	}
	_, decided := w.replica.State().Outcome(command, on)
	return !decided
}

// wake starts again the writers that may now be able to get some keys. Those that wait for a crowd of shares are left until
// the next tick, since going through them all whenever one ends would take quadratic time.
func (w *writePath) wake(set keys.Set) {
	switch {
	case !w.locks.Wanted(set):
	case w.replica.State().PendingShares(set) > manyLocks:
		w.locks.Touch(set)
	default:
		w.restart(w.locks.WakeUncrowded(set))
	}
}

func (w *writePath) restart(woken iter.Seq[*Request]) {
	for req := range woken {
		w.start(req)
	}
}

// absorbRepeat reports whether a request is a router's second sending of one that is still in progress, and if so has
// the first answer it. Forwarding both would double the load on a path that is already slow.
func (w *writePath) absorbRepeat(req *Request) bool {
	if !req.Writes() || req.Message.Hops > 0 || req.sent > 0 {
		return false
	}
	for _, first := range w.about(req.Txn) {
		same := first.Mode == req.Mode && slices.Equal(first.Footprint.All, req.Footprint.All)
		if same && first.From == req.From && first.Message.Hops == 0 && first.Message.ID < req.Message.ID {
			first.Message, first.renewedAt = req.Message, req.Arrived
			return true
		}
	}
	return false
}

func (w *writePath) tick(committed commitsKnown) {
	if changed := w.locks.Changed(); len(changed) > 0 {
		w.restart(w.locks.Wake(changed))
	}
	w.expireResolutions()
	w.expireAtBound()
	if w.replica.Leads() {
		w.recoverLocks(committed)
	}
}

func (w *writePath) busy() bool {
	locked := w.replica.Leads() && len(w.replica.State().Locks()) > 0
	return locked || w.resolutions.Len() > 0 || len(w.atBound) > 0
}

// A leaderView shows the lock table what the write path knows. It implements locktable.Leader.
type leaderView struct{ w *writePath }

func (v leaderView) Locking(f kv.Footprint) (locks []group.PrepareRecord) {
	for e := range v.w.replica.Tail().PreparingAgainst(f) {
		p := e.Command.(*group.Prepare)
		if p.Others == nil && group.Conflict(kv.Footprint{All: p.Txn.Protected(e.Footprint), Writes: e.Footprint.Writes}, f) {
			locks = append(locks, group.PrepareRecord{Request: p.ID(), Keys: e.Footprint.All, Everywhere: p.Everywhere})
		}
	}
	return locks
}

func (v leaderView) Unlocking(id group.RequestID) bool { return v.w.resolving(id) }

func (v leaderView) Last(req *Request) bool { return v.w.othersPrepared(req) != nil }

func (v leaderView) Doomed(req *Request) bool {
	return v.w.replica.State().Doomed(v.w.node.Store, req.command().(*group.Prepare))
}
