package control

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/advice"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/decide"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance"
)

const (
	maxSwitches = 4096 // that a node remembers; the oldest are forgotten

	// settling is how long after a switch its delays are still being reported. The latency that it
	// achieved is measured from then until measuring has passed too.
	settling, measuring = time.Second, 2 * time.Second

	// firstStallTrips is how many round trips between the old leader and the new one a leader transfer is taken
	// to hold writes for, until some have been measured.
	firstStallTrips = 2.5

	// A node has switchSlots switches under way at most. Thousands at once would fill its loop, and delay the very
	// keys that they are for. One that takes longer than slotTime is not waiting for the loop, and gives up its slot.
	switchSlots, slotTime = 128, 2 * time.Second
	// A policy may ask every group to switch, and a loop's queue shows that too late. So a node begins with a window of
	// firstWindow such switches, and widens it by windowStep with each tick at which its loop keeps up.
	firstWindow, windowStep = 16, 2
)

// A switchLog is the switches that a node has under way as leader, and those that it has seen through.
type switchLog struct {
	done       []*advice.Switch // oldest first
	slots      []slot
	widened    int // the window, beyond firstWindow
	stallTrips float64
}

type slot struct {
	*member
	began clock.Instant
}

func newSwitchLog() switchLog { return switchLog{stallTrips: firstStallTrips} }

func (l *switchLog) full() bool { return len(l.slots) >= switchSlots }

// windowOpen reports whether a policy may have another switch begin. A window as wide as the slots is no limit.
func (l *switchLog) windowOpen() bool {
	return len(l.slots) < firstWindow+l.widened || firstWindow+l.widened >= switchSlots
}

// adjustWindow must be called at each tick.
func (l *switchLog) adjustWindow(behind bool) {
	switch {
	case behind || len(l.slots) == 0:
		l.widened /= 2
	case !l.windowOpen():
		l.widened += windowStep
	}
}

// freeSlots frees those of the switches that are over.
func (l *switchLog) freeSlots(now clock.Instant) {
	l.slots = slices.DeleteFunc(l.slots, func(s slot) bool {
		return s.planner == nil || now.Sub(s.began) > slotTime || s.Steerable() && !s.Switching()
	})
}

func (l *switchLog) add(done *advice.Switch) {
	if len(l.done) == maxSwitches {
		l.done = slices.Delete(l.done, 0, maxSwitches/8)
	}
	l.done = append(l.done, done)
}

// cost returns the total latency that a switch would cause. Changing readers and voters delays nobody.
// Moving the leader holds the writes that arrive meanwhile, each for half the time on average.
func (l *switchLog) cost(m *model.Model, from, to model.Choice) float64 {
	stall := l.stallTrips * m.World.Trip(from.Leader, to.Leader)
	rates := m.Demand.Rates.Total()
	return (rates.Writes + rates.Shared) / 1000 * stall * stall / 2
}

// learn takes the delay of a leader transfer into the cost of the next.
func (l *switchLog) learn(done *advice.Switch) {
	if done.Trip > 0 && done.MeasuredAfter > 0 {
		trips := min(max(float64(done.Delay)/float64(done.Trip), 1), 2*firstStallTrips)
		l.stallTrips += (trips - l.stallTrips) / 8
	}
}

// A switchTracker follows a group's last switch until its result is known, to record what it cost and how the
// prediction compared with the measurement. The record passes from leader to leader.
type switchTracker struct {
	node    *shared
	replica *member

	record    *advice.Switch // nil if the group has not switched; its Took is zero while it is switching
	ended     clock.Instant  // when it was done; zero before that, and once its result has been measured
	after     observe.Counts
	predicted float64 // the total latency of those operations, by the forecast
}

// inherit carries on with the last leader's record.
func (t *switchTracker) inherit(record *advice.Switch) {
	if record != nil {
		t.record = new(*record)
	}
}

// snapshot returns a copy of the record, or nil.
func (t *switchTracker) snapshot() *advice.Switch {
	if t.record == nil {
		return nil
	}
	return new(*t.record)
}

func (t *switchTracker) underWay() bool { return t.record != nil && t.record.Took == 0 }

// unsettled reports whether the latencies being reported may still be those of a switch.
func (t *switchTracker) unsettled() bool {
	return t.underWay() || t.ended != 0 && t.node.view.Clock.Since(t.ended) < settling
}

