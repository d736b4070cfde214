package report

import (
	"cmp"
	"math"
	"slices"
)

const (
	settledTolerance = 0.2
	minAdaptSeconds  = 5 // a shorter phase has no steady state to speak of
)

// Adaptation says how the mean latency, second by second, reached a steady state after the start of a phase.
type Adaptation struct {
	Phase
	Settled   float64   `json:"settled_ms"` // the median of the seconds in the phase's last third
	First     float64   `json:"first_s"`    // until the mean first came within 20% of that
	Adapt     float64   `json:"adapt_s"`    // until it stayed there; both include the ramp
	Switching Switching `json:"switching"`
}

func adaptation(p Phase, series []Point) (Adaptation, bool) {
	from, to := int(math.Ceil(p.Start)), min(int(p.End), len(series))
	if to-from < minAdaptSeconds {
		return Adaptation{}, false
	}
	points := slices.DeleteFunc(slices.Clone(series[from:to]), func(p Point) bool { return p.Count == 0 })
	var tail []float64
	for _, point := range points[len(points)*2/3:] {
		tail = append(tail, point.Mean)
	}
	a := Adaptation{Phase: p, Settled: median(tail), First: p.End - p.Start}
	for _, point := range points {
		if math.Abs(point.Mean-a.Settled) > settledTolerance*a.Settled {
			a.Adapt = float64(point.Second+1) - p.Start
		} else {
			a.First = min(a.First, a.Adapt)
		}
	}
	return a, len(points) > 0
}

// Switching describes a set of switches.
type Switching struct {
	Count           int        `json:"count"`
	MostForOneGroup int        `json:"most_for_one_group"` // counted by key, so that splits hide nothing
	LongestDelay    float64    `json:"longest_delay_ms"`
	Model           ModelError `json:"model,omitzero"`       // predicted before each, against measured after it
	Alike           ModelError `json:"model_alike,omitzero"` // the same, for the mix that came
}

func summarizeSwitches(switches []Switch) Switching {
	s := Switching{Count: len(switches), MostForOneGroup: deepestOverlap(switches)}
	var predictions, alike []Prediction
	for _, one := range switches {
		s.LongestDelay = max(s.LongestDelay, one.Delay)
		predictions = append(predictions, Prediction{one.PredictedAfter, one.MeasuredAfter})
		alike = append(alike, Prediction{one.PredictedAlike, one.MeasuredAfter})
	}
	s.Model, s.Alike = CompareModel(predictions), CompareModel(alike)
	return s
}

// deepestOverlap is the most switches that any one key went through.
func deepestOverlap(switches []Switch) int {
	type edge struct {
		key  string
		step int
	}
	var edges []edge
	for _, s := range switches {
		edges = append(edges, edge{s.Start, 1})
		if s.End != "" {
			edges = append(edges, edge{s.End, -1})
		}
	}
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Or(cmp.Compare(a.key, b.key), a.step-b.step) })
	depth, deepest := 0, 0
	for _, e := range edges {
		depth += e.step
		deepest = max(deepest, depth)
	}
	return deepest
}

// Prediction is a mean latency that the store's model predicted, and the one that the store measured.
type Prediction struct {
	Predicted float64 `json:"predicted_ms"`
	Measured  float64 `json:"measured_ms"` // 0 if there was no traffic to measure
}

// ModelError says how far a set of predictions was from the truth.
type ModelError struct {
	Count         int     `json:"count"`
	MedianMs      float64 `json:"median_ms"`
	MedianPercent float64 `json:"median_percent"`
	Within        int     `json:"within"` // how many were within 15% or 2 ms
}

// CompareModel scores the predictions that have a measurement.
func CompareModel(predictions []Prediction) ModelError {
	var (
		m                  ModelError
		absolute, relative []float64
	)
	for _, p := range predictions {
		if p.Measured <= 0 {
			continue
		}
		off := math.Abs(p.Predicted - p.Measured)
		absolute, relative = append(absolute, off), append(relative, 100*off/p.Measured)
		if off <= max(2, 0.15*p.Measured) {
			m.Within++
		}
	}
	m.Count, m.MedianMs, m.MedianPercent = len(absolute), median(absolute), median(relative)
	return m
}
