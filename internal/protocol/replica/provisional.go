package replica

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A group that is founded or recovered begins with one voter, and so its plan is provisional: it takes no client's
// write. This file decides when its leader ends that. A group that is short of voters for any other reason goes on
// serving, since it is no less safe than it was.

// foundingPatience is how long a new cluster that could serve waits for the rest of its sites to vote.
const foundingPatience = 15 * time.Second

// mayConfirm reports whether the applied plan, which is provisional, has voters enough to stop being so, and no replica
// in a site that may not be sent its writes.
func (s *Steering) mayConfirm() bool {
	if s.need() == (plan.Need{}) {
		return true
	}
	p, known := s.state.Plan, s.node.Peers.Membership()
	need, sites := known.Attainable(s.state.Span, p.Expected)
	if !need.Durable(p, s.lead.memberCondition) || !known.Gathered(p.Expected) || known.Bars(s.state.Span, p.Replicas) {
		return false
	}
	if len(p.Expected) == 0 {
		return true
	}
	// No write would be lost from here on. But until the other sites vote, the loss of one could stop the group.
	if s.durableAt == 0 {
		s.durableAt = s.node.Clock.Now()
	}
	allVote := p.Goal.Protocol == plan.Rowaa || p.Goal.Protocol == plan.Quorum
	complete := need.MetBy(p.Voters, s.lead.memberCondition) && (!allVote || len(s.voteless(sites)) == 0)
	return complete || s.node.Clock.Since(s.durableAt) >= foundingPatience
}

// voteless returns those of some sites that have no voter.
func (h *history) voteless(sites []plan.Site) []plan.Site {
	known := h.node.Peers.Membership()
	return slices.DeleteFunc(sites, func(site plan.Site) bool {
		return slices.ContainsFunc(known.In(site), h.state.Plan.Voters.Has)
	})
}

// unconfirmed names the sites that could give a provisional plan a voter, or else the goal's voters that it lacks.
func (h *history) unconfirmed() plan.Blocker {
	p, known := h.state.Plan, h.node.Peers.Membership()
	_, sites := known.Attainable(h.state.Span, p.Expected)
	b := plan.Blocker{Kind: plan.Provisional, Sites: h.voteless(sites)}
	if known.ShortOfSites(h.state.Span, p.Replicas) {
		b.Sites = slices.Sorted(slices.Values(known.Policies.For(h.state.Span.Start).Sites))
	}
	if len(b.Sites) == 0 {
		b.Nodes = slices.DeleteFunc(slices.Clone(p.Goal.Voters), p.Voters.Has)
	}
	return b
}
