package decide

import (
	"math"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
)

const (
	// A group knows so many partners, the last that it has asked, and forgets one after this long.
	mostPartners, partnerLife = 8, 10 * time.Second
	// usageMemory is the seconds that a group's traffic is averaged over for its partners. It is short, since
	// they average over groups as well.
	usageMemory = 0.5
	// leastShared is the share of its requests that a group must share before its partners matter.
	leastShared = 0.02

	// A joint switch is taken to reach every partner in spreading, and is not followed after openFor.
	spreading, openFor = 2 * time.Second, 6 * time.Second
	// A group follows one unless it seems to cost this share more. Its own estimate is noisy, and is no
	// better than that of the group which began it.
	tolerance = 0.05
)

// A Profile is what a group tells those that share its requests.
type Profile struct {
	Usage  []observe.Counts // each second, by site; only the arrivals
	Agreed kv.Revision      // when the last joint switch that it took part in began
	Ledger Ledger           // the joint one, without its leads
}

// A Partner is a group that has shared a request with this one.
type Partner struct {
	Profile
	Group  plan.GroupID
	Choice model.Choice
	Bound  bool // it has another policy, and so may be unable to take the same plans
	Heard  kv.Revision
}

// A Cohort is a group, and a sample of its partners, in which each is about as frequent as it is in the group's
// requests. The zero value has none.
type Cohort struct {
	Profile
	Partners []Partner // oldest first
	pooled   observe.Average
}

// Observe takes in the group's own traffic.
func (c *Cohort) Observe(step []observe.Counts, elapsed time.Duration, now kv.Revision) {
	keep := math.Exp(-elapsed.Seconds() / usageMemory)
	usage := make([]observe.Counts, len(step)) // partners on this node may hold the old one
	for site, counts := range step {
		if len(c.Usage) == len(step) {
			usage[site] = usage[site].Plus(keep, c.Usage[site])
		}
		usage[site] = usage[site].Plus((1-keep)/elapsed.Seconds(), observe.Counts{Arrived: counts.Arrived, Spread: counts.Spread})
	}
	c.Usage = usage
	c.Partners = slices.DeleteFunc(c.Partners, func(p Partner) bool {
		return clock.Duration(now-p.Heard) > partnerLife || len(p.Usage) != len(step) || p.Choice.Leader >= len(step)
	})
}

// Shares reports whether enough of some traffic spans groups for the others to matter.
func Shares(traffic observe.Counts) bool {
	spread := traffic.Spread
	return spread.ReadParts+spread.WriteParts > leastShared*spread.InFull(traffic.Arrived).Sum()
}

// Meet takes in news of a partner.
func (c *Cohort) Meet(p Partner) {
	for i := range c.Partners {
		if c.Partners[i].Group == p.Group {
			heard := c.Partners[i].Heard
			c.Partners[i], c.Partners[i].Heard = p, heard
		}
	}
	c.Partners = append(c.Partners[max(len(c.Partners)+1-mostPartners, 0):], p)
}

// Memory returns what partners, and the group's next leader, need of the profile.
func (p *Profile) Memory() Profile { return Profile{p.Usage, p.Agreed, p.Ledger.Memory()} }

// Plans returns the partners' plans. Those that have yet to hear of a joint switch are taken to have made it.
func (c *Cohort) Plans() []model.Choice {
	plans := make([]model.Choice, len(c.Partners))
	for i, p := range c.Partners {
		plans[i] = p.Choice
		if p.Agreed < c.Agreed && clock.Duration(p.Heard-c.Agreed) < spreading && c.Ledger.current.Protocol != 0 {
			plans[i] = c.Ledger.current
		}
	}
	return plans
}

// Record enters a step of the group's own traffic in the joint ledger, along with its partners' for as long. It
// returns the standing of the best plan for them all. If that has no obstacle, the caller should switch to it.
func (c *Cohort) Record(step Step, own []observe.Counts, now kv.Revision) (Standing, bool) {
	if slices.ContainsFunc(c.Partners, func(p Partner) bool { return p.Bound }) {
		return Standing{}, false
	}
	step = c.pool(step, own)
	if standing, follows := c.follow(step, now); follows {
		return standing, true
	}
	standing, ahead := c.Ledger.Record(step)
	if ahead && standing.Obstacle == "" {
		c.Agreed = max(now, c.Agreed+1)
	}
	return standing, ahead
}

// pool turns a step of the group into one of the whole cohort.
func (c *Cohort) pool(step Step, own []observe.Counts) Step {
	m, plans, seconds := step.Model, c.Plans(), step.Elapsed.Seconds()
	sum, waited, waits := make([]observe.Counts, len(own)), make(model.Flows, len(own)), make(model.Flows, len(own))
	add := func(choice model.Choice, others []model.Choice, times float64, counts []observe.Counts) {
		m.Among(others, observe.Arrivals(counts), observe.Spreads(counts), false).Predict(choice, waits)
		for site := range sum {
			sum[site] = sum[site].Plus(times, counts[site])
			waited[site] = waited[site].Plus(times, counts[site].Arrived.Times(waits[site]))
		}
	}
	add(step.Current, plans, 1, own)
	groups := 1.0
	for i, p := range c.Partners {
		same := func(other Partner) bool { return other.Group == p.Group }
		if slices.IndexFunc(c.Partners, same) != i {
			continue
		}
		groups++
		others := slices.Clone(plans)
		for j := range others {
			if same(c.Partners[j]) {
				others[j] = step.Current
			}
		}
		add(plans[i], others, seconds, p.Usage)
	}

	rates := c.pooled.Add(sum, step.Elapsed)
	step.Counts, step.Present = observe.Arrivals(sum), waited
	for site, counts := range step.Counts {
		step.Present[site] = waited[site].Over(counts)
	}
	demand := m.Demand
	demand.Rates = make(model.Flows, len(rates))
	for site := range rates {
		demand.Rates[site] = model.Mix{}.Plus(1/groups, rates[site].Arrived)
	}
	step.Model = model.New(m.World, m.Bounds, demand).Among(nil, observe.Arrivals(rates), observe.Spreads(rates), false)
	cost := step.Cost
	step.Cost, step.Trends = func(to model.Choice) float64 { return groups * cost(to) }, nil
	return step
}

// follow joins the newest joint switch that the partners have made, if that suits the cohort as this group sees it.
func (c *Cohort) follow(step Step, now kv.Revision) (Standing, bool) {
	var newest *Partner
	before := step.Counts.Mean(step.Present)
	after, waits := 0.0, make(model.Flows, len(step.Counts))
	for i := range c.Partners {
		p := &c.Partners[i]
		news := p.Agreed > c.Agreed && clock.Duration(now-p.Agreed) < openFor && p.Choice == p.Ledger.current
		if !news || newest != nil && p.Agreed <= newest.Agreed || !step.Model.Permits(p.Choice) || step.Barred != nil && step.Barred(p.Choice) {
			continue
		}
		step.Model.Predict(p.Choice, waits)
		if mean := step.Counts.Mean(waits); mean <= before*(1+tolerance) {
			newest, after = p, mean
		}
	}
	if newest == nil {
		return Standing{}, false
	}
	standing := Standing{Choice: newest.Choice, Before: before, After: after}
	if step.Hindrance != nil {
		standing.Obstacle = step.Hindrance(newest.Choice)
	}
	if standing.Obstacle == "" {
		c.Agreed, c.Ledger = newest.Agreed, newest.Ledger
	}
	return standing, true
}
