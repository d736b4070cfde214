package model_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model/modeltest"
)

func best(w *model.World, bounds model.Bounds, demand model.Demand) (string, float64) {
	m := model.New(w, bounds, demand)
	choice, mean, _ := m.Best(m.Choices())
	return w.Describe(choice), mean
}

// The latencies were worked out separately, from the table of round trips.
func TestBestPlans(t *testing.T) {
	for _, test := range []struct {
		name   string
		bounds model.Bounds
		rates  model.Flows
		plan   string
		mean   float64
	}{
		{"reads", modeltest.Bounds(), modeltest.Everywhere(model.Mix{Reads: 98, Writes: 2}),
			"rowaa@newark", 0.02 * 177.5},
		{"writes", modeltest.Bounds(), modeltest.Everywhere(model.Mix{Writes: 1}), "owner@rotterdam", 83},
		{"half and half", modeltest.Bounds(), modeltest.Everywhere(model.Mix{Reads: 51, Writes: 49}),
			"owner@rotterdam", 0.51*78 + 0.49*83},
		{"a few more reads", modeltest.Bounds(), modeltest.Everywhere(model.Mix{Reads: 54, Writes: 46}),
			"subset@rotterdam+genoa+newark", 0.54*40 + 0.46*124},
		{"one site", modeltest.Bounds(), modeltest.From(modeltest.Singapore, model.Mix{Reads: 1, Writes: 1}),
			"owner@singapore", 60},
		{"majorities", modeltest.Bounds(plan.Quorum), modeltest.From(modeltest.Genoa, model.Mix{Reads: 1, Writes: 1}),
			"quorum@genoa", 95},
	} {
		demand := model.Demand{Rates: test.rates, Home: modeltest.Newark}
		got, mean := best(modeltest.FiveRegions(), test.bounds, demand)
		if got != test.plan || math.Abs(mean-test.mean) > 1e-6 {
			t.Errorf("%s: %s takes %.2f ms, want %s and %.2f", test.name, got, mean, test.plan, test.mean)
		}
	}
}

func TestAQueueAloneTurnsAGroupFromWritingEverywhere(t *testing.T) {
	w := modeltest.FiveRegions()
	demand := model.Demand{Rates: modeltest.Everywhere(model.Mix{Reads: 3, Writes: 1}), Home: modeltest.Rotterdam}
	bounds := modeltest.Bounds(plan.Rowaa, plan.Quorum, plan.Owner)
	if got, _ := best(w, bounds, demand); got != "rowaa@newark" {
		t.Fatalf("without a queue the best plan is %s", got)
	}
	w.Queues[modeltest.Singapore].Backlog = 200
	if got, _ := best(w, bounds, demand); got != "owner@rotterdam" {
		t.Errorf("with a queue the best plan is %s", got)
	}
}

func TestABusySiteIsNotGivenMoreThanItCanTake(t *testing.T) {
	w := modeltest.FiveRegions()
	w.Queues[modeltest.Rotterdam].Busy = 0.9
	demand := model.Demand{Rates: modeltest.Everywhere(model.Mix{Writes: 1}), Home: modeltest.Genoa, Load: 0.2}
	if got, _ := best(w, modeltest.Bounds(), demand); got != "owner@genoa" {
		t.Errorf("the best plan is %s", got)
	}
}

func TestReadsOfAKeyThatIsAlwaysBeingWrittenAreHeld(t *testing.T) {
	busy := model.Mix{Reads: 1e6, Writes: 1e6}
	for _, test := range []struct {
		rates          model.Flows
		leader, newark float64
	}{
		{modeltest.From(modeltest.Genoa, busy), 0, 95}, // the leader knows first, so newark asks it
		{modeltest.Everywhere(busy), 150, 150},
	} {
		latencies, demand := make(model.Flows, 5), model.Demand{Rates: test.rates, Contention: model.Contention{Reads: 1, Writes: 1}}
		m := model.New(modeltest.FiveRegions(), modeltest.Bounds(), demand)
		m.Predict(model.Choice{Protocol: plan.Rowaa, Leader: modeltest.Genoa}, latencies)
		if math.Abs(latencies[modeltest.Genoa].Reads-test.leader)+math.Abs(latencies[modeltest.Newark].Reads-test.newark) > 0.1 {
			t.Errorf("the latencies are %+v", latencies)
		}
	}
}

func TestNoOtherSubsetBeatsTheChoices(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		w, rates := modeltest.FiveRegions(), make(model.Flows, 5)
		for a := range w.RTT {
			rates[a] = model.Mix{Reads: random.ExpFloat64(), Writes: random.ExpFloat64() / 3}
			for b := range a {
				w.RTT[a][b] = 5 + 200*random.Float64()
				w.RTT[b][a] = w.RTT[a][b]
			}
		}
		m := model.New(w, modeltest.Bounds(), model.Demand{Rates: rates})
		_, least, _ := m.Best(m.Choices())
		for readers := model.Sites(1); readers < model.First(5); readers++ {
			for leader := range readers.All() {
				other := model.Choice{Protocol: plan.Subset, Leader: leader, Readers: readers}
				if mean := m.Mean(other); mean < least-1e-9 {
					t.Fatalf("%s takes %.2f ms, and the best choice %.2f", w.Describe(other), mean, least)
				}
			}
		}
	}
}
