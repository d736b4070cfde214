package decide

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model/modeltest"
)

const tick = 200 * time.Millisecond

// A rule is shown each step, and returns the plan to follow.
type rule func(Step) model.Choice

func ledgerRule() rule {
	var ledger Ledger
	return func(step Step) model.Choice {
		if candidate, ahead := ledger.Record(step); ahead && candidate.Obstacle == "" {
			ledger.Switch(step, candidate.Choice)
			return candidate.Choice
		}
		return step.Current
	}
}

// A scenario is one group's traffic. Its first warm-up seconds are not scored.
type scenario struct {
	name            string
	warmUp, seconds float64
	bounds          model.Bounds
	rates           func(second float64) model.Flows
}

type outcome struct {
	mean     float64
	switches int
}

// run plays a scenario with random arrivals. A switch takes effect two ticks after the traffic that
// caused it, and moving the leader holds writes for two and a half round trips.
func (s scenario) run(rule rule, seed uint64) outcome {
	random, world := rand.New(rand.NewPCG(seed, 1)), modeltest.FiveRegions()
	current := model.Choice{Protocol: plan.Rowaa, Leader: modeltest.Rotterdam}
	pipeline, recent := []model.Choice{current, current}, make(model.Flows, 5)
	var result outcome
	var latency, count float64
	for second := 0.0; second < s.warmUp+s.seconds; second += tick.Seconds() {
		rates, counts := s.rates(second), make(model.Flows, 5)
		keep := math.Exp(-tick.Seconds() / min(max(400/rates.Total().Sum(), 0.3), 8))
		for site, rate := range rates {
			counts[site] = model.Mix{Reads: poisson(random, rate.Reads), Writes: poisson(random, rate.Writes)}
			recent[site] = model.Mix{}.Plus(keep, recent[site]).Plus((1-keep)/tick.Seconds(), counts[site])
		}
		m := model.New(world, s.bounds, model.Demand{Rates: append(model.Flows{}, recent...), Home: current.Leader})
		cost := func(to model.Choice) float64 {
			stall := 2.5 * world.Trip(current.Leader, to.Leader)
			return rates.Total().Writes / 1000 * stall * stall / 2
		}
		next := current
		if counts.Total().Sum() > 0 {
			next = rule(Step{Model: m, Current: current, Counts: counts, Elapsed: tick, Cost: cost})
		}
		if second >= s.warmUp {
			latencies := make(model.Flows, 5)
			m.Predict(pipeline[0], latencies)
			latency += counts.Dot(latencies) + cost(next)
			count += counts.Total().Sum()
			if next != current {
				result.switches++
			}
		}
		current, pipeline = next, append(pipeline[1:], next)
	}
	result.mean = latency / count
	return result
}

func poisson(random *rand.Rand, rate float64) float64 {
	count := 0.0
	for left := rate*tick.Seconds() - random.ExpFloat64(); left > 0; left -= random.ExpFloat64() {
		count++
	}
	return count
}

func writeShare(rate, share float64) model.Flows {
	return modeltest.Everywhere(model.Mix{Reads: rate * (1 - share), Writes: rate * share})
}

// swings alternates between two shares of writes, after 30 s at their mean.
func swings(name string, bounds model.Bounds, rate, low, high, each float64) scenario {
	return scenario{name, 30, 120, bounds, func(second float64) model.Flows {
		switch {
		case second < 30:
			return writeShare(rate, (low+high)/2)
		case int((second-30)/each)%2 == 0:
			return writeShare(rate, low)
		}
		return writeShare(rate, high)
	}}
}

var (
	all   = modeltest.Bounds()
	three = modeltest.Bounds(plan.Rowaa, plan.Quorum, plan.Owner)

	hovering = []scenario{
		swings("28-42%, 4 s", all, 2000, 0.28, 0.42, 4),
		swings("28-42%, 4 s, three protocols", three, 2000, 0.28, 0.42, 4),
		swings("38-52%, 4 s", all, 2000, 0.38, 0.52, 4),
		swings("38-52%, 4 s, three protocols", three, 2000, 0.38, 0.52, 4),
		swings("20-55%, 4 s, three protocols", three, 2000, 0.20, 0.55, 4),
		swings("38-52%, 10 s, three protocols", three, 2000, 0.38, 0.52, 10),
		swings("30-60%, 2 s", all, 2000, 0.30, 0.60, 2),
		swings("steady at the crossover, 10 a second", three, 10, 0.45, 0.45, 4),
	}
	moving = scenario{"the writer moves every 20 s", 20, 80, all, func(second float64) model.Flows {
		return modeltest.From(int(second/20+4)%5, model.Mix{Reads: 400, Writes: 800})
	}}
	nightfall = scenario{"writes rise from 4% to 80% in 10 s", 20, 40, all, func(second float64) model.Flows {
		return writeShare(2000, 0.04+0.76*min(max(second-20, 0)/10, 1))
	}}
	slight = scenario{"a gain of 7% that lasts", 30, 60, all, func(second float64) model.Flows {
		if second < 30 {
			return writeShare(2000, 0.35)
		}
		return writeShare(2000, 0.485)
	}}
)

