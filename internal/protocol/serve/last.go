package serve

import (
	"maps"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/locktable"
)

// Near its bound a key's shares decide each other's verdicts, so each that is pending holds up all the rest for a round trip.
// But the last prepare of a transaction commits it, and is never pending (see group.Prepare.Others). So a leader defers the
// prepares for such a key until their other groups have prepared. They are then judged one by one, as fast as they are logged.
//
// A deferred prepare has no lock and no place in a queue here, and none of this bears on safety. Two groups could wait for each
// other, but each has then sent the other a wire.Await. So a prepare that is awaited is deferred only if it has its transaction's
// highest key.

// maxAtBound bounds the keys whose prepares a leader defers.
const maxAtBound = 4096

// A boundKey is one that has kept a share waiting. It stays so while its writes are both granted and refused.
type boundKey struct{ granted, refused clock.Instant }

// noteWait looks for keys on which a share waits for others of its kind. A key that holds no number is one too, since each add to
// it has the lock alone.
func (w *writePath) noteWait(req *Request, d locktable.Decision) {
	if d.Undecidable != "" {
		w.noteAtBound(d.Undecidable)
	}
	if len(d.Holders) == 0 || len(req.Shares) == 0 {
		return
	}
	joinable := w.replica.State().Joinable(req.Shares)
	for i := range req.Shares {
		share := &req.Shares[i]
		alike := func(lock group.PrepareRecord) bool { return lock.Shares().Has(share) }
		if !joinable.Contains(share.Key.Start) && slices.ContainsFunc(d.Holders, alike) {
			w.noteAtBound(share.Key.Start)
		}
	}
}

func (w *writePath) noteAtBound(key string) {
	if w.atBound == nil {
		w.atBound = make(map[string]*boundKey)
	}
	if now := w.node.Clock.Now(); len(w.atBound) < maxAtBound {
		w.atBound[key] = &boundKey{now, now}
	}
}

// noteVerdicts takes in the outcome of a write or a prepare.
func (w *writePath) noteVerdicts(req *Request, outcome group.Outcome) {
	if len(w.atBound) == 0 || outcome.Status == group.Refused {
		return
	}
	refused := outcome.Status == group.Refuted || outcome.Verdicts.Refutes(group.TxnOf(req.command()))
	for i := range req.Shares {
		switch k := w.atBound[req.Shares[i].Key.Start]; {
		case k == nil:
		case refused:
			k.refused = w.node.Clock.Now()
		default:
			k.granted = w.node.Clock.Now()
		}
	}
}

func (w *writePath) expireAtBound() {
	maps.DeleteFunc(w.atBound, func(_ string, k *boundKey) bool {
		return w.node.Clock.Since(min(k.granted, k.refused)) > group.Overdue
	})
}

// admitLast reports whether a request may ask for its locks now. If not, it is started again by resumeDeferred. It waits for as
// long as its sender does: if another of its groups is slow or down, a lock would make everybody wait for that.
func (w *writePath) admitLast(req *Request) bool {
	deferred := req.deferred
	req.deferred = w.mayDefer(req) && w.asksOthers(req)
	if req.deferred && !deferred && req.Waited > 0 {
		w.locks.Touch(req.Footprint.All) // others may have been waiting behind it
	}
	return !req.deferred
}

// asksOthers reports whether a query for the records of a prepare's other keys is under way. It repeats one that has timed out.
func (w *writePath) asksOthers(req *Request) bool {
	r := w.resolutions.Get(req.Txn)
	if r != nil && r.ended && r.others.Status == 0 && w.node.Clock.Since(r.since) >= w.node.Knobs.Timeout/2 {
		w.resolutions.Delete(req.Txn)
	}
	r = w.resolveEarly(req.Txn, req.Footprint.All, req.command().(*group.Prepare).Everywhere)
	return r != nil && !r.ended && slices.Equal(r.own, req.Footprint.All) // after a merge it may be another part's
}

func (w *writePath) mayDefer(req *Request) bool {
	prepare, ok := req.command().(*group.Prepare)
	if !ok || len(w.atBound) == 0 || prepare.Home != nil {
		return false
	}
	if !slices.ContainsFunc(req.Footprint.Writes, func(key keys.Span) bool { return w.atBound[key.Start] != nil }) {
		return false
	}
	return !w.awaited(req) || hasHighestKey(req, prepare)
}

// resumeDeferred starts a transaction's prepare again, if that has been deferred.
func (w *writePath) resumeDeferred(id group.RequestID) {
	for _, req := range w.about(id) {
		if w.has(req) && req.deferred {
			w.start(req)
		}
	}
}
