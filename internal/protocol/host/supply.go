package host

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/snapshot"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file chooses who sends a snapshot. Every applied state is stable, so any copy's will do. When a
// copy moves within a site, the old one sends it: nothing crosses the ocean, and all sites move at once.
// A leader with a thin uplink keeps that for its entries.

const (
	// The leader repeats its request this often, and sends the snapshot itself if it is not taken up for so long.
	remindEvery, errandLasts = 100 * time.Millisecond, 5 * time.Second
)

// An errand is a snapshot that a leader wants sent. It stays with the same replica for as long as that keeps up.
type errand struct {
	to, by         plan.NodeID
	asked, takenAt clock.Instant
}

// NeedsSnapshot implements replica.Owner.
func (c *localCopy) NeedsSnapshot(to plan.NodeID) {
	n := &c.host.node
	order := &wire.Supply{
		Group: c.state().ID, To: to, Term: c.replica.Term(),
		Keep: c.replica.Log().Base().Index, Background: c.replica.LaneTo(to) == wire.Bulk,
	}
	switch e := c.errandFor(to); {
	case e.by == n.Self || n.Clock.Since(e.takenAt) > errandLasts:
		e.by, e.asked = n.Self, n.Clock.Now()
		c.sendSnapshot(order, n.Self)
	case n.Clock.Since(e.asked) >= remindEvery:
		e.asked = n.Clock.Now()
		n.Out.Send(e.by, n.Out.AckLane(e.by), order)
	}
}

// supplierFor returns the replica that should send a node its snapshot: one in the same site, or else the leader
// unless its uplink is thin or it lacks history. Then it is the nearest to that node whose uplink is not thin.
func (c *localCopy) supplierFor(to plan.NodeID) plan.NodeID {
	n := &c.host.node
	roster := n.Peers.Roster()
	cost := func(id plan.NodeID) time.Duration {
		switch {
		case roster.SiteOf(id) == roster.SiteOf(to):
			return 0
		case n.ThinUplink(id):
			return time.Hour
		case id == n.Self && c.lacksHistory():
			return time.Minute
		case id == n.Self:
			return 1
		}
		return 2 + n.Distance(id, to)
	}
	best := n.Self
	for _, id := range c.state().Plan.Copies {
		if c.maySupply(id, to) && cost(id) < cost(best) {
			best = id
		}
	}
	return best
}

func (c *localCopy) maySupply(id, to plan.NodeID) bool {
	_, keepsUp := c.replica.Lag(id)
	return keepsUp && id != to
}

func (c *localCopy) errandFor(to plan.NodeID) *errand {
	c.errands = slices.DeleteFunc(c.errands, func(e errand) bool { return !c.pending(e) || !c.maySupply(e.by, e.to) })
	i := slices.IndexFunc(c.errands, func(e errand) bool { return e.to == to })
	if i < 0 {
		i, c.errands = len(c.errands), append(c.errands, errand{to: to, by: c.supplierFor(to), takenAt: c.host.node.Clock.Now()})
	}
	return &c.errands[i]
}

func (c *localCopy) pending(e errand) bool { return c.host.node.Clock.Since(e.asked) < time.Second }

// beingSent reports whether a snapshot of the group is on its way, which will need the log that follows.
func (c *localCopy) beingSent() bool {
	return c.host.sender.Sending(c.state().ID) || c.leftToOthers()
}

func (c *localCopy) leftToOthers() bool {
	return slices.ContainsFunc(c.errands, func(e errand) bool { return e.by != c.host.node.Self && c.pending(e) })
}

// supply runs a leader's errand. The receiver will tell that leader that their logs match at the last
// entry applied here. That is sure only if the leader made the entry: it may since have been deposed.
// A quarantined replica's own request is in no leader's name, and is left to the leader if there is one.
func (h *Host) supply(leader plan.NodeID, m *wire.Supply) {
	switch c := h.copies.byID[m.Group]; {
	case c == nil || !c.state().Plan.Copies.Has(m.To):
	case m.Taken:
		for i, e := range c.errands {
			if e.to == m.To && e.by == leader {
				c.errands[i].takenAt = h.node.Clock.Now()
			}
		}
	case m.Term == 0 && c.replica.Leader() == 0:
		c.replica.HurryApply()
		c.sendSnapshot(m, 0)
	case c.state().Applied.Term == m.Term && c.replica.Term() == m.Term && !c.state().Quarantined:
		c.sendSnapshot(m, leader)
		if (m.Background || h.sender.Sending(m.Group)) && !h.sender.Stuck(m.Group, m.To) {
			h.node.Out.Send(leader, h.node.Out.AckLane(leader), &wire.Supply{Group: m.Group, To: m.To, Taken: true})
		}
	}
}

func (c *localCopy) sendSnapshot(order *wire.Supply, leader plan.NodeID) {
	h := c.host
	need := snapshot.Need{Group: order.Group, To: order.To, Lane: wire.Log, Keep: order.Keep, Rate: c.inflow.rate}
	if order.Background && (leader == h.node.Self || h.node.LinkFull(order.To)) { // the thin link may be the leader's
		need.Lane = wire.Bulk
	}
	horizon := h.upkeep.sweeper.snapshotHorizon(c, order.To, order.Background)
	need.Lean, need.Live = horizon > c.state().Horizon, c.size.usage.LiveBytes
	if c.state().Quarantined || !h.sender.Wants(need) {
		return
	}
	state, bytes := *c.state(), c.usage().TotalBytes
	if state.Horizon = horizon; need.Lean {
		bytes = min(bytes, c.size.usage.LiveBytes+c.size.written)
	}
	state.Secondhand = len(state.Comparison.Disputed) > 0
	h.sender.Send(need, leader, c.replica.Term(), &state, bytes)
}