// ideal returns the mean latency of a scenario under free and instant switches.
func (s scenario) ideal() float64 {
	var latency, count float64
	for second := s.warmUp; second < s.warmUp+s.seconds; second += tick.Seconds() {
		rates := s.rates(second)
		m := model.New(modeltest.FiveRegions(), s.bounds, model.Demand{Rates: rates})
		_, mean, _ := m.Best(m.Choices())
		latency += mean * rates.Total().Sum()
		count += rates.Total().Sum()
	}
	return latency / count
}

func TestHoveringDoesNotThrash(t *testing.T) {
	for _, s := range hovering {
		for seed := range uint64(3) {
			if got := s.run(ledgerRule(), seed); got.switches > 2 {
				t.Errorf("%s, seed %d: %d switches", s.name, seed, got.switches)
			}
		}
	}
}

func TestLastingChangesAreFollowed(t *testing.T) {
	for _, s := range []scenario{moving, nightfall, slight} {
		if got, ideal := s.run(ledgerRule(), 1), s.ideal(); got.switches == 0 || got.mean > 1.3*ideal {
			t.Errorf("%s: %.1f ms after %d switches; the ideal is %.1f", s.name, got.mean, got.switches, ideal)
		}
	}
}

// Singapore's writes take 120 ms whether it or Long Beach owns the group, but for noise in the measurements.
func TestATieBetweenOwnersGoesToTheWritersSite(t *testing.T) {
	want := model.Choice{Protocol: plan.Owner, Leader: modeltest.Singapore}
	rates := modeltest.From(modeltest.Singapore, model.Mix{Writes: 8})
	for seed := range uint64(50) {
		random, world := rand.New(rand.NewPCG(seed, 3)), modeltest.FiveRegions()
		for from := range world.RTT {
			for to := range world.RTT[from] {
				world.RTT[from][to] += 2 * random.Float64()
			}
		}
		first := model.Choice{Protocol: plan.Rowaa, Leader: int(seed % 5)}
		step := Step{
			Model:   model.New(world, modeltest.Bounds(), model.Demand{Rates: rates, Home: first.Leader}),
			Current: first, Counts: rates, Elapsed: time.Second, Cost: func(model.Choice) float64 { return 0 },
		}
		decide, chosen := ledgerRule(), first
		for i := 0; i < 60 && chosen == first; i++ {
			chosen = decide(step)
		}
		if chosen != want {
			t.Errorf("seed %d: chose %s", seed, world.Describe(chosen))
		}
	}
}

// A group that has an eighth of each of 40 requests has as much evidence as one that has 40 of its own.
func TestPartsOfRequestsAreWholeEvidence(t *testing.T) {
	steps := func(grain float64) int {
		counts := modeltest.Everywhere(model.Mix{Reads: 0.3 * grain, Shared: 0.7 * grain})
		first := model.Choice{Protocol: plan.Rowaa, Leader: modeltest.Rotterdam}
		step := Step{
			Model:   model.New(modeltest.FiveRegions(), all, model.Demand{Rates: counts, Home: first.Leader}),
			Current: first, Counts: counts, Elapsed: time.Second, Cost: func(model.Choice) float64 { return 0 },
			Grains: modeltest.Everywhere(model.Mix{Reads: 5 * grain, Shared: 5 * grain}),
		}
		decide, n := ledgerRule(), 1
		for n < 10000 && decide(step) == first {
			n++
		}
		return n
	}
	if whole, parts := steps(1), steps(0.125); parts != whole {
		t.Errorf("it took %d steps, against %d for whole requests", parts, whole)
	}
}
