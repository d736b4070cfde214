package cut

import (
	"math"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
)

const (
	// Ranges are kept apart, even while one plan suits both, if they differ this much. They are
	// then unlike things, and when the traffic next changes they need only switch.
	unlikeTraffic = 0.5 // the share of the operations that differ in site or kind
	unlikeSizes   = 4   // the ratio of the values' sizes

	// Otherwise a plan for each must save this much, for the quieter range's operations.
	worthShare  = 0.08
	worthMillis = 1
)

// Judge returns the Worth of a boundary in the group that m describes.
func Judge(m *model.Model) Worth {
	choices := m.Choices()
	return func(left, right []observe.Sample) bool {
		a, b := flowsOf(left, m.World), flowsOf(right, m.World)
		if a.Distance(b) >= unlikeTraffic || math.Abs(logSize(left)-logSize(right)) >= math.Log(unlikeSizes) {
			return true
		}
		if a.Total().Sum() > b.Total().Sum() {
			a, b = b, a
		}
		plain := model.New(m.World, m.Bounds, model.Demand{Rates: a, Home: m.Demand.Home})
		latencies := make(model.Flows, len(a))
		bestA, bestB, together, quieter := math.Inf(1), math.Inf(1), math.Inf(1), 0.0
		for _, choice := range choices {
			plain.Predict(choice, latencies)
			costA, costB := a.Dot(latencies), b.Dot(latencies)
			bestA, bestB = min(bestA, costA), min(bestB, costB)
			if costA+costB < together {
				together, quieter = costA+costB, costA
			}
		}
		return len(choices) > 0 && together-bestA-bestB > max(worthShare*quieter, worthMillis*a.Total().Sum())
	}
}

func flowsOf(samples []observe.Sample, world *model.World) model.Flows {
	flows := make(model.Flows, len(world.Names))
	for _, sample := range samples {
		if site := world.Index(sample.Site); site >= 0 {
			flows[site] = flows[site].Plus(1, sample.Mix())
		}
	}
	return flows
}

// logSize returns the mean log of the sizes. A few bytes either way make no difference to a store.
func logSize(samples []observe.Sample) float64 {
	sum := 0.0
	for _, sample := range samples {
		sum += math.Log(float64(sample.Bytes) + 64)
	}
	return sum / float64(len(samples))
}
