package rebalance

import (
	"iter"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/reserve"
)

const (
	// GreatSaving is the share of a group's latency that a switch must save to be granted a node's last room.
	GreatSaving = 0.1
	// maxCPUClaim bounds a group's claim of a loop, so that even the busiest can move to an idle node.
	maxCPUClaim = 0.4
	// minPrice is the share of a loop that a unit of work is taken to need when nothing more is known.
	minPrice = 1e-6
	// A transaction that is counted once has two entries in each of two groups, at least.
	sharedEntries = 4
)

// Claims is what a change would add to each site, by the site's number. Sites past its end get nothing.
type Claims []reserve.Claim

// LinkClaims returns what a choice, within a model's bounds, would add to each thin link.
func LinkClaims(m *model.Model, to model.Choice) Claims {
	added := make(Claims, len(m.World.Names))
	if m.Demand.Present == nil {
		return added
	}
	for site, t := range m.Transfers(to) {
		claim := m.World.Links[site].Claim(m.Demand.Present[site], t)
		added[site].In, added[site].Out = claim.In, claim.Out
	}
	return added
}

// A Claimant reserves room for one group's changes, with the nodes that hold its replicas. Only changes that can
// wait are reserved: failover, policies and draining a node are not.
//
// Call Reserve at each evaluation for as long as a change is wanted, and then Take, if it is made.
type Claimant struct {
	balancer *Balancer
	replica  *replicaLoad
	tickets  map[plan.NodeID]reserve.Ticket // for the room that it has asked for
	taken    Claims                         // by its last change
}

// ForSwitch returns what a switch would add to each site.
func (c *Claimant) ForSwitch(m *model.Model, from, to model.Choice) Claims {
	added := LinkClaims(m, to)
	if to.Leader != from.Leader && !c.balancer.view.DistancesOnly {
		added[to.Leader].CPU = min(max(c.peerIn(to.Leader).price, minPrice)*c.workOfLeading(m, to), maxCPUClaim)
	}
	return added
}

// workOfLeading returns the work that a choice would add to its leader's node, which has a replica already:
// that of leading, and the reads that would newly come to it. It goes by the traffic that is expected,
// since a change of plan mostly comes with a change of traffic, and the averages lag.
func (c *Claimant) workOfLeading(m *model.Model, to model.Choice) float64 {
	all := m.Demand.Rates.Total()
	work := leadingWork * max(all.Writes+sharedEntries*all.Shared, c.replica.entryRate)
	if readers := m.Readers(to); readers != 0 {
		for site := range (m.Bounds.Sites &^ readers).All() {
			work += m.Demand.Rates[site].Reads / float64(readers.Len())
		}
	}
	return work
}

// Reserve asks for whatever the group has not been granted yet, and returns the worst status of its claims.
func (c *Claimant) Reserve(added Claims) reserve.Status { return c.reserve(added, 0) }

// ReserveSwitch is Reserve for a switch that is wanted for its latency.
func (c *Claimant) ReserveSwitch(m *model.Model, from, to model.Choice) reserve.Status {
	spare := cpuSpare
	if m.Mean(to) < (1-GreatSaving)*m.Mean(from) {
		spare = 0
	}
	return c.reserve(c.ForSwitch(m, from, to), spare)
}

func (c *Claimant) reserve(added Claims, spare float64) reserve.Status {
	now, worst := c.balancer.view.Clock.Now(), reserve.Granted
	for node, claim := range c.byNode(added) {
		if claim.Fits(c.balancer.peers[node].offer) {
			continue
		}
		if c.tickets == nil {
			c.tickets = make(map[plan.NodeID]reserve.Ticket)
		}
		ticket := c.tickets[node]
		if ticket.Ask(now, claim) {
			c.balancer.reservations.request(node, reserve.Request{Group: c.replica.Group(), Claim: claim, Spare: spare})
		}
		c.tickets[node], worst = ticket, max(worst, ticket.Status(now, claim))
	}
	return worst
}

// Hear takes in a node's reply, and reports whether the group had asked it for anything.
func (c *Claimant) Hear(from plan.NodeID, reply reserve.Reply) bool {
	ticket, asked := c.tickets[from]
	if asked {
		ticket.Hear(c.balancer.view.Clock.Now(), reply)
		c.tickets[from] = ticket
	}
	return asked
}

// Refused reports whether a node has lately said that it has no room for a switch.
func (c *Claimant) Refused(m *model.Model, from, to model.Choice) bool {
	now, refusing := c.balancer.view.Clock.Now(), false
	for _, ticket := range c.tickets {
		refusing = refusing || ticket.Refusing(now)
	}
	if !refusing { // as nearly always, so the claims of every plan need not be worked out
		return false
	}
	for node, claim := range c.byNode(c.ForSwitch(m, from, to)) {
		if ticket := c.tickets[node]; ticket.Status(now, claim) == reserve.Refused {
			return true
		}
	}
	return false
}

// Take tells the nodes that the load is on its way, and uses up the group's grants.
func (c *Claimant) Take(added Claims) {
	for node, claim := range c.byNode(added) {
		if peer, heard := c.balancer.peers[node]; heard {
			peer.offer = peer.offer.Plus(-1, claim)
			c.balancer.peers[node] = peer
		}
	}
	c.tickets, c.taken = nil, added
	c.Renew()
}

// Renew keeps what the group has taken from lapsing, while its leader has yet to move.
func (c *Claimant) Renew() {
	for node, claim := range c.byNode(c.taken) {
		c.balancer.reservations.request(node, reserve.Request{Group: c.replica.Group(), Claim: claim, Taken: true})
	}
}

// Pressed reports whether the node that would take the group's roles in a site is short of CPU.
func (c *Claimant) Pressed(site int) bool { return c.peerIn(site).busy > pressed }

// byNode yields the claims that add something, each with the node to ask.
func (c *Claimant) byNode(added Claims) iter.Seq2[plan.NodeID, reserve.Claim] {
	return func(yield func(plan.NodeID, reserve.Claim) bool) {
		for site, claim := range added {
			claim = reserve.Claim{CPU: max(claim.CPU, 0), In: max(claim.In, 0), Out: max(claim.Out, 0)}
			if claim == (reserve.Claim{}) {
				continue
			}
			if node := c.nodeIn(site); node != 0 && !yield(node, claim) {
				return
			}
		}
	}
}

// nodeIn returns the node that would take the group's roles in a site, or zero if it has no replica there.
func (c *Claimant) nodeIn(site int) plan.NodeID {
	goal, places := &c.replica.Plan().Goal, c.balancer.view.Places
	for _, nodes := range []plan.Nodes{{goal.Leader}, goal.Readers, goal.Voters, goal.Replicas} {
		if i := slices.IndexFunc(nodes, func(n plan.NodeID) bool { return places.Site(n) == site }); i >= 0 {
			return nodes[i]
		}
	}
	return 0
}

// peerIn returns the last report of that node, or the zero value if there is none.
func (c *Claimant) peerIn(site int) peerLoad { return c.balancer.peers[c.nodeIn(site)] }
