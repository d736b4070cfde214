package control

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/place"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/reserve"
)

// Leaders gather in the most central site, and a node's other work may rise after they have come. When it is
// about to be full, some spill over to the nearest site that grants them room. That moves no data, so it is far
// quicker than giving replicas to a neighbour. It does not wait for the ledger: a quiet group would need a
// minute to show what its node knows at once.

const (
	// A node spills once its loop is busy for spillFrom of the time, and its utilization is expected to
	// reach saturated. With each load report it then gives away spillGain of what that is over cpuLimit.
	spillFrom, saturated, spillGain = 0.87, 0.96, 0.5
	// A group spills only if that costs it no more than this share of its latency, or its node refuses work.
	spillCost = 0.25
	// spillTimeout is how long a group that was chosen to spill goes on asking for room.
	spillTimeout = 2 * time.Second

	// A node that leads so many groups, and this many times what a node of another site does, scatters
	// some with each load report, and no more than a share of them at once. That site must be about as central.
	manyLeaders, leadersMargin     = 512, 1.25
	scatterPerPulse, mostScattered = 48, 0.1
	asCentral                      = 1.1
)

// rationSpill sets how much leading may spill before the next load report. What a large group overdraws is
// made up for first.
func (c *Controller) rationSpill() {
	b := &c.balancer
	use := c.expectedUse()
	b.spill = min(b.spill, 0) + spillGain*(max(use, saturated)-cpuLimit)
	if c.meter.Busy() < spillFrom || use < saturated {
		b.spill = min(b.spill, 0)
	}
}

// rationScatter sets how many groups may be scattered. None are while a neighbour could take them.
func (b *balancer) rationScatter(neighbours []place.Neighbour) {
	b.scatter = min(b.scatter+scatterPerPulse, int(b.total.Leaders*mostScattered))
	if slices.ContainsFunc(neighbours, func(n place.Neighbour) bool { return n.Load.Leaders < manyLeaders/2 }) {
		b.scatter = 0
	}
}

// spill returns the group's choice under another leader, if it should have one.
func (c *Controller) spill(h *Held, at *situation) (model.Choice, bool) {
	s, m, from := h.steered, at.model, at.choice
	chosen := s.spilled != 0 && c.Clock.Since(s.spilled) < spillTimeout
	slight := 2*h.work.leading.Work*float64(c.leading) < c.balancer.leadingWork // beside the node's other groups
	if !chosen && (c.balancer.spill <= 0 || slight) || m.Demand.Load == 0 || h.Switching() || c.inTransit(h.Plan()) {
		return from, false
	}
	for _, site := range m.World.Nearest(nil, from.Leader, m.Bounds.Leaders)[1:] {
		to := model.Choice{Protocol: from.Protocol, Leader: site}
		if to.Protocol == plan.Subset {
			to.Readers = from.Readers | model.Only(site)
		}
		report, heard := c.balancer.neighbours[c.replicaIn(h, site)]
		if !heard || utilization(report.busy) >= cpuLimit || !slices.Contains(m.Choices(), to) {
			continue
		}
		if !c.meter.IsRefusing() && m.Mean(to) > (1+spillCost)*m.Mean(from) {
			continue
		}
		added := c.claimsOf(h, at, to)
		status := c.reserve(h, added)
		if status == reserve.Refused {
			continue
		}
		if !chosen {
			s.spilled = c.Clock.Now()
			c.balancer.spill -= m.Demand.Load
		}
		if status == reserve.Pending {
			break
		}
		c.take(h, added)
		return to, true
	}
	return from, false
}

// scatter returns another leader for a group that is led here only because its ancestors were, if this
// node leads too many. Otherwise all of a cluster's quiet groups stay in the site that founded it,
// and it takes the whole of the first busy night, or leaves them all to be elected at once if it fails.
func (c *Controller) scatter(h *Held, at *situation) (model.Choice, bool) {
	from := at.choice
	if c.leading < manyLeaders || from.Protocol != plan.Rowaa {
		return from, false
	}
	if s := h.steered; s.last != nil || c.Clock.Since(s.since) <= hearing { // it has switched before, or may have
		return from, false
	}
	remoteness := func(site int) (sum float64) {
		for _, rtt := range at.world.RTT[site] {
			sum += rtt
		}
		return sum
	}
	to, fewest := from, float64(c.leading)/leadersMargin
	for _, node := range h.Plan().Replicas {
		report, heard := c.balancer.neighbours[node]
		site := c.places.Site(node)
		central := site >= 0 && at.model.Bounds.Leaders.Has(site) && remoteness(site) <= asCentral*remoteness(from.Leader)
		if heard && central && report.Leaders < fewest && report.busy < pressed {
			to.Leader, fewest = site, report.Leaders
		}
	}
	if to == from || h.Switching() || at.model.Mean(to) > asCentral*at.model.Mean(from) {
		return from, false
	}
	if c.balancer.scatter == 0 {
		h.steered.busy = true // so that it does not fall dormant before its turn
		return from, false
	}
	added := c.claimsOf(h, at, to)
	if c.reserve(h, added) != reserve.Granted {
		return from, false
	}
	c.take(h, added)
	c.balancer.scatter--
	return to, true
}
