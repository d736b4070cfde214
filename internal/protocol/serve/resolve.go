package serve

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file has the ways in which a leader gets rid of a lock without waiting for the transaction's coordinator.
//
// Early resolution: a lock usually lasts until the coordinator has heard from every group and has sent back the
// outcome. But the prepare records alone decide it, so a leader whose keys are wanted asks the other groups for theirs.
// It unlocks as soon as they are all in, and if its own prepare is the last, takes no lock at all. That needs the list of
// the transaction's keys, so if only its home has one (see group.Home), only the home does it.
//
// Recovery: a transaction that is wounded or seems abandoned is handed to this node's coordinator, which forces every
// group to decide and then resolves it.

// A Resolution is a leader's query for the prepare records of a transaction's other keys.
type Resolution struct {
	Txn  group.RequestID
	Keys keys.Set // that other groups hold

	own    keys.Set
	others group.Outcome // zero until they are all in, or one of them shows the transaction's outcome
	ended  bool          // the query has, with an answer or without
	since  clock.Instant
}

// resolveEarly returns a transaction's resolution, and starts one if need be. It returns nil if it cannot.
func (w *writePath) resolveEarly(id group.RequestID, own, everywhere keys.Set) *Resolution {
	if r := w.resolutions.Get(id); r != nil || w.resolutions.Len() >= w.node.Knobs.MaxEarlyResolutions {
		return r
	}
	others := everywhere.Without(own)
	if len(others) == 0 {
		return nil
	}
	r := &Resolution{Txn: id, Keys: others, own: own, since: w.node.Clock.Now()}
	w.resolutions.Set(id, r)
	w.out.Resolutions = append(w.out.Resolutions, r)
	return r
}

// learnOthers takes in what a resolution has found.
func (w *writePath) learnOthers(r *Resolution, others group.Outcome) {
	if w.resolutions.Get(r.Txn) == r {
		r.others, r.ended = others, true
		w.resolveIfDecided(r.Txn)
		w.resumeDeferred(r.Txn)
		w.locks.Touch(r.own) // its prepare need not queue any more
	}
}

// resolveIfDecided unlocks a transaction's keys, if a resolution has shown its outcome.
func (w *writePath) resolveIfDecided(id group.RequestID) {
	r, state := w.resolutions.Get(id), w.replica.State()
	if r == nil || r.others.Status == 0 {
		return
	}
	mayPropose := w.replica.Leads() && !w.replica.Steering().Stopped() && state.Holds(r.own)
	if !mayPropose || w.resolving(id) {
		return
	}
	resolve := &group.Resolve{Request: id, Keys: r.own}
	switch own, known := state.QueryStatus(id, r.own); {
	case !known || own.Status != 0 && own.Status != group.Prepared: // it has been resolved
		return
	case r.others.Status == group.Refused || r.others.Status == group.Refuted: // abort
	case r.others.Status == group.InDoubt:
		resolve = r.others.Resolve(id, r.own)
	case own.Status == 0: // it has yet to prepare here
		return
	default:
		outcome := own.With(r.others)
		resolve.Revision, resolve.Verdicts, resolve.Shared = outcome.Revision, outcome.Verdicts, outcome.Shared
	}
	w.unlock(resolve)
}

func (w *writePath) unlock(resolve *group.Resolve) {
	w.replica.Leadership().Propose(resolve)
	w.wake(resolve.Keys)
}

// resolving reports whether an unapplied entry resolves a transaction.
func (w *writePath) resolving(id group.RequestID) bool {
	for e := range w.replica.Tail().InFlight(id) {
		if _, ok := e.Command.(*group.Resolve); ok {
			return true
		}
	}
	return w.carries(id)
}

// othersPrepared returns the combined records of a prepare's other groups if they have all prepared, or else nil.
func (w *writePath) othersPrepared(req *Request) *group.Outcome {
	if r := w.resolutions.Get(req.Txn); r != nil && r.others.Status == group.Prepared && slices.Equal(r.own, req.Footprint.All) {
		return &r.others
	}
	return nil
}

// withOthers returns a prepare that also commits its transaction if it is the last, and otherwise the one given.
func (w *writePath) withOthers(prepare *group.Prepare, req *Request) *group.Prepare {
	others := w.othersPrepared(req)
	if others == nil {
		return prepare
	}
	last := *prepare
	last.Others = others
	last.CommitsElse = last.CommitsElse || len(req.Shares) > 0 && w.node.Peers.Membership().Active(version.Release4)
	return &last
}

// expireResolutions forgets those that have done their work, so that they leave room for others.
func (w *writePath) expireResolutions() {
	w.resolutions.DeleteFunc(func(r *Resolution) bool {
		return r.ended && !w.underWay(r) || w.node.Clock.Since(r.since) > w.node.Knobs.RequestLifetime
	})
}

