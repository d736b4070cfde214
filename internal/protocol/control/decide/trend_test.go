package decide

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model/modeltest"
)

// leaveRowaa gives each group its own chance traffic for some seconds, and reports which switch.
func leaveRowaa(each []model.Mix, seconds int, trends *Trends) (switched []bool) {
	random, world, all := rand.New(rand.NewPCG(1, 1)), modeltest.FiveRegions(), model.First(5)
	bounds := model.Bounds{Sites: all, Live: all, Available: all, Leaders: all, Voters: 3, Protocols: plan.Protocols[:]}
	current := model.Choice{Protocol: plan.Rowaa, Leader: modeltest.Rotterdam}
	ledgers, switched := make([]Ledger, len(each)), make([]bool, len(each))
	inASecond := func(rate float64) float64 { return poisson(random, rate/tick.Seconds()) }
	for range seconds {
		if trends != nil {
			trends.Fade(time.Second)
		}
		for i, mix := range each {
			if switched[i] {
				continue
			}
			rates, counts := make(model.Flows, 5), make(model.Flows, 5)
			for site := range rates {
				rates[site] = mix
				counts[site] = model.Mix{Reads: inASecond(mix.Reads), Writes: inASecond(mix.Writes)}
			}
			step := Step{
				Model:   model.New(world, bounds, model.Demand{Rates: rates, Home: current.Leader}),
				Current: current, Counts: counts, Elapsed: time.Second, Trends: trends,
				Cost: func(model.Choice) float64 { return 0 },
			}
			if candidate, ahead := ledgers[i].Record(step); ahead && candidate.Obstacle == "" {
				ledgers[i].Switch(step, candidate.Choice)
				switched[i] = true
			}
		}
	}
	return switched
}

func TestATrendHastensTheGroupsThatShareItAndNoOthers(t *testing.T) {
	const night, day = 400, 100
	each := make([]model.Mix, night+day)
	for i := range each {
		each[i] = (model.Mix{Reads: 0.05, Writes: 0.25})
		if i >= night {
			each[i] = model.Mix{Reads: 0.3, Writes: 0.01}
		}
	}
	count := func(switched []bool) (n int) {
		for _, did := range switched {
			if did {
				n++
			}
		}
		return n
	}
	alone, together := leaveRowaa(each, 25, nil), leaveRowaa(each, 25, new(Trends))
	t.Logf("%d of %d switched alone, and %d together", count(alone[:night]), night, count(together[:night]))
	if count(together[:night]) < night*9/10 || count(alone[:night]) > night*3/4 {
		t.Error("the trend made too little difference")
	}
	if n := count(together[night:]); n > 0 {
		t.Errorf("%d groups that are mostly read went along", n)
	}
}
