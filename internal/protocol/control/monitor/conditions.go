package monitor

import (
	"maps"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/place"
)

// The failure detector must be quick to suspect a node, but moving votes and replicas is expensive. So placement
// goes by how long a node's health has been bad, or good again.
const (
	// A node's votes go to a learner once it has been suspected for downAfter, or is degraded.
	// They come back only when it has been healthy for upAfter.
	downAfter, upAfter = 500 * time.Millisecond, 2 * time.Second
	// LostAfter is how long a node may be down before its replicas are rebuilt elsewhere. It leaves time for a restart.
	LostAfter = 20 * time.Second
	// A node that still answers now and then has a second more for each reprieveBytes that it holds, up to longestReprieve. It
	// is often only overloaded, and rebuilding it would overload its neighbours.
	reprieveBytes, longestReprieve = 32 << 20, 10 * time.Minute
	// recoveryTime is how long after a node's return the lag of its replicas is taken to be its own, not its site's.
	recoveryTime = 20 * time.Second
	// A dead node stops being watched once it has no replicas. After forgetAfter it may be given some again.
	forgetAfter = 2 * time.Minute
)

// conditions is the recent history of the peers' health.
type conditions struct {
	outages map[plan.NodeID]*outage
	met     map[plan.NodeID]bool    // the nodes that have been seen well
	bytes   map[plan.NodeID]float64 // what each held, at its last report
}

type outage struct {
	condition place.Condition // Ready once the node has recovered
	since     clock.Instant   // when it went down
	last      clock.Instant   // when it was last seen to be down
}

func newConditions() conditions {
	return conditions{outages: make(map[plan.NodeID]*outage), met: make(map[plan.NodeID]bool), bytes: make(map[plan.NodeID]float64)}
}

// UpdateConditions follows the health of the nodes that this one exchanges heartbeats with.
func (m *Monitor) UpdateConditions(linked plan.Nodes) {
	now, c := m.Clock.Now(), &m.conditions
	for _, node := range linked {
		before := c.of(node)
		// A node that joins is heard before it has a membership lease. It has nothing to recover from.
		if !c.met[node] && m.Alive(node) && m.peers.Health(node).Well() {
			delete(c.outages, node)
			c.met[node] = true
		}
		m.updateOutage(node, linked)
		if c.of(node) != before {
			m.press()
		}
	}
	maps.DeleteFunc(c.outages, func(_ plan.NodeID, o *outage) bool {
		return now.Sub(o.last) > forgetAfter || o.condition == place.Ready && now.Sub(o.last) > recoveryTime
	})
}

func (c *conditions) of(node plan.NodeID) place.Condition {
	if o := c.outages[node]; o != nil {
		return o.condition
	}
	return place.Ready
}

func (m *Monitor) updateOutage(node plan.NodeID, linked plan.Nodes) {
	now, o := m.Clock.Now(), m.conditions.outages[node]
	health := m.peers.Health(node)
	if m.peers.DownFor(node) < downAfter && health != liveness.Leaving && health != liveness.Degraded {
		if o != nil && m.Alive(node) && now.Sub(o.last) >= upAfter {
			o.condition = place.Ready
		}
		return
	}
	if o == nil || o.condition == place.Ready {
		o = &outage{since: now}
		m.conditions.outages[node] = o
	}
	// A node is not lost while its whole site is down, or the first nodes to come back would be given the others'
	// replicas. Nor is it while its heartbeats may only be queueing, since a new replica would join the same queue.
	queueing := m.Places.SitesOf(plan.Nodes{node})&m.World.Crowded() != 0 && m.Alive(node)
	if queueing || m.siteIsDown(node, linked) {
		o.since = now
	}
	o.last, o.condition = now, place.Down
	patience := LostAfter
	if m.peers.DownFor(node) < LostAfter {
		patience += min(time.Duration(m.conditions.bytes[node]/reprieveBytes)*time.Second, longestReprieve)
	}
	if now.Sub(o.since) >= patience {
		o.condition = place.Lost
	}
}

// siteIsDown reports whether other nodes of a node's site are known, and all silent too.
func (m *Monitor) siteIsDown(node plan.NodeID, linked plan.Nodes) bool {
	elsewhere := func(other plan.NodeID) bool { return m.Places.Site(other) != m.Places.Site(node) }
	mates := slices.DeleteFunc(slices.Clone(linked), elsewhere)
	return elsewhere(m.Self) && len(mates) > 1 && !slices.ContainsFunc(mates, m.Alive)
}

// Alive reports whether a node is being heard from.
func (v *View) Alive(node plan.NodeID) bool { return v.peers.Health(node).Alive() }

// DownFor returns for how long a node has not been heard from, or zero if it is not down.
func (v *View) DownFor(node plan.NodeID) time.Duration { return v.peers.DownFor(node) }

// Troubled reports whether a node is down or degraded, or lately was.
func (v *View) Troubled(node plan.NodeID) bool { return v.conditions.outages[node] != nil }

// A Leader is the replica that leads a group.
type Leader interface {
	Plan() *plan.Plan
	// Lag returns how long a replica takes to acknowledge an entry, or zero if it has them all, and
	// whether it counts as caught up.
	Lag(plan.NodeID) (time.Duration, bool)
}

// Condition returns how fit a node is to hold a replica of a group that this node leads.
func (v *View) Condition(leader Leader, node plan.NodeID) place.Condition {
	if node == v.Self {
		return place.Ready
	}
	if condition := v.conditions.of(node); condition != place.Ready {
		return condition
	}
	if node == leader.Plan().Goal.Leader && (v.peers.DownFor(node) > 0 || v.peers.Health(node) == liveness.Degraded) {
		return place.Down // the voters have elected another, so there is no doubt left
	}
	if _, caughtUp := leader.Lag(node); caughtUp {
		return place.Ready
	}
	if v.peers.Disk(node).LowSpace && !leader.Plan().Voters.Has(node) {
		return place.Lost // it has no room to catch up, or to take a new replica
	}
	return place.Behind
}

// ShortOfRoom reports whether a node has less than liveness.Plenty on its disk.
func (v *View) ShortOfRoom(node plan.NodeID) bool {
	return v.peers.Disk(node).RoomForCopies() < liveness.Plenty
}

// Roomless reports whether a node's disk is full, or has lately had no room for a replica.
func (v *View) Roomless(node plan.NodeID) bool { return v.peers.Disk(node).LowSpace }

// NoteLags measures how long a group's entries take to reach each site but the excepted ones. A learner that has
// fallen behind gets only what other traffic leaves, so its lag says nothing of what a reader's would be.
func (m *Monitor) NoteLags(leader Leader, except model.Sites) {
	p := leader.Plan()
	for _, node := range p.Replicas {
		_, reads := p.Reader(node)
		lag, caughtUp := leader.Lag(node)
		telling := lag > 0 && (caughtUp || reads || p.Voters.Has(node)) && !m.Troubled(node) && m.Alive(node)
		if telling && m.Places.SitesOf(plan.Nodes{node})&except == 0 {
			m.meter.Acked(m.Membership.SiteOf(node), lag)
		}
	}
}
