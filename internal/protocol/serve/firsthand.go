package serve

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// To any other replica, a write may or may not have taken effect for as long as it is in flight, and on
// busy keys one always is. A leader that makes no direct entries knows the very instant. So a read
// that cannot find its keys still asks the leaders, and they give up direct entries while it does.

// indirectFor outlasts the gap between two rounds of a read.
const indirectFor = 250 * time.Millisecond

func (req *Request) firsthand() bool {
	switch b := req.Message.Body.(type) {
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
	*table
	recent recent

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

func (f *firsthand) active() bool {
	return f.readAt != 0 && f.node.Clock.Since(f.readAt) < indirectFor
}

func (f *firsthand) applied(e *replica.Entry) {
	if f.active() {
		f.recent.note(f.replica.State(), e)
		f.recent.trim(f.node.Knobs.MaxRecent)
	} else {
		f.recent.forget(f.replica.State())
	}
}

// hides reports whether a request's entry must not be direct, because that would reveal a write of keys
// that are read firsthand: its own, or an earlier one's.
func (f *firsthand) hides(req *Request) bool {
	reveals := func(set keys.Set) bool { return set.Overlaps(req.Footprint.All) || f.replica.Tail().Writing(set) }
	return f.active() && (reveals(f.fresh) || reveals(f.older))
}

// readFirsthand reads at the leader. One with no lease answers at once all the same, since most
// answers only start another round. The reader has the few that it relies on vouched for.
func (r *readPath) readFirsthand(req *Request) {
	rep := r.replica
	if !rep.FirstToKnow() || !(rep.Leads() || rep.Reads()) {
		if leader := rep.Leader(); req.retries == 0 && r.mayForward(req, leader) {
			r.forward(req, leader)
		} else {
			r.readLatest(req) // the keys can often be read while there is no leader
		}
		return
	}
	r.firsthand.note(req.Footprint.All, r.node.Clock.Now())
	if !rep.Reads() {
		req.unproven = &wire.Proof{Group: rep.State().ID, Start: rep.State().Span.Start, Entry: rep.Leadership().Promise()}
		r.firsthand.prove()
	}
	if barrier := rep.Barrier(req.Footprint.All); barrier != nil {
		r.await(req, barrier.Position, func() { r.readCurrent(req) })
	} else {
		r.readCurrent(req)
	}
}

// redirectFirsthand starts a firsthand read again after a change of leader, if it is not on its way to the new one.
func (r *readPath) redirectFirsthand(req *Request) {
	// Were every replica on a read's way to send it again, each change would multiply it.
	astray := req.Message.Hops == 0 && req.nextHop != r.replica.Leader()
	noBetter := r.replica.Leader() == 0 && req.asking()
	if req.firsthand() && (req.forwarded == nil || astray) && !noBetter {
		r.reroute(req)
	}
}

// takeBackFirsthand follows a term's first entry, after which a leader can answer sooner than any other way.
func (r *readPath) takeBackFirsthand() {
	for req := range r.all() {
		if req.firsthand() && r.replica.FirstToKnow() {
			r.reroute(req)
		}
	}
}

// coming lists the locks that are in flight, so that a reader can ask about them before they land.
func (f *firsthand) coming(set keys.Set) (locks []wire.Lock) {
	for e := range f.replica.Tail().Preparing(set) {
		if prepare := e.Command.(*group.Prepare); prepare.Others == nil && e.Footprint.Writes.Overlaps(set) {
			locks = append(locks, wire.Lock{Request: prepare.ID(), Everywhere: prepare.Everywhere})
		}
	}
	slices.SortFunc(locks, func(a, b wire.Lock) int { return a.Request.Compare(b.Request) })
	return locks[:min(len(locks), f.node.Knobs.MaxListedLocks)]
}

// prove makes the entry that has been given as a proof, if no other has become it. Many reads share one.
func (f *firsthand) prove() {
	if r := f.replica; r.Leads() && r.Leadership().Owes() && f.node.Clock.Since(f.provedAt) >= replica.Soon/2 {
		f.provedAt = f.node.Clock.Now()
		r.Leadership().Propose(&group.Advance{}, kv.Footprint{})
	}
}

// vouch answers whether a proof is stable. Any replica can tell. It waits out a failover, after which the
// new leader has usually kept the entry.
func (r *readPath) vouch(req *Request, proof wire.Proof) {
	if r.replica.State().ID != proof.Group || req.retries > 1 {
		r.answer(req, status(group.Refused)) // reading again is quicker than finding out
		return
	}
	entry := proof.Entry
	r.await(req, entry, func() {
		applied := r.replica.State().Applied
		if applied.Term == entry.Term || (applied.Index > entry.Index && r.replica.Log().At(entry.Index) == entry) {
			r.answer(req, status(group.Done))
		} else {
			r.answer(req, status(group.Refused))
		}
	})
}
