package serve

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// A transaction that waits in one group passes its wait on to whoever wants its locks in the others, and so along a chain of any
// length. So it may wait for long only in the order of its keys. If it holds up somebody at a higher key, it yields: its prepare
// is refused, and it is tried again. Long waits then lead only to higher groups, and a chain is no longer than those are many.
//
// Only a first attempt yields, so nobody starves, and only while it has the time for another.

// yieldAfter is such a long wait. Shorter ones end as soon as another attempt would; see journal/bug-lock-backlog.md.
const yieldAfter = 750 * time.Millisecond

// yields reports whether a prepare that is queued should be refused. If it may yet be, it is started again by then.
func (w *writePath) yields(req *Request, prepare *group.Prepare) bool {
	clock := w.node.Clock
	holdsHigher := w.othersPrepared(req) != nil && !hasHighestKey(req, prepare)
	if !holdsHigher || !w.awaited(req) || prepare.Attempt > 0 || clock.Age(req.Age.Born) > group.Overdue/2 {
		return false
	}
	if at := req.Arrived.Add(yieldAfter); clock.Now() < at {
		req.retryBy(at)
		return false
	}
	// Behind a queue that moves, it would only lose its locks to those who are further back.
	return slices.ContainsFunc(w.replica.State().LocksAgainst(req.Footprint), func(lock *group.PrepareRecord) bool {
		return clock.Age(lock.Revision) > yieldAfter && !w.resolving(lock.Request)
	})
}

// awaited reports whether another group's leader has asked for a prepare's record, as it does when keys are wanted.
func (w *writePath) awaited(req *Request) bool {
	return slices.ContainsFunc(w.about(req.Txn), func(other *Request) bool { return other.command() == nil })
}

// hasHighestKey needs a prepare that lists its transaction's keys.
func hasHighestKey(req *Request, prepare *group.Prepare) bool {
	return req.Footprint.All.Bounds().End == prepare.Everywhere.Bounds().End
}

// resumeAwaited starts a transaction's prepare again if it waits, since it may now have to yield, or to stop being deferred.
func (w *writePath) resumeAwaited(id group.RequestID) {
	for _, req := range w.about(id) {
		if w.has(req) && (req.deferred || req.Queued()) {
			w.start(req)
		}
	}
}
