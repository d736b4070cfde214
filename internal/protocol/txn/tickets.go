package txn

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// tickets numbers a coordinator's attempts, and keeps track of which the groups may forget.
type tickets struct {
	node         plan.NodeID
	boot         plan.Session
	lowWater     uint64
	closed       []bool // closed[i] is for number lowWater+i; closed[0] is false
	resolvedFrom uint64 // one past the last attempt that was left unresolved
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
