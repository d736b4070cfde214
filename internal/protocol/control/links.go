package control

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/capacity"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/place"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/reserve"
)

// This file keeps a group within the capacity of the links that it uses.
//
// A group may spare a site whose link is thin. Its replica there then neither reads nor leads, votes only if
// there is no other, and gets entries in the background, with the bandwidth that is left. The site's clients
// are served from elsewhere. Three rules decide, and none waits for the ledger:
//
//   - A site whose replica has fallen behind is spared, unless it can soon catch up and its link can bear that.
//   - While a link is crowded its bytes have a price, and the group takes the plan that is cheapest with that.
//   - A site is taken back once its replica has caught up, if that shortens latencies and its link has room.

const (
	// A replica catches up in the foreground if that takes its link no longer than this.
	briefly = 500 * time.Millisecond
	// Otherwise it does so only if its site's reads do not fit the link, and if that pays within this time.
	catchUpTime = time.Minute
	// A site is spared for at least the first of these, and for twice as long each time that it soon has to be
	// again. So bursts do not each fill the link afresh.
	shortestSparing, longestSparing = time.Second, 8 * time.Second
	// A change must save this share of the group's cost, or it may only be the noise in its measurements.
	worthwhile = 0.02
	// Relief cannot wait for a reservation, but a leader whose node is busy counts as this many times dearer.
	busyLeader = 1.5
)

// sparing is which sites a group spares.
type sparing struct {
	sites   model.Sites
	rescued model.Sites   // those that were taken back for their reads' sake, and have yet to catch up
	until   clock.Instant // none is taken back before
	lasts   time.Duration // how long the last sparing was for
}

func (s *sparing) set(sites model.Sites, now clock.Instant) {
	if sites&^s.sites != 0 {
		if s.until == 0 || now.Sub(s.until) > 2*longestSparing {
			s.lasts = 0
		}
		s.lasts = min(max(2*s.lasts, shortestSparing), longestSparing)
		s.until = now.Add(s.lasts)
	}
	s.sites = sites
}

// renumber follows a change in the list of sites.
func (s *sparing) renumber(before, after []plan.Site) {
	for _, set := range []*model.Sites{&s.sites, &s.rescued} {
		var renumbered model.Sites
		for site := range set.All() {
			if i := slices.Index(after, before[site]); i >= 0 {
				renumbered |= model.Only(i)
			}
		}
		*set = renumbered
	}
}

// inheritSparing returns the sites that the last leader of a group seems to have spared.
func (c *Controller) inheritSparing(goal plan.Layout) sparing {
	needed := goal.Readers
	if goal.Protocol != plan.Rowaa {
		needed = slices.Concat(needed, goal.Voters)
	}
	thin, _ := c.gauge.World.Thin()
	return sparing{sites: thin &^ c.places.SitesOf(needed)}
}

// LinkFull reports whether there is a queue on the way from this node to another, or easily could be.
func (c *Controller) LinkFull(to plan.NodeID) bool {
	here, there := c.places.SitesOf(plan.Nodes{c.Self}), c.places.SitesOf(plan.Nodes{to})
	in, out := c.gauge.World.Thin()
	return (here|there).Len() == 2 && (here&(out|c.gauge.Full) != 0 || there&(in|c.gauge.Full|c.gauge.Backlogged) != 0)
}

// ThinUplink reports whether a node's site may be able to send only so much to other sites. A link that is thin
// one way is likely to be so the other way too, and relaying for nothing costs little.
func (c *Controller) ThinUplink(node plan.NodeID) bool {
	site := c.places.Site(node)
	return site >= 0 && c.gauge.World.Links[site] != model.Link{}
}

// Link returns what is known of the link of this node's site.
func (c *Controller) Link() model.Link {
	if site := c.places.Site(c.Self); site >= 0 {
		return c.gauge.World.Links[site]
	}
	return model.Link{}
}

// Capacity returns the most bytes a second that can reach a node, or zero if no limit is known.
func (c *Controller) Capacity(to plan.NodeID) float64 {
	out, in := c.pipesTo(to)
	return tighter(out.Capacity, in.Capacity)
}

