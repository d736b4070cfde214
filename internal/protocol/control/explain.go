package control

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/advice"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/cut"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/decide"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/place"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file answers questions about the groups that a node leads, from operators and from other groups.

// noticeable is the rate below which a group is said to have no traffic: what is left of an average.
const noticeable = 0.05

// plannerOf returns nil unless this node leads the group.
func (c *Controller) plannerOf(group plan.GroupID) *planner {
	if m := c.members[group]; m != nil && m.Leader() == c.monitor.Self {
		return c.lead(m)
	}
	return nil
}

// Switches returns the switches that this node has completed as leader, oldest first.
func (c *Controller) Switches() []advice.Switch {
	switches := make([]advice.Switch, len(c.shared.switches.done))
	for i, s := range c.shared.switches.done {
		switches[i] = *s
	}
	return switches
}

// Partner returns what a group that this node leads tells its partners, as an encoded decide.Partner, or nil.
func (c *Controller) Partner(group plan.GroupID) []byte {
	p := c.plannerOf(group)
	if p == nil {
		return nil
	}
	choice := c.monitor.Places.Choice(p.replica.Plan().Goal)
	if choice.Leader < 0 {
		return nil
	}
	return codec.Marshal(&decide.Partner{Group: group, Plan: choice, Preferred: cmp.Or(p.partnership().Preferred, choice)})
}

// Profile returns what a group that this node leads tells its right neighbour, as an encoded cut.Profile, or nil.
func (c *Controller) Profile(group plan.GroupID) []byte {
	p := c.plannerOf(group)
	if p == nil {
		return nil
	}
	return codec.Marshal(new(cut.ProfileOf(&p.traffic, c.View().World)))
}

// Latencies sums up a group that this node leads. However many dashboards ask, it is worked out no more
// often than the group may be evaluated.
func (c *Controller) Latencies(group plan.GroupID) wire.Latencies {
	p, now := c.plannerOf(group), c.monitor.Clock.Now()
	if p == nil {
		return wire.Latencies{}
	}
	if p.summarized == 0 || now.Sub(p.summarized) >= p.minInterval() {
		p.summary, p.summarized = summarize(p), now
	}
	return p.summary
}

func summarize(p *planner) wire.Latencies {
	s := p.situation()
	if s == nil || s.choice.Leader < 0 {
		return wire.Latencies{}
	}
	if p.traffic.Idle() {
		return wire.Latencies{IdleFor: p.merger.idleFor()}
	}
	total := observe.Sum(s.recent)
	rate := total.Finished.Sum()
	if rate < noticeable {
		return wire.Latencies{}
	}
	latencies, predicted := s.predict(s.choice), 0.0
	for site, counts := range s.recent {
		predicted += counts.Finished.Dot(latencies[site])
	}
	return wire.Latencies{Predicted: predicted / rate, Measured: total.MeanLatency(), Rate: rate}
}

// Explain says why a group that this node leads has its plan.
func (c *Controller) Explain(group plan.GroupID) *advice.Explanation {
	var s *situation
	p := c.plannerOf(group)
	if p != nil {
		s = p.situation()
	}
	if s == nil || s.choice.Leader < 0 {
		return &advice.Explanation{Decision: "its leader has not yet heard of all its nodes"}
	}
	e := &advice.Explanation{Plan: s.view.World.Describe(s.choice), Options: options(s.model), Sites: siteTraffic(s)}
	e.Last = p.lastSwitch.snapshot()
	best := p.chooser.candidate
	if p.enrolment.pooled() && p.pending() == nil {
		best = p.enrolment.run.candidate
	}
	if e.Decision = explainDecision(s, e.Last, best); p.enrolment.pooled() {
		e.Decision += fmt.Sprintf("; it is priced together with %d like groups", p.enrolment.run.pooled-1)
	}
	e.Decision += explainSites(s, p.placer.Wish()) + explainLocks(observe.Sum(s.recent))
	return e
}

