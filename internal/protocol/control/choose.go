package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/decide"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/place"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/reserve"
)

// This file chooses a group's protocol and leader. Placement then finds the nodes.

const (
	// foresight is how far ahead traffic that is changing steadily is priced: to when a plan chosen
	// now would have been in force for a moment.
	foresight = 2 * time.Second
	// A group heeds a queue once it has lasted for a time between these, which is the group's own.
	// So a few groups leave a crowded site first, and if that is enough the others stay.
	soonestHeed, latestHeed = 2 * time.Second, 16 * time.Second
)

// A situation is a group as the rules see it at one moment.
type situation struct {
	group  place.Group
	model  *model.Model // to choose by: the lasting queues, and the traffic that is expected
	world  *model.World // with every queue of the moment
	choice model.Choice // the goal's

	spared   model.Sites  // see links.go; the model's bounds leave them out
	sparable model.Sites  // those whose links are thin, unless the policy pins the leader there
	unspared model.Bounds // if none were
}

// situation reports false if the membership is too old to judge the group by.
func (c *Controller) situation(h *Held) (*situation, bool) {
	s, p := h.steered, h.Plan()
	unknown := func(node plan.NodeID) bool { return !c.places.Knows(node) }
	if slices.ContainsFunc(p.Goal.Replicas, unknown) || c.places.Site(c.Self) < 0 {
		return nil, false
	}
	at := &situation{world: c.gauge.World, choice: c.places.Choice(p.Goal)}
	at.group = place.Group{
		ID: h.Group(), Policy: c.Membership.Policies.For(s.span.Start), Plan: p, Leader: c.Self, Moves: s.moves,
		Stalled:   s.awaiting != 0 && c.Clock.Since(s.awaiting) > votersTimeout,
		Condition: func(node plan.NodeID) place.Condition { return c.health.condition(h, node) },
	}
	bounds := c.places.Bounds(&at.group, c.swamped())
	if bounds.Sites == 0 {
		return nil, false
	}
	if bounds.Available == 0 { // the policy has sent it to sites where it has no replica yet
		bounds.Live, bounds.Available, bounds.Leaders = bounds.Sites, bounds.Sites, bounds.Sites
	}
	recent := s.traffic.Recent(c.gauge.World)
	demand := model.Demand{
		Rates:      s.traffic.Ahead(foresight, observe.Arrivals(recent), 1),
		Sizes:      observe.Sizes(recent),
		Contention: s.heat,
		Home:       c.places.Site(c.Self),
	}
	if !c.Settings.NoQueueTerms {
		demand.Extra, demand.Load = s.extra, c.leadingShare(h)
	}
	heed := soonestHeed + time.Duration(h.Group()%61)*(latestHeed-soonestHeed)/60
	at.model = model.New(c.gauge.Lasting(heed), bounds, demand)
	at.unspared = bounds
	c.priceLinks(h, at)
	return at, true
}

// predict returns the latencies under a choice as things stand: with passing queues, and without the
// sites whose replicas are behind. Choosing must reckon with those sites, which would be waited for again.
func (at *situation) predict(c model.Choice) model.Flows {
	bounds, latencies := at.model.Bounds, make(model.Flows, len(at.world.Names))
	bounds.Live = bounds.Available
	model.New(at.world, bounds, at.model.Demand).Predict(c, latencies)
	return latencies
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
		reason = "the leader's site may hold no replica"
	case failed && !m.Bounds.Available.Has(choice.Leader) && m.Bounds.Sites.Has(m.Demand.Home):
		choice.Leader = m.Demand.Home
		if choice.Protocol == plan.Subset {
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
	if len(choices) == 0 { // the policy comes before the links
		m.Demand.Present = nil
		choices = m.Choices()
	}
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
	recent := s.traffic.Recent(at.world)
	standing, ahead := s.ledger.Record(decide.Step{
		Model:     s.partners.price(at, recent, counts, elapsed),
		Current:   at.choice,
		Counts:    counts,
		Grains:    observe.Grains(recent),
		Elapsed:   elapsed,
		Cost:      func(to model.Choice) float64 { return c.switches.cost(at.model, at.choice, to) },
		Barred:    func(to model.Choice) bool { return c.refused(h, at, to) },
		Hindrance: func(to model.Choice) string { return c.hindrance(h, at, to) },
		Trends:    &c.trends,
	})
	s.standing = standing
	if !ahead {
		return at.choice, ""
	}
	if standing.Obstacle != "" {
		if standing.Saving >= greatSaving { // so that the answer is here by the time that it wins
			c.reserveSwitch(h, at, standing.Choice)
		}
		return at.choice, ""
	}
	c.take(h, c.claimsOf(h, at, standing.Choice))
	return standing.Choice, fmt.Sprintf("it would have saved %.0f%% of the latency in the last %.1f s",
		100*standing.Saving, standing.Age.Seconds())
}

// hindrance says why a switch that has been earned must wait, if it must.
func (c *Controller) hindrance(h *Held, at *situation, to model.Choice) string {
	switch {
	case c.gauge.Overloaded && at.burdens(to):
		return "the cluster is overloaded, and more readers would be more work"
	case c.reserveSwitch(h, at, to) != reserve.Granted:
		return "it has yet to be granted the room that it needs there"
	}
	return ""
}

// correct moves the model's correction towards the error that it has just made. The correction is
// the same for every plan, so it improves the predictions without favouring the plan in force.
func (s *steered) correct(at *situation, step []observe.Counts, elapsed time.Duration) {
	const memory, fewest = 3, 30 // seconds, and operations, that it is averaged over
	latencies := at.predict(at.choice)
	var reads, writes struct{ count, predicted, waited float64 }
	for site, counts := range step {
		done := counts.Finished
		reads.count += done.Reads
		reads.predicted += done.Reads * latencies[site].Reads
		reads.waited += counts.Latency.Reads
		writes.count += done.Writes + done.Shared
		writes.predicted += (done.Writes + done.Shared) * latencies[site].Writes
		writes.waited += counts.Latency.Writes + counts.Latency.Shared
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
