package serve

import (
	"maps"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/locktable"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A read does not queue for a lock. A transaction's outcome follows from its prepare records, so the replica asks the
// other groups for theirs. If they all have one, the transaction has committed, and the read takes its writes from the
// lock as if they were versions. If one has none, that group says so once the read's revision is closed there, so the
// transaction can commit only above it. Nothing is logged for this, and the transaction is neither pushed nor aborted.
// The read also goes on as soon as the lock is released, if that comes first.
//
// The question goes from settleLocks, by Output.Inquiries and the host, to the coordinator's Inquire. That sends each
// group a wire.StatusQuery, which showRecord answers. The result comes back to inquired, which advances the read again.

// maxInquiries bounds the inquiries about one lock that are under way. Further reads wait for one of those to end.
const maxInquiries = 16

// A read that is woken goes through all its locks again. So one that waits for more than manyLocks is woken only by the latest.
const manyLocks = 32

// An Inquiry asks for the prepare records of a lock's transaction in its other groups.
type Inquiry struct {
	wire.StatusQuery

	lock    *group.PrepareRecord
	status  *lockStatus
	askedAt clock.Instant
}

// covers reports whether finding no record would let a read ignore the lock. A read of the present must also know that
// the transaction had not been acknowledged before it began, so it needs a linearizable inquiry, made after it arrived.
func (q *Inquiry) covers(req *Request) bool {
	return q.At >= req.at && (!req.checking || q.Latest && q.askedAt >= req.Arrived)
}

// A lockStatus is what is known of the transaction that holds a lock.
type lockStatus struct {
	outcome group.Outcome // Done or Refused, or zero until it is known
	// unprepared is as good as an inquiry that has found some group to have no record.
	unprepared Inquiry
	opaque     bool // asking is of no use, so reads wait until it is released
	underWay   []*Inquiry
	queries    []*Request // of other groups, which wait for one of those; see home.go
}

// settleLocks returns the transactions that hold locks on a read's keys and have committed, and the writes that are parked
// among them. It reports false if some lock that could matter is still in doubt, and the read then waits.
func (r *readPath) settleLocks(req *Request) (commits []kv.Commit, known bool) {
	req.awaitedLock = nil
	locks := r.replica.State().LocksAgainst(req.Footprint)
	if len(locks) == 0 || req.Message.Txn().Waives(kv.PassesLocks) {
		return nil, true
	}
	// A lock above the read's revision cannot commit into its snapshot. But for a read of the present, one up to freshTo
	// may belong to a transaction that has been acknowledged, and the read would then have to be raised to see it.
	matters := req.at
	if req.checking {
		matters = max(matters, req.freshTo)
	}
	slices.SortFunc(locks, locktable.CompareLocks)
	locks = slices.Compact(locks)
	var latest *group.PrepareRecord
	var doubted []*group.PrepareRecord
	for _, lock := range locks {
		if lock.Revision > matters || lock.Request == req.Txn {
			continue
		}
		switch status := r.statusOf(lock); {
		case status.outcome.Status == group.Done:
			commits = append(commits, lock.Commit(status.outcome))
		case status.outcome.Status == 0 && !status.unprepared.covers(req):
			doubted = append(doubted, lock)
			if latest == nil || lock.Revision > latest.Revision {
				latest = lock
			}
		}
	}
	if len(doubted) > manyLocks {
		req.awaitedLock = latest
	}
	// A hot key has thousands of shares. They are resolved about as soon as an inquiry would end, so a read first waits for that.
	patient := len(doubted) > manyLocks && req.retries == 0
	for _, lock := range doubted {
		if !patient || !lock.Shared {
			r.inquire(req, lock, r.statusOf(lock))
		}
	}
	known = len(doubted) == 0
	switch {
	case known:
		commits = append(commits, group.Parked(locks, req.Footprint.All, matters)...)
	case r.locks.Await(&req.Waiter) == locktable.Stuck:
		r.answer(req, wire.Reply{Failure: kv.Locked})
	case req.retries > 0 && req.forwarded == nil:
		r.forwardToLeader(req) // it may be this replica that is behind
	}
	return commits, known
}

func (r *readPath) statusOf(lock *group.PrepareRecord) *lockStatus {
	status := r.statuses[lock]
	if status == nil {
		if r.statuses == nil {
			r.statuses = make(map[*group.PrepareRecord]*lockStatus)
		}
		status = new(lockStatus)
		if !lock.Unlisted() && len(lock.Everywhere.Without(lock.Keys)) == 0 {
			status.outcome = committed(lock, group.Outcome{})
		}
		r.statuses[lock] = status
	}
	if status.outcome.Status == 0 {
		status.outcome = r.carriedOutcome(lock.Request)
	}
	return status
}

// Committed returns the outcome of a lock's transaction, if reads have found that it committed. That is in no log, and a
// recovery must hear of it, since the records that showed it may be lost.
func (h *Handler) Committed(lock *group.PrepareRecord) (outcome group.Outcome, known bool) {
	status := h.reads.statuses[lock]
	if status == nil || status.outcome.Status != group.Done {
		return group.Outcome{}, false
	}
	return status.outcome, true
}

func committed(lock *group.PrepareRecord, others group.Outcome) group.Outcome {
	outcome := lock.With(others)
	outcome.Status = group.Done
	return outcome
}

// inquire asks about a lock for a read, unless an inquiry that is under way will do.
func (r *readPath) inquire(req *Request, lock *group.PrepareRecord, status *lockStatus) {
	will := func(q *Inquiry) bool { return q.covers(req) }
	if status.opaque || len(status.underWay) >= maxInquiries || slices.ContainsFunc(status.underWay, will) {
		return
	}
	q := &Inquiry{lock: lock, status: status, askedAt: r.node.Clock.Now(), StatusQuery: wire.StatusQuery{
		Request: lock.Request, Keys: lock.Everywhere.Without(lock.Keys), At: max(req.at, r.node.Clock.Reading()), Latest: req.checking,
	}}
	if lock.Unlisted() {
		q.Keys, q.Whole = lock.Home.Keys(), true
	}
	status.underWay, r.out.Inquiries = append(status.underWay, q), append(r.out.Inquiries, q)
}

// inquired takes in what an inquiry has found, and carries on with the reads that have waited for it.
func (r *readPath) inquired(q *Inquiry, found group.Finding) {
	defer r.wakeQueries(q.status)
	status := r.statuses[q.lock]
	if status == nil || q.lock.Status != group.Prepared {
		return
	}
	status.underWay = slices.DeleteFunc(status.underWay, func(other *Inquiry) bool { return other == q })
	switch known := &status.unprepared; {
	case found.Opaque || found.Status == group.InDoubt:
		status.opaque = true
	case found.Status == group.Prepared || found.Status == group.Done:
		status.outcome = committed(q.lock, found.Outcome)
	case found.Status != 0:
		status.outcome = group.Outcome{Status: group.Refused}
	case found.Revision != 0:
		if known.At = max(known.At, found.Revision); q.Latest {
			known.Latest, known.askedAt = true, max(known.askedAt, q.askedAt)
		}
	}
	r.wakeReaders(q.lock.Keys)
}

// released carries on with the reads that wait for a transaction which has been resolved. After a merge it may have
// held more keys than the entry names.
func (r *readPath) released(id group.RequestID) {
	if r.locks.Len() == 0 {
		return
	}
	for set := range r.replica.State().Prepared(id) {
		for _, w := range r.locks.Readers(set) {
			if lock := w.Owner.awaitedLock; lock == nil || lock.Status != group.Prepared || lock.Request == id {
				r.advance(w.Owner)
			}
		}
	}
}

// wakeReaders carries on with the reads that wait for locks on some keys.
func (r *readPath) wakeReaders(set keys.Set) {
	for _, w := range r.locks.Readers(set) {
		if lock := w.Owner.awaitedLock; lock == nil || lock.Status != group.Prepared || lock.Keys.Overlaps(set) {
			r.advance(w.Owner)
		}
	}
}

// forgetReleased drops the statuses of the locks that have been released.
func (r *readPath) forgetReleased() {
	maps.DeleteFunc(r.statuses, func(lock *group.PrepareRecord, _ *lockStatus) bool { return lock.Status != group.Prepared })
}
