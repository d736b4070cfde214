package host

import (
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file is a leader's part in merging its group into the left neighbour.

const (
	// A merge is called off if some copy has not got the freeze within this time.
	freezeTimeout = 400 * time.Millisecond
	// A group whose merge has been declined serves for this long before it is frozen again.
	thawedFor = time.Second
	// A neighbour that is moving a copy gets this long to finish. It may be waiting for a node that rests.
	moveTakes = 3 * time.Second
)

// merge is a leader's notes on merging its group into the left neighbour.
type merge struct {
	wantedAt    clock.Instant // when that was last asked for,
	wantedSince clock.Instant // and since when it has been, with no break
	thawedAt    clock.Instant
	epoch       plan.Epoch // in which the group is frozen; the rest is about that freeze
	since       clock.Instant
	offering    bool
	declined    bool
}

// mergeLeft takes a step towards a merge: first onto the nodes of the left neighbour, then the freeze.
func (c *localCopy) mergeLeft() {
	h, before := c.host, keyBefore(c.state().Span.Start)
	left, known := h.router.Directory.Lookup(before)
	goal := c.replica.Goal()
	moved := moveOnto(goal, left.Copies, h.node.Peers.Roster().SiteOf)
	if known && !slices.Equal(goal.Copies, left.Copies) && !c.mayAimAt(moved) {
		// The controller leaves a merging group alone. This one needs it first, or news of its neighbour.
		h.router.Locate(before)
		return
	}
	if c.merge.wantedAt == 0 || h.node.Clock.Since(c.merge.wantedAt) > moveTakes {
		c.merge.wantedSince = h.node.Clock.Now()
	}
	c.merge.wantedAt = h.node.Clock.Now()
	switch {
	case !known || h.midMove(left.Copies, goal.Copies) && h.node.Clock.Since(c.merge.wantedSince) < moveTakes:
		h.router.Locate(before)
	case !slices.Equal(goal.Copies, left.Copies):
		c.replica.SetGoal(moved)
	case c.merge.thawedAt == 0 || h.node.Clock.Since(c.merge.thawedAt) > thawedFor:
		c.replica.Freeze()
	}
}

// mayAimAt reports whether a layout is one that the group could reach without falling short of its policy.
func (c *localCopy) mayAimAt(l plan.Layout) bool {
	site := func(id plan.NodeID) plan.Condition {
		return plan.Condition{Site: c.host.node.Peers.Roster().SiteOf(id)}
	}
	return l.Valid() && c.host.node.Need(c.state().Span).MetBy(l.Voters, site)
}

// midMove reports whether a neighbour has a second copy in some site where this group has not.
// Following it there would make a copy that is about to be dropped.
func (h *Host) midMove(theirs, ours plan.Nodes) bool {
	roster := h.node.Peers.Roster()
	count := func(nodes plan.Nodes, site plan.Site) int {
		return len(slices.DeleteFunc(slices.Clone(nodes), func(id plan.NodeID) bool { return roster.SiteOf(id) != site }))
	}
	return slices.ContainsFunc(theirs, func(id plan.NodeID) bool {
		site := roster.SiteOf(id)
		return count(theirs, site) > max(count(ours, site), 1)
	})
}

// moveOnto returns a layout with the same roles in each site, on other nodes. No two voters become one,
// which would leave the group less able to survive a loss than its policy says.
func moveOnto(goal plan.Layout, copies plan.Nodes, siteOf func(plan.NodeID) plan.Site) plan.Layout {
	twins := make(map[plan.NodeID]plan.NodeID)
	var unvoting plan.Nodes // the new copies that no voter has for a twin
	for _, id := range copies {
		if goal.Copies.Has(id) {
			twins[id] = id
		}
		if !goal.Voters.Has(id) {
			unvoting = unvoting.With(id)
		}
	}
	for _, id := range slices.Concat(goal.Voters, goal.Readers) {
		candidates := copies
		if goal.Voters.Has(id) {
			candidates = unvoting
		}
		sameSite := func(other plan.NodeID) bool { return siteOf(other) == siteOf(id) }
		if i := slices.IndexFunc(candidates, sameSite); i >= 0 && twins[id] == 0 {
			twins[id], unvoting = candidates[i], unvoting.Without(candidates[i])
		}
	}
	move := func(nodes plan.Nodes) (moved plan.Nodes) {
		for _, id := range nodes {
			moved = moved.With(twins[id]) // zero if it has no twin, which makes the layout invalid
		}
		return moved
	}
	return plan.Layout{
		Protocol: goal.Protocol, Leader: twins[goal.Leader], Copies: copies,
		Voters: move(goal.Voters), Readers: move(goal.Readers),
	}
}

// driveMerge sees a frozen group merged or thawed, and reports whether it is still waiting for that.
// Only the left neighbour's log can say which, since only it knows whether it has taken the keys.
// A freeze that a failure holds up is declined meanwhile, so that the thaw can follow it at once.
// While there is no leader to see to that, every copy does.
func (c *localCopy) driveMerge() bool {
	h, state, m := c.host, c.state(), &c.merge
	epoch, leads := c.replica.FreezesIn(), c.replica.Leads()
	if epoch == 0 {
		return false
	}
	if !leads && (c.replica.Leader() != 0 || !slices.ContainsFunc(state.Plan.Copies, h.node.Peers.Suspect)) {
		return false
	}
	if m.epoch != epoch {
		*m = merge{wantedAt: m.wantedAt, wantedSince: m.wantedSince, epoch: epoch, since: h.node.Clock.Now()}
	}
	if m.declined {
		if c.replica.Thaw(epoch) {
			m.thawedAt = h.node.Clock.Now()
			c.desk.LeaderChanged() // the writes that it holds can follow the thaw into the log
		}
		return true
	}
	offer := &wire.Absorb{Key: keyBefore(state.Span.Start), Right: state.Descriptor(), Voters: state.Plan.Voters}
	offer.Right.Epoch = epoch
	lacks := func(id plan.NodeID) bool {
		return !leads || !state.Frozen() || !c.replica.Holds(id, state.FrozenAt.Index)
	}
	hopeless := func(id plan.NodeID) bool {
		return lacks(id) && (h.node.Peers.Suspect(id) || h.node.Peers.StillSlow(id))
	}
	if !slices.ContainsFunc(state.Plan.Copies, lacks) {
		offer.FrozenAt = state.FrozenAt
	} else if h.node.Clock.Since(m.since) < freezeTimeout && !slices.ContainsFunc(state.Plan.Copies, hopeless) {
		return true
	}
	if !m.offering {
		m.offering = true
		h.order(offer, inspectTimeout, func(reply *wire.Reply, err error) {
			if m.epoch == epoch {
				m.offering, m.declined = false, err == nil && reply.Outcome.Status == group.Refused
			}
		})
	}
	return true
}

// keyBefore returns a key of the group that ends at start.
func keyBefore(start string) string {
	last := len(start) - 1
	if start[last] == 0 {
		return start[:last]
	}
	// No group starts at so long a key, so none starts between this one and start.
	return start[:last] + string([]byte{start[last] - 1}) + strings.Repeat("\xff", replica.MaxSplitKey)
}