// begin opens the record of a switch. won is the ledger's last candidate.
func (t *switchTracker) begin(s *situation, d decision, won decide.Candidate) {
	if t.underWay() {
		if t.record.To == s.view.World.Describe(d.Choice) {
			return // the goal is still on its way into the log
		}
		t.finish() // overtaken
	}
	if !d.made() {
		d.cause, d.reason = "failure", "a site that it names has gone"
	}
	record := forecast(s, d)
	// In a quiet group, the account that won is fresher evidence than the recent rates.
	if won.Choice == d.Choice && won.Obstacle == "" && won.Count < observe.RecentCount {
		record.PredictedBefore, record.PredictedAfter = won.Before, won.After
	}
	if d.cause == "link" && d.Leader != s.view.Home {
		record.Fled = s.view.Places.Sites[s.view.Home]
	}
	*t = switchTracker{node: t.node, replica: t.replica, record: record}
	if log := &t.node.switches; !log.full() {
		log.slots = append(log.slots, slot{t.replica, s.view.Clock.Now()})
	}
	t.node.out.report(event.Event{
		Kind: event.SwitchChosen, Group: record.Group, Reason: d.cause,
		Details: []any{"from", record.From, "to", record.To, "because", record.Reason},
	})
}

// forecast returns the record of a switch that is about to begin.
func forecast(s *situation, d decision) *advice.Switch {
	world, rates := s.view.World, s.model.Demand.Rates
	record := &advice.Switch{
		Began: s.view.Clock.Reading(), Group: s.group.ID, Span: s.span,
		From: s.choice.Protocol.String(), To: world.Describe(d.Choice), Reason: d.reason,
		Forecast:       s.predict(d.Choice),
		MeasuredBefore: observe.Sum(s.recent).MeanLatency(),
		Usual:          longestLatency(s.model, d.Choice),
	}
	record.PredictedAfter = rates.Mean(record.Forecast)
	if s.choice.Leader >= 0 {
		record.From, record.PredictedBefore = world.Describe(s.choice), rates.Mean(s.predict(s.choice))
		record.Trip = time.Duration(world.Trip(s.choice.Leader, d.Leader) * float64(time.Millisecond))
		record.Usual = max(record.Usual, longestLatency(s.model, s.choice))
	}
	return record
}

func longestLatency(m *model.Model, c model.Choice) time.Duration {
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

// fled returns the site that the group's leader has only just left for its link's sake, if any.
func (t *switchTracker) fled() plan.Site {
	if t.record == nil || t.age() > staysAwayFor {
		return ""
	}
	return t.record.Fled
}

func (t *switchTracker) age() time.Duration {
	return t.node.view.Clock.Age(t.record.Began)
}

func (t *switchTracker) finish() {
	invariant.Check(t.underWay(), "a switch finishes once")
	t.record.Took, t.ended = max(t.age(), time.Millisecond), t.node.view.Clock.Now()
	t.node.switches.add(t.record)
}

// follow adds a window's traffic, whose slowest request took longest, to the record.
func (t *switchTracker) follow(s *situation, w window, longest time.Duration) {
	switch {
	case t.unsettled():
		t.record.Delay = max(t.record.Delay, longest-t.record.Usual)
		if t.underWay() && reached(s) && s.view.World.Describe(s.choice) == t.record.To {
			t.finish()
		} else if t.underWay() && t.age() > rebalance.MoveTimeout {
			t.record = nil
		}
	case t.ended != 0:
		t.measure(w)
		if s.view.Clock.Since(t.ended) >= settling+measuring {
			t.node.switches.learn(t.record)
			t.ended = 0
		}
	}
}

func (t *switchTracker) measure(w window) {
	for site, counts := range w.sites[:min(len(w.sites), len(t.record.Forecast))] {
		t.after = t.after.Plus(1, counts)
		t.predicted += counts.Finished.Dot(t.record.Forecast[site])
	}
	if count := t.after.Finished.Sum(); count > 0 {
		t.record.MeasuredAfter, t.record.PredictedAlike = t.after.MeanLatency(), t.predicted/count
	}
}

// reached reports whether a group has the roles that its goal names, in the sites that keep up.
// Replicas may still be moving.
func reached(s *situation) bool {
	p, sitesOf := s.group.Plan, s.view.Places.SitesOf
	differ := (sitesOf(p.ReaderNodes()) ^ sitesOf(p.Goal.Readers)) | (sitesOf(p.Voters) ^ sitesOf(p.Goal.Voters))
	return differ&s.model.Bounds.Available == 0 && s.ledFromHome()
}
