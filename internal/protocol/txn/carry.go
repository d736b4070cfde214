package txn

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/fifo"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Nearly every transaction commits, and its groups keep their leaders until it is resolved. So the coordinator first tries
// the cheap way: it sends each leader one wire.Carry, which rides in an entry that the leader is making anyway. If a leader
// declines, or does not answer, the whole transaction is resolved by requests instead. Resolving it twice does no harm.

// carries is the resolves that have been sent that way.
type carries struct {
	// sent[i] has the number first+i. The first number is random, so that a receipt for an earlier boot answers nothing.
	first uint64
	sent  []sentCarry
}

type sentCarry struct {
	attempt *attempt // nil once it has been answered, or given up
	route.Sending
}

// mayCarry reports whether an attempt's resolves may ride in other entries. Those of a transaction that takes long to
// apply get entries of their own, since a replica limits the work of an iteration by counting entries.
func (a *attempt) mayCarry(outcome tally) bool {
	c, op := a.c, a.op
	if outcome.Status != group.Done || !outcome.allLeaders || !c.Peers.Membership().Active(version.RowChecksums) {
		return false
	}
	unwell := func(leader route.Leader) bool { return !c.Peers.Health(leader.Node).Well() }
	return op.size < bulkBytes && !op.txn.KeepsValues() && !slices.ContainsFunc(outcome.leaders, unwell)
}

// carry sends each leader its part of a commit.
func (a *attempt) carry(outcome tally) {
	c, all := a.c, &a.c.carries
	if all.first == 0 {
		all.first = c.rand.Uint64()
	}
	a.awaited = len(outcome.leaders)
	messages := make([]wire.Carry, len(outcome.leaders))
	for i, leader := range outcome.leaders {
		messages[i] = wire.Carry{Number: all.first + uint64(len(all.sent)), Resolve: *outcome.Resolve(a.id, a.all.Within(leader.Span))}
		all.sent = append(all.sent, sentCarry{a, c.Router.Send(leader.Node, &messages[i])})
	}
}

// Carried takes in a leader's answer to a wire.Carry.
func (c *Coordinator) Carried(from plan.NodeID, m *wire.Carried) {
	all := &c.carries
	i := m.Number - all.first
	if i >= uint64(len(all.sent)) || all.sent[i].To != from {
		return
	}
	all.sent[i].end(m.Applied)
	all.trim()
}

// tickCarries gives up on the leaders that are lost or late.
func (c *Coordinator) tickCarries() {
	for i := range c.carries.sent {
		if s := &c.carries.sent[i]; s.attempt != nil && c.Router.Hopeless(s.Sending) {
			s.end(false)
		}
	}
	c.carries.trim()
}

// end takes in what has become of a resolve, unless that is known already.
func (s *sentCarry) end(applied bool) {
	a := s.attempt
	s.attempt = nil
	switch {
	case a == nil || a.awaited == 0:
	case !applied:
		a.awaited = 0
		a.c.resolve(a.id, a.all, tally{Outcome: a.outcome}, a.resolved)
	case a.awaited == 1:
		a.awaited = 0
		a.resolved(nil)
	default:
		a.awaited--
	}
}

// trim forgets the oldest resolves, as far as they have ended.
func (all *carries) trim() {
	n := 0
	for n < len(all.sent) && all.sent[n].attempt == nil {
		n++
	}
	all.first, all.sent = all.first+uint64(n), fifo.Drop(all.sent, n)
}