// Pace returns the most bytes a second that may be sent to a node in the background, or zero for no limit.
func (c *Controller) Pace(to plan.NodeID) float64 {
	out, in := c.pipesTo(to)
	return tighter(out.Pace, in.Pace)
}

// pipesTo returns the pipes that traffic to a node goes through: out of this site, and into that one.
func (c *Controller) pipesTo(to plan.NodeID) (out, in model.Pipe) {
	if here, there := c.places.Site(c.Self), c.places.Site(to); here != there && here >= 0 && there >= 0 {
		return c.gauge.World.Links[here].Out, c.gauge.World.Links[there].In
	}
	return out, in
}

// tighter returns the lower of two limits, of which zero is none.
func tighter(a, b float64) float64 {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

// reportTraffic returns what the node has measured, with what it now makes of its site's link.
func (c *Controller) reportTraffic(busy float64) capacity.Report {
	now, report, up := c.Clock.Now(), c.Env.Measure(), 0
	if site := c.places.Site(c.Self); site >= 0 {
		for _, node := range c.places.Row(site) {
			if c.health.degraded[node] == nil || c.Peers.Alive(node) {
				up++
			}
		}
	}
	report.Planned = c.planned()
	c.links.Hear(now, c.Self, c.site, busy, report)
	report.Link = c.links.Update(now, c.places.Sites, c.Self, c.site, up)
	c.links.Hear(now, c.Self, c.site, busy, report)
	return report
}

// updateLinks brings the sites' own word on their links into the world.
func (c *Controller) updateLinks() {
	world := c.gauge.World
	for site, name := range world.Names {
		link, old := c.links.Link(name), world.Links[site]
		if c.Settings.NoQueueTerms {
			link = model.Link{}
		}
		if link.In.Known() != old.In.Known() || link.Out.Known() != old.Out.Known() {
			c.changes++
		}
		world.Links[site] = link
	}
}

// A variant is a group's plan, with the sites that it spares.
type variant struct {
	model.Choice
	spared model.Sites
	cost   float64 // milliseconds of latency each second, with the price of its bytes
}

// priceLinks brings the thin links, if there are any, into a situation.
func (c *Controller) priceLinks(h *Held, at *situation) {
	s := h.steered
	in, out := at.world.Thin()
	at.sparable = in
	if s.spared.sites&^in != 0 {
		at.sparable |= s.spared.sites &^ c.keepingUp(h, at) // it may only be the sparing that has hidden the limit
	}
	if pinned := at.world.Index(at.group.Policy.PinLeader); pinned >= 0 {
		at.sparable &^= model.Only(pinned)
	}
	s.spared.sites &= at.sparable
	at.spare(s.spared.sites)
	if in|out != 0 && at.choice.Leader >= 0 {
		at.model.Demand.Present = at.model.Transfers(at.choice)
		at.model.AnticipateCrowding()
	}
	s.transfers = at.model.Demand.Present
}

// mindLinks applies the three rules, and returns the choice to follow and, if it is new, why. It leaves the
// situation as it is with the sites that are now spared.
func (c *Controller) mindLinks(h *Held, at *situation) (model.Choice, string) {
	s, world := h.steered, at.model.World
	if at.model.Demand.Present == nil {
		return at.choice, ""
	}
	now := variant{Choice: at.choice, spared: at.spared | c.notWorthFeeding(h, at)&at.sparable}
	reason := fmt.Sprintf("it spared the thin link of %s", world.List(now.spared))
	if m := at.sparingOnly(now.spared); now.Readers&now.spared != 0 || now.spared.Has(now.Leader) {
		if best := c.cheapest(h, m, now.spared); best.cost < math.Inf(1) {
			now = best
		}
	}
	if better, crowded := c.relief(h, at, now); crowded != 0 {
		s.spared.rescued |= now.spared &^ better.spared
		now, reason = better, fmt.Sprintf("the link of %s was nearly full", world.List(crowded))
	} else if c.Clock.Now() >= s.spared.until {
		now.spared &^= c.takeBack(h, at, now)
	}
	s.spared.set(now.spared, c.Clock.Now())
	s.spared.rescued &^= now.spared | c.keepingUp(h, at)
	at.spare(now.spared)
	if now.Choice == at.choice {
		return at.choice, ""
	}
	c.take(h, c.claimsOf(h, at, now.Choice)) // relief does not wait to be granted
	return now.Choice, reason
}

// notWorthFeeding returns the sites whose replicas are behind, and are cheaper left so.
func (c *Controller) notWorthFeeding(h *Held, at *situation) (sites model.Sites) {
	if c.Clock.Since(h.steered.since) < hearing {
		return 0 // a new leader takes every replica to be behind until it has answered
	}
	sites = at.unspared.Sites &^ at.unspared.Live // they will be behind when they are back
	for site := range (at.unspared.Live &^ c.keepingUp(h, at)).All() {
		node, owed := c.nearestToCatchingUp(h, site)
		soon := float64(owed) <= briefly.Seconds()*c.Capacity(node) || h.steered.spared.rescued.Has(site)
		logged := at.model.Demand.Logged()
		if pays := logged < at.model.Demand.Fetched(site) || at.world.Links[site].In.Pressure == 0; !pays || !soon {
			sites |= model.Only(site)
		}
	}
	return sites
}

// keepingUp returns the sites that have a replica which is not behind.
func (c *Controller) keepingUp(h *Held, at *situation) model.Sites {
	behind := func(node plan.NodeID) bool { return at.group.Condition(node) != place.Ready }
	return c.places.SitesOf(slices.DeleteFunc(slices.Clone(h.Plan().Replicas), behind))
}

// nearestToCatchingUp returns the replica in a site that is owed the fewest bytes, and how many.
func (c *Controller) nearestToCatchingUp(h *Held, site int) (nearest plan.NodeID, least int64) {
	for _, node := range h.Plan().Replicas {
		if c.places.Site(node) == site && (nearest == 0 || h.Owed(node) < least) {
			nearest, least = node, h.Owed(node)
		}
	}
	return nearest, least
}

// catchingUp returns the bytes a second that it would take for a site's replica to catch up.
func (c *Controller) catchingUp(h *Held, site int) float64 {
	_, owed := c.nearestToCatchingUp(h, site)
	return float64(owed) / catchUpTime.Seconds()
}

// relief returns the variant that is cheapest at the prices of the crowded links, and those that it relieves.
func (c *Controller) relief(h *Held, at *situation, now variant) (variant, model.Sites) {
	m := at.sparingOnly(now.spared)
	if m.BytesCost(now.Choice) == 0 {
		return now, 0
	}
	best := now
	best.cost = (1 - worthwhile) * costOf(m, now.Choice)
	consider := func(v variant) {
		if v.cost < best.cost {
			best = v
		}
	}
	consider(c.cheapest(h, m, now.spared))
	for site := range at.sparable.All() {
		link := m.World.Links[site]
		if m.World.Crowded().Has(site) && (!now.spared.Has(site) || c.starves(site)) {
			spared := now.spared ^ model.Only(site)
			other := at.sparingOnly(spared)
			other.Bounds.Available |= other.Bounds.Live & model.Only(site) // it will be, once it is fed
			v := c.cheapest(h, other, spared)
			if !spared.Has(site) {
				v.cost += max(link.In.Price(), link.Out.Price()) * c.catchingUp(h, site)
			}
			consider(v)
		}
	}
	var relieved model.Sites
	before, after := m.Transfers(now.Choice), at.sparingOnly(best.spared).Transfers(best.Choice)
	for site, link := range m.World.Links {
		if link.In.Pressure > 0 && after[site].In < before[site].In || link.Out.Pressure > 0 && after[site].Out < before[site].Out {
			relieved |= model.Only(site)
		}
	}
	return best, relieved // a plan that is merely quicker must earn its place in the usual way
}

// starves reports whether the plans in force ask more of a site's link than it can carry. Short of that its queue
// will pass, and catching up in the foreground would itself be what the site's reads wait for.
func (c *Controller) starves(site int) bool {
	planned := c.links.Planned(c.places.Sites[site], c.places.Nodes())
	return planned > model.Admitted*c.gauge.World.Links[site].In.Capacity
}

// planned returns what the groups that this node leads mean to send into each site whose link is thin.
func (c *Controller) planned() (planned []capacity.Planned) {
	thin, _ := c.gauge.World.Thin()
	for site := range thin.All() {
		sum := capacity.Planned{To: c.places.Sites[site]}
		for _, share := range c.shares {
			for _, h := range share {
				if h.steered != nil && site < len(h.steered.transfers) {
					sum.Bytes += h.steered.transfers[site].In
				}
			}
		}
		planned = append(planned, sum)
	}
	return planned
}

// takeBack returns a site that the group should stop sparing, if there is one.
func (c *Controller) takeBack(h *Held, at *situation, now variant) model.Sites {
	ready := now.spared & at.unspared.Live &^ c.notWorthFeeding(h, at)
	if ready == 0 {
		return 0
	}
	without := c.cheapest(h, at.sparingOnly(now.spared), now.spared).cost
	for site := range ready.All() {
		spared := now.spared &^ model.Only(site)
		m := at.sparingOnly(spared)
		m.Bounds.Available |= model.Only(site)
		added := c.bytesClaimed(m, now.Choice)
		_, owed := c.nearestToCatchingUp(h, site)
		added[site].In += float64(owed) // as if it were sent in a second
		wanted := m.World.Links[site].In.Slight(added[site].In) || c.cheapest(h, m, spared).cost < (1-worthwhile/10)*without
		if wanted && m.Fits(now.Choice) && c.reserve(h, added) == reserve.Granted {
			c.take(h, added)
			return model.Only(site)
		}
	}
	return 0
}

// cheapest returns the best variant that fits the links. Its cost is infinite if there is none.
func (c *Controller) cheapest(h *Held, m *model.Model, spared model.Sites) variant {
	best := variant{cost: math.Inf(1)}
	for _, choice := range m.Choices() {
		cost := costOf(m, choice)
		if choice.Leader != m.Demand.Home {
			cost *= 1 + worthwhile
			if c.balancer.neighbours[c.replicaIn(h, choice.Leader)].busy > pressed {
				cost *= busyLeader
			}
		}
		if cost < best.cost {
			best = variant{choice, spared, cost}
		}
	}
	return best
}

func costOf(m *model.Model, choice model.Choice) float64 {
	return m.Demand.Rates.Total().Sum()*m.Mean(choice) + m.BytesCost(choice)
}

// sparingOnly returns the group's model as it would be if it spared just these sites.
func (at *situation) sparingOnly(sites model.Sites) *model.Model {
	bounds := at.unspared
	bounds.Live, bounds.Available, bounds.Leaders = bounds.Live&^sites, bounds.Available&^sites, bounds.Leaders&^sites
	if bounds.Available == 0 {
		bounds = at.unspared
	}
	return model.New(at.model.World, bounds, at.model.Demand)
}

func (at *situation) spare(sites model.Sites) {
	if sites != at.spared {
		at.spared, at.model = sites, at.sparingOnly(sites)
	}
}

// background returns the replicas that should get only the bandwidth that is left: those in sites that are
// spared, and those that have far to catch up over a thin link while their site can do without them.
func (c *Controller) background(h *Held, at *situation) plan.Nodes {
	if in, out := at.world.Thin(); in|out|at.spared|c.gauge.Backlogged == 0 {
		return nil
	}
	dispensable := c.notWorthFeeding(h, at) | c.keepingUp(h, at)
	return slices.DeleteFunc(slices.Clone(h.Plan().Replicas), func(node plan.NodeID) bool {
		site := c.places.SitesOf(plan.Nodes{node})
		behind := at.group.Condition(node) != place.Ready && c.LinkFull(node) && site&dispensable != 0
		return site&(at.spared|c.swamped()) == 0 && !behind || site.Has(at.model.Demand.Home)
	})
}

// backlogged returns the sites that cannot keep up, for some reason other than a link whose capacity is known.
func (c *Controller) swamped() model.Sites {
	thin, _ := c.gauge.World.Thin()
	return c.gauge.Backlogged &^ thin
}
