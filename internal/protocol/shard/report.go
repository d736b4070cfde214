package shard

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// overdueAfter is longer than a transaction holds a lock while all its groups are up.
	overdueAfter = time.Second
	// maxOverdueSpans bounds the spans in one replica's report of its locks. One with long keys counts once more for
	// each bytesPerSpan of them.
	maxOverdueSpans = 1024
	bytesPerSpan    = 1024
)

// Report describes up to limit of the shard's replicas in span, and returns the rest of the span. It
// needs no other node, and answers during the rollback check too.
func (sh *Shard) Report(span keys.Span, limit int) (replicas []wire.ReplicaStatus, rest keys.Span) {
	for _, rep := range sh.replicas.From(span.Start) {
		start := rep.state().Span.Start
		if start >= span.End {
			break
		}
		if len(replicas) == limit {
			return replicas, keys.Span{Start: start, End: span.End}
		}
		replicas = append(replicas, rep.report())
	}
	return replicas, keys.Span{}
}

func (rep *localReplica) report() wire.ReplicaStatus {
	r, state := rep.replica, rep.state()
	s := wire.ReplicaStatus{
		Node: rep.shard.view.Self, Leads: r.Leads(), Term: r.Term(),
		Last: r.Log().Last(), Committed: r.Log().Header().Commit, Applied: state.Applied,
	}
	if s.Leads {
		s.GroupStatus, s.Overdue = *rep.status(wire.Inspect{}), rep.overdueLocks()
		return s
	}
	s.GroupStatus = wire.GroupStatus{
		Descriptor: state.Descriptor(), Plan: *state.Plan, Decided: r.Decided(), Leader: r.Leader(),
		Switching: !state.Plan.Reached(state.Plan.Goal.Leader), Usage: rep.size.Usage(), Blocker: rep.blocker(),
		Held: state.Doubt.Keys, Cordons: state.Cordons.Standing,
	}
	return s
}

// overdueLocks may name more keys than are locked: past a bound, one wide lock stands for all the rest.
func (rep *localReplica) overdueLocks() (locks []wire.OverdueLock) {
	var writes, everywhere []keys.Span
	spans := 0
	for _, record := range rep.state().Locks() {
		if rep.shard.view.Clock.Age(record.Revision) < overdueAfter || len(record.Writes()) == 0 {
			continue
		}
		for _, span := range slices.Concat(record.Writes(), record.Reach()) {
			spans += 1 + (len(span.Start)+len(span.End))/bytesPerSpan
		}
		if spans <= maxOverdueSpans {
			locks = append(locks, wire.OverdueLock{Writes: record.Writes(), Everywhere: record.Reach()})
		} else {
			writes, everywhere = append(writes, record.Writes().Bounds()), append(everywhere, record.Reach().Bounds())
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
