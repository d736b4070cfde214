package replica

import (
	"math"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/readlease"
)

// This file is what a replica may conclude for a read.

// Reads reports whether this replica is, at this iteration's instant, a reader that every write waits for.
func (r *Replica) Reads() bool { return r.Gate().Open(r.node.Clock.Latest()) }

// Gate returns for how long that is so, unless the log or the state changes.
//
// A reader starts late and stops early: it must be named by the applied plan, and by every plan in
// the tail. It needs a lease under each of them, because the first entry that it lacks may come
// after any one, and only that plan's replicas need have ended its session. For the same reason it keeps
// its pledges with the longest reach of them all. An established leader need not: it has every entry of its own term, and no
// pledge covers one of a later term until it has acknowledged that term's first.
func (r *Replica) Gate() readlease.Gate {
	me, ok := r.state.Plan.Reader(r.node.Self)
	leases := r.node.Leases
	if !ok || r.Status() != Active || leases.Released(r.state.ID, me.Since) {
		return readlease.Gate{}
	}
	gate := readlease.Gate{Until: math.MaxInt64}
	under := func(p *plan.Plan) {
		gate.Until = min(gate.Until, leases.HeldUntil(me.Session, p.Replicas))
		if p.Pledged() && !r.lead.established() {
			gate.Pledged, gate.Reach = true, max(gate.Reach, p.Reach(me.Node))
		}
	}
	under(r.state.Plan)
	for _, change := range r.tail.plans {
		if still, _ := change.Plan.Reader(me.Node); still != me {
			return readlease.Gate{}
		}
		under(change.Plan)
	}
	return gate
}

// ReadTargets returns the readers that a read could be passed to. behind says that this one is too far
// behind to finish a quorum read.
func (r *Replica) ReadTargets() (readers plan.Nodes, behind bool) {
	if f := &r.follower; f.redirect != nil && r.node.Clock.Since(f.redirectAt) < RedirectLasts {
		return f.redirect, true
	}
	newest := r.Newest()
	for _, reader := range r.state.Plan.Readers {
		if still, _ := newest.Reader(reader.Node); still == reader {
			readers = append(readers, reader.Node)
		}
	}
	return readers, false
}

// Barrier returns the entry that a reader must apply before its state is current for set, or nil
// if it is current now. It means nothing unless the read has passed the Gate.
func (r *Replica) Barrier(set keys.Set) *Entry { return r.tail.newestWrite(set, r.revealedUpTo()) }

// revealedUpTo returns the last entry that anybody may know to be stable, unless this replica has been deposed.
//
// A leader with an entry of its own term applied is the first to know what is stable after the last direct entry, so
// those that it has not found stable cannot have been revealed by anyone. A successor would have to wait for it like
// any other reader, and would depose it in doing so.
func (r *Replica) revealedUpTo() uint64 {
	if r.lead.established() {
		return max(r.stable(), r.tail.direct)
	}
	return math.MaxUint64
}

// Established reports whether this replica leads, and has applied all that earlier leaders committed.
func (r *Replica) Established() bool { return r.lead.established() }

// Remaining guesses how much longer an entry of the tail will take to be applied.
func (h *history) Remaining(e *Entry) time.Duration { return h.applyLatency - h.node.Clock.Since(e.At) }

// Probe answers a quorum read: whoever has passed the position returned has applied every entry of
// this log that concerns set, or that changes who should have been asked. It means nothing unless
// the replica is Active.
func (h *history) Probe(set keys.Set) group.Position {
	newest := h.state.Applied
	if e := h.tail.newestWrite(set, math.MaxUint64); e != nil {
		newest = e.Position
	}
	for e := range h.tail.Preparing(set) { // a prepare on keys that are only read may be what is asked about
		if e.Index > newest.Index {
			newest = e.Position
		}
	}
	if n := len(h.tail.reshapes); n > 0 && h.tail.reshapes[n-1].Index > newest.Index {
		newest = h.tail.reshapes[n-1].Position
	}
	return newest
}
