package control

import (
	"fmt"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// noticeable is the rate below which a group is said to have no traffic: what is left of an average.
const noticeable = 0.05

func (c *Controller) led(group plan.GroupID) (*Held, *situation, bool) {
	h := c.held[group]
	if h == nil || h.Leader() != c.Self {
		return nil, nil, false
	}
	c.steering(h)
	at, ok := c.situation(h)
	return h, at, ok && at.choice.Leader >= 0
}

// Latencies sums up a group that this node leads. However many dashboards ask, it is worked out no more
// often than the group is steered.
func (c *Controller) Latencies(group plan.GroupID) wire.Latencies {
	h := c.held[group]
	if h == nil || h.Leader() != c.Self {
		return wire.Latencies{}
	}
	s := c.steering(h)
	if s.summedAt == 0 || c.Clock.Since(s.summedAt) >= c.betweenLooks() {
		s.summary, s.summedAt = c.sumUp(group), c.Clock.Now()
	}
	return s.summary
}

func (c *Controller) sumUp(group plan.GroupID) wire.Latencies {
	h, at, ok := c.led(group)
	if !ok {
		return wire.Latencies{}
	}
	s := h.steered
	if s.traffic.Idle() {
		return wire.Latencies{IdleFor: c.idleFor(h)}
	}
	recent := s.traffic.Recent(c.gauge.World)
	total := observe.Sum(recent)
	if total.Finished.Sum() < noticeable {
		return wire.Latencies{}
	}
	latencies, predicted := at.predict(at.choice), 0.0
	for site, counts := range recent {
		predicted += counts.Finished.Dot(latencies[site])
	}
	rate := total.Finished.Sum()
	return wire.Latencies{Predicted: predicted / rate, Measured: total.MeanLatency(), Rate: rate}
}

// Explain says why a group that this node leads has its plan.
func (c *Controller) Explain(group plan.GroupID) *wire.Explanation {
	h, at, ok := c.led(group)
	if !ok {
		return &wire.Explanation{Decision: "its leader has not yet heard of all its nodes"}
	}
	s, world := h.steered, c.gauge.World
	e := &wire.Explanation{Plan: world.Describe(at.choice), Decision: c.verdict(h, at), Options: options(at.model)}
	if s.last != nil {
		last := *s.last.Switch
		e.Last = &last
	}
	latencies := at.predict(at.choice)
	for site, counts := range s.traffic.Recent(world) {
		q, waited, done := world.Queues[site], counts.Latency, counts.Finished
		e.Sites = append(e.Sites, wire.SiteTraffic{
			Site:           world.Names[site],
			Reads:          counts.Arrived.Reads,
			Writes:         counts.Arrived.Writes + counts.Arrived.Shared,
			PredictedRead:  latencies[site].Reads,
			MeasuredRead:   ratio(waited.Reads, done.Reads),
			PredictedWrite: latencies[site].Writes,
			MeasuredWrite:  ratio(waited.Writes+waited.Shared, done.Writes+done.Shared),
			Queue:          q.Link + q.Backlog + q.Disk,
		})
	}
	return e
}

func ratio(waited, count float64) float64 {
	if count < noticeable {
		return 0
	}
	return waited / count
}

// options returns the best plan under each protocol, whether or not the policy allows it.
func options(m *model.Model) []wire.Option {
	if m.Demand.Rates.Total().Sum() < noticeable {
		return nil
	}
	var options []wire.Option
	for _, protocol := range plan.Protocols {
		one := *m
		one.Bounds.Protocols = []plan.Protocol{protocol}
		if best, mean, ok := one.Best(one.Choices()); ok {
			allowed := slices.Contains(m.Bounds.Protocols, protocol)
			options = append(options, wire.Option{Plan: m.World.Describe(best), Predicted: mean, Allowed: allowed})
		}
	}
	return options
}

func (c *Controller) verdict(h *Held, at *situation) string {
	s, policy := h.steered, at.group.Policy
	var verdict string
	switch {
	case s.last != nil && s.last.Took == 0:
		verdict = fmt.Sprintf("it is switching from %s, because %s", s.last.From, s.last.Reason)
	case policy.Pin != 0 && policy.PinLeader != "":
		return fmt.Sprintf("it stays, because prefix %q is pinned", policy.Prefix)
	case at.model.Demand.Rates.Total().Sum() < noticeable:
		verdict = "it stays, because it has no traffic"
	case s.standing.Obstacle != "" && s.standing.Choice.Leader < len(c.places.Sites):
		verdict = fmt.Sprintf("it stays for now: %s would have saved %.1f%% in the last %.1f s, but %s",
			c.gauge.World.Describe(s.standing.Choice), 100*s.standing.Saving, s.standing.Age.Seconds(),
			s.standing.Obstacle)
	default:
		verdict = "it stays, because no plan that is allowed would be noticeably quicker"
	}
	if policy.Pin != 0 {
		verdict += fmt.Sprintf("; prefix %q is pinned to %v", policy.Prefix, policy.Pin)
	}
	if out := at.model.Bounds.Sites &^ at.model.Bounds.Available; out != 0 {
		verdict += "; its replicas are down or behind in " + c.gauge.World.List(out)
	}
	return verdict
}
