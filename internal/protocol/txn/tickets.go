package txn

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/rollback"
)

// tickets numbers a coordinator's attempts, and keeps track of which the groups may forget.
type tickets struct {
	node         plan.NodeID
	boot         plan.Session
	lowWater     uint64
	closed       []bool // closed[i] is for number lowWater+i; closed[0] is false
	resolvedFrom uint64 // one past the last attempt that was left unresolved
	// outranked is the highest boot for which a group has refused an attempt. An old disk can give a node a lower number
	// than it had before.
	outranked plan.Session
}

// awaitTickets reports whether an operation must not make an attempt now, and has then seen to it. A coordinator that
// has been outranked takes a higher number, but only with no attempt open, since groups would forget their outcomes.
func (c *Coordinator) awaitTickets(op *operation) bool {
	switch t := &c.tickets; {
	case t.outranked <= t.boot:
		return false
	case len(t.closed) == 0:
		c.Begin(rollback.IncarnationAbove(t.outranked, c.Clock.Reading()))
		return false
	case c.Clock.Now() > op.deadline:
		c.fail(op, kv.ErrUnavailable)
	default:
		c.after(0, func() { c.run(op) })
	}
	return true
}

func (t *tickets) issue() group.RequestID {
	t.closed = append(t.closed, false)
	return group.RequestID{Node: t.node, Boot: t.boot, Seq: t.lowWater + uint64(len(t.closed)) - 1}
}

// ticket returns the ticket for an attempt that is open.
func (t *tickets) ticket(id group.RequestID) group.Ticket {
	return group.Ticket{RequestID: id, LowWater: t.lowWater, ResolvedFrom: t.resolvedFrom}
}

// close ends an attempt that has left no lock behind.
func (t *tickets) close(id group.RequestID) {
	t.closed[id.Seq-t.lowWater] = true
	for len(t.closed) > 0 && t.closed[0] {
		t.closed = t.closed[1:]
		t.lowWater++
	}
}

// abandon ends an attempt that others may have to finish, so its prepare records must be kept.
func (t *tickets) abandon(id group.RequestID) {
	t.resolvedFrom = max(t.resolvedFrom, id.Seq+1)
	t.close(id)
}
