package reconfig

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/directory"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// freezeTimeout is how long a leader waits for every replica to have the freeze, before it calls the merge off.
	freezeTimeout = 400 * time.Millisecond
	// thawedFor is how long a group whose merge has been declined serves before it is frozen again.
	thawedFor = time.Second
	// moveTakes is how long we wait for a neighbour that is moving a replica. It may itself be waiting for
	// a node that is in quarantine.
	moveTakes = 3 * time.Second
)

// A Merger takes one group through being merged into its left neighbour. Its zero value is ready.
//
// The group first moves its replicas onto the neighbour's nodes, and then freezes. Once every replica has the freeze,
// its leader offers it to the neighbour. Only the neighbour's log can say whether the keys have been taken, so the
// group stays frozen until that has either merged it or declined it for good. Then it thaws.
type Merger struct {
	wantedAt    clock.Instant // when the merge was last requested
	wantedSince clock.Instant // and since when it has been, with no break
	thawedAt    clock.Instant

	frozenIn plan.Epoch // the rest is about the freeze of this epoch
	since    clock.Instant
	offering bool
	declined bool
}

// A MergingReplica is what a Merger reads of its replica.
type MergingReplica interface {
	State() *group.State
	Goal() plan.Layout
	Leads() bool
	Leader() plan.NodeID
	// FreezesIn returns the epoch in which the group is frozen, or is about to be, or else zero.
	FreezesIn() plan.Epoch
	// Holds reports whether a leader knows a node's log to have an entry.
	Holds(id plan.NodeID, index uint64) bool
}

// A MergeStep is what the host should do next for a merge. At most one field is set.
type MergeStep struct {
	Locate string       // look up the group of this key
	Goal   *plan.Layout // move the group to this layout
	Freeze bool         // propose the freeze
	Offer  *wire.Absorb // send this to the left neighbour's leader, and then call Answered
	Thaw   plan.Epoch   // propose the end of this freeze, and then call Thawed
}

// Request takes a leader one step towards the freeze. It is repeated for as long as the merge is wanted.
func (m *Merger) Request(node *env.Node, groups directory.View, r MergingReplica) MergeStep {
	span, goal, members := r.State().Span, r.Goal(), node.Peers.Membership()
	before, siteOf := KeyBefore(span.Start), members.SiteOf
	left, known := groups.Lookup(before)
	moved, aligned := moveOnto(goal, left.Replicas, siteOf), slices.Equal(goal.Replicas, left.Replicas)
	if BarredNeighbour(members, span) || known && members.Bars(span, left.Replicas) {
		return MergeStep{Locate: before} // until the policy changes, or the neighbour has come to obey it
	}
	if known && !canReach(node, r.State(), moved, aligned) {
		// The controller leaves a group alone while its merge is wanted, and this one needs the controller first, or
		// news of its neighbour.
		return MergeStep{Locate: before}
	}
	now := node.Clock.Now()
	if !m.Wanted(now, moveTakes) {
		m.wantedSince = now
	}
	m.wantedAt = now
	switch {
	case !known || midMove(left.Replicas, goal.Replicas, siteOf) && now.Sub(m.wantedSince) < moveTakes:
		return MergeStep{Locate: before}
	case !aligned:
		return MergeStep{Goal: &moved}
	}
	return MergeStep{Freeze: m.thawedAt == 0 || now.Sub(m.thawedAt) > thawedFor}
}

// canReach reports whether a group will get to a layout once its replicas have caught up. The controller's own goal may
// fail that, since it gives no vote to a replica that is not ready. A move must also meet the policy in full.
func canReach(node *env.Node, state *group.State, layout plan.Layout, inPlace bool) bool {
	members, need := node.Peers.Membership(), node.Need(state.Span)
	standing := func(id plan.NodeID) plan.Condition {
		return plan.Condition{Site: members.SiteOf(id), Removed: members.Removed(id)}
	}
	if !inPlace && !(layout.Valid() && need.MetBy(layout.Voters, standing)) {
		return false
	}
	return slices.Equal(state.Plan.Voters, layout.Voters) || need.KeptBy(state.Plan.Voters, layout.Voters, standing)
}

// Wanted reports whether the merge has been requested within some time.
func (m *Merger) Wanted(now clock.Instant, within time.Duration) bool {
	return m.wantedAt != 0 && now.Sub(m.wantedAt) <= within
}

