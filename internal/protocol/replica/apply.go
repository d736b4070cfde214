package replica

import (
	"fmt"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/rollback"
)

// The host applies entries one at a time. Between two it can answer the reads that were waiting for the first,
// put the second off until its keys have been fetched, or find the neighbour that it merges.

// Born is the right half of a split. Its state must be saved together with that of the left.
type Born struct {
	State       *group.State
	FirstLeader plan.NodeID
	Check       rollback.Check
}

// Next returns the first entry that has not been applied, if it is stable, and otherwise nil.
func (r *Replica) Next() *Entry {
	if r.out.Err != nil || r.state.Applied.Index >= min(r.log.Header().Stable, r.committed) {
		return nil
	}
	return r.tail.first()
}

// Apply applies the entry that Next has returned. For a merge, right is the neighbour's state as of its freeze, which
// must be forgotten together with the saving of this one. For a split, Apply returns the new group. An error must
// stop the node.
func (r *Replica) Apply(e *Entry, right *group.State) (born *Born, err error) {
	invariant.Check(e.Position == r.tail.first().Position, "entries are applied in the order of the log")
	closed := r.state.Closed
	r.tail.pop()
	r.state.Applied = e.Position
	switch command := e.Command.(type) {
	case *group.Split:
		born = &Born{State: r.state.Split(command), FirstLeader: command.FirstLeader}
		if !r.check.Passed() { // a split after all that this replica can have forgotten makes a group that is new to it
			born.Check = rollback.NewCheck()
		}
	case *group.Merge:
		invariant.Check(right.ID == command.Right && right.FrozenAt == command.FrozenAt, "a merge takes the state that it names")
		r.state.Absorb(right)
	case *group.Compare:
		r.judgeSelf(command)
		err = r.state.Apply(r.store, e.Entry, e.Footprint)
	default:
		err = r.state.Apply(r.store, e.Entry, e.Footprint)
	}
	if err != nil {
		return nil, fmt.Errorf("group %d: applying entry %d: %w", r.state.ID, e.Index, err)
	}
	invariant.Check(r.state.Closed >= closed, "a group's closed revision only rises")
	r.advanceCheck()
	r.following.progressAt = r.node.Clock.Now()
	r.window += (min(r.node.Clock.Since(e.At), time.Second) - r.window) / 8
	if r.lead != nil && (e.Command == nil || group.Reshapes(e.Command)) {
		r.lead.restless, r.lead.reshaped = true, true
	}
	return born, nil
}
