package serve

import (
	"maps"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A lock usually lasts until its coordinator has heard every prepare record and sent back the outcome. But the
// prepare records alone decide, so a leader whose keys are wanted asks the other groups for theirs itself. It
// then unlocks as soon as they are in, and if its own is the last, takes no lock at all.

// A earlyResolution is what a leader has heard of the other groups' prepare records on a transaction.
type earlyResolution struct {
	own    keys.Set
	others group.Outcome // zero until they are all in, or one shows the transaction's fate
	since  clock.Instant
}

// resolveEarly starts to collect the prepare records on a transaction's other keys, unless that has been done.
func (h *Handler) resolveEarly(id group.RequestID, own, everywhere keys.Set) {
	if h.earlyResolutions[id] != nil || len(h.earlyResolutions) >= h.node.Knobs.MaxEarlyResolutions {
		return
	}
	others := everywhere.Without(own)
	if len(others) == 0 {
		return
	}
	if h.earlyResolutions == nil {
		h.earlyResolutions = make(map[group.RequestID]*earlyResolution)
	}
	p := &earlyResolution{own: own, since: h.node.Clock.Now()}
	h.earlyResolutions[id] = p
	h.env.Await(id, others, func(outcome group.Outcome) {
		if h.earlyResolutions[id] == p {
			p.others = outcome
			h.settle(id)
			h.wakeSoon(own) // its prepare need not queue any more
		}
	})
}

// settle unlocks a transaction's keys if its outcome is known here.
func (h *Handler) settle(id group.RequestID) {
	r, p := h.replica, h.earlyResolutions[id]
	if p == nil || p.others.Status == 0 {
		return
	}
	if mayPropose := r.Leads() && !r.Stopped() && r.State().Holds(p.own); !mayPropose || h.resolving(id) {
		return
	}
	resolve := &group.Resolve{Request: id, Keys: p.own}
	own, known := r.State().QueryStatus(id, p.own)
	switch {
	case !known || (own.Status != 0 && own.Status != group.Prepared):
		return
	case p.others.Status == group.Refused || p.others.Status == group.Refuted:
	case own.Status == 0:
		return
	default:
		outcome := own.With(p.others)
		resolve.Revision, resolve.Verdicts = outcome.Revision, outcome.Verdicts
	}
	r.Propose(resolve, kv.Footprint{All: p.own})
	h.env.Schedule()
	h.wake(p.own)
}

// lastPrepare returns a prepare that carries the other prepare records if they are all in, and otherwise the one given.
func (h *Handler) lastPrepare(prepare *group.Prepare, own keys.Set) *group.Prepare {
	p := h.earlyResolutions[prepare.ID()]
	if p == nil || p.others.Status != group.Prepared || !slices.Equal(p.own, own) {
		return prepare
	}
	last := *prepare
	last.Others = &p.others
	return &last
}

func (h *Handler) forgetEarlyResolutions() {
	maps.DeleteFunc(h.earlyResolutions, func(_ group.RequestID, p *earlyResolution) bool {
		return h.node.Clock.Since(p.since) > h.node.Knobs.RequestLifetime
	})
}

// awaitRecord keeps another leader's request until there is a prepare record to tell of.
func (h *Handler) awaitRecord(req *Request, body *wire.Await) {
	switch record, known := h.replica.State().QueryStatus(body.Request, body.Keys); {
	case !known:
		h.finish(req, wire.Reply{Failure: kv.Compacted})
	case record.Status != 0:
		h.finish(req, wire.Reply{Outcome: record})
	case h.replica.Leads():
		h.writes.enter(req)
		h.refuseIfLost(req, body)
	default:
		h.forwardToLeader(req)
	}
}

// refuseIfLost prepare records against a transaction whose locks are wanted elsewhere, if its prepare does not come.
// A coordinator that is alive would send it again, but only after a wait that all those others would share.
func (h *Handler) refuseIfLost(req *Request, body *wire.Await) {
	now, lostAfter := h.node.Clock.Now(), h.node.Knobs.LostAfter
	for range h.replica.InFlight(body.Request) {
		return
	}
	inHand := slices.ContainsFunc(h.writes.byID[body.Request], func(other *Request) bool { return requestOf(other) != nil })
	switch {
	case inHand || h.replica.Stopped():
		req.missedAt = 0
	case req.missedAt == 0 || now.Sub(req.missedAt) > 2*lostAfter: // it has not been watched meanwhile
		req.missedAt, req.retryAt = now, now.Add(lostAfter)
	case now.Sub(req.missedAt) < lostAfter:
		req.retryAt = req.missedAt.Add(lostAfter)
	default:
		h.replica.Propose(&group.Refuse{Request: body.Request, Keys: body.Keys}, req.Footprint)
		h.env.Schedule()
	}
}
