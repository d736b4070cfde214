package control

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	maxSwitches = 4096 // that a node remembers

	// settling is how long after a switch its delays are still being reported. The latency that it
	// achieved is measured from then until measuring has passed too.
	settling  = time.Second
	measuring = 2 * time.Second

	// firstStallTrips is how many round trips between the old leader and the new one a move is taken
	// to hold writes for, until some have been measured.
	firstStallTrips = 2.5

	// A node has so many switches under way at most. Thousands at once would fill its loop, and delay
	// the very keys that they are for. One that takes longer than a turn's length is not waiting for the loop.
	mostUnderWay, turnLength = 128, 2 * time.Second
)

// A switchLog is the switches that a node has seen through as leader.
type switchLog struct {
	done       []*wire.Switch // oldest first
	stallTrips float64
	underWay   []turn
}

// A turn is a group's place among the switches that its node has under way.
type turn struct {
	*Held
	began clock.Instant
}

// endTurns frees the places of the switches that are over.
func (l *switchLog) endTurns(now clock.Instant) {
	l.underWay = slices.DeleteFunc(l.underWay, func(t turn) bool {
		return t.steered == nil || now.Sub(t.began) > turnLength || t.Steerable() && !t.Switching()
	})
}

func (l *switchLog) full() bool { return len(l.underWay) >= mostUnderWay }

// A trial follows a switch until its result is known.
type trial struct {
	*wire.Switch
	ended    clock.Instant
	after    observe.Counts
	foreseen float64 // the total latency of those operations, by the forecast
}

// Switches returns the switches that this node has completed as leader, oldest first.
func (c *Controller) Switches() []wire.Switch {
	switches := make([]wire.Switch, len(c.switches.done))
	for i, s := range c.switches.done {
		switches[i] = *s
	}
	return switches
}

// cost returns the latency that a switch would cause. Changing readers and voters delays nobody.
// Moving the leader holds the writes that arrive meanwhile, each for half the time on average.
func (l *switchLog) cost(m *model.Model, from, to model.Choice) float64 {
	stall := l.stallTrips * m.World.Trip(from.Leader, to.Leader)
	rates := m.Demand.Rates.Total()
	return (rates.Writes + rates.Shared) / 1000 * stall * stall / 2
}

// begin opens the record of a switch.
func (c *Controller) begin(h *Held, at *situation, to model.Choice, reason string) {
	s, world := h.steered, c.gauge.World
	if last := s.last; last != nil && last.Took == 0 {
		if last.To == world.Describe(to) {
			return // the goal is still on its way into the log
		}
		c.finish(last) // overtaken
	}
	if reason == "" {
		reason = "a site that it names has gone"
	}
	record := &wire.Switch{
		Began: int64(c.Clock.Reading()), Group: h.Group(), Span: s.span,
		From: at.choice.Protocol.String(), To: world.Describe(to), Reason: reason,
		Forecast:       at.predict(to),
		MeasuredBefore: observe.Sum(s.traffic.Recent(world)).MeanLatency(),
		Usual:          longestWait(at.model, to),
	}
	rates := at.model.Demand.Rates
	record.PredictedAfter = rates.Mean(record.Forecast)
	if at.choice.Leader >= 0 {
		record.From, record.PredictedBefore = world.Describe(at.choice), rates.Mean(at.predict(at.choice))
		record.Trip = time.Duration(world.Trip(at.choice.Leader, to.Leader) * float64(time.Millisecond))
		record.Usual = max(record.Usual, longestWait(at.model, at.choice))
	}
	// In a quiet group, the account that won is fresher evidence than the recent rates, unless it has partners'
	// charges in it.
	won := s.standing
	if won.Choice == to && won.Obstacle == "" && won.Count < observe.RecentCount && len(s.partners.Partners) == 0 {
		record.PredictedBefore, record.PredictedAfter = won.Before, won.After
	}
	s.last = &trial{Switch: record}
	if !c.switches.full() {
		c.switches.underWay = append(c.switches.underWay, turn{h, c.Clock.Now()})
	}
	s.traffic.TakeLongest()
}

func longestWait(m *model.Model, c model.Choice) time.Duration {
	latencies, longest := make(model.Flows, len(m.Demand.Rates)), 0.0
	m.Predict(c, latencies)
	for site, rates := range m.Demand.Rates {
		if rates.Reads > 0 {
			longest = max(longest, latencies[site].Reads)
		}
		if rates.Writes+rates.Shared > 0 {
			longest = max(longest, latencies[site].Writes)
		}
	}
	return time.Duration(longest * float64(time.Millisecond))
}

// inherit carries on with the last leader's record.
func inherit(record *wire.Switch) *trial {
	if record == nil {
		return nil
	}
	own := *record
	return &trial{Switch: &own}
}

func (c *Controller) finish(t *trial) {
	t.Took = max(c.Clock.Age(kv.Revision(t.Began)), time.Millisecond)
	t.ended = c.Clock.Now()
	log := &c.switches
	if len(log.done) == maxSwitches {
		log.done = slices.Delete(log.done, 0, maxSwitches/8)
	}
	log.done = append(log.done, t.Switch)
}

// unsettled reports whether the latencies being reported may still be those of a switch.
func (t *trial) unsettled(c *clock.Clock) bool {
	return t != nil && (t.Took == 0 || t.ended != 0 && c.Since(t.ended) < settling)
}

// followUp adds a step's results to the record of the last switch.
func (c *Controller) followUp(h *Held, at *situation, step []observe.Counts) {
	s := h.steered
	t, longest := s.last, s.traffic.TakeLongest()
	switch {
	case t == nil:
	case t.unsettled(c.Clock):
		t.Delay = max(t.Delay, longest-t.Usual)
		s.busy = true
		if at.choice.Leader != at.model.Demand.Home {
			c.renew(h)
		}
		if t.Took == 0 && c.reached(h, at) && c.gauge.World.Describe(at.choice) == t.To {
			c.finish(t)
		} else if t.Took == 0 && c.Clock.Age(kv.Revision(t.Began)) > groupMoveLifetime {
			s.last = nil
		}
	case t.ended != 0:
		t.measure(step)
		if c.Clock.Since(t.ended) >= settling+measuring {
			c.switches.learn(t)
			t.ended = 0
		}
	}
}

func (t *trial) measure(step []observe.Counts) {
	for site, counts := range step[:min(len(step), len(t.Forecast))] {
		t.after = t.after.Plus(1, counts)
		t.foreseen += counts.Finished.Dot(t.Forecast[site])
	}
	if count := t.after.Finished.Sum(); count > 0 {
		t.MeasuredAfter, t.PredictedAlike = t.after.MeanLatency(), t.foreseen/count
	}
}

// reached reports whether a group has the roles that its goal names, in the sites that keep up.
// Replicas may still be moving.
func (c *Controller) reached(h *Held, at *situation) bool {
	p, sitesOf := h.Plan(), c.places.SitesOf
	differ := (sitesOf(p.ReaderNodes()) ^ sitesOf(p.Goal.Readers)) | (sitesOf(p.Voters) ^ sitesOf(p.Goal.Voters))
	return differ&at.model.Bounds.Available == 0 && at.choice.Leader == c.places.Site(c.Self)
}

// learn takes the delay of a leader's move into the cost of the next.
func (l *switchLog) learn(t *trial) {
	if t.Trip > 0 && t.MeasuredAfter > 0 {
		trips := min(max(float64(t.Delay)/float64(t.Trip), 1), 2*firstStallTrips)
		l.stallTrips += (trips - l.stallTrips) / 8
	}
}
