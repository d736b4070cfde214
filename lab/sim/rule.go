package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file checks the rule for changes of voters and replicas. It shares no code with the rule, and
// it looks at what the nodes really hold, where a leader has to go by what it has heard.

// A strength is a number of voters, and of the sites that they are in.
type strength struct{ voters, sites int }

// strengthOf leaves out the nodes that a membership view has removed.
func strengthOf(nodes plan.Nodes, r *membership.View) (t strength) {
	sites := make(map[plan.Site]bool)
	for _, id := range nodes {
		if m, known := r.Member(id); known && m.Standing != membership.Removed {
			t.voters, sites[m.Site] = t.voters+1, true
		}
	}
	t.sites = len(sites)
	return t
}

// least returns what the policies of a membership view ask for the keys of a span. It knows only the
// clusters that seeds make, which have one site or at least three.
func (c *cluster) least(span keys.Span, r *membership.View) (t strength) {
	if !c.scenario.sturdy && !c.scenario.controlled || c.shrunken(r) {
		return t
	}
	twoSites := func(p policy.Policy) bool { return p.Survive == policy.SurviveTwoSites }
	if span == keys.System && slices.ContainsFunc(r.Policies, twoSites) && len(r.Census()) >= 5 {
		return strength{5, 5}
	}
	names := []string{span.Start}
	for key := range c.scenario.keys {
		names = append(names, keyName(key))
	}
	for _, name := range names {
		switch survive := r.Policies.For(name).Survive; {
		case !span.Contains(name):
		case survive == policy.SurviveTwoSites:
			return strength{5, 5}
		case survive == policy.SurviveSite || survive == 0 && len(c.scenario.sites) >= 3:
			t = strength{3, 3}
		case t.voters == 0 && len(c.machines) >= 3:
			t = strength{3, 1}
		}
	}
	return t
}

// checkChange judges a change as its leader proposes it, by the membership view that the leader has.
func (p *process) checkChange(state *group.State, command group.Command) {
	switch c := command.(type) {
	case *group.Replan:
		p.checkVoters(state.ID, state.Span, state.Plan.Voters, c.Plan.Voters)
		// A leader that has been deposed unawares knows nothing of the replicas, and can never commit this.
		if state.Applied.Term >= p.witness.terms[state.ID] {
			p.checkReplicas(state, c.Plan)
		}
	case *group.Merge:
		for _, r := range p.hosted() {
			if right := r.State(); right.ID == c.Right && right.FrozenAt == c.FrozenAt {
				p.checkVoters(right.ID, right.Span, right.Plan.Voters, state.Plan.Voters)
				p.checkSites(right, state.Plan)
			}
		}
	}
}

// checkSites judges the plan that a merge is about to put a group's keys under.
func (p *process) checkSites(right *group.State, next *plan.Plan) {
	r := p.host.Membership()
	for _, id := range slices.Concat(next.Replicas, next.Goal.Replicas) {
		if sites := r.Policies.For(right.Span.Start).Sites; len(sites) > 0 && !slices.Contains(sites, r.SiteOf(id)) {
			p.fail(Fragile, "group %d may be only in %v, and is being merged onto node %d", right.ID, sites, id)
		}
	}
}

func (p *process) checkVoters(id plan.GroupID, span keys.Span, from, to plan.Nodes) {
	r := p.host.Membership()
	need, had, has := p.least(span, r), strengthOf(from, r), strengthOf(to, r)
	if has.voters < min(need.voters, had.voters) || has.sites < min(need.sites, had.sites) {
		p.fail(Fragile, "group %d needs %+v, and is going from the voters %v to %v", id, need, from, to)
	}
}

func (p *process) checkReplicas(state *group.State, next *plan.Plan) {
	empty := func(id plan.NodeID) bool { return p.lacks(id, state) }
	for _, id := range next.Voters {
		if !state.Plan.Votes(id) && empty(id) {
			p.fail(Fragile, "group %d gives a vote to node %d, which does not have its data", state.ID, id)
		}
	}
	for _, id := range state.Plan.Replicas {
		elsewhere := func(other plan.NodeID) bool { return p.byID[other].site != p.byID[id].site }
		wanted := slices.DeleteFunc(slices.Clone(next.Goal.Replicas), elsewhere)
		left := slices.DeleteFunc(slices.Clone(next.Replicas), elsewhere)
		makesRoom := len(left) > 0 && slices.ContainsFunc(wanted, func(n plan.NodeID) bool { return !left.Has(n) })
		if len(wanted) == 0 {
			wanted, left = next.Goal.Replicas, slices.Clone(next.Replicas)
		}
		if !next.Replicas.Has(id) && !makesRoom && len(slices.DeleteFunc(left, empty)) < len(wanted) {
			p.fail(Fragile, "group %d drops node %d before %v have its data", state.ID, id, wanted)
		}
	}
}

// lacks reports whether a node is known to be without a group's data. One that has restarted lately is
// not judged: it may have yet to replay a split, and the leader may be going by its earlier word.
func (c *cluster) lacks(id plan.NodeID, state *group.State) bool {
	p := c.byID[id].process
	if p == nil || p.id != id || p.machine.boots > 1 && c.now-p.bootedAt < 3*time.Second {
		return false
	}
	saved, _ := p.store.States() // a replica that a snapshot is replacing is only there
	_, onDisk := saved[state.ID]
	same := func(r *replica.Replica) bool { return r.State().ID == state.ID }
	return !onDisk && !slices.ContainsFunc(p.hosted(), same)
}

// checkRemoval judges the removal of an ID by the disks that would be left.
func (c *cluster) checkRemoval(id plan.NodeID, groups []wire.GroupStatus) {
	for _, g := range groups {
		for _, voters := range []plan.Nodes{g.Plan.Voters, g.Plan.Outgoing} {
			if voters.Has(id) && strengthOf(voters.Without(id), c.members).voters < len(voters)/2+1 {
				c.fail(Fragile, "node %d is removed, and group %d has no majority of %v left", id, g.Descriptor.Group, voters)
			}
		}
	}
}

// obeysPolicy returns how a group that the controller has had time to arrange falls short of its policy.
func (p *process) obeysPolicy(r *replica.Replica) error {
	known, state := p.machine.disk.members, r.State()
	if !r.Leads() || !p.scenario.controlled {
		return nil
	}
	need, has := p.least(state.Span, known), strengthOf(state.Plan.Voters, known)
	forbidden := func(id plan.NodeID) bool {
		m, _ := known.Member(id)
		return m.Standing != membership.Active || !known.Policies.For(state.Span.Start).Permits(m.Site)
	}
	if has.voters < need.voters || has.sites < need.sites || slices.ContainsFunc(state.Plan.Replicas, forbidden) {
		return fmt.Errorf("a group does not obey the policy %+v: %s", known.Policies.For(state.Span.Start), describeReplica(r))
	}
	return keepsItsCopies(r, known)
}
