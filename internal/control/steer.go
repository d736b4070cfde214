package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/clock"
	"github.com/shapeshift-kv/shapeshift/internal/control/decide"
	"github.com/shapeshift-kv/shapeshift/internal/control/place"
	"github.com/shapeshift-kv/shapeshift/internal/keys"
	"github.com/shapeshift-kv/shapeshift/internal/model"
	"github.com/shapeshift-kv/shapeshift/internal/observe"
	"github.com/shapeshift-kv/shapeshift/internal/plan"
	"github.com/shapeshift-kv/shapeshift/internal/wire"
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

	// foresight is how far ahead traffic that is changing steadily is priced: to when a plan chosen
	// now would have been in force for a moment.
	foresight = 2 * time.Second
	// A group heeds a queue once it has lasted for a time between these, which is the group's own.
	// So a few groups leave a crowded site first, and if that is enough the others stay.
	soonestHeed, latestHeed = 2 * time.Second, 16 * time.Second

	// reservationLife is how long a site's reports take to show a leader that was sent there.
	reservationLife = 3 * time.Second
	votersPatience  = 1500 * time.Millisecond
	// moveLife bounds a move whose newcomer never catches up.
	moveLife = 5 * time.Minute
)

// steered is what the controller keeps for a group that its node leads.
type steered struct {
	span    keys.Span     // the keys that traffic describes
	since   clock.Instant // when this node began to lead it
	traffic observe.Traffic
	heat    model.Heat
	extra   model.Mix     // the model's correction
	active  clock.Instant // when it last had traffic

	ledger   decide.Ledger
	standing decide.Standing // of the best other plan, at the last step
	last     *trial          // the last switch

	summary  wire.Waits
	summedAt clock.Instant

	awaiting clock.Instant // since when the voters have not been the goal's
	moves    place.Moves
	moving   clock.Instant // when the last of them started

	looked   clock.Instant
	changes  uint64     // the controller's, at that look
	epoch    plan.Epoch // the plan's, at that look
	busy     bool
	surveyed clock.Instant
	halved   bool          // it has split, and has not been decided on since
	cutTo    string        // the lowest key at which a split has been ordered
	offered  clock.Instant // when it last looked into a merge
	cutAt    clock.Instant // when that was, or when the last split was made
}

// A situation is a group as the rules see it at one moment.
type situation struct {
	group  place.Group
	model  *model.Model // to choose by: the lasting queues, and the traffic that is expected
	world  *model.World // with every queue of the moment
	choice model.Choice // the goal's
}

// situation reports false if the roster is too old to judge the group by.
func (c *Controller) situation(h *Held) (*situation, bool) {
	s, p := h.steered, h.Plan()
	unknown := func(node plan.NodeID) bool { return !c.places.Knows(node) }
	if slices.ContainsFunc(p.Goal.Copies, unknown) || c.places.Site(c.Self) < 0 {
		return nil, false
	}
	at := &situation{world: c.gauge.World, choice: c.places.Choice(p.Goal)}
	at.group = place.Group{
		ID: h.Group(), Policy: c.Roster.Policies.For(s.span.Start), Plan: p, Leader: c.Self, Moves: s.moves,
		Stalled:   s.awaiting != 0 && c.Clock.Since(s.awaiting) > votersPatience,
		Condition: func(node plan.NodeID) place.Condition { return c.health.condition(h, node) },
	}
	bounds := c.places.Bounds(&at.group, c.gauge.Swamped)
	if bounds.Sites == 0 {
		return nil, false
	}
	if bounds.Available == 0 { // the policy has sent it to sites where it has no copy yet
		bounds.Live, bounds.Available, bounds.Leaders = bounds.Sites, bounds.Sites, bounds.Sites
	}
	demand := model.Demand{
		Rates: s.traffic.Ahead(foresight, observe.Arrivals(s.traffic.Recent(c.gauge.World)), 1),
		Heat:  s.heat,
		Home:  c.places.Site(c.Self),
	}
	if !c.Settings.NoQueueTerms {
		demand.Extra, demand.Load = s.extra, c.leadingShare(h)
	}
	heed := soonestHeed + time.Duration(h.Group()%61)*(latestHeed-soonestHeed)/60
	at.model = model.New(c.gauge.Lasting(heed), bounds, demand)
	return at, true
}

