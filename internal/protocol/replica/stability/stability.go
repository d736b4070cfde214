// Package stability is the rule that says which entries of a log may be applied, and so shown to clients.
//
// An entry is stable when it is committed, the one before it is stable, and each reader of the plan in force
// before it has either acknowledged it to the leader, in the leader's term, or can never read again. This is not the
// Raft library's "stable", which means only that an entry is on disk.
//
// So every stable entry is in the log of every replica that may answer a read by itself, and such a reader need only
// look at its own unapplied entries to know whether its state is current. The leader applies the rule in full
// (Advance). Any other replica can apply its plain case, from acknowledgements that it is sent directly (Tally).
// The models in spec/ check both.
//
// Under a pledged plan, a reader also counts as having an entry once it has promised that its reads will wait for it
// (Shortfall, and package pledge).
package stability

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A Change is an entry that puts a plan in force for the entries after it.
type Change struct {
	Index uint64
	Plan  *plan.Plan
}

// Readers is what a leader knows of its group's readers.
type Readers interface {
	// Acknowledged returns how far a replica has acknowledged the leader's log, in this term.
	Acknowledged(plan.NodeID) uint64
	// Excused reports whether a reader of a plan can never read again. A lease that has merely lapsed is not
	// enough, because it can be renewed.
	Excused(plan.Reader, *plan.Plan) bool
}

// Advance returns the last stable index of a log that was known to be stable up to an earlier one. inForce is the
// applied plan, and changes are those in the log that have not been applied.
//
// The entry at committed must be of the leader's own term. Until one is, the leader before it could still get a new
// entry committed, which would vouch for that leader's stale reads.
func Advance(stable, committed uint64, inForce *plan.Plan, changes []Change, readers Readers) uint64 {
	for _, change := range changes {
		if change.Index > stable {
			if change.Index > heldUpTo(committed, inForce, readers) {
				break
			}
			stable = change.Index
		}
		inForce = change.Plan
	}
	return max(stable, heldUpTo(committed, inForce, readers))
}

// heldUpTo returns how far, up to an index, every reader of p that may still read holds the log.
func heldUpTo(index uint64, p *plan.Plan, readers Readers) uint64 {
	for _, reader := range p.Readers {
		if acked := readers.Acknowledged(reader.Node); acked < index && !readers.Excused(reader, p) {
			index = acked
		}
	}
	return index
}

// Pledgers is Readers, with their pledges.
type Pledgers interface {
	Readers
	// Covers returns the highest stamp that a reader's pledges cover by now, without its reach, or zero if it has made none.
	Covers(plan.Reader) kv.Revision
}

// Shortfall returns how far the pledges of the readers that lack an entry are from covering its stamp. It reports false if one
// of them has made none. p is the plan in force before the entry, and must be pledged.
func Shortfall(index uint64, stamp kv.Revision, p *plan.Plan, readers Pledgers) (short kv.Revision, pledged bool) {
	for _, reader := range p.Readers {
		if readers.Acknowledged(reader.Node) >= index {
			continue
		}
		covered := readers.Covers(reader)
		switch lacks := stamp - covered - clock.Revisions(p.Reach(reader.Node)); {
		case covered != 0 && lacks <= short, readers.Excused(reader, p):
		case covered == 0:
			return 0, false
		default:
			short = lacks
		}
	}
	return short, true
}
