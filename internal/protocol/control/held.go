package control

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Held is what the controller keeps for each replica on its node.
type Held struct {
	Replica
	controller *Controller
	tallies    []siteTally // nearly always one, for the node's own site
	added      clock.Instant
	used       clock.Instant // when it last had a request; zero if not in this boot
	moved      bool          // it came here to take the place of another of its site
	work       workMeter
	steered    *steered // nil unless this node leads

	// A replica is dormant when nothing has happened to it for a while. It is then looked at seldom, so
	// that thousands cost next to nothing.
	dormant bool
	seen    signs
	stirred clock.Instant // when they last changed, or it had a request or a message
}

// signs are what tells that something has happened to a replica.
type signs struct {
	applied, changes uint64
	epoch            plan.Epoch
	leader           plan.NodeID
}

const (
	dormantAfter = 15 * time.Second
	// A dormant replica's signs are read once in so many rounds, and its group is steered this often.
	dormantRounds  = 5
	dormantLeisure = 15 * time.Second
)

func (h *Held) stir() { h.dormant, h.stirred = false, h.controller.Clock.Now() }

// dozes reports whether a replica can go without this round's visit.
func (h *Held) dozes(turn uint64) bool {
	c := h.controller
	if h.dormant && h.seen.changes == c.changes && turn%dormantRounds != 0 {
		return true
	}
	now := signs{h.Applied(), c.changes, h.Plan().Epoch, h.Leader()}
	s := h.steered
	if active := s != nil && (s.busy || len(s.moves) > 0 || !s.traffic.Idle()); active || now != h.seen {
		h.seen = now
		h.stir()
	}
	h.dormant = c.Clock.Since(h.stirred) > dormantAfter
	return h.dormant && (h.steered == nil || c.Clock.Since(h.steered.looked) < dormantLeisure)
}

type siteTally struct {
	site plan.Site
	observe.Tally
}

// Arrive counts a request that has entered the group through this replica. Its client called origin.
func (h *Held) Arrive(origin plan.NodeID, op observe.Op) {
	h.tally(h.controller.siteOf(origin)).Arrive(op)
}

// Finish counts the latency of such a request. If it returns a sample, the caller must describe that.
func (h *Held) Finish(origin plan.NodeID, op observe.Op, latency time.Duration) *observe.Sample {
	c := h.controller
	site := c.siteOf(origin)
	if site != c.site {
		latency += c.Peers.RTT(origin)
	}
	return h.tally(site).Finish(op, latency, c.Rand)
}

// Read counts a read that this replica has handled, wherever it entered.
func (h *Held) Read() {
	h.work.read++
	h.used = h.controller.Clock.Now()
	h.stir()
}

func (c *Controller) siteOf(node plan.NodeID) plan.Site {
	if site := c.places.Site(node); site >= 0 {
		return c.places.Sites[site]
	}
	return c.site
}

func (h *Held) tally(site plan.Site) *observe.Tally {
	h.used = h.controller.Clock.Now()
	h.stir()
	for i := range h.tallies {
		if h.tallies[i].site == site {
			return &h.tallies[i].Tally
		}
	}
	h.tallies = append(h.tallies, siteTally{site, observe.NewTally(h.controller.Clock.Now().Add(-round / 2))})
	return &h.tallies[len(h.tallies)-1].Tally
}

// report sends the leader the tallies that are due.
func (h *Held) report(leader plan.NodeID) {
	for i := range h.tallies {
		if report, due := h.tallies[i].Close(h.controller.Clock.Now()); due {
			h.controller.Env.Send(leader, &wire.Traffic{Group: h.Group(), Site: h.tallies[i].site, Report: report})
		}
	}
}
