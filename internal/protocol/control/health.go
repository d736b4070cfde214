package control

import (
	"maps"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/place"
)

const (
	// A node's votes go to a learner once it has been suspected for downAfter, or is degraded.
	// They come back only when it has been well for a while.
	downAfter = 500 * time.Millisecond
	upAfter   = 2 * time.Second
	// Its replicas are rebuilt elsewhere after lostAfter, which leaves time for a restart.
	lostAfter = 20 * time.Second
	// For a while after it returns, the lag of its replicas is its own and not its site's.
	convalescence = 20 * time.Second
	// A dead node stops being watched once it has no replicas. After this it is given another chance.
	forgetAfter = 2 * time.Minute
)

// health is a steadier view of the peers than their liveness, which must be quick to suspect.
type health struct {
	self     plan.NodeID
	peers    Peers
	clock    *clock.Clock
	degraded map[plan.NodeID]*ailment
	met      map[plan.NodeID]bool // those that have been seen alive
}

type ailment struct {
	condition place.Condition // Ready once it has recovered
	since     clock.Instant   // when it went down
	last      clock.Instant   // when it was last seen to be down
}

func newHealth(self plan.NodeID, peers Peers, c *clock.Clock) health {
	return health{
		self: self, peers: peers, clock: c,
		degraded: make(map[plan.NodeID]*ailment), met: make(map[plan.NodeID]bool),
	}
}

// update reports whether the condition of some node has changed. crowded is the sites whose links are.
func (h *health) update(linked plan.Nodes, places *place.Map, crowded model.Sites) bool {
	now, changed := h.clock.Now(), false
	for _, node := range linked {
		a := h.degraded[node]
		if !h.met[node] && h.peers.Alive(node) { // it was only slow to join, and has nothing to recover from
			delete(h.degraded, node)
			h.met[node], changed, a = true, changed || a != nil, nil
		}
		down := h.peers.DownFor(node) >= downAfter || h.peers.Leaving(node) || h.peers.Degraded(node)
		if down && (a == nil || a.condition == place.Ready) {
			a = &ailment{since: now}
			h.degraded[node] = a
		}
		if a == nil {
			continue
		}
		before := a.condition
		switch {
		case down:
			a.last, a.condition = now, place.Down
			if h.siteIsDown(node, linked, places) {
				a.since = now // or when its site came back, the first nodes up would be given the others' replicas
			}
			if places.SitesOf(plan.Nodes{node})&crowded != 0 && h.peers.Alive(node) {
				a.since = now // its heartbeats may only be queueing, and a new replica would join the same queue
			}
			if now.Sub(a.since) >= lostAfter {
				a.condition = place.Lost
			}
		case h.peers.Alive(node) && now.Sub(a.last) >= upAfter:
			a.condition = place.Ready
		}
		changed = changed || a.condition != before
	}
	maps.DeleteFunc(h.degraded, func(_ plan.NodeID, a *ailment) bool {
		return now.Sub(a.last) > forgetAfter || a.condition == place.Ready && now.Sub(a.last) > convalescence
	})
	return changed
}

// siteIsDown reports whether other nodes of a node's site are known, and all silent too.
func (h *health) siteIsDown(node plan.NodeID, linked plan.Nodes, places *place.Map) bool {
	elsewhere := func(other plan.NodeID) bool { return places.Site(other) != places.Site(node) }
	mates := slices.DeleteFunc(slices.Clone(linked), elsewhere)
	return elsewhere(h.self) && len(mates) > 1 && !slices.ContainsFunc(mates, h.peers.Alive)
}

// well reports whether a node has had no trouble of late.
func (h *health) well(node plan.NodeID) bool { return h.degraded[node] == nil && h.peers.Alive(node) }

// condition returns that of a node, as the holder of a replica of the group that leader leads.
func (h *health) condition(leader Replica, node plan.NodeID) place.Condition {
	if node == h.self {
		return place.Ready
	}
	if a := h.degraded[node]; a != nil && a.condition != place.Ready {
		return a.condition
	}
	if node == leader.Plan().Goal.Leader && (h.peers.DownFor(node) > 0 || h.peers.Degraded(node)) {
		return place.Down // the voters have elected another, so there is no doubt left
	}
	if _, caughtUp := leader.Lag(node); caughtUp {
		return place.Ready
	}
	if h.peers.Cramped(node) && !leader.Plan().Voters.Has(node) {
		return place.Lost // it has no room to catch up, or to take a new replica
	}
	return place.Behind
}
