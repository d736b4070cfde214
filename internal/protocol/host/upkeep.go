package host

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

const (
	// visitsPerTick replicas are looked at in each tick, in turn.
	visitsPerTick = 16
)

// upkeep visits the replicas in turn, to be rid of what the node need not keep: logs, old versions, the
// prepare records of coordinators that have died, and replicas that have been removed.
type upkeep struct {
	host *Host
	logs *logKeeper
	gc   *garbageCollector

	cursor int
}

func newUpkeep(h *Host, config Config) *upkeep {
	return &upkeep{host: h, logs: newLogKeeper(h, config), gc: newGarbageCollector(h, config)}
}

func (u *upkeep) tick() {
	h := u.host
	u.gc.sample()
	u.logs.tick()
	h.audit()
	for range min(visitsPerTick, len(h.replicas.All())) {
		u.cursor = (u.cursor + 1) % len(h.replicas.All())
		rep := h.replicas.All()[u.cursor]
		u.forgetOrphans(rep)
		rep.inflow.measure(h.node.Clock.Now())
		u.logs.forgo(rep)
		if u.gc.idle() && rep.inService() {
			u.gc.collectIfDue(rep)
		}
	}
}

// forgetOrphans drops the prepare records of coordinators that gave up or have been removed, once every group
// has resolved them.
func (u *upkeep) forgetOrphans(rep *localReplica) {
	now := u.host.node.Clock.Now()
	if !rep.replica.Leads() || now.Sub(rep.size.orphansAt) < u.host.node.Knobs.OrphansEvery {
		return
	}
	rep.size.orphansAt = now
	for _, node := range slices.Collect(rep.state().Senders()) {
		if u.host.node.Peers.Membership().Removed(node) && !rep.state().Frozen() {
			rep.replica.Propose(&group.Dismiss{Node: node}, kv.Footprint{})
			rep.drain()
		}
	}
	for _, record := range rep.state().Orphans() {
		u.host.coordinator.Recover(record, func() {
			if !rep.gone && rep.replica.Leads() {
				rep.replica.Propose(&group.Forget{Request: record.Request}, kv.Footprint{})
				rep.drain()
			}
		})
	}
}
