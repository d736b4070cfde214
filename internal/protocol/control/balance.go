package control

import (
	"maps"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/place"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/reserve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// A group is split for its load alone if it has more than this share of what the site's mean
	// node has, since the nodes could then not be evened out, and if that is enough to matter.
	crowdingShare = 0.75
	crowdingWork  = 2000

	// A node gives replicas away after it has had too many for this long. The anchor site is quicker
	// when idle, and with groups just born of a split, which are best moved while they are small.
	pilotTimeout   = 300 * time.Millisecond
	pressedTimeout = time.Second
	timeout        = 3 * time.Second
	infancy        = 10 * time.Second
	// Work is moved once the node's has not changed by this share for a while, or its loop is this busy.
	shift, pressed = 0.2, 0.8
	// A pressed node is relieved at any cost by a neighbour whose utilization is less by this much.
	room = 0.2
	// A replica that has been moved here is not lightly moved again for this long.
	tenure = 30 * time.Second
	// moveSettleTime is how long we add a moved replica's work to its new node's reports. Those are moving
	// averages, so they lag. Without this the node would still look idle, and we would send it more replicas.
	moveSettleTime = 2 * workMemory
	// moveLifetime is how long a request may go unheeded before it is forgotten.
	moveLifetime = 3 * time.Second
)

// A balancer evens out the load of its node and that node's neighbours.
type balancer struct {
	weighed     clock.Instant
	total       place.Load
	leadingWork float64 // the part of its work that is due to leading
	disk        place.Disk
	busy        float64       // the share of the time that the loop is, averaged as the work is
	settled     float64       // the total work when it last changed by much,
	changed     clock.Instant // and when that was
	neighbours  map[plan.NodeID]loadReport
	moves       []move
	spill       float64       // the share of its time that it may yet give to other sites
	scatter     int           // and the quiet groups
	uneven      clock.Instant // since when there has been something to give away
}

type loadReport struct {
	place.Load
	disk  place.Disk
	busy  float64
	offer reserve.Claim // what is left of it
	price float64
	at    clock.Instant
}

type move struct {
	place.Offload
	asked clock.Instant
	done  clock.Instant
}

func (b *balancer) hear(now clock.Instant, from plan.NodeID, report *wire.LoadReport) {
	if b.neighbours == nil {
		b.neighbours = make(map[plan.NodeID]loadReport)
	}
	b.neighbours[from] = loadReport{report.Load, report.Disk, report.Reading.Busy, report.Offer, report.Price, now}
}

// balance asks the leaders of this node's groups to move or split what it has too much of.
func (c *Controller) balance(own place.Load, nodes plan.Nodes) {
	b, now := &c.balancer, c.Clock.Now()
	neighbours, meanWork, urgent := c.neighbourhood(nodes)
	budget := c.settleMoves(&own, neighbours)
	c.rationSpill()
	b.rationScatter(neighbours)
	if len(neighbours) == 0 || c.gauge.Overloaded && !urgent { // a move is work, and no neighbour has room
		b.uneven = 0
		return
	}
	halved := c.halveCrowded(meanWork)
	giver := place.Donor{Node: c.Self, Load: own, Budget: budget, Shedding: len(b.moves) > 0 || urgent}
	giver.Busy, giver.Steady = c.meter.Busy() > 0.5, now.Sub(b.changed)
	giver.Disk = b.disk.After(own.Bytes - b.total.Bytes)
	unsettled := false
	giver.Candidates = func() (holdings []place.Candidate) {
		holdings, unsettled = c.holdings(halved)
		return holdings
	}
	gifts := c.places.Shed(giver, neighbours)

	pilot := c.places.Site(c.Self) == c.places.AnchorSite(model.First(len(c.places.Sites)))
	if unsettled && !pilot && !urgent {
		gifts = nil
	}
	// The half of a crowded group was cut off in order to be moved. Other work can wait until it shows.
	routine := func(g place.Offload) bool { return g.ForWork && !c.newborn(c.held[g.Group]) }
	if c.premature() {
		gifts = slices.DeleteFunc(gifts, routine)
	}
	latency := timeout
	quick := func(g place.Offload) bool { return own.Idle() || c.newborn(c.held[g.Group]) }
	if pilot && slices.ContainsFunc(gifts, quick) {
		latency = pilotTimeout
	} else if urgent {
		latency = pressedTimeout
	}
	if len(gifts) == 0 {
		b.uneven = 0
	} else if b.uneven == 0 {
		b.uneven = now
	} else if now.Sub(b.uneven) >= latency {
		for _, g := range gifts {
			b.moves = append(b.moves, move{Offload: g, asked: now})
			shed := &wire.Shed{Group: g.Group, To: g.To, Alone: routine(g), Urgent: urgent && g.ForWork}
			c.Env.Send(c.held[g.Group].Leader(), shed)
		}
	}
}

// neighbourhood returns those of some nodes that could take replicas, and the mean of their work and this
// node's. urgent says that this node is pressed, and that one of them has room.
func (c *Controller) neighbourhood(nodes plan.Nodes) (neighbours []place.Neighbour, meanWork float64, urgent bool) {
	b := &c.balancer
	maps.DeleteFunc(b.neighbours, func(_ plan.NodeID, r loadReport) bool { return c.Clock.Since(r.at) > time.Second })
	work := b.total.Work
	for _, node := range nodes {
		if report, ok := b.neighbours[node]; ok && c.health.degraded[node] == nil {
			neighbours = append(neighbours, place.Neighbour{Node: node, Load: report.Load, Disk: report.disk})
			work += report.Work
			urgent = urgent || b.busy > pressed && utilization(report.busy) < utilization(b.busy)-room
		}
	}
	return neighbours, work / float64(len(neighbours)+1), urgent
}

