package host

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/snapshot"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file chooses who sends a snapshot. Every applied state is stable, so any replica's will do. When a
// replica moves within a site, the old one sends it: nothing crosses the WAN, and all sites move at once.
// A leader with a thin uplink keeps that for its entries.

const (
	// The leader repeats its request this often, and sends the snapshot itself if it is not taken up for so long.
	remindEvery, delegationLasts = 100 * time.Millisecond, 5 * time.Second
)

// A delegatedSnapshot is a snapshot that a leader wants sent. It stays with the same replica for as long as that keeps up.
type delegatedSnapshot struct {
	to, by         plan.NodeID
	asked, takenAt clock.Instant
}

// NeedsSnapshot sends a follower a snapshot, or has another replica do so.
func (rep *localReplica) NeedsSnapshot(to plan.NodeID) {
	n := &rep.host.node
	order := &wire.DelegateSnapshot{
		Group: rep.state().ID, To: to, Term: rep.replica.Term(),
		Keep: rep.replica.Log().Base().Index, Background: rep.replica.LaneTo(to) == wire.Bulk,
	}
	switch e := rep.delegationFor(to); {
	case e.by == n.Self || n.Clock.Since(e.takenAt) > delegationLasts:
		e.by, e.asked = n.Self, n.Clock.Now()
		rep.sendSnapshot(order, n.Self)
	case n.Clock.Since(e.asked) >= remindEvery:
		e.asked = n.Clock.Now()
		n.Out.Send(e.by, n.Out.AckLane(e.by), order)
	}
}

// supplierFor returns the replica that should send a node its snapshot: one in the same site, or else the leader
// unless its uplink is thin or it lacks history. Then it is the nearest to that node whose uplink is not thin.
func (rep *localReplica) supplierFor(to plan.NodeID) plan.NodeID {
	n := &rep.host.node
	members := n.Peers.Membership()
	cost := func(id plan.NodeID) time.Duration {
		switch {
		case members.SiteOf(id) == members.SiteOf(to):
			return 0
		case n.ThinUplink(id):
			return time.Hour
		case id == n.Self && rep.lacksHistory():
			return time.Minute
		case id == n.Self:
			return 1
		}
		return 2 + n.Distance(id, to)
	}
	best := n.Self
	for _, id := range rep.state().Plan.Replicas {
		if rep.maySupply(id, to) && cost(id) < cost(best) {
			best = id
		}
	}
	return best
}

func (rep *localReplica) maySupply(id, to plan.NodeID) bool {
	_, keepsUp := rep.replica.Lag(id)
	return keepsUp && id != to
}

func (rep *localReplica) delegationFor(to plan.NodeID) *delegatedSnapshot {
	rep.delegations = slices.DeleteFunc(rep.delegations, func(e delegatedSnapshot) bool { return !rep.pending(e) || !rep.maySupply(e.by, e.to) })
	i := slices.IndexFunc(rep.delegations, func(e delegatedSnapshot) bool { return e.to == to })
	if i < 0 {
		i, rep.delegations = len(rep.delegations), append(rep.delegations, delegatedSnapshot{to: to, by: rep.supplierFor(to), takenAt: rep.host.node.Clock.Now()})
	}
	return &rep.delegations[i]
}

func (rep *localReplica) pending(e delegatedSnapshot) bool {
	return rep.host.node.Clock.Since(e.asked) < time.Second
}

// beingSent reports whether a snapshot of the group is on its way, which will need the log that follows.
func (rep *localReplica) beingSent() bool {
	return rep.host.sender.Sending(rep.state().ID) || rep.leftToOthers()
}

func (rep *localReplica) leftToOthers() bool {
	return slices.ContainsFunc(rep.delegations, func(e delegatedSnapshot) bool { return e.by != rep.host.node.Self && rep.pending(e) })
}

// supply runs a leader's delegated snapshot. The receiver will tell that leader that their logs match at the last
// entry applied here. That is sure only if the leader made the entry: it may since have been deposed.
// A diverged replica's own request is in no leader's name, and is left to the leader if there is one.
func (h *Host) supply(leader plan.NodeID, m *wire.DelegateSnapshot) {
	switch rep := h.replicas.Get(m.Group); {
	case rep == nil || !rep.state().Plan.Replicas.Has(m.To):
	case m.Taken:
		for i, e := range rep.delegations {
			if e.to == m.To && e.by == leader {
				rep.delegations[i].takenAt = h.node.Clock.Now()
			}
		}
	case m.Term == 0 && rep.replica.Leader() == 0:
		rep.replica.HurryApply()
		rep.drain()
		rep.sendSnapshot(m, 0)
	case rep.state().Applied.Term == m.Term && rep.replica.Term() == m.Term && !rep.state().Diverged:
		rep.sendSnapshot(m, leader)
		if (m.Background || h.sender.Sending(m.Group)) && !h.sender.Stuck(m.Group, m.To) {
			h.node.Out.Send(leader, h.node.Out.AckLane(leader), &wire.DelegateSnapshot{Group: m.Group, To: m.To, Taken: true})
		}
	}
}

func (rep *localReplica) sendSnapshot(order *wire.DelegateSnapshot, leader plan.NodeID) {
	h := rep.host
	need := snapshot.Need{Group: order.Group, To: order.To, Lane: wire.Log, Keep: order.Keep, Rate: rep.inflow.rate}
	if order.Background && (leader == h.node.Self || h.node.LinkFull(order.To)) { // the thin link may be the leader's
		need.Lane = wire.Bulk
	}
	need.Urgent = !order.Background && rep.state().Plan.Votes(order.To)
	gcThreshold := h.upkeep.gc.snapshotGCThreshold(rep, need, order.Background)
	need.Lean, need.Live = gcThreshold > rep.state().GCThreshold, rep.size.usage.LiveBytes
	if rep.state().Diverged || !h.sender.Wants(need) {
		return
	}
	state, bytes := *rep.state(), rep.usage().TotalBytes
	if state.GCThreshold, state.Kept = gcThreshold, nil; need.Lean {
		bytes = min(bytes, rep.size.usage.LiveBytes+rep.size.written)
	}
	state.Secondhand = len(state.Comparison.Disputed) > 0
	h.sender.Send(need, leader, rep.replica.Term(), &state, bytes)
}
