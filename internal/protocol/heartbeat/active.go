package heartbeat

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
)

// This file decides whether the node takes part in its groups. A node that has been away first gives its peers the
// chance to object, and until then they see it as Down.
//
//	after a      a peer may object that     so the node waits until                   and meanwhile
//	boot         its disk is an old copy    the rollback check passes, and one sync   is neither Begun nor Active
//	long pause   it has been removed        every peer has answered, or for 1.5 s     is Begun, but not Active
//
// The second wait is for a recovery that has given up a majority of the system group, which was only paused. When those
// wake they can grant each other leases, so any survivor that they reach must be able to stop them first.
//
// A node that is Active takes part in the system group. For the others it also needs a liveness.MemberLease.

// longPause is shorter than any disaster recovery.
const longPause = 5 * time.Second

// Begun reports whether the node has passed its rollback check and set its cluster time, and synced its log since.
func (h *Heartbeater) Begun() bool { return h.session != 0 }

// Active reports whether the node takes part in its groups.
func (h *Heartbeater) Active() bool { return h.Begun() && h.wokeAt == 0 }

// Session returns the first lease session of this boot, which no earlier boot has had. It is zero until Begun.
func (h *Heartbeater) Session() plan.Session { return h.session }

// Advance must be called at the start of each iteration, before anything reads the cluster time.
func (h *Heartbeater) Advance() {
	h.Time.Advance(h.Peers.Membership())
	h.Pledges.Advance()
	now := h.config.Clock.Now()
	gap := now.Sub(h.iterationAt)
	h.iterationAt = now
	h.Peers.Advance(gap)
	if gap > longPause {
		h.wokeAt = now
	}
	if h.wokeAt != 0 && (now.Sub(h.wokeAt) > liveness.RollbackCheckTime || h.Peers.AllAnswered(h.wokeAt)) {
		h.wokeAt = 0
	}
}

// reviewDoubt lets the node be sure of the ceilings that it has granted, once every peer has answered twice over.
func (h *Heartbeater) reviewDoubt() {
	switch {
	case !h.Leases.Doubtful() || !h.Peers.Rollback.Passed():
	case len(h.Peers.Unconfirmed()) > 0:
		h.confirmedAt = 0
	case h.confirmedAt == 0:
		h.confirmedAt, h.consulted = h.config.Clock.Now(), h.Peers.Consulted(0)
	case h.Peers.AllAnswered(h.confirmedAt):
		again := h.Peers.Consulted(h.confirmedAt)
		h.Leases.Reassure(slices.DeleteFunc(h.consulted, func(id plan.NodeID) bool { return !again.Has(id) }))
	}
}

// Synced must follow each sync of the log. It reports whether a lease session has started with this one.
func (h *Heartbeater) Synced() bool {
	count := h.config.Log.SyncCount()
	invariant.Check(count >= max(h.Peers.Boot().Start, uint64(h.session)), "the sync counter never falls")
	if h.Begun() || count == h.Peers.Boot().Start {
		return h.Leases.Renew(count)
	}
	invariant.Check(h.Peers.Rollback.Passed(), "the sync counter stands still until the rollback check has passed")
	if h.Time.Starting() {
		return false // each heartbeat brings another sync
	}
	h.session = plan.Session(count)
	if len(h.Peers.Membership().Members) > 1 { // a guess at what an old disk does not show, should its peers not know
		h.Leases.Inherit(h.wantedCeiling(h.farthest + liveness.Interval))
	}
	h.Leases.Begin(count)
	h.BeatSoon()
	return true
}
