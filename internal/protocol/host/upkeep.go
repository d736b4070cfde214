package host

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// visitsPerTick copies are looked at in each tick, in turn.
	visitsPerTick = 16
	auditEvery    = 250 * time.Millisecond
)

// upkeep visits the copies in turn, to be rid of what the node need not keep: logs, old versions, the
// votes of coordinators that have died, and copies that have been removed.
type upkeep struct {
	host    *Host
	logs    *logKeeper
	sweeper *sweeper

	cursor  int
	auditAt clock.Instant
	audits  int
}

func newUpkeep(h *Host, config Config) *upkeep {
	return &upkeep{host: h, logs: newLogKeeper(h, config), sweeper: newSweeper(h, config)}
}

func (u *upkeep) tick() {
	h := u.host
	u.sweeper.sample()
	u.logs.tick()
	u.audit()
	for range min(visitsPerTick, len(h.copies.ordered)) {
		u.cursor = (u.cursor + 1) % len(h.copies.ordered)
		c := h.copies.ordered[u.cursor]
		u.forgetOrphans(c)
		c.inflow.measure(h.node.Clock.Now())
		u.logs.forgo(c)
		if u.sweeper.idle() && c.inService() {
			u.sweeper.sweepIfDue(c)
		}
	}
}

// audit asks some peer where the group of one copy is, taking the copies in turn. A copy that has
// missed the news of its removal is sent nothing more, and would otherwise stay for ever.
func (u *upkeep) audit() {
	n, copies := &u.host.node, u.host.copies.ordered
	if n.Clock.Now() < u.auditAt || len(copies) == 0 {
		return
	}
	u.auditAt, u.audits = n.Clock.Now().Add(auditEvery), u.audits+1
	if c, peers := copies[u.audits%len(copies)], n.Peers.Linked(); len(peers) > 0 {
		n.Out.Send(peers[n.Rand.IntN(len(peers))], wire.Client, &wire.Locate{Key: c.state().Span.Start, Alone: true})
	}
}

// forgetOrphans drops the votes of coordinators that gave up or have been removed, once every group
// has resolved them.
func (u *upkeep) forgetOrphans(c *localCopy) {
	now := u.host.node.Clock.Now()
	if !c.replica.Leads() || now.Sub(c.size.orphansAt) < u.host.node.Knobs.OrphansEvery {
		return
	}
	c.size.orphansAt = now
	for _, node := range slices.Collect(c.state().Senders()) {
		if u.host.departing(node) && !c.state().Frozen() {
			c.replica.Propose(&group.Dismiss{Node: node}, kv.Footprint{})
		}
	}
	for _, vote := range c.state().Orphans() {
		u.host.coordinator.Recover(vote, func() {
			if !c.gone && c.replica.Leads() {
				c.replica.Propose(&group.Forget{Request: vote.Request}, kv.Footprint{})
			}
		})
	}
}