// predict returns the waits under a choice as things stand: with passing queues, and without the
// sites whose copies are behind. Choosing must reckon with those sites, which would be waited for again.
func (at *situation) predict(c model.Choice) model.Flows {
	bounds, waits := at.model.Bounds, make(model.Flows, len(at.world.Names))
	bounds.Live = bounds.Available
	model.New(at.world, bounds, at.model.Demand).Predict(c, waits)
	return waits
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
	if !changed && !s.busy && len(s.moves) == 0 && s.traffic.Fresh() < surveyAfter && now.Sub(s.looked) < leisure {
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
		c.meterLags(h)
	}
	c.followUp(h, at, step)
	cutting := c.cut(h, at)

	choice, reason := conform(at)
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
	goal := c.places.Arrange(&at.group, choice, c.gauge.World, c.gauge.Swamped)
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

// conform returns the goal's choice if that is within the bounds, and otherwise the best that is,
// with the reason for the change.
func conform(at *situation) (model.Choice, string) {
	choice, m := at.choice, at.model
	failed := at.group.Condition(at.group.Plan.Goal.Leader) >= place.Down
	var reason string
	switch {
	case !slices.Contains(m.Bounds.Protocols, choice.Protocol):
		reason = fmt.Sprintf("the policy does not allow %v", choice.Protocol)
	case choice.Leader < 0 || !m.Bounds.Sites.Has(choice.Leader):
		reason = "the leader's site may hold no copy"
	case failed && !m.Bounds.Available.Has(choice.Leader) && m.Bounds.Sites.Has(m.Demand.Home):
		if choice.Leader = m.Demand.Home; choice.Protocol == plan.Subset {
			choice.Readers |= model.Only(choice.Leader)
		}
		return choice, "the leader failed"
	case at.group.Policy.PinLeader != "" && m.Bounds.Leaders.Len() == 1 && !m.Bounds.Leaders.Has(choice.Leader):
		reason = "the policy pins the leader"
	case choice.Protocol == plan.Subset && choice.Readers.Len() == 1 && m.Bounds.Available.Len() > 1:
		reason = "its subset of readers is the leader alone"
	default:
		return choice, ""
	}
	choices := m.Choices()
	// Moving the leader costs time, so that is left to be earned in the usual way.
	stays := func(c model.Choice) bool { return c.Leader == m.Demand.Home }
	if slices.ContainsFunc(choices, stays) {
		choices = slices.DeleteFunc(choices, func(c model.Choice) bool { return !stays(c) })
	}
	if best, _, ok := m.Best(choices); ok {
		return best, reason
	}
	for leader := range m.Bounds.Leaders.All() {
		choice = model.Choice{Protocol: m.Bounds.Protocols[0], Leader: leader}
	}
	return choice, reason
}

// decide shows the ledger a step, and returns the choice to follow and, if it is new, why.
func (c *Controller) decide(
	h *Held, at *situation, counts model.Flows, elapsed time.Duration,
) (model.Choice, string) {
	s := h.steered
	if to, spills := c.spill(h, at); spills {
		return to, "its leader's node was saturated"
	}
	if c.gauge.Overloaded {
		at.model.Bounds.Leaders = model.Only(at.choice.Leader)
	}
	standing, ahead := s.ledger.Record(decide.Step{
		Model:     at.model,
		Current:   at.choice,
		Counts:    counts,
		Elapsed:   elapsed,
		Cost:      func(to model.Choice) float64 { return c.switches.cost(at.model, at.choice, to) },
		Hindrance: func(to model.Choice) string { return c.hindrance(at, to) },
		Trends:    &c.trends,
	})
	if s.standing = standing; !ahead || standing.Obstacle != "" {
		return at.choice, ""
	}
	if to := standing.Choice.Leader; to != at.choice.Leader {
		// A node in every other site sees the same figures, and is likely to be doing the same.
		c.reserved[to] += at.model.Demand.Load * float64(len(c.reserved)-1)
	}
	return standing.Choice, fmt.Sprintf("it would have saved %.0f%% of the waiting in the last %.1f s",
		100*standing.Saving, standing.Age.Seconds())
}

// hindrance says why a switch that has been earned must wait, if it must.
func (c *Controller) hindrance(at *situation, to model.Choice) string {
	const slight = 0.05 // of a node's time
	m, sent := at.model, c.reserved[to.Leader]
	switch {
	case c.gauge.Overloaded && at.burdens(to):
		return "the cluster is overloaded, and more readers would be more work"
	case to.Leader != at.choice.Leader && sent > slight && sent+m.World.Queues[to.Leader].Busy > 1:
		return "its site has yet to show how it copes with the leaders that were just sent there"
	}
	return ""
}

func (c *Controller) setGoal(h *Held, at *situation, goal plan.Layout, reason string) {
	if goal.Equal(h.Plan().Goal) {
		return
	}
	h.steered.busy = true
	if to := c.places.Choice(goal); to != at.choice && to.Leader >= 0 {
		c.begin(h, at, to, reason)
		h.steered.standing = decide.Standing{}
		h.Switch(goal)
	} else {
		h.SetGoal(goal)
	}
}

// correct moves the model's correction towards the error that it has just made. The correction is
// the same for every plan, so it improves the predictions without favouring the plan in force.
func (s *steered) correct(at *situation, step []observe.Counts, elapsed time.Duration) {
	const memory, fewest = 3, 30 // seconds, and operations, that it is averaged over
	waits := at.predict(at.choice)
	var reads, writes struct{ count, predicted, waited float64 }
	for site, counts := range step {
		done := counts.Finished
		reads.count += done.Reads
		reads.predicted += done.Reads * waits[site].Reads
		reads.waited += counts.Waited.Reads
		writes.count += done.Writes + done.Shared
		writes.predicted += (done.Writes + done.Shared) * waits[site].Writes
		writes.waited += counts.Waited.Writes + counts.Waited.Shared
	}
	follow := func(extra, count, predicted, waited float64) float64 {
		if count == 0 {
			return extra
		}
		extra += (waited - predicted) / count * min(elapsed.Seconds()/memory, count/fewest, 1)
		limit := 5 + 0.25*predicted/count // a larger error is a stall, and will not outlast it
		return min(max(extra, -limit), limit)
	}
	s.extra.Reads = follow(s.extra.Reads, reads.count, reads.predicted, reads.waited)
	s.extra.Writes = follow(s.extra.Writes, writes.count, writes.predicted, writes.waited)
	s.extra.Shared = s.extra.Writes
}

// meterLags notes how long the group's entries take to reach each site. A standby that has fallen
// behind gets only what other traffic leaves, so its lag says nothing of what a reader's would be.
func (c *Controller) meterLags(h *Held) {
	p := h.Plan()
	for _, node := range p.Copies {
		_, reads := p.Reader(node)
		lag, caughtUp := h.Lag(node)
		if lag > 0 && (caughtUp || reads || p.Voters.Has(node)) && c.health.well(node) {
			c.meter.Acked(c.Roster.SiteOf(node), lag)
		}
	}
}

// prune forgets the moves that are done, or cannot be.
func (c *Controller) prune(h *Held) {
	s := h.steered
	if len(s.moves) == 0 {
		return
	}
	if s.moving == 0 {
		s.moving = c.Clock.Now()
	}
	s.moves = slices.DeleteFunc(slices.Clone(s.moves), func(m place.Move) bool {
		return !h.Plan().Goal.Copies.Has(m.From) || !c.places.Active(m.To) ||
			c.health.condition(h, m.To) >= place.Down || c.Clock.Since(s.moving) > moveLife
	})
}
