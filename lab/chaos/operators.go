package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/history"
)

// operations are what operators do while something else is broken, which is when they do most.
var operations = []faultKind{
	{"change-policy", (*injector).changePolicy},
	{"move-sites", (*injector).moveSites},
	{"few-copies", (*injector).fewCopies},
	{"retire-node", (*injector).retireNode},
	{"remove-node", (*injector).removeNode},
	{"replace-node", (*injector).replaceNode},
}

// A policy is the part of a shelf's policy that says where its replicas go.
type policy struct {
	Prefix  string   `json:"prefix"`
	Survive string   `json:"survive"`
	Sites   []string `json:"sites"`
}

// votingSites is how many sites a group's voters must be in under each value of --survive.
var votingSites = map[string]int{"node": 1, "": 3, "site": 3, "two-sites": 5}

// checkVotingSites fails for a group that is one step nearer to losing data than its policy allows.
func checkVotingSites(g Group, least int) error {
	if sites := slices.Compact(slices.Sorted(slices.Values(g.Voters))); len(sites) < least {
		return unsafeError{fmt.Errorf("a group needs voters in %d sites, and is %+v", least, g)}
	}
	return nil
}

// setPolicy changes a shelf's policy through a node, and waits until its groups meet the new one.
// On the way they must meet the weaker of the two.
func (in *injector) setPolicy(ctx context.Context, via Admin, c *changer, from, to policy) error {
	to.Prefix, to.Sites = c.Keys.Shelf(c.shelf), append([]string{}, to.Sites...) // null would mean "unchanged"
	sites := to.Sites
	if len(sites) == 0 {
		sites = in.lab.Sites()
	}
	o := newOrder("policies/set", to)
	o.Name, o.Gradual = "policy", true
	o.inForce = eachGroup(c.keys(), func(g Group) error {
		if err := checkVotingSites(g, min(votingSites[from.Survive], votingSites[to.Survive])); err != nil {
			return err
		}
		if g.Switching || !sameSet(g.Replicas, sites) || checkVotingSites(g, votingSites[to.Survive]) != nil {
			return unmet("a group is still %+v", g)
		}
		return nil
	})
	return in.insist(ctx, via, o)
}

func sameSet(a, b []string) bool {
	set := func(s []string) []string { return slices.Compact(slices.Sorted(slices.Values(s))) }
	return slices.Equal(set(a), set(b))
}

// insist repeats an order until it is obeyed. The checker judges each failure on the way.
func (in *injector) insist(ctx context.Context, via Admin, o order) error {
	return retry(ctx, func() error {
		if change := in.load.carryOut(ctx, via, o); change.Error != "" {
			return errors.New(change.String())
		}
		return nil
	})
}

func retry(ctx context.Context, attempt func() error) error {
	for until := time.Now().Add(recoveryLimit); ; {
		if err := attempt(); err == nil || time.Now().After(until) || !sleep(ctx, time.Second) {
			return err
		}
	}
}

// reserve pins a shelf, and keeps the forced changes off it until its lock is released.
func (in *injector) reserve(ctx context.Context, protocol, leader string) (*changer, error) {
	c := in.changers[in.IntN(len(in.changers))]
	c.busy.Lock()
	return c, retry(ctx, func() error { return c.pin(ctx, in.adminOutside(nil), protocol, leader) })
}

// someOutage picks a way to lose a site. If other nodes are to be lost too it does not restart this one,
// as a voter that restarts must wait for them.
func (in *injector) someOutage(f history.Fault, site string) outage {
	f.Sites = []string{site}
	ways := 3
	if f.Severe {
		ways = 2
	}
	switch in.IntN(ways) {
	case 0:
		return in.cutOff(f, true, true)
	case 1:
		return newOutage(f, in.hold(), in.lab.Pause, in.lab.Resume)
	}
	return newOutage(f, in.hold(), in.kill(f), in.lab.Start)
}

// amid has an operator begin in the first moments of an outage, through a node that it leaves alone,
// and carry on beyond its end if need be. The operator must draw no random numbers.
func (in *injector) amid(ctx context.Context, o outage, operate func(via Admin) error) error {
	var operator errgroup.Group
	via, after, apply := in.adminOutside(slices.Concat(o.Sites, o.alsoLost)), in.between(0, history.Bound), o.apply
	o.overlapped, o.hold = true, o.hold+after
	o.apply = func() error {
		err := apply()
		operator.Go(func() error {
			sleep(ctx, after)
			return operate(via)
		})
		return err
	}
	err := in.inflict(ctx, o)
	return errors.Join(err, operator.Wait())
}

func (in *injector) shuffledSites() []string {
	sites := in.lab.Sites()
	in.Shuffle(len(sites), func(i, j int) { sites[i], sites[j] = sites[j], sites[i] })
	return sites
}

// changePolicy changes a shelf's policy while a site is out, which the policy may or may not name.
func (in *injector) changePolicy(ctx context.Context, f history.Fault) error {
	sites := in.shuffledSites()
	choices := []policy{{Survive: "node"}, {Survive: "site", Sites: sites[:3]}, {Sites: sites[:max(3, len(sites)-1)]}}
	if len(sites) >= votingSites["two-sites"] {
		choices = append(choices, policy{Survive: "two-sites"})
	}
	chosen := choices[in.IntN(len(choices))]
	c, err := in.reserve(ctx, Protocols[in.IntN(len(Protocols))], sites[0])
	defer c.busy.Unlock()
	if err != nil {
		return err
	}
	return in.amid(ctx, in.someOutage(f, sites[in.IntN(len(sites))]), func(via Admin) error {
		if err := in.setPolicy(ctx, via, c, policy{}, chosen); err != nil {
			return err
		}
		return in.setPolicy(ctx, via, c, chosen, policy{})
	})
}

