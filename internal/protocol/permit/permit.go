// Package permit lets a get of one key be answered on any goroutine, from the store's cache, without the node's loop.
//
// The loop publishes what such a get needs to know. For the node, that is its clock and its right to answer clients
// (table.go). For each reader that is in use it is a Permit: the lease, the closed revision, and a mark on each key
// that an unapplied entry or a lock may write. A get that those do not cover is declined, and takes the ordinary path
// through packages txn and serve. So nothing here waits, and declining is always safe (pass.go).
//
// Invariants, which spec/permit.pml checks:
//   - A permit is its replica as of some moment, and nobody has counted on the replica for an entry that it has logged since.
//     The loop publishes every replica that has changed before it syncs, before a base moves on, and in each iteration.
//     A full packet may leave sooner, so a replica must acknowledge an entry to others only after a sync.
//   - While some terms are published, every key that was pending at their moment is marked.
//   - Whatever cannot wait for that voids the permit at once: the early end of a lease, and the removal of the replica.
//
// The cache is not a snapshot. It may be ahead of the permit, which is harmless because whatever is applied may be shown.
package permit

import (
	"slices"
	"sync/atomic"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/readlease"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
)

// maxPending bounds the entries and locks of a replica that has a permit, so that it cannot crowd the slots of the others.
const maxPending = 4096

// Terms says which reads of the present a replica may answer, but for the keys that are pending.
type Terms struct {
	Span   keys.Span
	Gate   readlease.Gate
	Floor  kv.Revision // no revision below it can be read
	Closed kv.Revision
	// So are all revisions up to Ahead past the base of Closer, as far as Ceiling. See Table.SetBase.
	Closer         plan.NodeID
	Ahead, Ceiling kv.Revision
}

// A grant is terms that have been published. It is never modified.
type grant struct {
	Terms
	base    *atomic.Int64 // of Closer
	endings uint64        // of the node's leases, when Gate and Ceiling were worked out
}

// A Permit is one replica's. Its methods are for the loop, but for Mark.
type Permit struct {
	table *Table
	group plan.GroupID
	grant atomic.Pointer[grant] // nil while no get may be answered
	// lastWrite is that of the state. It is not in the terms, which would then change with every entry.
	lastWrite atomic.Int64

	listed  keys.Span // where the table has it
	marker  marker
	entries marks[group.Position]
	locks   listMarks[*group.PrepareRecord]

	tally tally
}

// NewPermit returns a permit that allows nothing yet.
func (t *Table) NewPermit(id plan.GroupID) *Permit {
	return &Permit{table: t, group: id, marker: marker{Table: t}}
}

// Publish replaces what the permit allows. entries are those that the replica has yet to apply to its state.
func (p *Permit) Publish(terms Terms, entries []*replica.Entry, state *group.State) {
	t, locks := p.table, state.Locks()
	if terms.Gate == (readlease.Gate{}) || len(entries)+len(locks) > maxPending {
		p.Withdraw()
		return
	}
	p.lastWrite.Store(int64(state.LastWrite))
	p.Mark(entries, state)

	switch next, last := (grant{terms, t.base(terms.Closer), t.leases.Endings()}), p.grant.Load(); {
	case p.entries.ranges+p.locks.ranges > 0:
		p.grant.Store(nil)
	case last == nil || *last != next:
		p.grant.Store(new(next))
	}
	p.marker.unmark()
	p.list(terms.Span)
}

// Mark marks the keys that have become pending, so that Publish has less to do. It takes no mark off, so the terms that are
// published still hold. It may be called by whichever thread runs the replica.
func (p *Permit) Mark(entries []*replica.Entry, state *group.State) {
	if locks := state.Locks(); len(entries)+len(locks) <= maxPending {
		followLog(&p.marker, &p.entries, entries)
		follow(&p.marker, &p.locks, locks, (*group.PrepareRecord).Writes)
	}
}

// Granted reports whether the permit has terms.
func (p *Permit) Granted() bool { return p.grant.Load() != nil }

// Withdraw ends the permit until the next Publish. It must precede the clearing of the replica's keys.
func (p *Permit) Withdraw() {
	p.grant.Store(nil)
	p.entries.drop(&p.marker)
	p.locks.drop(&p.marker)
	p.marker.unmark()
	p.list(keys.Span{})
}

// list has the table send the gets of a span to the permit, and no others.
func (p *Permit) list(span keys.Span) {
	if span == p.listed {
		return
	}
	p.listed = span
	all := slices.DeleteFunc(slices.Clone(*p.table.permits.Load()), func(s Place[*Permit]) bool { return s.At == p })
	if !span.Empty() {
		all = slices.Insert(all, after(all, span.Start), Place[*Permit]{span, p})
	}
	p.table.permits.Store(&all)
}
