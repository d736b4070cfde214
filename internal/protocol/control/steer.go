package control

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/decide"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/place"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/reserve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// A group is looked at in every round while it is busy or changing, and otherwise this often.
	leisure = time.Second
	// A node takes one look at some group this often at most, so that thousands cannot swamp its loop.
	lookEvery = time.Millisecond
	// Its groups share so many samples, or those of thousands would be most of its memory.
	mostSamples, fewestSamples = 256 << 10, 128
	// busyRate is the operations a second that make a round's traffic worth a step.
	busyRate = 50

	// hearing is how long a new leader takes to hear from every site. The near ones come first, and
	// would seem to have all the traffic.
	hearing = 3 * round
	// inheritedFor is how long the traffic from before a split is taken to have lasted.
	inheritedFor = 500 * time.Millisecond

	votersTimeout = 1500 * time.Millisecond
)

// steered is what the controller keeps for a group that its node leads.
type steered struct {
	span    keys.Span     // the keys that traffic describes
	since   clock.Instant // when this node began to lead it
	traffic observe.Traffic
	heat    model.Contention
	extra   model.Mix     // the model's correction
	active  clock.Instant // when it last had traffic

	partners partnership
	ledger   decide.Ledger
	standing decide.Candidate               // of the best other plan, at the last step
	last     *trial                         // the last switch
	tickets  map[plan.NodeID]reserve.Ticket // for the room that it has asked for
	taken    claims                         // by its last change
	spilled  clock.Instant                  // when it was chosen to relieve its node

	spared    sparing
	transfers []model.Transfer // what its plan puts on each link; nil unless some are thin

	summary  wire.Latencies
	summedAt clock.Instant

	awaiting clock.Instant // since when the voters have not been the goal's
	moves    place.Moves
	moving   clock.Instant // when the last of them started

	looked   clock.Instant
	changes  uint64     // the controller's, at that look
	epoch    plan.Epoch // the plan's, at that look
	busy     bool
	searched clock.Instant
	halved   bool          // it has split, and has not been decided on since
	cutTo    string        // the lowest key at which a split has been ordered
	offered  clock.Instant // when it last looked into a merge
	cutAt    clock.Instant // when that was, or when the last split was made
}

// betweenLooks returns the least time between two looks at one group.
func (c *Controller) betweenLooks() time.Duration { return time.Duration(c.leading) * lookEvery }

// steer takes one look at a group.
func (c *Controller) steer(h *Held) {
	s, now := h.steered, c.Clock.Now()
	if now.Sub(s.looked) < c.betweenLooks() {
		return
	}
	if c.switches.full() && s.changes == c.changes { // what a failure calls for does not wait its turn
		return
	}
	changed := s.changes != c.changes || s.epoch != h.Plan().Epoch
	if !changed && !s.busy && len(s.moves) == 0 && s.traffic.Fresh() < searchAfter && now.Sub(s.looked) < leisure {
		return
	}
	s.looked, s.changes, s.epoch = now, c.changes, h.Plan().Epoch

	var step []observe.Counts
	var elapsed time.Duration
	if !s.traffic.Idle() {
		step, elapsed = s.traffic.Step(now, c.gauge.World)
		s.active = now
		s.traffic.Keep(max(mostSamples/c.leading, fewestSamples))
	}
	total := observe.Sum(step)
	s.busy = total.Arrived.Sum() > busyRate*elapsed.Seconds() || h.Switching()
	if p := h.Plan(); slices.Equal(p.Voters, p.Goal.Voters) {
		s.awaiting = 0
	} else if s.awaiting == 0 {
		s.awaiting = now
	}
	c.prune(h)
	at, ok := c.situation(h)
	if !ok {
		return
	}
	if total.Arrived.Writes+total.Arrived.Shared > 0 {
		c.meterLags(h, at)
	}
	c.followUp(h, at, step)
	c.consult(h, at)
	cutting := c.cut(h, at)

	choice, reason := c.mindLinks(h, at)
	if reason == "" {
		choice, reason = conform(at)
	}
	h.SetBackground(c.background(h, at))
	if reason == "" && total.Arrived.Sum() > 0 && !h.Switching() && !s.last.unsettled(c.Clock) {
		s.correct(at, step, elapsed)
	}
	switch {
	case reason != "" || c.places.Site(c.Self) != choice.Leader:
	case cutting: // its halves will want different plans
	case s.halved:
		s.halved = false
		choice, reason = c.decide(h, at, s.inherited(at), inheritedFor)
	case total.Arrived.Sum() > 0 && now.Sub(s.since) >= hearing:
		expected := s.traffic.Ahead(foresight, observe.Arrivals(step), elapsed.Seconds())
		choice, reason = c.decide(h, at, expected, elapsed)
	}
	if reason == "" && !cutting && c.places.Site(c.Self) == choice.Leader {
		if to, scatters := c.scatter(h, at); scatters {
			choice, reason = to, "its leader's node led too many groups"
		}
	}
	c.gather(h, s, at)
	goal := c.places.Arrange(&at.group, choice, c.gauge.World, c.swamped()|at.spared)
	c.setGoal(h, at, goal, reason)
}

// inherited returns the traffic that a half of a split has seen before it was born, as a step. That
// was enough to place the cut, and is mostly enough to choose a plan without waiting for more.
func (s *steered) inherited(at *situation) model.Flows {
	rates := at.model.Demand.Rates
	seconds := min(inheritedFor.Seconds(), float64(len(s.traffic.Samples))/max(rates.Total().Sum(), 1))
	counts := make(model.Flows, len(rates))
	for site, mix := range rates {
		counts[site] = model.Mix{}.Plus(seconds, mix)
	}
	return counts
}

func (c *Controller) setGoal(h *Held, at *situation, goal plan.Layout, reason string) {
	if goal.Equal(h.Plan().Goal) {
		return
	}
	h.steered.busy = true
	if to := c.places.Choice(goal); to != at.choice && to.Leader >= 0 {
		c.begin(h, at, to, reason)
		h.steered.standing = decide.Candidate{}
		h.Switch(goal)
	} else {
		h.SetGoal(goal)
	}
}

// meterLags notes how long the group's entries take to reach each site. A learner that has fallen
// behind gets only what other traffic leaves, so its lag says nothing of what a reader's would be.
func (c *Controller) meterLags(h *Held, at *situation) {
	p := h.Plan()
	for _, node := range p.Replicas {
		_, reads := p.Reader(node)
		lag, caughtUp := h.Lag(node)
		spared := c.places.SitesOf(plan.Nodes{node})&at.spared != 0
		if lag > 0 && (caughtUp || reads || p.Voters.Has(node)) && c.health.well(node) && !spared {
			c.meter.Acked(c.Membership.SiteOf(node), lag)
		}
	}
}
