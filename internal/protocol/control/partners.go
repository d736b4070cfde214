package control

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/decide"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file keeps a group in touch with its partners, the groups that share its requests. decide.Cohort says
// what for.

// Profile returns what the partners of a group that this node leads need to know of it.
func (c *Controller) Profile(group plan.GroupID) *decide.Profile {
	h := c.held[group]
	if h == nil || h.Leader() != c.Self {
		return nil
	}
	return new(c.steering(h).cohort.Profile.Memory())
}

// consult asks after one of the group's partners, if it has any that matter.
func (c *Controller) consult(h *Held, step []observe.Counts, elapsed time.Duration) {
	s := h.steered
	s.cohort.Observe(step, elapsed, c.Clock.Reading())
	key := s.traffic.TakePartner()
	if !decide.Shares(observe.Sum(s.traffic.Recent(c.gauge.World))) {
		s.cohort.Partners = nil
		return
	}
	s.busy = true
	if key == "" || s.span.Contains(key) || s.asked != 0 && c.Clock.Since(s.asked) < time.Second {
		return
	}
	s.asked = c.Clock.Now()
	c.Env.Consult(key, func(status wire.GroupStatus) {
		s.asked = 0
		choice, policies := c.places.Choice(status.Plan.Goal), c.Roster.Policies
		if status.Profile != nil && choice.Leader >= 0 && status.Descriptor.Group != h.Group() {
			s.cohort.Meet(decide.Partner{
				Profile: *status.Profile, Group: status.Descriptor.Group, Choice: choice, Heard: c.Clock.Reading(),
				Bound: policies.For(key).Prefix != policies.For(s.span.Start).Prefix,
			})
		}
	})
}

// record shows a step to the group's ledgers. It returns the standing of the plan that is nearest to winning,
// and whether that is a plan for its partners as well.
func (c *Controller) record(h *Held, step decide.Step, counts []observe.Counts) (_ decide.Standing, ahead, joint bool) {
	s := h.steered
	step.Counts = observe.Arrivals(counts)
	if len(s.cohort.Partners) == 0 {
		standing, ahead := s.ledger.Record(step)
		return standing, ahead, false
	}
	together, jointAhead := s.cohort.Record(step, counts, c.Clock.Reading())
	if jointAhead && together.Obstacle == "" {
		s.ledger = s.ledger.Restart()
		return together, true, true
	}
	recent := s.traffic.Recent(c.gauge.World)
	step.Model = step.Model.Among(s.cohort.Plans(), observe.Arrivals(recent), observe.Spreads(recent), true)
	step.Counts = slices.Clone(step.Counts)
	for site := range counts {
		step.Counts[site] = counts[site].Spread.InFull(step.Counts[site])
	}
	alone, ahead := s.ledger.Record(step)
	if jointAhead && (!ahead || alone.Obstacle != "" && alone.Saving < together.Saving) {
		return together, true, true
	}
	return alone, ahead, false
}
