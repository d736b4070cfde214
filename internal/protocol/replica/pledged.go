package replica

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/stability"
)

// This file counts readers' pledges in place of their acknowledgements, for a leader and for directAcks alike.

// stableByPledges returns how far pledges make the log stable, given that it is stable up to one index and committed up to
// another. If waiter is not zero, only the direct entries for that replica are of interest. If the next entry lacks nothing
// but the passing of time, it sets pledgeDue.
func (h *history) stableByPledges(stable, committed uint64, readers stability.Pledgers, waiter plan.NodeID) uint64 {
	inForce := h.planAfter(stable) // for all that follows, since no pledge covers a change of plan
	if !inForce.Pledged() {
		return stable
	}
	for _, e := range h.tail.between(stable, committed) {
		if !h.coverable(e) {
			break
		}
		if waiter != 0 && e.Direct != waiter {
			continue
		}
		short, pledged := stability.Shortfall(e.Index, e.Stamp, inForce, readers)
		if !pledged {
			break
		}
		if short > 0 {
			h.pledgeDue = h.node.Clock.Now().Add(clock.Duration(short))
			break
		}
		stable = e.Index
	}
	return stable
}

// coverable reports whether a pledge may stand in for the acknowledgement of an entry.
//
// A reader must really have each change of plan or span, since those decide its gate. It must really have the first entry of
// each term too: it may be the leader of an earlier one, which passes no gate and takes its own unstable entries to be unseen.
func (h *history) coverable(e *Entry) bool {
	switch e.Command.(type) {
	case *group.Write, *group.Prepare, *group.Resolve, *group.Refuse, *group.Advance:
		return e.Term == h.Term()
	}
	return false
}

// PledgeDue returns when the replica should be flushed because pledges may have made an entry stable, or else zero.
func (r *Replica) PledgeDue() clock.Instant { return r.pledgeDue }
