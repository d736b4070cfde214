package sim

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file is what people do to a cluster, wisely or not, while it has other troubles. None of it
// looks first at whether it is safe: that is for the store to see to.

// acceptable reports whether the admin API would allow a membership. It is also refused if it has shrunk
// the cluster to where the default policy no longer survives anything.
func (o *operator) acceptable(r *membership.View) bool {
	nodes := r.Census()
	need := policy.Policy{}.Need(nodes)
	whole := need.Voters >= min(3, len(o.machines)) && need.Sites >= min(3, len(o.scenario.sites))
	return whole && policy.Check(r.Policies, nodes) == nil
}

// setPolicy changes what one key or all must survive, and which sites may hold them.
func (o *operator) setPolicy() string {
	key := keyName(o.IntN(o.scenario.keys))
	p := o.members.Policies.Get(pick(o.world, "", "", keys.Bare(key)))
	p.Survive = pick(o.world, 0, policy.SurviveNode, policy.SurviveNode, policy.SurviveSite, policy.SurviveTwoSites)
	p.Sites = nil
	if sites := shuffled(o.world, o.members.Sites()); o.chance(0.7) {
		p.Sites = slices.Sorted(slices.Values(sites[:min(len(sites), pick(o.world, 1, 2, 2, 3, 3, 3, 4))]))
	}
	if o.scenario.fewCopies {
		p.Copies = pick[uint32](o.world, 0, 1, 2, 3, 3, 3, 4)
		if o.chance(0.6) {
			p.Sites = nil
		}
	}
	if o.publish(func(next *membership.View) { next.Policies = next.Policies.With(p) }) {
		o.note("policy", "%+v", p)
	}
	return key
}

// aimTooLow gives a group a goal with too few voters, as a faulty controller might.
func (o *operator) aimTooLow() string {
	key := keyName(o.IntN(o.scenario.keys))
	few := shuffled(o.world, o.place())
	few = few[:min(len(few), 1+o.IntN(2))]
	goal := plan.Layout{Protocol: plan.Quorum, Leader: few[0], Replicas: plan.NewNodes(few...)}
	goal.Voters = goal.Replicas
	o.counts["goal with too few voters"]++
	o.aim(key, goal)
	return key
}

// raiseAims replaces, sooner or later, the goals that the rule will never let a group reach.
func (o *operator) raiseAims() {
	for _, r := range o.replicas() {
		need, has := o.least(r.State().Span, o.members), strengthOf(r.Steering().Goal().Voters, o.members)
		short := has.voters < need.voters || has.sites < need.sites || o.lopsided(r.Steering().Goal().Voters)
		if r.Leads() && !o.scenario.controlled && short && r.Blocker().Kind != 0 && o.chance(0.3) {
			o.aim(r.State().Span.Start, o.layout(r.Steering().Goal().Protocol, nil))
		}
	}
}

// lopsided reports whether one of several sites has two of some voters, where there are sites enough to do without that.
func (o *operator) lopsided(voters plan.Nodes) bool {
	votes := make([]int, len(o.scenario.sites))
	for _, id := range voters {
		votes[o.byID[id].site]++
	}
	return o.scenario.sturdy && len(votes) > 2 && slices.Max(votes) > 1
}

// wrongMount boots machines before their disks are mounted. Each asks to take over its own name, until
// the real disk is back. If it gets a new ID first, the real disk must in turn take the name from that.
func wrongMount(n *nemesis, victims []*machine, lasts time.Duration) {
	for _, m := range victims {
		n.mountWrongly(m, n.between(lasts, 2*lasts), func() {
			n.until(n.between(0, lasts), func() { n.mountWrongly(m, lasts, func() {}) })
		})
	}
}

func (n *nemesis) mountWrongly(m *machine, lasts time.Duration, tookOver func()) {
	n.note("wrong mount", "n%d for %v", m.disk.id, lasts)
	n.crash(m)
	n.until(lasts, func() { n.boot(m, false) })
	n.showEmpty(m, m.boots)
	n.whenSpared(m, n.now+lasts, func() {
		n.note("takeover", "of n%d", m.disk.id)
		n.enrol(m)
		n.backup = nil // the newcomer has not witnessed it
		n.boot(m, false)
		tookOver()
	})
}

