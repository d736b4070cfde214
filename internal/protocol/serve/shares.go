package serve

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/locktable"
)

// This file decides, at a leader, which writes and prepares share their locks (see group/shares.go).
//
// A share makes its client wait for a closing, and costs every replica some work. So overwrites share only when they are
// contended: one that finds its keys free takes them alone, and one that does not offers to share from then on. Adds are
// meant for hot keys, and always offer.
//
// That does not shorten a chain in which each transaction holds one key alone while it waits for another, and so passes its
// wait on. So once any writer has waited for long, every prepare in the group offers to share, for a while.
//
// The leader judges a share by the applied state, and not by the entries that are still in its log. So near a bound it
// proposes some that turn out to wait. Those do nothing, and are then queued.

// lock asks the lock table for a request's keys.
func (w *writePath) lock(req *Request) locktable.Decision {
	now := w.node.Clock.Now()
	if req.Waited > pressedAfter {
		w.sharingUntil = now.Add(group.Overdue)
	}
	chained := req.Mode == locktable.Prepare && now < w.sharingUntil
	if chained || w.replica.State().PendingShares(req.Footprint.Writes) > 0 || group.TxnOf(req.command()).Adds() {
		w.offerShares(req)
	}
	decision := w.locks.Acquire(&req.Waiter)
	if decision.Result == locktable.Wait && w.offerShares(req) {
		w.locks.Remove(&req.Waiter)
		decision = w.locks.Acquire(&req.Waiter)
	}
	w.noteWait(req, decision)
	return decision
}

// offerShares works out a request's shares, if that has not been done, and reports whether it has gained any. A replica
// that keeps damage offers none, since a share reads its key's row, and that could stop every replica.
func (w *writePath) offerShares(req *Request) bool {
	if req.offered || w.keepsDamage || !w.node.Peers.Membership().Active(version.RowChecksums) {
		return false
	}
	req.offered, req.Shares = true, group.TxnOf(req.command()).Shares()
	return len(req.Shares) > 0
}

// sharing returns a copy of a write or a prepare that says Shares.
func sharing(command group.Request) group.Request {
	if write, ok := command.(*group.Write); ok {
		marked := *write
		marked.Shares = true
		return &marked
	}
	marked := *command.(*group.Prepare)
	marked.Shares = true
	return &marked
}

func (v leaderView) Sharing(key keys.Span) bool {
	for e := range v.w.replica.Tail().PreparingAgainst(kv.Footprint{All: keys.Set{key}}) {
		return e.Command.(*group.Prepare).Shares
	}
	return false
}