// premature reports whether it is too soon to move work. While the load is changing, what looks uneven
// is mostly what has arrived first, and the less busy the node is, the less there is to gain.
func (c *Controller) premature() bool {
	steadyFor := c.Clock.Since(c.balancer.changed)
	switch busy := c.meter.Busy(); {
	case busy > pressed:
		return false
	case busy > pressed/2:
		return steadyFor < timeout
	default:
		return steadyFor < 4*timeout
	}
}

func (c *Controller) newborn(h *Held) bool { return !h.moved && c.Clock.Since(h.added) < infancy }

// settleMoves counts the moves under way as made, and returns the bytes that more moves may have.
func (c *Controller) settleMoves(own *place.Load, neighbours []place.Neighbour) int64 {
	b, now := &c.balancer, c.Clock.Now()
	budget := int64(place.MoveBudget)
	kept := b.moves[:0]
	for _, g := range b.moves {
		h := c.held[g.Group]
		if g.done == 0 && (h == nil || g.Load.Replicas < 1 && h.Leader() != c.Self) {
			g.done = now
		}
		share := 1.0
		if g.done != 0 {
			share = 1 - now.Sub(g.done).Seconds()/moveSettleTime.Seconds()
		} else if age := now.Sub(g.asked); age > groupMoveLifetime || age > moveLifetime && !c.replacing(h, g.To) {
			share = 0
		}
		if share <= 0 {
			continue
		}
		kept = append(kept, g)
		// The receiver counts a replica as soon as it has one, but its work only by degrees.
		promised := place.Load{Work: share * g.Load.Work}
		if g.done == 0 {
			promised.Replicas, promised.Leaders, promised.Bytes = g.Load.Replicas, g.Load.Leaders, g.Load.Bytes
			*own = own.Plus(-1, g.Load)
			budget -= g.Bytes
			// Or leaders from other sites would be granted the room that this is about to take.
			claim := reserve.Claim{CPU: b.neighbours[g.To].price * g.Load.Work / min(b.pressure(), 2) / b.pressure()}
			c.request(g.To, reserve.Request{Group: g.Group, Claim: claim, Taken: true})
		}
		if i := slices.IndexFunc(neighbours, func(n place.Neighbour) bool { return n.Node == g.To }); i >= 0 {
			neighbours[i].Load = neighbours[i].Load.Plus(1, promised)
			neighbours[i].Disk = neighbours[i].Disk.After(promised.Bytes)
		}
	}
	b.moves = kept
	return budget
}

// replacing reports whether a replica's plan is bringing in another node of this site in its place.
func (c *Controller) replacing(h *Held, node plan.NodeID) bool {
	p := h.Plan()
	return p.Goal.Replicas.Has(node) && (!p.Voters.Has(node) || !p.Goal.Replicas.Has(c.Self))
}

// halveCrowded asks for the groups that are too much for one node to be split, and returns them.
func (c *Controller) halveCrowded(meanWork float64) (halved []plan.GroupID) {
	for _, share := range c.shares {
		for _, h := range share {
			w := &h.work
			if w.load.Work < max(crowdingWork, crowdingShare*meanWork) {
				w.crowded = 0
				continue
			}
			given := slices.ContainsFunc(c.balancer.moves, func(g move) bool { return g.Group == h.Group() })
			if given || h.Leader() == 0 || c.inTransit(h.Plan()) {
				continue
			}
			w.crowded++
			if time.Duration(w.crowded)*roundsPerLoadReport*round >= workMemory {
				w.halve()
				c.Env.Send(h.Leader(), &wire.Shed{Group: h.Group()})
				halved = append(halved, h.Group())
			}
		}
	}
	return halved
}

// candidates returns the replicas that could be given away, and whether any is being moved at another
// node's request.
func (c *Controller) holdings(except []plan.GroupID) (holdings []place.Candidate, unsettled bool) {
	given := make(map[plan.GroupID]bool, len(c.balancer.moves))
	for _, g := range c.balancer.moves {
		given[g.Group] = true
	}
	holdings = make([]place.Candidate, 0, len(c.held))
	for _, share := range c.shares {
		for _, h := range share {
			switch p := h.Plan(); {
			case given[h.Group()] || h.Leader() == 0 || slices.Contains(except, h.Group()):
			case c.inTransit(p):
				unsettled = true
			default:
				holdings = append(holdings, place.Candidate{
					Group: h.Group(), Replicas: p.Replicas,
					Load: c.balancer.relief(h.work.load), Leading: c.balancer.relief(h.work.leading),
					Recent: h.moved && c.Clock.Since(h.added) < tenure,
				})
			}
		}
	}
	return holdings, unsettled
}

// inTransit reports whether a replica is coming to or leaving this site.
func (c *Controller) inTransit(p *plan.Plan) bool {
	site, replicas, voters := c.places.Site(c.Self), 0, 0
	for _, node := range p.Replicas {
		if c.places.Site(node) != site {
			continue
		}
		replicas++
		if !p.Goal.Replicas.Has(node) {
			return true
		}
		if p.Goal.Voters.Has(node) {
			voters++
		}
	}
	return replicas > max(voters, 1)
}