// underWay reports whether a resolution's transaction has a request, an unapplied entry or a lock here.
func (w *writePath) underWay(r *Resolution) bool {
	if len(w.about(r.Txn)) > 0 {
		return true
	}
	for range w.replica.Tail().InFlight(r.Txn) {
		return true
	}
	return w.replica.State().LockedBy(r.Txn, r.own)
}

// awaitRecord serves a wire.Await, which is the other end of a resolution. It keeps another leader's query
// until there is a record to tell of.
func (w *writePath) awaitRecord(req *Request) {
	switch record, known := w.replica.State().QueryStatus(req.Txn, req.Footprint.All); {
	case !known:
		w.answer(req, wire.Reply{Failure: kv.Compacted})
	case record.Status != 0:
		w.answer(req, wire.Reply{Outcome: record})
	case w.replica.Leads():
		w.index(req)
		w.refuseIfLost(req)
		w.resumeAwaited(req.Txn)
	default:
		w.forwardToLeader(req)
	}
}

// refuseIfLost refuses a transaction whose locks are wanted elsewhere, if its prepare does not come. A live
// coordinator would send it again, but only after a timeout that all who want those locks would have to sit out.
func (w *writePath) refuseIfLost(await *Request) {
	now, lostAfter := w.node.Clock.Now(), w.node.Knobs.LostAfter
	for range w.replica.Tail().InFlight(await.Txn) {
		return
	}
	arrived := slices.ContainsFunc(w.about(await.Txn), func(other *Request) bool { return other.command() != nil })
	switch {
	case arrived || w.replica.Steering().Stopped():
		await.missedAt = 0
	case await.missedAt == 0 || now.Sub(await.missedAt) > 2*lostAfter: // it may have come and gone since then
		await.missedAt, await.retryAt = now, now.Add(lostAfter)
	case now.Sub(await.missedAt) < lostAfter:
		await.retryAt = await.missedAt.Add(lostAfter)
	default:
		w.replica.Leadership().Propose(&group.Refuse{Request: await.Txn, Keys: await.Footprint.All})
	}
}

// commitsKnown is Handler.Committed.
type commitsKnown func(*group.PrepareRecord) (group.Outcome, bool)

// recoverLocks has the transactions finished that are wounded or abandoned.
func (w *writePath) recoverLocks(committed commitsKnown) {
	state := w.replica.State()
	for _, lock := range state.Locks() {
		// Nearly all locks are young and in nobody's way, and a busy leader has thousands.
		old, wanted := w.node.Clock.Age(lock.Revision) >= w.node.Knobs.AbandonedAfter, w.locks.Wanted(lock.Keys)
		if !old && !wanted || w.resolving(lock.Request) {
			continue
		}
		// After a merge the group can hold one part of a transaction locked, and know its outcome from another.
		if decided := !state.LockedBy(lock.Request, lock.Keys); decided || w.locks.Wounds(lock) {
			w.recover(lock, committed)
			continue
		}
		if old && wanted {
			w.resolveEarly(lock.Request, lock.Keys, lock.Everywhere) // a writer has seen to that already, but not a read
		}
		if old && w.abandoned(lock) {
			w.recover(lock, committed)
		}
	}
}

// recover has a lock's transaction finished. If reads have found that it committed, its other groups may be down, and
// unable to say so again.
func (w *writePath) recover(lock *group.PrepareRecord, committed commitsKnown) {
	switch outcome, known := committed(lock); {
	case !known:
		w.out.Recover = append(w.out.Recover, lock)
	case !lock.Unlisted():
		w.out.Recover = append(w.out.Recover, &group.PrepareRecord{Request: lock.Request, Outcome: outcome, Everywhere: lock.Everywhere})
	case !w.replica.Steering().Stopped():
		w.unlock(outcome.Resolve(lock.Request, lock.Keys))
	}
}

// abandoned guesses whether the coordinator of an old lock has given up or died. Any node may coordinate, and
// watching them all would grow with the cluster, so the node starts to watch this one only now.
func (w *writePath) abandoned(lock *group.PrepareRecord) bool {
	n, coordinator := w.node, lock.Request.Node
	allowed := n.Knobs.AbandonedAfter
	if n.Peers.MayInquire(coordinator) {
		w.out.Watch = append(w.out.Watch, coordinator)
	} else {
		allowed *= 2
	}
	if n.Peers.Health(coordinator).Alive() && !n.Peers.Rebooted(coordinator, n.Clock.Age(lock.Age.Born)) {
		allowed = n.Knobs.NeglectedAfter
	}
	// A wrong guess costs the transaction an attempt, so it gets more time with each.
	allowed += time.Duration(min(lock.Attempt/2, 8)) * n.Knobs.AbandonedAfter
	return n.Clock.Age(lock.Revision) > allowed
}
