package host

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/consistency"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file carries out the decisions of package consistency.

// SetCheckInterval sets how often the replicas of each group are compared. Zero means only on request.
func (h *Host) SetCheckInterval(interval time.Duration) { h.checker.SetInterval(interval) }

// Check is Inspect, and also has the group checked soon. The caller asks again until the status shows that.
func (h *Host) Check(key string, order wire.CheckOrder, done func(wire.GroupStatus, error)) {
	h.inspect(&wire.Inspect{Key: key, Check: order}, done)
}

func (h *Host) tickChecker() {
	if h.stepChecker() && h.checker.Hurried() {
		h.stepChecker()
	}
}

// stepChecker reports whether the checker had an entry to propose.
func (h *Host) stepChecker() bool {
	id, command := h.checker.Tick(func(yield func(consistency.Replica) bool) {
		for _, rep := range h.replicas.All() {
			if !yield(rep.replica) {
				return
			}
		}
	})
	if command != nil {
		rep := h.replicas.Get(id)
		h.checker.Proposed(rep.replica.Leadership().Propose(command, kv.Footprint{}))
		rep.drain()
	}
	return command != nil
}

// stopIfDiverged stops the use of a replica that has diverged. It must follow its opening, and each entry.
func (rep *localReplica) stopIfDiverged() {
	if h, state := rep.host, rep.state(); state.Diverged && h.checker.NewlyDiverged(rep.replica) {
		h.supplier.Abandon(state.ID, state.Applied.Index+1)
		rep.closeHandler()
		h.replicas.wake(rep, 0)
	}
}
