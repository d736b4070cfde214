package shard

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/consistency"
)

// This file carries out the decisions of package consistency.

// SetCheckInterval sets how often the replicas of each group are compared. Zero means only on request.
func (sh *Shard) SetCheckInterval(interval time.Duration) { sh.checker.SetInterval(interval) }

func (sh *Shard) tickChecker() {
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

// stopIfDiverged stops the use of a replica that has diverged. It must follow its opening, and each entry.
func (rep *localReplica) stopIfDiverged() {
	if sh, state := rep.shard, rep.state(); state.Diverged && sh.checker.NewlyDiverged(rep.replica) {
		sh.supplier.Abandon(state.ID, state.Applied.Index+1)
		rep.closeHandler()
		sh.replicas.wake(rep, 0)
	}
}
