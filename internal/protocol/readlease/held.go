package readlease

import (
	"cmp"
	"math"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// This file decides which grants a holder counts. spec/refusals.pml checks it.
//
// A grantor that has booted since a session began may have helped to end it, and forgotten that with an old disk. It
// recovers refusals only from the peers that this disk names, which need not include the group's replicas. So the holder
// counts that boot's grants only if, at some moment since they met, none of the replicas refused the session. If a silent
// replica keeps it from knowing that, it starts a new session.

// A spell is a time throughout which one boot of a grantor ran. It lasts from when this node met that boot, until it sent
// the newest request which that has answered.
type spell struct{ met, answered clock.Instant }

// HeldUntil implements View.
func (t *Table) HeldUntil(session plan.Session, replicas plan.Nodes) clock.Instant {
	if session < t.oldest || session > t.current {
		return 0
	}
	if session > t.metIn {
		return t.heldFromMet(session, replicas, 0)
	}
	until := t.heldFromMet(session, replicas, t.unrefusedAt(session, replicas))
	if latest := t.clock.Latest(); until <= latest && session == t.current {
		if t.heldFromMet(session, replicas, t.clock.Now().Add(-MaxTerm)) > latest {
			t.unvouched.Store(true)
		}
	}
	return until
}

// unrefusedAt returns the last moment at which all of some replicas are known not to have refused a session, or zero.
func (t *Table) unrefusedAt(session plan.Session, replicas plan.Nodes) clock.Instant {
	at := clock.Instant(math.MaxInt64)
	for tried := clock.Instant(0); at != tried; {
		tried = at
		for _, id := range replicas {
			switch p := cmp.Or(t.peers[id], &unknownPeer); {
			case id == t.self:
			case session <= p.refusesUs:
				return 0
			case p.spell.met <= min(at, p.spell.answered):
				at = min(at, p.spell.answered)
			case p.earlier.met <= min(at, p.earlier.answered):
				at = min(at, p.earlier.answered)
			default:
				return 0
			}
		}
	}
	return at
}

// heldFromMet returns the end of the lease from the boots that were met before the session began, or by some time.
func (t *Table) heldFromMet(session plan.Session, replicas plan.Nodes, by clock.Instant) clock.Instant {
	return plan.Reached(plan.MajorityOf(replicas), func(id plan.NodeID) (clock.Instant, bool) {
		if id == t.self {
			return math.MaxInt64, true
		}
		p := cmp.Or(t.peers[id], &unknownPeer)
		return p.heldUntil, session > p.refusesUs && (session > p.metIn || p.spell.met <= by)
	})
}

// meet takes in a new boot of a grantor.
func (t *Table) meet(p *peer) {
	if p.spell.met <= p.spell.answered {
		p.earlier = p.spell
	}
	p.spell, p.metIn, t.metIn = spell{met: t.clock.Now()}, t.current, t.current
}