// explainLocks continues a decision with the time that requests wait for each other, if that is a tenth of their latency.
func explainLocks(total observe.Counts) string {
	if total.Finished.Sum() < noticeable || total.LockWaits <= total.Latency.Sum()/10 {
		return ""
	}
	return fmt.Sprintf("; its requests wait %.0f ms for locks on average, which the predictions leave out", total.LockWaits/total.Finished.Sum())
}

// explainSites continues a decision with where the group's copies are, if its policy limits them.
func explainSites(s *situation, wish place.SiteMove) string {
	kept, world := s.group.Sites, s.view.World
	if kept == 0 {
		return ""
	}
	text := fmt.Sprintf("; its policy keeps it in %d sites: %s", kept.Len(), world.List(kept))
	if leaving := s.view.Places.SitesOf(s.group.Plan.Replicas) &^ kept; leaving != 0 {
		return text + "; it leaves " + world.List(leaving) + " once those have caught up"
	}
	if wish.To != 0 && wish.From|wish.To <= model.First(len(world.Names)) {
		text += fmt.Sprintf("; its copy in %s may move to %s (%s)", world.List(wish.From), world.List(wish.To), wish.Reason)
	}
	return text
}

func siteTraffic(s *situation) (sites []advice.SiteTraffic) {
	world, predicted := s.view.World, s.predict(s.choice)
	for site, counts := range s.recent {
		q, measured, done := world.Queues[site], counts.Latency, counts.Finished
		sites = append(sites, advice.SiteTraffic{
			Site:           world.Names[site],
			Reads:          counts.Arrived.Reads,
			Writes:         counts.Arrived.Writes + counts.Arrived.Shared,
			PredictedRead:  predicted[site].Reads,
			MeasuredRead:   mean(measured.Reads, done.Reads),
			PredictedWrite: predicted[site].Writes,
			MeasuredWrite:  mean(measured.Writes+measured.Shared, done.Writes+done.Shared),
			Queue:          q.Link + q.Backlog + q.Disk,
		})
	}
	return sites
}

func mean(total, count float64) float64 {
	if count < noticeable {
		return 0
	}
	return total / count
}

// options returns the best plan under each protocol, whether or not the policy allows it.
func options(m *model.Model) []advice.Option {
	if m.Demand.Rates.Total().Sum() < noticeable {
		return nil
	}
	var options []advice.Option
	for _, protocol := range plan.Protocols {
		if best, mean, ok := bestUnder(m, protocol); ok {
			allowed := slices.Contains(m.Bounds.Protocols, protocol)
			options = append(options, advice.Option{Plan: m.World.Describe(best), Predicted: mean, Allowed: allowed})
		}
	}
	return options
}

// bestUnder is Model.Best among the choices of one protocol.
func bestUnder(m *model.Model, protocol plan.Protocol) (model.Choice, float64, bool) {
	one := *m
	one.Bounds.Protocols = []plan.Protocol{protocol}
	return one.Best(one.Choices())
}

func explainDecision(s *situation, last *advice.Switch, best decide.Candidate) string {
	policy, world := s.group.Policy, s.view.World
	var text string
	switch {
	case last != nil && last.Took == 0:
		text = fmt.Sprintf("it is switching from %s, because %s", last.From, last.Reason)
	case policy.Pin != 0 && policy.PinLeader != "":
		return fmt.Sprintf("it stays, because prefix %q is pinned", policy.Prefix)
	case s.model.Demand.Rates.Total().Sum() < noticeable:
		text = "it stays, because it has no traffic"
	case best.Obstacle != "" && best.Choice.Leader < len(world.Names):
		text = fmt.Sprintf("it stays for now: %s would have saved %.1f%% in the last %.1f s, but %s",
			world.Describe(best.Choice), 100*best.Saving, best.Age.Seconds(), best.Obstacle)
	default:
		text = "it stays, because no plan that is allowed would be noticeably quicker"
	}
	if policy.Pin != 0 {
		text += fmt.Sprintf("; prefix %q is pinned to %v", policy.Prefix, policy.Pin)
	}
	if out := s.model.Bounds.Sites &^ s.model.Bounds.Available; out != 0 {
		text += "; its replicas are down or behind in " + world.List(out)
	}
	return text
}
