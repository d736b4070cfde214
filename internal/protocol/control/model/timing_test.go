package model_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model/modeltest"
)

func predictPledged(w *model.World, rates model.Flows) (model.Timing, model.Flows) {
	m, latencies := model.New(w, modeltest.Bounds(), model.Demand{Rates: rates}), make(model.Flows, 5)
	m.Predict(modeltest.Pledged, latencies)
	return m.Timing(modeltest.Pledged), latencies
}

func TestWithManyReadsNoneWaitsAndAWriteTakesOneTrip(t *testing.T) {
	rates := modeltest.Everywhere(model.Mix{Reads: 10000})
	rates[modeltest.Rotterdam].Writes = 100
	_, latencies := predictPledged(modeltest.Pledging(5, 0.5), rates)
	if write, read := latencies[modeltest.Rotterdam].Writes, latencies[modeltest.Singapore].Reads; write > 90 || read > 0.1 {
		t.Errorf("a write at home takes %.1f ms, and the farthest read %.2f", write, read)
	}
}

func TestLateClosingsWidenTheMargin(t *testing.T) {
	rates := modeltest.Everywhere(model.Mix{Reads: 10000, Writes: 100})
	calm, _ := predictPledged(modeltest.Pledging(5, 0.5), rates)
	busy, _ := predictPledged(modeltest.Pledging(5, 4), rates)
	if busy.Ahead < calm.Ahead+5 {
		t.Errorf("a calm leader stamps %v ms ahead, and a busy one %v", calm.Ahead, busy.Ahead)
	}
}

func TestWithManyWritesReachesKeepThemAsQuickAsUnderOwner(t *testing.T) {
	rates, owner := modeltest.Everywhere(model.Mix{Reads: 100, Writes: 10000}), make(model.Flows, 5)
	for _, trail := range []float64{1, 5, 50} {
		w := modeltest.Pledging(trail, 0.5)
		model.New(w, modeltest.Bounds(), model.Demand{Rates: rates}).Predict(model.Choice{Protocol: plan.Owner, Leader: modeltest.Rotterdam}, owner)
		timing, pledged := predictPledged(w, rates)
		for site := range pledged {
			if pledged[site].Writes > owner[site].Writes+1.5 || pledged[site].Reads > owner[site].Reads+1.5 {
				t.Errorf("with a trail of %v and %+v, site %d has %+v, and under owner %+v", trail, timing, site, pledged[site], owner[site])
			}
		}
	}
}

func TestNoOtherStampIsNoticeablyBetter(t *testing.T) {
	random, other := rand.New(rand.NewPCG(1, 2)), make(model.Flows, 5)
	for range 200 {
		rates := make(model.Flows, 5)
		for site := range rates {
			rates[site] = model.Mix{Reads: math.Exp(8 * random.Float64()), Writes: math.Exp(7 * random.Float64())}
		}
		w := modeltest.Pledging(5, 4*random.Float64())
		best, latencies := predictPledged(w, rates)
		m := model.New(w, modeltest.Bounds(), model.Demand{Rates: rates})
		for ahead := range 150 {
			m.PredictTimed(modeltest.Pledged, model.Timing{Ahead: float64(ahead), Reaches: make([]float64, 5)}, other)
			if rates.Mean(other) < 0.99*rates.Mean(latencies)-0.05 {
				t.Fatalf("for %v, %+v gives %.2f ms, and %d ahead %.2f", rates, best, rates.Mean(latencies), ahead, rates.Mean(other))
			}
		}
	}
}

func TestOnlySitesThatPledgeReadUnderAPledgedChoice(t *testing.T) {
	w := modeltest.Pledging(5, 0.5)
	for _, w.Pledging = range []model.Sites{0, model.Only(0), model.First(4), model.First(5)} {
		m := model.New(w, modeltest.Bounds(), model.Demand{Rates: make(model.Flows, 5)})
		pledged := slices.DeleteFunc(m.Choices(), func(c model.Choice) bool { return !c.Pledged })
		if (len(pledged) > 0) != (w.Pledging.Len() > 1) {
			t.Errorf("%d sites pledge, and %d choices are pledged", w.Pledging.Len(), len(pledged))
		}
		for _, c := range pledged {
			if m.Readers(c) != w.Pledging {
				t.Errorf("%s is offered while only %s pledge", w.Describe(c), w.List(w.Pledging))
			}
		}
	}
}

func BenchmarkBestChoice(b *testing.B) {
	demand := model.Demand{Rates: modeltest.Everywhere(model.Mix{Reads: 1000, Writes: 500})}
	for name, w := range map[string]*model.World{"plain": modeltest.FiveRegions(), "pledging": modeltest.Pledging(5, 1)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				m := model.New(w, modeltest.Bounds(), demand)
				m.Best(m.Choices())
			}
		})
	}
}
