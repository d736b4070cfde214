package host

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file chooses who sends a snapshot. Every applied state is stable, so any copy's will do. When a
// copy moves within a site, the old one sends it: nothing crosses the ocean, and all sites move at once.

const (
	// The leader repeats its request this often, and after so long sends the snapshot itself.
	remindEvery, errandLasts = 100 * time.Millisecond, 30 * time.Second
)

// An errand is a snapshot that a leader has left to another copy.
type errand struct {
	to           plan.NodeID
	since, asked clock.Instant
}

// NeedsSnapshot implements replica.Owner.
func (c *localCopy) NeedsSnapshot(to plan.NodeID) {
	n := &c.host.node
	supplier := c.supplierFor(to)
	if supplier == 0 {
		c.sendSnapshot(to, n.Self)
		return
	}
	switch e := c.errandFor(to); {
	case n.Clock.Since(e.asked) < remindEvery:
	case n.Clock.Since(e.since) > errandLasts:
		e.asked = n.Clock.Now()
		c.sendSnapshot(to, n.Self)
	default:
		e.asked = n.Clock.Now()
		n.Out.Send(supplier, wire.Client, &wire.Supply{Group: c.state().ID, To: to, Term: c.replica.Term()})
	}
}

// supplierFor returns a copy in the same site as a node, which keeps up with the log. It returns
// zero if there is none, or if the leader is in that site itself.
func (c *localCopy) supplierFor(to plan.NodeID) plan.NodeID {
	n := &c.host.node
	roster := n.Peers.Roster()
	site := roster.SiteOf(to)
	if site == roster.SiteOf(n.Self) {
		return 0
	}
	for _, id := range c.state().Plan.Copies {
		if _, keepsUp := c.replica.Lag(id); keepsUp && id != to && roster.SiteOf(id) == site {
			return id
		}
	}
	return 0
}

func (c *localCopy) errandFor(to plan.NodeID) *errand {
	c.errands = slices.DeleteFunc(c.errands, func(e errand) bool { return !c.pending(e) })
	i := slices.IndexFunc(c.errands, func(e errand) bool { return e.to == to })
	if i < 0 {
		i, c.errands = len(c.errands), append(c.errands, errand{to: to, since: c.host.node.Clock.Now()})
	}
	return &c.errands[i]
}

func (c *localCopy) pending(e errand) bool { return c.host.node.Clock.Since(e.asked) < time.Second }

// beingSent reports whether a snapshot of the group is on its way, which will need the log that follows.
func (c *localCopy) beingSent() bool {
	return c.host.sender.Sending(c.state().ID) || slices.ContainsFunc(c.errands, c.pending)
}

// supply runs a leader's errand. The receiver will tell that leader that their logs match at the last
// entry applied here. That is sure only if the leader made the entry: it may since have been deposed.
// A quarantined replica's own request is in no leader's name, and is left to the leader if there is one.
func (h *Host) supply(leader plan.NodeID, m *wire.Supply) {
	switch c := h.copies.byID[m.Group]; {
	case c == nil || !c.state().Plan.Copies.Has(m.To):
	case m.Term == 0 && c.replica.Leader() == 0:
		c.replica.HurryApply()
		c.sendSnapshot(m.To, 0)
	case c.state().Applied.Term == m.Term && c.replica.Term() == m.Term:
		c.sendSnapshot(m.To, leader)
	}
}

func (c *localCopy) sendSnapshot(to, leader plan.NodeID) {
	if h := c.host; !c.state().Quarantined && h.sender.HasRoom(c.state().ID, to) {
		state := *c.state()
		state.Horizon = h.upkeep.sweeper.snapshotHorizon(c, to)
		state.Secondhand = len(state.Comparison.Disputed) > 0
		h.sender.Send(to, leader, c.replica.Term(), &state, c.usage().TotalBytes)
	}
}
