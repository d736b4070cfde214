package decide

import (
	"math"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

// A request across groups waits for the slowest, so a group pays for differing from its partners, the groups that
// share its requests. If it paid only for differing from their present plans, none could be the first to leave a
// plan that had become bad for all. So it also pays for differing from the plans that they would prefer. When they
// all prefer a new one, the two nearly cancel, and it moves much as it would alone. When only chance favours a plan,
// they hold it back.
const (
	maxPartners = 8 // the last answers that it goes by
	// The preferred plans have this weight, and the present ones the rest. With more, groups would draw each
	// other into following swings that none would follow alone.
	preferredWeight = 0.4
	// preferenceMemory is the seconds of traffic that a preference is for. It is short, and so noisy, but
	// it is only one vote among several.
	preferenceMemory = 0.5
)

// A Partner is what a group tells those that share its requests.
type Partner struct {
	Group     plan.GroupID
	Plan      model.Choice
	Preferred model.Choice // the best for its latest traffic, if its partners were to take that too
}

// A Cohort is what a group knows of its partners. The zero value has none.
type Cohort struct {
	// Partners is the latest answers, oldest first. A group is in it about as often as in this one's requests.
	// It is replaced rather than modified, so it may be shared.
	Partners  []Partner
	Preferred model.Choice // this group's own; zero until it has seen a step
	rates     model.Flows  // the rates that it is for
}

// Meet takes in a partner's answer.
func (c *Cohort) Meet(p Partner) {
	c.Partners = append(slices.Clone(c.Partners[max(len(c.Partners)+1-maxPartners, 0):]), p)
	for i := range c.Partners {
		if c.Partners[i].Group == p.Group {
			c.Partners[i] = p
		}
	}
}

// Settled reports whether a group knows its partners, and is content with its plan.
func (c *Cohort) Settled(current model.Choice) bool {
	return len(c.Partners) == maxPartners && c.Preferred == current
}

// Prefer takes in a step of the group's traffic, and brings its preference up to date.
func (c *Cohort) Prefer(m *model.Model, counts model.Flows, elapsed time.Duration) {
	keep := math.Exp(-elapsed.Seconds() / preferenceMemory)
	if len(c.rates) != len(counts) {
		c.rates, keep = make(model.Flows, len(counts)), 0
	}
	for site := range counts {
		c.rates[site] = model.Mix{}.Plus(keep, c.rates[site]).Plus((1-keep)/elapsed.Seconds(), counts[site])
	}
	demand := m.Demand
	demand.Rates = c.rates
	c.Preferred, _, _ = model.New(m.World, m.Bounds, demand).Best(m.Choices())
}

// Price returns a model that charges for differing from the partners. sharedReads is the share of each
// site's reads that span groups.
func (c *Cohort) Price(m *model.Model, sharedReads []float64) *model.Model {
	if len(c.Partners) == 0 {
		return m
	}
	plans := make([]model.Partner, 0, 2*maxPartners)
	for i, p := range c.Partners {
		// The newer, the more. They add up to 1 only once there are enough, since the first few after a change of
		// traffic are from partners that have yet to notice it.
		weight := float64(2*(i+1)) / (maxPartners * (maxPartners + 1))
		plans = append(plans,
			model.Partner{Choice: p.Plan, Weight: weight * (1 - preferredWeight)},
			model.Partner{Choice: p.Preferred, Weight: weight * preferredWeight})
	}
	return m.Among(plans, sharedReads)
}
