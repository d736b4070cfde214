package cut

import (
	"math/rand/v2"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

// profiles returns those of 500 groups, which share some operations from five sites. A few groups have hot keys.
func profiles(seed uint64, operations int, writes func(group int) float64) []model.Flows {
	rng, all := rand.New(rand.NewPCG(seed, 3)), make([]model.Flows, 500)
	for i := range all {
		if all[i] = make(model.Flows, 5); rng.IntN(50) == 0 {
			all[i][rng.IntN(5)].Reads = 1000
		}
	}
	for range operations {
		i := rng.IntN(len(all))
		if mix := &all[i][rng.IntN(5)]; rng.Float64() < writes(i) {
			mix.Writes++
		} else {
			mix.Reads++
		}
	}
	return all
}

func TestNeitherChanceNorHotKeysMakeAStep(t *testing.T) {
	for seed := range uint64(50) {
		if at, deviations := Step(profiles(seed, 10_000, func(int) float64 { return 0.3 })); deviations >= 8 {
			t.Errorf("seed %d: a step of %.1f deviations at %d", seed, deviations, at)
		}
	}
}

func TestAFewOperationsInEachGroupShowARangeThatDiffers(t *testing.T) {
	writes := func(group int) float64 {
		if group >= 200 && group < 300 {
			return 0.03
		}
		return 0.8
	}
	for seed := range uint64(50) {
		at, deviations := Step(profiles(seed, 2000, writes))
		if near := func(edge int) bool { return at >= edge-15 && at <= edge+15 }; deviations < 8 || !near(200) && !near(300) {
			t.Errorf("seed %d: a step of %.1f deviations at %d", seed, deviations, at)
		}
	}
}
