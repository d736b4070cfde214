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
	// maxCPUAmount bounds a group's reservation of a loop, so that even the busiest can move to an idle node.
	maxCPUAmount = 0.4
	// minPrice is the share of a loop that a unit of work is taken to need when nothing more is known.
	minPrice = 1e-6
	// A transaction that is counted once has two entries in each of two groups, at least.
	sharedEntries = 4
)

// Amounts is what a change would add to each site, by the site's number. Sites past its end get nothing.
type Amounts []reserve.Amount

// LinkAmounts returns what a choice, within a model's bounds, would add to each thin link.
func LinkAmounts(m *model.Model, to model.Choice) Amounts {
	added := make(Amounts, len(m.World.Names))
	if m.Demand.Present == nil {
		return added
	}
	for site, t := range m.Transfers(to) {
		amount := m.World.Links[site].RoomFor(m.Demand.Present[site], t)
		added[site].In, added[site].Out = amount.In, amount.Out
	}
	return added
}

// A Reserver reserves room for one group's changes, with the nodes that hold its replicas. Only changes that can
// wait are reserved: failover, policies and draining a node are not.
//
// Call Reserve at each evaluation for as long as a change is wanted, and then Take, if it is made.
type Reserver struct {
	balancer *Balancer
	replica  *replicaLoad
	tickets  map[plan.NodeID]reserve.Ticket // for the room that it has asked for
	taken    Amounts                        // by its last change
}

// ForSwitch returns what a switch would add to each site.
func (c *Reserver) ForSwitch(m *model.Model, from, to model.Choice) Amounts {
	added := LinkAmounts(m, to)
	if to.Leader != from.Leader && !c.balancer.view.DistancesOnly {
		added[to.Leader].CPU = min(max(c.peerIn(to.Leader).price, minPrice)*c.workOfLeading(m, to), maxCPUAmount)
	}
	return added
}

// workOfLeading returns the work that a choice would add to its leader's node, which has a replica already:
// that of leading, and the reads that would newly come to it. It goes by the traffic that is expected,
// since a change of plan mostly comes with a change of traffic, and the averages lag.
func (c *Reserver) workOfLeading(m *model.Model, to model.Choice) float64 {
	all := m.Demand.Rates.Total()
	work := leadingWork * max(all.Writes+sharedEntries*all.Shared, c.replica.entryRate)
	if readers := m.Readers(to); readers != 0 {
		for site := range (m.Bounds.Sites &^ readers).All() {
			work += m.Demand.Rates[site].Reads / float64(readers.Len())
		}
	}
	return work
}

// Reserve asks for whatever the group has not been granted yet, and returns the worst status of its amounts.
func (c *Reserver) Reserve(added Amounts) reserve.Status { return c.reserve(added, 0) }

// ReserveSwitch is Reserve for a switch that is wanted for its latency.
func (c *Reserver) ReserveSwitch(m *model.Model, from, to model.Choice) reserve.Status {
	spare := cpuSpare
	if m.Mean(to) < (1-GreatSaving)*m.Mean(from) {
		spare = 0
	}
	return c.reserve(c.ForSwitch(m, from, to), spare)
}

func (c *Reserver) reserve(added Amounts, spare float64) reserve.Status {
	now, worst := c.balancer.view.Clock.Now(), reserve.Granted
	for node, amount := range c.byNode(added) {
		if amount.Fits(c.balancer.peers[node].offer) {
			continue
		}
		if c.tickets == nil {
			c.tickets = make(map[plan.NodeID]reserve.Ticket)
		}
		ticket := c.tickets[node]
		if ticket.Ask(now, amount) {
			c.balancer.reservations.request(node, reserve.Request{Group: c.replica.Group(), Amount: amount, Spare: spare})
		}
		c.tickets[node], worst = ticket, max(worst, ticket.Status(now, amount))
	}
	return worst
}

// Hear takes in a node's reply, and reports whether the group had asked it for anything.
func (c *Reserver) Hear(from plan.NodeID, reply reserve.Reply) bool {
	ticket, asked := c.tickets[from]
	if asked {
		ticket.Hear(c.balancer.view.Clock.Now(), reply)
		c.tickets[from] = ticket
	}
	return asked
}

// Refused reports whether a node has lately said that it has no room for a switch.
func (c *Reserver) Refused(m *model.Model, from, to model.Choice) bool {
	now, refusing := c.balancer.view.Clock.Now(), false
	for _, ticket := range c.tickets {
		refusing = refusing || ticket.Refusing(now)
	}
	if !refusing { // as nearly always, so the amounts of every plan need not be worked out
		return false
	}
	for node, amount := range c.byNode(c.ForSwitch(m, from, to)) {
		if ticket := c.tickets[node]; ticket.Status(now, amount) == reserve.Refused {
			return true
		}
	}
	return false
}

// Take tells the nodes that the load is on its way, and uses up the group's grants.
func (c *Reserver) Take(added Amounts) {
	for node, amount := range c.byNode(added) {
		if peer, heard := c.balancer.peers[node]; heard {
			peer.offer = peer.offer.Plus(-1, amount)
			c.balancer.peers[node] = peer
		}
	}
	c.tickets, c.taken = nil, added
	c.Renew()
}

// Renew keeps what the group has taken from lapsing, while its leader has yet to move.
func (c *Reserver) Renew() {
	for node, amount := range c.byNode(c.taken) {
		c.balancer.reservations.request(node, reserve.Request{Group: c.replica.Group(), Amount: amount, Taken: true})
	}
}

// Pressed reports whether the node that would take the group's roles in a site is short of CPU.
func (c *Reserver) Pressed(site int) bool { return c.peerIn(site).busy > pressed }

// byNode yields the amounts that add something, each with the node to ask.
func (c *Reserver) byNode(added Amounts) iter.Seq2[plan.NodeID, reserve.Amount] {
	return func(yield func(plan.NodeID, reserve.Amount) bool) {
		for site, amount := range added {
			amount = reserve.Amount{CPU: max(amount.CPU, 0), In: max(amount.In, 0), Out: max(amount.Out, 0)}
			if amount == (reserve.Amount{}) {
				continue
			}
			if node := c.nodeIn(site); node != 0 && !yield(node, amount) {
				return
			}
		}
	}
}

// nodeIn returns the node that would take the group's roles in a site, or zero if it has no replica there.
func (c *Reserver) nodeIn(site int) plan.NodeID {
	goal, places := &c.replica.Plan().Goal, c.balancer.view.Places
	for _, nodes := range []plan.Nodes{{goal.Leader}, goal.Readers, goal.Voters, goal.Replicas} {
		if i := slices.IndexFunc(nodes, func(n plan.NodeID) bool { return places.Site(n) == site }); i >= 0 {
			return nodes[i]
		}
	}
	return 0
}

// peerIn returns the last report of that node, or the zero value if there is none.
func (c *Reserver) peerIn(site int) peerLoad { return c.balancer.peers[c.nodeIn(site)] }
