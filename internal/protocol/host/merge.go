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
	// A merge is called off if some replica has not got the freeze within this time.
	freezeTimeout = 400 * time.Millisecond
	// A group whose merge has been declined serves for this long before it is frozen again.
	thawedFor = time.Second
	// A neighbour that is moving a replica gets this long to finish. It may be waiting for a node that rests.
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
func (rep *localReplica) mergeLeft() {
	defer rep.drain()
	h, before := rep.host, keyBefore(rep.state().Span.Start)
	left, known := h.router.Directory.Lookup(before)
	goal := rep.replica.Goal()
	moved := moveOnto(goal, left.Replicas, h.node.Peers.Membership().SiteOf)
	if known && !slices.Equal(goal.Replicas, left.Replicas) && !rep.mayAimAt(moved) {
		// The controller leaves a merging group alone. This one needs it first, or news of its neighbour.
		h.router.Locate(before)
		return
	}
	if rep.merge.wantedAt == 0 || h.node.Clock.Since(rep.merge.wantedAt) > moveTakes {
		rep.merge.wantedSince = h.node.Clock.Now()
	}
	rep.merge.wantedAt = h.node.Clock.Now()
	switch {
	case !known || h.midMove(left.Replicas, goal.Replicas) && h.node.Clock.Since(rep.merge.wantedSince) < moveTakes:
		h.router.Locate(before)
	case !slices.Equal(goal.Replicas, left.Replicas):
		rep.replica.SetGoal(moved)
	case rep.merge.thawedAt == 0 || h.node.Clock.Since(rep.merge.thawedAt) > thawedFor:
		rep.replica.Freeze()
	}
}

// mayAimAt reports whether a layout is one that the group could reach without falling short of its policy.
func (rep *localReplica) mayAimAt(l plan.Layout) bool {
	site := func(id plan.NodeID) plan.Condition {
		return plan.Condition{Site: rep.host.node.Peers.Membership().SiteOf(id)}
	}
	return l.Valid() && rep.host.node.Need(rep.state().Span).MetBy(l.Voters, site)
}

// midMove reports whether a neighbour has a second replica in some site where this group has not.
// Following it there would make a replica that is about to be dropped.
func (h *Host) midMove(theirs, ours plan.Nodes) bool {
	members := h.node.Peers.Membership()
	count := func(nodes plan.Nodes, site plan.Site) int {
		return len(slices.DeleteFunc(slices.Clone(nodes), func(id plan.NodeID) bool { return members.SiteOf(id) != site }))
	}
	return slices.ContainsFunc(theirs, func(id plan.NodeID) bool {
		site := members.SiteOf(id)
		return count(theirs, site) > max(count(ours, site), 1)
	})
}

// moveOnto returns a layout with the same roles in each site, on other nodes. No two voters become one,
// which would leave the group less able to survive a loss than its policy says.
func moveOnto(goal plan.Layout, replicas plan.Nodes, siteOf func(plan.NodeID) plan.Site) plan.Layout {
	twins := make(map[plan.NodeID]plan.NodeID)
	var unvoting plan.Nodes // the new replicas that no voter has for a twin
	for _, id := range replicas {
		if goal.Replicas.Has(id) {
			twins[id] = id
		}
		if !goal.Voters.Has(id) {
			unvoting = unvoting.With(id)
		}
	}
	for _, id := range slices.Concat(goal.Voters, goal.Readers) {
		candidates := replicas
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
		Protocol: goal.Protocol, Leader: twins[goal.Leader], Replicas: replicas,
		Voters: move(goal.Voters), Readers: move(goal.Readers),
	}
}

// driveMerge sees a frozen group merged or thawed, and reports whether it is still waiting for that.
// Only the left neighbour's log can say which, since only it knows whether it has taken the keys.
// A freeze that a failure holds up is declined meanwhile, so that the thaw can follow it at once.
// While there is no leader to see to that, every replica does.
func (rep *localReplica) driveMerge() bool {
	h, state, m := rep.host, rep.state(), &rep.merge
	epoch, leads := rep.replica.FreezesIn(), rep.replica.Leads()
	if epoch == 0 {
		return false
	}
	if !leads && (rep.replica.Leader() != 0 || !slices.ContainsFunc(state.Plan.Replicas, h.node.Peers.Suspect)) {
		return false
	}
	if m.epoch != epoch {
		*m = merge{wantedAt: m.wantedAt, wantedSince: m.wantedSince, epoch: epoch, since: h.node.Clock.Now()}
	}
	if m.declined {
		if rep.replica.Thaw(epoch) {
			rep.drain()
			m.thawedAt = h.node.Clock.Now()
			rep.handler.LeaderChanged() // the writes that it holds can follow the thaw into the log
		}
		return true
	}
	offer := &wire.Absorb{Key: keyBefore(state.Span.Start), Right: state.Descriptor(), Voters: state.Plan.Voters}
	offer.Right.Epoch = epoch
	lacks := func(id plan.NodeID) bool {
		return !leads || !state.Frozen() || !rep.replica.Holds(id, state.FrozenAt.Index)
	}
	hopeless := func(id plan.NodeID) bool {
		return lacks(id) && (h.node.Peers.Suspect(id) || h.node.Peers.StillSlow(id))
	}
	if !slices.ContainsFunc(state.Plan.Replicas, lacks) {
		offer.FrozenAt = state.FrozenAt
	} else if h.node.Clock.Since(m.since) < freezeTimeout && !slices.ContainsFunc(state.Plan.Replicas, hopeless) {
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
