package recovery

import (
	"maps"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// A transaction across groups has committed exactly when every group has prepared it, and anyone who
// meets one of its locks finishes it by that rule. The rule keeps working after a recovery, with one
// exception: a group that has lost its prepare record would refuse a transaction that has committed elsewhere.
// So those outcomes are written into the new groups before they serve, and the rest is left to the rule.

// A Fate is what becomes of a transaction across groups.
type Fate string

// The fates.
const (
	// Committed means in all its groups.
	Committed Fate = "committed"
	// RolledBack means in all its groups, although its client may have been told that it committed.
	RolledBack Fate = "rolled-back"
	// Partial means that it has committed, and that its writes to some keys are lost.
	Partial Fate = "partial"
	// InDoubt means that it is rolled back where it still held locks. It may have committed in the other
	// groups, which forget a transaction once all have resolved it.
	InDoubt Fate = "in-doubt"
	// Suspect is how operators are shown one of Result.Suspects, of which only the surviving writes are known.
	Suspect Fate = "suspect"
)

// A Transaction is one that the loss has caught halfway.
type Transaction struct {
	ID       group.RequestID
	Fate     Fate
	Revision kv.Revision // that it committed at; if it did not, the least that it could have
	Keys     keys.Set    // all that it used
	Without  keys.Set    // those of them on which it has no effect
	Earlier  bool        // another run has settled it
}

// commits remembers the transactions that any survivor has known to be committed. That is a lasting
// fact, which an old replica may be the last to hold, and only for a while.
type commits map[group.RequestID]PrepareRecord

func (known commits) learn(s *survey) {
	for _, r := range s.replicas() {
		for _, record := range r.PrepareRecords {
			// An unapplied Resolve tells the outcome too, but does not name the other keys.
			if record.Status == group.Done && len(known[record.Request].Everywhere) == 0 {
				known[record.Request] = record
			}
		}
	}
}

// A tally is the prepare records of the pieces on one transaction.
type tally struct {
	PrepareRecord          // any that names all its keys
	locked, done  keys.Set // the keys with such prepare records
	refused       bool     // a piece that has lost nothing has refused it
	pending       bool     // such a piece still has it locked, so no group can have forgotten that it committed
}

// tallies goes through the prepare records that the pieces will have.
func tallies(pieces []*piece, known commits) map[group.RequestID]*tally {
	all := make(map[group.RequestID]*tally)
	for id, record := range known {
		all[id] = &tally{PrepareRecord: record}
	}
	for _, p := range pieces {
		if p.source == nil {
			continue
		}
		for _, record := range p.source.PrepareRecords {
			if own := record.Keys.Within(p.span); len(own) > 0 && !p.willDrop(record.Index, record.Request, known) {
				if all[record.Request] == nil {
					all[record.Request] = &tally{PrepareRecord: PrepareRecord{Request: record.Request}}
				}
				all[record.Request].add(record, own, p.complete)
			}
		}
	}
	return all
}

func (t *tally) add(record PrepareRecord, own keys.Set, complete bool) {
	if len(record.Everywhere) > 0 {
		t.Everywhere, t.Born = record.Everywhere, record.Born
	}
	switch {
	case record.Status == group.Done && len(record.Everywhere) > 0:
		t.done = keys.NewSet(slices.Concat(t.done, own)...)
	case record.Status == group.Prepared && (t.Status != group.Done || record.Revision <= t.Revision):
		t.locked, t.pending = keys.NewSet(slices.Concat(t.locked, own)...), t.pending || complete
		t.Revision = max(t.Revision, record.Revision)
	case record.Status == group.Refused || record.Status == group.Refuted:
		t.refused = t.refused || complete
	}
}

// settle returns the transactions that the loss has caught, and the outcomes that each piece must be
// given. Those that were sent after since cannot have had a prepare record from a lost node, and are left out.
func settle(pieces []*piece, known commits, since kv.Revision) (caught []Transaction, owed map[*piece][]PrepareRecord) {
	all, owed := tallies(pieces, known), make(map[*piece][]PrepareRecord)
	for _, id := range slices.SortedFunc(maps.Keys(all), group.RequestID.Compare) {
		t := all[id]
		forced := slices.DeleteFunc(overlapping(pieces, t.Everywhere), func(p *piece) bool { return p.working })
		found := Transaction{ID: id, Fate: Committed, Revision: t.Revision, Keys: t.Everywhere}
		switch {
		case len(forced) == 0:
			continue
		case t.Status == group.Done:
			if found.Without = t.concede(forced, owed); len(found.Without) > 0 {
				found.Fate = Partial
			} else if len(t.locked) == 0 {
				continue
			}
		case len(t.locked) == 0 || t.refused || t.Born > since:
			continue
		case !slices.ContainsFunc(forced, func(p *piece) bool { return !p.complete }):
			continue
		case len(t.Everywhere.Without(t.locked)) == 0:
		case t.pending || !t.mayBeForgotten(pieces):
			found.Fate, found.Without = RolledBack, t.Everywhere
		default:
			found.Fate, found.Without = InDoubt, t.locked
		}
		caught = append(caught, found)
	}
	return caught, owed
}

// concede notes which pieces must be told that the transaction has committed, and returns the keys whose
// part of it is lost. A piece with no prepare record has either lost it, or has applied the transaction and
// forgotten it. Its closed revision tells which, since any later prepare record would have asked for a higher revision.
func (t *tally) concede(forced []*piece, owed map[*piece][]PrepareRecord) (lost keys.Set) {
	for _, p := range forced {
		unresolved := t.Everywhere.Within(p.span).Without(t.done)
		missing := unresolved.Without(t.locked)
		if t.Revision > p.revision() && !p.complete {
			lost = append(lost, missing...)
		} else {
			unresolved = unresolved.Without(missing)
		}
		if len(unresolved) > 0 {
			owed[p] = append(owed[p], PrepareRecord{Request: t.Request, Outcome: t.Outcome, Everywhere: t.Everywhere})
		}
	}
	return keys.NewSet(lost...)
}

// mayBeForgotten reports whether some piece that has no prepare record on the transaction could have applied it.
func (t *tally) mayBeForgotten(pieces []*piece) bool {
	return slices.ContainsFunc(overlapping(pieces, t.Everywhere.Without(t.locked)), func(p *piece) bool {
		return p.working || p.source != nil && (p.source.Closed >= t.Revision || len(p.source.Terms) > 0)
	})
}