// showEmpty lets the nodes that wait for a machine's disk find that it has none, until it boots again.
func (o *operator) showEmpty(m *machine, boots int) {
	o.after(500*time.Millisecond, func() {
		if m.boots != boots {
			return
		}
		if told := o.tellAwaiting(m.disk.id, (*host.Host).ExcuseEmpty); told > 0 {
			o.counts["empty disk found"] += told
		}
		o.showEmpty(m, boots)
	})
}

// rejoinWhenSpared does as a node does that has found its disk old. It says so to those who call it, and gets a new ID
// only once every group works without the old one. If a dispute holds that up for long, an operator settles it.
func (o *operator) rejoinWhenSpared(m *machine) {
	const patience = 30 * time.Second
	id, since := m.disk.id, o.now
	m.disk.setAside = true
	var try func()
	try = func() {
		if m.disk.id != id || m.disk.lost {
			return
		}
		o.after(500*time.Millisecond, try)
		o.tellAwaiting(id, (*host.Host).ExcuseOld)
		if o.now-since > patience {
			o.settleDisputes()
		}
		o.census(pick(o.world, o.machines...).process, keys.System.Start, nil, func(groups []wire.GroupStatus) {
			needs := func(g wire.GroupStatus) bool { return g.Blocker.Kind.Down() || !g.Spares(id, o.members) }
			if m.disk.id == id && !m.disk.lost && !slices.ContainsFunc(groups, needs) {
				o.rejoin(m)
			}
		})
	}
	try()
}

// tellAwaiting stands in for the calls that a node makes to the members that it awaits. It returns how many called.
func (c *cluster) tellAwaiting(id plan.NodeID, excuse func(*host.Host, plan.NodeID)) (told int) {
	for _, m := range c.machines {
		if p := m.process; p != nil && p.status().Awaited.Has(id) {
			told++
			p.input(func() { excuse(p.host, id) })
		}
	}
	return told
}

// decommission drains a machine or switches it off, and removes it as soon as that is allowed. Its
// successor joins with an empty disk, and gets no replicas until the fault ends.
func decommission(n *nemesis, victims []*machine, lasts time.Duration) {
	m := victims[0]
	stand := func(standing membership.Standing) bool {
		return n.publish(func(next *membership.View) { next.Members[m.disk.id-1].Standing = standing })
	}
	if !n.scenario.controlled || m.disk.old || !stand(membership.Draining) {
		return
	}
	n.note("decommission", "n%d for %v", m.disk.id, 3*lasts)
	if n.chance(0.5) {
		n.crash(m)
	}
	n.until(3*lasts, func() {
		n.boot(m, false)
		stand(membership.Active)
	})
	n.whenSpared(m, n.now+3*lasts, func() {
		n.note("removal", "of n%d", m.disk.id)
		standing := n.members.Members[m.disk.id-1].Standing
		n.crash(m)
		n.enrol(m)
		n.members.Members[m.disk.id-1].Standing, n.backup = standing, nil
		n.boot(m, false)
	})
}

// whenSpared does as package membership does before it removes an ID: it asks every group, through some
// node, until all are shown to work without it. It gives up at a deadline, or if the machine boots again.
func (o *operator) whenSpared(m *machine, deadline time.Duration, remove func()) {
	id, boots := m.disk.id, m.boots
	wanted := func() bool { return o.now < deadline && m.boots == boots && m.disk.id == id && !m.disk.old }
	var try func()
	try = func() {
		if !wanted() {
			return
		}
		o.after(400*time.Millisecond, try)
		o.census(pick(o.world, o.machines...).process, keys.System.Start, nil, func(groups []wire.GroupStatus) {
			needs := func(g wire.GroupStatus) bool {
				return !g.Spares(id, o.members) || m.process != nil && g.Plan.Replicas.Has(id)
			}
			if wanted() && !slices.ContainsFunc(groups, needs) {
				o.checkRemoval(id, groups)
				remove()
			}
		})
	}
	try()
}

// census asks the groups from a key on, one by one. It calls done only if all of them answer.
func (o *operator) census(p *process, from string, found []wire.GroupStatus, done func([]wire.GroupStatus)) {
	switch {
	case from == keys.Users.End:
		o.after(0, func() { done(found) })
	case p != nil:
		p.input(func() {
			p.host.Inspect(from, func(status wire.GroupStatus, err error) {
				if err == nil {
					o.census(p, status.Descriptor.Span.End, append(found, status), done)
				}
			})
		})
	}
}