// moveSites tells a shelf to move from two healthy sites to two that are cut off, and then loses the
// disks of the one site that both policies name. The old replicas are all that is left of its data.
func (in *injector) moveSites(ctx context.Context, f history.Fault) error {
	sites := in.shuffledSites()
	if len(sites) < 5 {
		return nil
	}
	from, to, common := policy{Survive: "site", Sites: sites[:3]}, policy{Survive: "site", Sites: sites[2:5]}, sites[2]
	c, err := in.reserve(ctx, Protocols[in.IntN(len(Protocols))], common)
	defer c.busy.Unlock()
	if err == nil {
		err = in.setPolicy(ctx, in.adminOutside(nil), c, policy{}, from)
	}
	if err != nil {
		return err
	}
	f.Sites, f.Severe = sites[3:5], true
	cut := in.cutOff(f, true, true)
	heal := cut.undo
	cut.undo = func() error {
		wipe := history.Fault{Name: "wipe-site", Sites: []string{common}, Severe: true}
		return in.inflict(ctx, outage{
			Fault: wipe,
			apply: func() error { return in.lab.Wipe(common) },
			undo:  func() error { return errors.Join(heal(), in.lab.Start(common)) },
		})
	}
	if err := in.amid(ctx, cut, func(via Admin) error { return in.setPolicy(ctx, via, c, from, to) }); err != nil {
		return err
	}
	if err := in.setPolicy(ctx, in.adminOutside(nil), c, to, policy{}); err != nil {
		return err
	}
	return in.awaitReplicas(ctx)
}

// nodeAndSite picks a node, and a site other than its own.
func (in *injector) nodeAndSite() (cluster.Node, string) {
	nodes := in.lab.Nodes()
	node := nodes[in.IntN(len(nodes))]
	others := slices.DeleteFunc(in.shuffledSites(), func(site string) bool { return site == node.Site })
	return node, others[0]
}

// hasSpareNodes reports whether a site can do without one of its nodes.
func (in *injector) hasSpareNodes() bool { return len(in.lab.Nodes()) >= 2*len(in.lab.Sites()) }

// retireNode drains a node while another site is out, removes it, and puts a new one in its place.
func (in *injector) retireNode(ctx context.Context, f history.Fault) error {
	if !in.hasSpareNodes() {
		return nil
	}
	node, site := in.nodeAndSite()
	o := in.someOutage(f, site)
	o.alsoLost = []string{node.Site}
	return in.amid(ctx, o, func(via Admin) error {
		if err := in.insist(ctx, via, drainOrder(node)); err != nil {
			return err
		}
		return in.inflict(ctx, outage{
			Fault:      history.Fault{Name: "stop", Nodes: []string{node.Name}},
			overlapped: true,
			apply: func() error {
				return errors.Join(in.lab.Stop(node.Name), in.insist(ctx, via, removeOrder(node)), in.lab.Wipe(node.Name))
			},
			undo: func() error { return in.lab.Start(node.Name) },
		})
	})
}

// removeNode kills a node, and removes it while another site is out. That must be refused for as
// long as some group has no majority.
func (in *injector) removeNode(ctx context.Context, f history.Fault) error {
	if !in.hasSpareNodes() {
		return nil
	}
	return in.loseNodeAndSite(ctx, f, func(via Admin, node cluster.Node) error {
		return in.insist(ctx, via, removeOrder(node))
	})
}

// replaceNode has an empty node take over the name of a dead one while another site is out.
func (in *injector) replaceNode(ctx context.Context, f history.Fault) error {
	return in.loseNodeAndSite(ctx, f, func(_ Admin, node cluster.Node) error { return in.lab.Start(node.Name) })
}

func (in *injector) loseNodeAndSite(ctx context.Context, f history.Fault, operate func(Admin, cluster.Node) error) error {
	node, site := in.nodeAndSite()
	f.Severe = true
	second := in.someOutage(f, site)
	second.alsoLost = []string{node.Site}
	lose := func(name string) error {
		if err := in.lab.Wipe(name); err != nil {
			return err
		}
		return in.amid(ctx, second, func(via Admin) error { return operate(via, node) })
	}
	first := history.Fault{Name: "wipe-node", Nodes: []string{node.Name}}
	if err := in.strike(ctx, first, 0, lose, in.lab.Start); err != nil {
		return err
	}
	return in.awaitReplicas(ctx)
}

// drainOrder is obeyed once the node has no replica, and no group has been short of voters for it.
func drainOrder(node cluster.Node) order {
	o := newOrder("nodes/drain", map[string]string{"name": node.Name})
	o.Name, o.Gradual = "drain", true
	groups := eachGroup(everything, func(g Group) error {
		if err := checkVotingSites(g, votingSites["site"]); err != nil || !slices.Contains(g.Nodes, node.Name) {
			return err
		}
		return unmet("it is still in %+v", g)
	})
	o.inForce = func(ctx context.Context, via Admin) error {
		if err := groups(ctx, via); err != nil {
			return err
		}
		return drained(ctx, node)
	}
	return o
}

func removeOrder(node cluster.Node) order {
	o := newOrder("nodes/remove", map[string]string{"name": node.Name})
	o.Name = "remove"
	o.inForce = func(ctx context.Context, via Admin) error {
		members, err := via.members(ctx)
		if slices.ContainsFunc(members, func(m member) bool { return m.Name == node.Name && m.Standing != removed }) {
			return unmet("it is still a member")
		}
		return err
	}
	return o
}
