package shard

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/consistency"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file carries out the decisions of package consistency.

// SetCheckInterval sets how often the replicas of each group are compared. Zero means only on request.
func (sh *Shard) SetCheckInterval(interval time.Duration) { sh.checker.SetInterval(interval) }

func (sh *Shard) tickChecker() {
	for _, key := range sh.store.TakeDamaged() {
		for _, rep := range sh.replicas.Overlapping(keys.Point(key)) {
			sh.checker.Suspect(rep.replica, key)
		}
	}
	for _, order := range sh.checker.Orders() {
		sh.host.Order(order, InspectTimeout, func(*wire.Reply, error) {})
	}
	if sh.stepChecker() && sh.checker.Hurried() {
		sh.stepChecker()
	}
}

// stepChecker reports whether the checker had an entry to propose.
func (sh *Shard) stepChecker() bool {
	id, command := sh.checker.Tick(func(yield func(consistency.Replica) bool) {
		for _, rep := range sh.replicas.All() {
			if !yield(rep.replica) {
				return
			}
		}
	})
	if command != nil {
		rep := sh.replicas.Get(id)
		sh.checker.Proposed(rep.replica.Leadership().Propose(command))
		rep.drain()
	}
	return command != nil
}

// diverge follows the entry at which a replica has diverged, and reports whether it may go on in this step. Later entries
// may now write wrong rows with sound sums, so the store must have the state that says so before it has any of those.
func (rep *localReplica) diverge() (goesOn bool) {
	rep.save()
	rep.stopped = rep.shard.forked // the join saves it, and stops its use
	return !rep.stopped
}

// stopIfDiverged stops the use of a replica that has diverged. It must follow its opening, and each entry.
func (rep *localReplica) stopIfDiverged() {
	if sh, state := rep.shard, rep.state(); state.Diverged && sh.checker.NewlyDiverged(rep.replica) {
		sh.supplier.Abandon(state.ID, state.Applied.Index+1)
		rep.closeHandler()
		sh.replicas.wake(rep, 0)
	}
}
