package control

import (
	"slices"
	"sort"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/cut"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	largestGroup = 192 << 20 // bytes; a replica is rebuilt or moved as one snapshot
	longestBound = 256       // bytes of a key at which a group starts
	mostCuts     = 32        // ordered at once
	mostReplicas = 8192      // on one node; past it, only size and policy cut

	// A search of a group's samples takes a few hundred microseconds. One is made when enough of
	// them are new, and no more than a few in a tick.
	searchAfter     = 24
	searchesPerTick = 4
	searchEvery     = 500 * time.Millisecond
	// cutTimeout is how long to wait for the next split before thinking again.
	cutTimeout = 2 * time.Second

	// Neighbours merge when both have been idle for so long, and are small together. A boundary
	// costs next to nothing to keep, and a second or two to find again.
	coldAfter   = 10 * time.Minute
	mergedBelow = largestGroup / 4
	mergeEvery  = 500 * time.Millisecond // for each node
)

// cut splits or merges the group if it should be, and reports whether a split is under way.
func (c *Controller) cut(h *Held, at *situation) bool {
	s := h.steered
	if h.Group() == plan.SystemGroup {
		return false
	}
	if c.cutting(s) {
		return true
	}
	cuts := c.policyBounds(s)
	if middle := h.Middle(); len(cuts) == 0 && h.Usage().LiveBytes > largestGroup {
		cuts = []string{middle[:min(len(middle), longestBound)]}
	}
	if c.split(h, cuts...) || c.split(h, c.search(s, at)...) {
		return true
	}
	c.merge(h)
	return false
}

func (c *Controller) cutting(s *steered) bool {
	return s.cutTo != "" && s.cutTo < s.span.End && c.Clock.Since(s.cutAt) < cutTimeout
}

// split orders cuts, which are in rising order, and reports whether any is inside the group.
func (c *Controller) split(h *Held, cuts ...string) bool {
	s, ordered := h.steered, false
	for _, key := range slices.Backward(cuts[:min(len(cuts), mostCuts)]) {
		if key > s.span.Start && key < s.span.End {
			h.Split(key)
			s.cutTo, s.cutAt, s.busy, ordered = key, c.Clock.Now(), true, true
		}
	}
	return ordered
}

// policyBounds returns the keys inside the group at which the policy changes.
func (c *Controller) policyBounds(s *steered) []string {
	from := sort.Search(len(c.bounds), func(i int) bool { return c.bounds[i] > s.span.Start })
	return c.bounds[from:sort.SearchStrings(c.bounds, s.span.End)]
}

// search looks through the group's samples, if it is time to, and returns the boundaries in them.
func (c *Controller) search(s *steered, at *situation) []string {
	samples, fresh := s.traffic.Samples, s.traffic.Fresh()
	rested := fresh == len(samples) || c.Clock.Since(s.searched) >= searchEvery
	if fresh < max(searchAfter, len(samples)/8) || !rested || c.searches == 0 {
		return nil
	}
	c.searches--
	s.traffic.Seen()
	s.searched = c.Clock.Now()
	s.heat = s.heat.Blend(observe.Contention(samples), min(float64(fresh)/float64(len(samples)), 0.5))
	if len(c.held) >= mostReplicas {
		return nil
	}
	return cut.Boundaries(samples, cut.Judge(at.model))
}

// halve splits a group that is too busy for one node.
func (c *Controller) halve(h *Held) {
	if c.cutting(h.steered) || len(c.held) >= mostReplicas || h.Group() == plan.SystemGroup {
		return
	}
	if key, ok := cut.Middle(h.steered.traffic.Samples); ok {
		c.split(h, key)
	}
}

// idleFor returns how long a group that this node leads has had no traffic. For the time before it led,
// it goes by the last write and by what its own replica has seen. Otherwise groups whose leaders change
// every few minutes would never merge, and keys that grow with time would leave thousands behind.
func (c *Controller) idleFor(h *Held) time.Duration {
	const listensFor = 3 * time.Second // before it believes that no site has traffic to report

	s := h.steered
	watched := c.Clock.Since(s.active)
	if s.active != s.since || watched < listensFor {
		return watched
	}
	before := h.Unwritten()
	if h.used != 0 {
		before = min(before, c.Clock.Since(h.used))
	}
	return max(watched, before)
}

// merge offers a cold group to its left neighbour.
func (c *Controller) merge(h *Held) {
	s, now := h.steered, c.Clock.Now()
	if c.Settings.NoMerging || c.idleFor(h) < coldAfter || now < c.nextMerge || h.Switching() {
		return
	}
	if s.offered != 0 && now.Sub(s.offered) < time.Minute { // if it cannot merge now, others get their turn
		return
	}
	bytes := h.Usage().LiveBytes
	start := s.span.Start
	if i := sort.SearchStrings(c.bounds, start); bytes > mergedBelow || i < len(c.bounds) && c.bounds[i] == start {
		return
	}
	c.nextMerge, s.offered = now.Add(mergeEvery), now
	c.Env.InspectBefore(start, func(left wire.GroupStatus) {
		cold := left.Latencies.IdleFor >= coldAfter-time.Minute && !left.Switching
		if cold && left.Descriptor.Group != plan.SystemGroup && left.Usage.LiveBytes+bytes <= mergedBelow {
			c.Env.Merge(start)
		}
	})
}
