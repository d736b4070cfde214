package stability

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A Tally is the durable acknowledgements that one replica has heard of, in one term. The zero value has none.
type Tally struct {
	acks []ack // at most one for each replica
}

type ack struct {
	from  plan.NodeID
	index uint64
}

// Add records that a replica has acknowledged the leader's log up to an index.
func (t *Tally) Add(from plan.NodeID, index uint64) {
	for i := range t.acks {
		if a := &t.acks[i]; a.from == from {
			a.index = max(a.index, index)
			return
		}
	}
	t.acks = append(t.acks, ack{from, index})
}

// Of returns how far a replica is known to have acknowledged the log.
func (t *Tally) Of(id plan.NodeID) uint64 {
	for _, a := range t.acks {
		if a.from == id {
			return a.index
		}
	}
	return 0
}

// Held returns how far a majority of p's voters and all of its readers hold the log. An entry up to there is stable,
// if it is of this term and p governs it and all the unapplied entries before it.
//
// That is only the plain case of the rule. Nobody is excused, and nothing is concluded while the voters are changing.
func (t *Tally) Held(p *plan.Plan) uint64 {
	held := t.Committed(p)
	for _, reader := range p.Readers {
		held = min(held, t.Of(reader.Node))
	}
	return held
}

// Committed is Held for the voters alone. Those with an away note do not count, even if they have returned.
func (t *Tally) Committed(p *plan.Plan) uint64 {
	if len(p.Outgoing) > 0 {
		return 0
	}
	return plan.Reached(p.VoteQuorum(), func(id plan.NodeID) (uint64, bool) { return t.Of(id), !p.Away.Has(id) })
}