// Tick sees a frozen group merged or thawed, and reports whether it is still waiting for that.
//
// If a failure holds up the freeze, the offer asks only to be declined, so that the thaw can follow the freeze at
// once. While there is no leader to make that offer, every replica does.
func (m *Merger) Tick(node *env.Node, r MergingReplica) (step MergeStep, waiting bool) {
	epoch := r.FreezesIn()
	if epoch == 0 {
		return MergeStep{}, false
	}
	state, leads := r.State(), r.Leads()
	if !leads && (r.Leader() != 0 || !liveness.AnyDown(node.Peers, state.Plan.Replicas)) {
		return MergeStep{}, false
	}
	if m.frozenIn != epoch {
		*m = Merger{wantedAt: m.wantedAt, wantedSince: m.wantedSince, frozenIn: epoch, since: node.Clock.Now()}
	}
	if m.declined {
		return MergeStep{Thaw: epoch}, true
	}
	lacks := func(id plan.NodeID) bool { return !leads || !state.Frozen() || !r.Holds(id, state.FrozenAt.Index) }
	hopeless := func(id plan.NodeID) bool {
		return lacks(id) && (node.Peers.Health(id) == liveness.Down || node.Peers.Disk(id).StillSlow)
	}
	everywhere := !slices.ContainsFunc(state.Plan.Replicas, lacks)
	late := node.Clock.Since(m.since) >= freezeTimeout || slices.ContainsFunc(state.Plan.Replicas, hopeless)
	if m.offering || !everywhere && !late {
		return MergeStep{}, true
	}
	offer := &wire.Absorb{Key: KeyBefore(state.Span.Start), Right: state.Descriptor(), Voters: state.Plan.Voters}
	offer.Right.Epoch, m.offering = epoch, true
	if everywhere {
		offer.FrozenAt, offer.Closed = state.FrozenAt, state.Closed
	}
	return MergeStep{Offer: offer}, true
}

// Answered reports how an offer has ended. Unless the neighbour has declined it, it is made again.
func (m *Merger) Answered(offer *wire.Absorb, declined bool) {
	if m.frozenIn == offer.Right.Epoch {
		m.offering, m.declined = false, declined
	}
}

// Thawed reports that the thaw has been proposed.
func (m *Merger) Thawed(now clock.Instant) { m.thawedAt = now }

// CanMerge reports whether the node will be able to apply a merge: it has the right neighbour, with its freeze.
// A replica must not acknowledge the merge otherwise. From then on leftOf keeps the neighbour on the node.
func (s *Set[R]) CanMerge(merge *group.Merge) bool {
	right, has := s.byID[merge.Right]
	freeze := merge.FrozenAt
	return has && (right.State().FrozenAt == freeze || right.Log().At(freeze.Index) == freeze)
}

// WeakerNeighbour reports whether the policies ask less of the voters of the keys just before a span than of its own.
// The left neighbour would decline such a merge, so checking first spares the group many futile freezes.
func WeakerNeighbour(need func(keys.Span) plan.Need, span keys.Span) bool {
	left := need(keys.Point(KeyBefore(span.Start)))
	return left.Max(need(span)) != left
}

// BarredNeighbour reports whether the policies allow the keys just before a span in a site where they bar some of its
// own. A merged group is placed by the policy of its first key, so it would have to split again.
func BarredNeighbour(members *membership.View, span keys.Span) bool {
	left := members.Policies.For(KeyBefore(span.Start))
	return slices.ContainsFunc(members.Sites(), func(site plan.Site) bool {
		return left.Permits(site) && !members.Policies.Permits(span, site)
	})
}

// midMove reports whether a neighbour has a second replica in some site where this group has not.
// Following it there would make a replica that is about to be dropped.
func midMove(theirs, ours plan.Nodes, siteOf func(plan.NodeID) plan.Site) bool {
	count := func(nodes plan.Nodes, site plan.Site) int {
		return len(slices.DeleteFunc(slices.Clone(nodes), func(id plan.NodeID) bool { return siteOf(id) != site }))
	}
	return slices.ContainsFunc(theirs, func(id plan.NodeID) bool {
		return count(theirs, siteOf(id)) > max(count(ours, siteOf(id)), 1)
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
	if len(goal.Sites) > 0 { // the neighbour may keep its copies in other sites
		for _, id := range slices.Concat(goal.Voters, goal.Readers) {
			if twins[id] == 0 && len(unvoting) > 0 {
				twins[id], unvoting = unvoting[0], unvoting[1:]
			}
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

// KeyBefore returns a key of the group that ends at start.
func KeyBefore(start string) string {
	last := len(start) - 1
	if start[last] == 0 {
		return start[:last]
	}
	// Every key between this one and start has Fill in it, so no group starts there.
	return start[:last] + string([]byte{start[last] - 1}) + keys.Fill
}
