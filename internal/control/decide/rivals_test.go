package decide

import (
	"fmt"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/model"
)

// thresholdRule switches when the best plan for the recent traffic saves some share of the wait,
// and then rests.
func thresholdRule(share, coolDown float64) func() rule {
	return func() rule {
		rest := 0.0
		return func(step Step) model.Choice {
			best, mean, _ := step.Model.Best(step.Model.Choices())
			if rest -= step.Elapsed.Seconds(); rest > 0 || mean > (1-share)*step.Model.Mean(step.Current) {
				return step.Current
			}
			rest = coolDown
			return best
		}
	}
}

// creditRule switches when a plan's savings, less 5% of the wait, pay for going there and back, and
// for a tenth of a second of the group's waiting.
func creditRule() rule {
	credits := make(map[model.Choice]float64)
	return func(step Step) model.Choice {
		present, other := make(model.Flows, 5), make(model.Flows, 5)
		step.Model.Predict(step.Current, present)
		winner, most := step.Current, 0.0
		for _, choice := range step.Model.Choices() {
			step.Model.Predict(choice, other)
			credits[choice] = max(0, credits[choice]+0.95*step.Counts.Dot(present)-step.Counts.Dot(other))
			price := 2*step.Cost(choice) + 0.1*step.Model.Demand.Rates.Dot(present)
			if credits[choice] > max(price, most) {
				winner, most = choice, credits[choice]
			}
		}
		if winner != step.Current {
			clear(credits)
		}
		return winner
	}
}

func TestCompareRules(t *testing.T) {
	rules := []func() rule{ledgerRule, creditRule, thresholdRule(0.05, 2), thresholdRule(0.1, 10), thresholdRule(0.25, 30)}
	t.Log("| traffic | ideal | ledger | credit | 5%, 2 s | 10%, 10 s | 25%, 30 s |")
	for _, s := range append(hovering, moving, nightfall, slight) {
		row := fmt.Sprintf("| %s | %.1f |", s.name, s.ideal())
		for _, rule := range rules {
			mean, most := 0.0, 0
			for seed := range uint64(10) {
				got := s.run(rule(), seed)
				mean, most = mean+got.mean/10, max(most, got.switches)
			}
			row += fmt.Sprintf(" %.1f (%d) |", mean, most)
		}
		t.Log(row)
	}
}
