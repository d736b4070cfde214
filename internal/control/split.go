package control

import (
	"sort"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/control/cut"
	"github.com/shapeshift-kv/shapeshift/internal/observe"
	"github.com/shapeshift-kv/shapeshift/internal/plan"
	"github.com/shapeshift-kv/shapeshift/internal/wire"
)

const (
	largestGroup = 192 << 20 // bytes; a copy is rebuilt or moved as one snapshot
	longestBound = 256       // bytes of a key at which a group starts
	mostCopies   = 8192      // on one node; past it, only size and policy cut

	// A survey of a group's samples takes a few hundred microseconds. One is made when enough of
	// them are new, and no more than a few in a tick.
	surveyAfter    = 24
	surveysPerTick = 4
	surveyEvery    = 350 * time.Millisecond
	// cutPatience is how long to wait for a split before thinking again.
	cutPatience = 2 * time.Second

	// Neighbours merge when both have been idle for so long, and are small together. A boundary
	// costs next to nothing to keep, and a second or two to find again.
	coldAfter   = 10 * time.Minute
	mergedBelow = largestGroup / 4
	mergeEvery  = 500 * time.Millisecond // for each node
)

// cut splits or merges the group if it should be, and reports whether a split is under way.
func (c *Controller) cut(h *held, at *situation) bool {
	s := h.steered
	if h.Group() == plan.SystemGroup {
		return false
	}
	if s.cutting != 0 && c.Clock.Since(s.cutting) < cutPatience {
		return true
	}
	key := c.policyBound(s)
	if bytes, middle := h.Size(); key == "" && bytes > largestGroup {
		key = middle[:min(len(middle), longestBound)]
	}
	if key == "" {
		key = c.survey(s, at)
	}
	if c.split(h, key) {
		return true
	}
	c.merge(h)
	return false
}

func (c *Controller) split(h *held, key string) bool {
	s := h.steered
	if key <= s.span.Start || key >= s.span.End {
		return false
	}
	s.cutting, s.busy = c.Clock.Now(), true
	h.Split(key)
	return true
}

// policyBound returns the middle one of the keys inside the group at which the policy changes, or "".
func (c *Controller) policyBound(s *steered) string {
	from := sort.Search(len(c.bounds), func(i int) bool { return c.bounds[i] > s.span.Start })
	to := sort.SearchStrings(c.bounds, s.span.End)
	if from >= to {
		return ""
	}
	return c.bounds[(from+to)/2]
}

// survey looks through the group's samples, if it is time to, and returns a boundary or "".
func (c *Controller) survey(s *steered, at *situation) string {
	samples := s.traffic.Samples
	fresh := s.traffic.Fresh()
	recut := s.surveyed == 0 || fresh == len(samples)
	if fresh < max(surveyAfter, len(samples)/8) || c.surveys == 0 || !recut && c.Clock.Since(s.surveyed) < surveyEvery {
		return ""
	}
	c.surveys--
	s.traffic.Seen()
	s.surveyed = c.Clock.Now()
	s.heat = s.heat.Blend(observe.Heat(samples), min(float64(fresh)/float64(len(samples)), 0.5))
	if len(c.held) >= mostCopies {
		return ""
	}
	key, _ := cut.Boundary(samples, cut.Judge(at.model))
	return key
}

// halve splits a group that is too busy for one node.
func (c *Controller) halve(h *held) {
	s := h.steered
	if s.cutting != 0 && c.Clock.Since(s.cutting) < cutPatience || len(c.held) >= mostCopies {
		return
	}
	if key, ok := cut.Middle(s.traffic.Samples); ok && h.Group() != plan.SystemGroup {
		c.split(h, key)
	}
}

// merge offers a cold group to its left neighbour.
func (c *Controller) merge(h *held) {
	s, now := h.steered, c.Clock.Now()
	if c.Settings.NoMerging || now.Sub(s.active) < coldAfter || now < c.nextMerge || h.Switching() {
		return
	}
	bytes, _ := h.Size()
	start := s.span.Start
	if i := sort.SearchStrings(c.bounds, start); bytes > mergedBelow || i < len(c.bounds) && c.bounds[i] == start {
		return
	}
	c.nextMerge = now.Add(mergeEvery)
	s.active = now.Add(time.Minute - coldAfter) // if it cannot merge now, others get their turn
	c.Env.InspectBefore(start, func(left wire.GroupStatus) {
		cold := left.Waits.IdleFor >= coldAfter-time.Minute && !left.Switching
		if cold && left.Descriptor.Group != plan.SystemGroup && left.Usage.LiveBytes+bytes <= mergedBelow {
			c.Env.Merge(start)
		}
	})
}
