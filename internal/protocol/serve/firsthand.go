package serve

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// To any other replica, a write may or may not have taken effect for as long as it is in flight, and on
// busy keys one always is. A leader that makes no direct entries knows the very instant. So a read
// that cannot find its keys still asks the leaders, and they give up direct entries while it does.

// indirectFor outlasts the gap between two rounds of a read.
const indirectFor = 250 * time.Millisecond

func isFirsthand(body wire.Body) bool {
	switch b := body.(type) {
	case *wire.Read:
		return b.Firsthand
	case *wire.Confirm:
		return b.Firsthand
	case *wire.StatusQuery:
		return b.Firsthand
	}
	return false
}

// firsthand is what a leader keeps for those reads.
type firsthand struct {
	// The keys that have been read since freshAt, and for a while before. Their writes are not direct.
	fresh, older keys.Set
	freshAt      clock.Instant
	readAt       clock.Instant

	provedAt clock.Instant
}

func (f *firsthand) note(set keys.Set, now clock.Instant) {
	if now.Sub(f.readAt) > indirectFor {
		f.fresh = nil
	}
	f.readAt = now
	if now.Sub(f.freshAt) > indirectFor {
		f.older, f.fresh, f.freshAt = f.fresh, nil, now
	}
	if len(set.Without(f.fresh)) > 0 {
		f.fresh = keys.NewSet(slices.Concat(f.fresh, set)...)
	}
	const maxFresh = 64
	if len(f.fresh) > maxFresh {
		f.fresh = keys.Set{f.fresh.Bounds()}
	}
}

func (h *Handler) isReadFirsthand() bool {
	return h.firsthand.readAt != 0 && h.node.Clock.Since(h.firsthand.readAt) < indirectFor
}

// hides reports whether a request's entry must not be direct, because that would reveal a write of keys
// that are read firsthand: its own, or an earlier one's.
func (h *Handler) hides(req *Request) bool {
	reveals := func(set keys.Set) bool { return set.Overlaps(req.Footprint.All) || h.replica.Writing(set) }
	return h.isReadFirsthand() && (reveals(h.firsthand.fresh) || reveals(h.firsthand.older))
}

// listener returns the replica that may learn of a request's entry before the leader does, or zero.
func (h *Handler) listener(req *Request) plan.NodeID {
	if h.hides(req) {
		return 0
	}
	return req.From
}

// readFirsthand reads at the leader. One with no lease answers at once all the same, since most
// answers only start another round. The reader has the few that it relies on vouched for.
func (h *Handler) readFirsthand(req *Request) {
	r := h.replica
	if !r.FirstToKnow() || !(r.Leads() || r.Reads()) {
		if leader := r.Leader(); req.retries == 0 && h.mayForward(req, leader) {
			h.forward(req, leader)
		} else {
			h.readLatest(req) // the keys can often be read while there is no leader
		}
		return
	}
	h.firsthand.note(req.Footprint.All, h.node.Clock.Now())
	if !r.Reads() {
		req.unproven = &wire.Proof{Group: r.State().ID, Start: r.State().Span.Start, Entry: r.Promise()}
		h.prove()
		h.env.Schedule()
	}
	if barrier := r.Barrier(req.Footprint.All); barrier != nil {
		h.await(req, barrier.Position, func() { h.evaluateLatest(req) })
	} else {
		h.evaluateLatest(req)
	}
}

// coming lists the locks that are in flight, so that a reader can ask about them before they land.
func (h *Handler) coming(set keys.Set) (locks []wire.Lock) {
	for e := range h.replica.Preparing(set) {
		if prepare := e.Command.(*group.Prepare); prepare.Others == nil && e.Footprint.Writes.Overlaps(set) {
			locks = append(locks, wire.Lock{Request: prepare.ID(), Everywhere: prepare.Everywhere})
		}
	}
	slices.SortFunc(locks, func(a, b wire.Lock) int { return a.Request.Compare(b.Request) })
	return locks[:min(len(locks), h.node.Knobs.MaxListedLocks)]
}

// prove makes the entry that has been given as a proof, if no other has become it. Many reads share one.
func (h *Handler) prove() {
	f, r := &h.firsthand, h.replica
	if r.Leads() && r.Owes() && h.node.Clock.Since(f.provedAt) >= replica.Soon/2 {
		f.provedAt = h.node.Clock.Now()
		r.Propose(&group.Advance{}, kv.Footprint{})
		h.env.Schedule()
	}
}

// vouch answers whether a proof is stable. Any replica can tell. It waits out a failover, after which the
// new leader has usually kept the entry.
func (h *Handler) vouch(req *Request, proof wire.Proof) {
	r := h.replica
	if r.State().ID != proof.Group || req.retries > 1 {
		h.finish(req, status(group.Refused)) // reading again is quicker than finding out
		return
	}
	entry := proof.Entry
	h.await(req, entry, func() {
		applied := r.State().Applied
		if applied.Term == entry.Term || (applied.Index > entry.Index && r.Log().At(entry.Index) == entry) {
			h.finish(req, status(group.Done))
		} else {
			h.finish(req, status(group.Refused))
		}
	})
}
