package replica

import (
	"iter"
	"math"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// Reads reports whether this replica is, at this iteration's instant, a reader that every write waits for.
//
// A reader starts late and stops early: it must be named by the applied plan, and by every plan in
// the tail. It needs a lease under each of them, because the first entry that it lacks may come
// after any one, and only that plan's replicas need have ended its session.
func (r *Replica) Reads() bool {
	if !r.Trusted() || r.state.Diverged {
		return false
	}
	me, ok := r.state.Plan.Reader(r.node.Self)
	leases := r.node.Leases
	if !ok || leases.Released(r.state.ID, me.Since) || !leases.Holds(me.Session, r.state.Plan.Replicas) {
		return false
	}
	for _, p := range r.tail.plans() {
		if still, _ := p.Reader(me.Node); still != me || !leases.Holds(me.Session, p.Replicas) {
			return false
		}
	}
	return true
}

// Servers returns the replicas that a read could be passed to. behind says that this one is too far
// behind to finish a quorum read.
func (r *Replica) Servers() (servers plan.Nodes, behind bool) {
	if e := &r.following; e.redirect != nil && r.node.Clock.Since(e.redirectAt) < RedirectLasts {
		return e.redirect, true
	}
	newest := r.Newest()
	for _, reader := range r.state.Plan.Readers {
		if still, _ := newest.Reader(reader.Node); still == reader {
			servers = append(servers, reader.Node)
		}
	}
	return servers, false
}

// Barrier returns the entry that a reader must apply before its state is current for set, or nil
// if it is current now. It means nothing unless Reads is true.
//
// A leader with an entry of its own term applied is the first to know what is stable after the
// last direct entry, so those that it has not found stable cannot have been revealed by anyone. A
// successor would have to wait for it like any other reader, and would depose it in doing so.
func (r *Replica) Barrier(set keys.Set) *Entry {
	upTo := uint64(math.MaxUint64)
	if r.established() {
		upTo = max(r.log.Header().Stable, r.tail.direct)
	}
	return r.tail.newestWrite(set, upTo)
}

// FirstToKnow reports whether this replica leads, and so far as it does, is the first to know what is
// stable after the last direct entry. Without Reads, it may have been deposed unawares.
func (r *Replica) FirstToKnow() bool { return r.established() }

// Unrevealed reports whether nobody can know yet that an entry of the tail is stable, unless this
// replica has been deposed.
func (r *Replica) Unrevealed(e *Entry) bool {
	return r.established() && e.Index > max(r.log.Header().Stable, r.tail.direct)
}

// Writing reports whether an entry of the tail writes or locks any of set.
func (r *Replica) Writing(set keys.Set) bool { return r.tail.newestWrite(set, math.MaxUint64) != nil }

// Remaining guesses how much longer an entry of the tail will take to be applied.
func (r *Replica) Remaining(e *Entry) time.Duration { return r.window - r.node.Clock.Since(e.At) }

// Probe answers a quorum read: whoever has passed the position returned has applied every entry of
// this log that concerns set, or that changes who should have been asked. It means nothing unless
// the replica is Trusted.
func (r *Replica) Probe(set keys.Set) group.Position {
	newest := r.state.Applied
	if e := r.tail.newestWrite(set, math.MaxUint64); e != nil {
		newest = e.Position
	}
	for e := range r.Preparing(set) { // a prepare on keys that are only read may be what is asked about
		if e.Index > newest.Index {
			newest = e.Position
		}
	}
	if n := len(r.tail.reshapes); n > 0 && r.tail.reshapes[n-1].Index > newest.Index {
		newest = r.tail.reshapes[n-1].Position
	}
	return newest
}

// Header returns the revision to report with a read of set from the applied state: the store's
// newest, but short of any write to those keys that is known to be on its way.
func (r *Replica) Header(set keys.Set) kv.Revision {
	header := r.node.Clock.Newest()
	for e := range r.tail.index().writes.Overlapping(set) {
		header = min(header, max(e.Stamp-1, r.state.Closed))
	}
	return max(header, r.state.LastWrite)
}

// InFlight yields the unapplied entries for a request.
func (r *Replica) InFlight(id group.RequestID) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for e := r.tail.index().requests[id]; e != nil && e.Index > r.tail.applied; e = e.earlier {
			if !yield(e) {
				return
			}
		}
	}
}

// Preparing yields, in no order, the unapplied entries that will lock any of set.
func (r *Replica) Preparing(set keys.Set) iter.Seq[*Entry] {
	return r.tail.index().prepares.Overlapping(set)
}

// Splits yields the unapplied splits, in order.
func (r *Replica) Splits() iter.Seq2[group.Position, *group.Split] {
	return func(yield func(group.Position, *group.Split) bool) {
		for _, e := range r.tail.reshapes {
			if split, ok := e.Command.(*group.Split); ok && !yield(e.Position, split) {
				return
			}
		}
	}
}
