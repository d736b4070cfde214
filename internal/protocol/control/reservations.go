package control

import (
	"maps"
	"math"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/reserve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file ties package reserve to the controller, as the leader that asks and as the node that grants.
// Only changes that can wait come here. Failover, policies and evacuation do not.

const (
	// cpuLimit is the utilization up to which a node takes on leaders. A switch that saves less than
	// greatSaving of the latency must leave cpuSpare of that free, for those that need it more.
	cpuLimit, cpuSpare, greatSaving = 0.9, 0.12, 0.1
	// largestClaim bounds a group's claim of a loop, so that even the busiest can move to an idle node.
	largestClaim = 0.4
)

// reservations is a node's part in them.
type reservations struct {
	book   reserve.Book
	unsent map[plan.NodeID][]reserve.Request // those of this tick, which go in one message to each node
}

// claims is what a change would add to each site, by the site's number. Sites past its end get nothing.
type claims []reserve.Claim

// claimsOf returns what a switch would add to each site.
func (c *Controller) claimsOf(h *Held, at *situation, to model.Choice) claims {
	added := c.bytesClaimed(at.model, to)
	if to.Leader != at.choice.Leader && !c.Settings.NoQueueTerms {
		price := c.balancer.neighbours[c.replicaIn(h, to.Leader)].price
		added[to.Leader].CPU = min(max(price, leastPrice)*at.leadingWork(h, to), largestClaim)
	}
	return added
}

// bytesClaimed returns what a choice, within a model's bounds, would add to each thin link.
func (c *Controller) bytesClaimed(m *model.Model, to model.Choice) claims {
	added := make(claims, len(c.places.Sites))
	if m.Demand.Present == nil {
		return added
	}
	for site, t := range m.Transfers(to) {
		link, present := m.World.Links[site], m.Demand.Present[site]
		added[site].In, added[site].Out = link.In.Claim(t.In-present.In), link.Out.Claim(t.Out-present.Out)
	}
	return added
}

// replicaIn returns the node that would take a group's roles in a site, or zero if it has no replica there.
func (c *Controller) replicaIn(h *Held, site int) plan.NodeID {
	goal := &h.Plan().Goal
	for _, nodes := range []plan.Nodes{{goal.Leader}, goal.Readers, goal.Voters, goal.Replicas} {
		if i := slices.IndexFunc(nodes, func(n plan.NodeID) bool { return c.places.Site(n) == site }); i >= 0 {
			return nodes[i]
		}
	}
	return 0
}

// eachClaim visits the claims that add something, with the node to ask.
func (c *Controller) eachClaim(h *Held, added claims, visit func(plan.NodeID, reserve.Claim)) {
	for site, claim := range added {
		claim = reserve.Claim{CPU: max(claim.CPU, 0), In: max(claim.In, 0), Out: max(claim.Out, 0)}
		if claim == (reserve.Claim{}) {
			continue
		}
		if node := c.replicaIn(h, site); node != 0 {
			visit(node, claim)
		}
	}
}

// reserve asks for whatever the group has not been granted yet, and returns the worst status of its claims.
// Call it at each look for as long as the change is wanted, and then take, if it is made.
func (c *Controller) reserve(h *Held, added claims) reserve.Status {
	return c.reserveLeaving(h, added, 0)
}

// reserveSwitch is reserve for a switch that is wanted for its latency.
func (c *Controller) reserveSwitch(h *Held, at *situation, to model.Choice) reserve.Status {
	spare := cpuSpare
	if at.model.Mean(to) < (1-greatSaving)*at.model.Mean(at.choice) {
		spare = 0
	}
	return c.reserveLeaving(h, c.claimsOf(h, at, to), spare)
}

func (c *Controller) reserveLeaving(h *Held, added claims, spare float64) reserve.Status {
	s, now, worst := h.steered, c.Clock.Now(), reserve.Granted
	c.eachClaim(h, added, func(node plan.NodeID, claim reserve.Claim) {
		if claim.Fits(c.balancer.neighbours[node].offer) {
			return
		}
		if s.tickets == nil {
			s.tickets = make(map[plan.NodeID]reserve.Ticket)
		}
		ticket := s.tickets[node]
		if ticket.Ask(now, claim) {
			c.request(node, reserve.Request{Group: h.Group(), Claim: claim, Spare: spare})
		}
		s.tickets[node], worst = ticket, max(worst, ticket.Status(now, claim))
	})
	return worst
}

// take tells the sites that the load is on its way, and uses up the group's grants.
func (c *Controller) take(h *Held, added claims) {
	c.eachClaim(h, added, func(node plan.NodeID, claim reserve.Claim) {
		if report, heard := c.balancer.neighbours[node]; heard {
			report.offer = report.offer.Plus(-1, claim)
			c.balancer.neighbours[node] = report
		}
	})
	h.steered.tickets, h.steered.taken = nil, added
	c.renew(h)
}

// renew keeps what a group has taken from lapsing, while its leader has yet to move.
func (c *Controller) renew(h *Held) {
	c.eachClaim(h, h.steered.taken, func(node plan.NodeID, claim reserve.Claim) {
		c.request(node, reserve.Request{Group: h.Group(), Claim: claim, Taken: true})
	})
}

// refused reports whether a site has lately said that it has no room for a switch.
func (c *Controller) refused(h *Held, at *situation, to model.Choice) bool {
	now, refused := c.Clock.Now(), false
	for _, ticket := range h.steered.tickets {
		refused = refused || ticket.Refusing(now)
	}
	if !refused { // as nearly always, so the claims of every plan need not be worked out
		return false
	}
	refused = false
	c.eachClaim(h, c.claimsOf(h, at, to), func(node plan.NodeID, claim reserve.Claim) {
		ticket := h.steered.tickets[node]
		refused = refused || ticket.Status(now, claim) == reserve.Refused
	})
	return refused
}

func (c *Controller) request(node plan.NodeID, r reserve.Request) {
	c.reservations.unsent[node] = append(c.reservations.unsent[node], r)
}

func (c *Controller) sendRequests() {
	unsent := c.reservations.unsent
	for _, node := range slices.Sorted(maps.Keys(unsent)) {
		c.Env.Send(node, &wire.Reserve{Requests: unsent[node]})
	}
	clear(unsent)
}

// hearReplies takes in the answers to this node's requests, and has their groups looked at soon.
func (c *Controller) hearReplies(from plan.NodeID, m *wire.Reserved) {
	for _, reply := range m.Replies {
		h := c.held[reply.Group]
		if h == nil || h.steered == nil {
			continue
		}
		if ticket, asked := h.steered.tickets[from]; asked {
			ticket.Hear(c.Clock.Now(), reply)
			h.steered.tickets[from], h.steered.looked = ticket, 0
		}
	}
}

// measuredRoom returns what this node could take on, by its measurements alone.
func (c *Controller) measuredRoom() reserve.Claim {
	var room reserve.Claim
	if site := c.places.Site(c.Self); site >= 0 {
		link := c.gauge.World.Links[site]
		room.In, room.Out = link.In.Room(), link.Out.Room()
	}
	if !c.meter.IsRefusing() {
		room.CPU = cpuLimit - max(c.expectedUse(), utilization(c.balancer.busy)) // a dip is not room
	}
	if c.gauge.Overloaded { // the requests that others are refusing would be work here too
		room.CPU -= cpuSpare
	}
	return room
}

// offer returns what each of some peers may take without asking, until this node's next report. So
// slight claims cost no round trip, and all of them together cannot fill the node or its site's links.
func (c *Controller) offer(peers int) reserve.Claim {
	room := c.reservations.book.Room(c.Clock.Now(), c.measuredRoom())
	room.CPU -= cpuSpare
	offer := room.Times(0.5 / float64(max(peers, 1)))
	if site := c.places.Site(c.Self); site >= 0 {
		sharers := float64(max(len(c.places.Row(site)), 1))
		offer.In, offer.Out = offer.In/sharers, offer.Out/sharers
	}
	return offer
}

// grant answers a leader's requests. The other nodes of the site are told at once what has been granted
// of its links, if those have a known capacity.
func (c *Controller) grant(from plan.NodeID, m *wire.Reserve) {
	room := c.measuredRoom()
	var replies []reserve.Reply
	var shared []reserve.Request
	for i, reply := range c.reservations.book.Decide(c.Clock.Now(), m.Requests, room) {
		r := m.Requests[i]
		if !r.Taken && reply.Group == r.Group {
			replies = append(replies, reply)
		}
		limited := r.Claim.In > 0 && !math.IsInf(room.In, 1) || r.Claim.Out > 0 && !math.IsInf(room.Out, 1)
		if reply.Granted && limited && !m.Shared {
			r.Claim.CPU, r.Taken = 0, true
			shared = append(shared, r)
		}
	}
	if len(replies) > 0 {
		c.Env.Send(from, &wire.Reserved{Replies: replies})
	}
	if site := c.places.Site(c.Self); site >= 0 && len(shared) > 0 {
		for _, node := range c.places.Row(site) {
			if node != c.Self {
				c.Env.Send(node, &wire.Reserve{Requests: shared, Shared: true})
			}
		}
	}
}
