package place

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// outOfReach reports whether the group votes in a site that its policy bars, and must go on doing so because too few
// of the layout's voters are up.
func (a *arrangement) outOfReach() bool {
	if a.SitesOf(a.group.Plan.Voters)&^a.Permitted(a.group.Policy) == 0 {
		return false
	}
	up := slices.DeleteFunc(slices.Clone(a.layout.Voters), func(node plan.NodeID) bool {
		return !a.member(node) || a.group.Condition(node) >= Down
	})
	return len(up) < a.need.Voters || a.SitesOf(up).Len() < a.need.Sites
}

// mend is for a group that cannot reach its layout. If it has lost a voter that can be replaced, the layout becomes its
// present one with that change, so that it does not wait with a vote too few. It goes back to waiting afterwards.
func (a *arrangement) mend() {
	p := a.group.Plan
	gone := func(node plan.NodeID) bool {
		return node != a.group.Leader && (!a.member(node) || a.group.Condition(node) == Lost)
	}
	mended := plan.Layout{Protocol: p.Goal.Protocol, Leader: a.group.Leader, Replicas: p.Replicas, Voters: p.Voters}
	mended.Sites = a.layout.Sites
	for _, node := range p.Replicas {
		if !gone(node) {
			continue
		}
		if p.Voters.Has(node) {
			heir := a.heir(node, mended.Voters)
			if heir == 0 {
				continue
			}
			mended.Replicas, mended.Voters = mended.Replicas.With(heir), mended.Voters.With(heir)
		} else if a.SitesOf(plan.Nodes{node})&a.sites != 0 { // the layout sees to that site's replicas
			continue
		}
		mended.Replicas, mended.Voters = mended.Replicas.Without(node), mended.Voters.Without(node)
	}
	if mended.Protocol != plan.Quorum {
		elsewhere := func(node plan.NodeID) bool { return !mended.Replicas.Has(node) }
		mended.Readers = slices.DeleteFunc(p.ReaderNodes(), elsewhere).With(mended.Leader)
	}
	if !slices.Equal(mended.Replicas, p.Replicas) && mended.Valid() {
		a.layout = mended
	}
}

// heir returns the node to take a lost voter's place among some voters, or zero. It is in a permitted site if that can
// be, and otherwise in the voter's own, which has the keys already.
func (a *arrangement) heir(lost plan.NodeID, voters plan.Nodes) plan.NodeID {
	fit := func(node plan.NodeID) bool {
		return !voters.Has(node) && a.Active(node) && a.group.Condition(node) < Down
	}
	voting, site := a.SitesOf(voters.Without(lost)), a.Site(lost)
	for _, node := range a.layout.Voters {
		if fit(node) && (!voting.Has(a.Site(node)) || a.Site(node) == site) {
			return node
		}
	}
	if site < 0 || len(a.rows[site]) == 0 {
		return 0
	}
	for _, node := range slices.Concat(a.group.Plan.Replicas, a.group.Plan.Goal.Replicas) {
		if fit(node) && a.Site(node) == site {
			return node
		}
	}
	return a.pickNode(site, voters, true)
}
