package host

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// overdueAfter is longer than a transaction holds a lock while all its groups are up.
	overdueAfter = time.Second
	// maxOverdueSpans bounds the spans in one replica's report of its locks.
	maxOverdueSpans = 1024
)

// Report describes up to limit of this node's replicas in span, and returns the rest of the span. It
// needs no other node, and answers during probation too.
func (h *Host) Report(span keys.Span, limit int) (replicas []wire.ReplicaStatus, rest keys.Span) {
	for _, c := range h.copies.ordered[h.copies.after(span.Start):] {
		start := c.state().Span.Start
		if start >= span.End {
			break
		}
		if len(replicas) == limit {
			return replicas, keys.Span{Start: start, End: span.End}
		}
		replicas = append(replicas, c.report())
	}
	return replicas, keys.Span{}
}

func (c *localCopy) report() wire.ReplicaStatus {
	r, state := c.replica, c.state()
	s := wire.ReplicaStatus{
		Node: c.host.node.Self, Leads: r.Leads(), Term: r.Term(),
		Last: r.Log().Last(), Committed: r.Log().Header().Commit, Applied: state.Applied,
	}
	if s.Leads {
		s.GroupStatus, s.Overdue = *c.status(), c.overdueLocks()
		return s
	}
	s.GroupStatus = wire.GroupStatus{
		Descriptor: state.Descriptor(), Plan: *state.Plan, Leader: r.Leader(),
		Switching: !state.Plan.Reached(state.Plan.Goal.Leader), Usage: c.usage(), Blocker: c.blocker(),
	}
	return s
}

// overdueLocks may name more keys than are locked: past a bound, one wide lock stands for all the rest.
func (c *localCopy) overdueLocks() (locks []wire.OverdueLock) {
	var writes, everywhere []keys.Span
	spans := 0
	for _, vote := range c.state().Locks() {
		if c.host.node.Clock.Age(vote.Revision) < overdueAfter || len(vote.Writes()) == 0 {
			continue
		}
		if spans += len(vote.Writes()) + len(vote.Everywhere); spans <= maxOverdueSpans {
			locks = append(locks, wire.OverdueLock{Writes: vote.Writes(), Everywhere: vote.Everywhere})
		} else {
			writes, everywhere = append(writes, vote.Writes().Bounds()), append(everywhere, vote.Everywhere.Bounds())
		}
	}
	if len(writes) > 0 {
		locks = append(locks, wire.OverdueLock{
			Writes:     keys.Set{keys.NewSet(writes...).Bounds()},
			Everywhere: keys.NewSet(keys.NewSet(everywhere...).Bounds()),
		})
	}
	return locks
}
