package decide

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model/modeltest"
)

func TestATimingFollowsTheTrafficButNotChance(t *testing.T) {
	for rate, within := range map[float64]time.Duration{2000: time.Second, 20: 10 * time.Second} {
		random, world := rand.New(rand.NewPCG(1, 1)), modeltest.Pledging(5, 1)
		modelOf := func(share float64) *model.Model {
			return model.New(world, all, model.Demand{Rates: writeShare(rate, share)})
		}
		var tuner Tuner
		timing := modelOf(0.04).Timing(modeltest.Pledged)
		play := func(share float64, lasts time.Duration) (changes int) {
			m, counts := modelOf(share), make(model.Flows, 5)
			for range lasts / tick {
				for site, rates := range m.Demand.Rates {
					counts[site] = model.Mix{Reads: poisson(random, rates.Reads), Writes: poisson(random, rates.Writes)}
				}
				if better, won := tuner.Record(m, modeltest.Pledged, timing, counts, tick); won {
					timing, changes = better, changes+1
				}
			}
			return changes
		}
		if changes := play(0.04, 2*time.Minute); changes > 0 || timing.Ahead < 75 {
			t.Errorf("%v a second: steady reads changed the timing %d times, to %+v", rate, changes, timing)
		}
		if play(0.8, within); timing.Ahead > 20 {
			t.Errorf("%v a second: after %v of writes the timing is %+v", rate, within, timing)
		}
		if changes := play(0.8, 2*time.Minute); changes > 1 {
			t.Errorf("%v a second: steady writes changed the timing %d times", rate, changes)
		}
	}
}
