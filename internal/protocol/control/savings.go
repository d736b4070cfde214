package control

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// This file totals what switching has saved, by the latency model. No decision rests on it.

// FixedProtocols are those that switching is compared with. Subset is left out: choosing its readers afresh is itself switching.
var FixedProtocols = [...]plan.Protocol{plan.Rowaa, plan.Quorum, plan.Owner}

// Savings has, for each of FixedProtocols, how many more seconds the model predicts that requests would have waited if their groups had
// kept it. Such a group is taken to have its best leader at every moment.
type Savings [len(FixedProtocols)]float64

// savingsInterval is the least time between two comparisons for one group.
const savingsInterval = 2 * time.Second

// Savings returns those of the requests to the groups that this node has led, since it booted.
func (c *Controller) Savings() Savings { return c.shared.savings }

// A savingsTally counts the operations that a group has had since it was last compared.
type savingsTally struct {
	operations float64
	comparedAt clock.Instant
}

func (p *planner) tallySavings(s *situation, w window) {
	t := &p.savings
	t.operations += w.arrived.Sum()
	due := p.evaluated.Sub(t.comparedAt) >= max(savingsInterval, p.rest())
	if !due || t.operations == 0 || s.choice.Leader < 0 || s.group.ID == plan.SystemGroup {
		return
	}
	operations := t.operations
	*t = savingsTally{comparedAt: p.evaluated}
	var saved Savings
	present := s.model.Mean(s.choice)
	for i, protocol := range FixedProtocols {
		_, mean, ok := bestUnder(s.model, protocol)
		if !ok {
			return
		}
		saved[i] = (mean - present) / 1000 * operations
	}
	for i := range saved {
		p.node.savings[i] += saved[i]
	}
}
