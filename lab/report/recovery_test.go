package report

import (
	"slices"
	"testing"
)

func TestRecoveryIsJudgedByTheFirstPhaseWithTheSameStreams(t *testing.T) {
	level := func(ms float64, seconds int) []float64 { return slices.Repeat([]float64{ms}, seconds) }
	phases := []Phase{{End: 20}, {Start: 20, End: 40}, {Start: 40, End: 60, Repeats: 1}}
	for name, test := range map[string]struct {
		last      []float64
		seconds   float64
		recovered bool
	}{
		"at once":               {level(23, 20), 0, true},
		"faster than before":    {level(5, 20), 0, true},
		"after a backlog":       {slices.Concat(level(900, 7), level(20, 13)), 7, true},
		"with one noisy second": {slices.Concat(level(20, 9), level(35, 1), level(20, 10)), 0, true},
		"after a relapse":       {slices.Concat(level(20, 9), level(900, 2), level(20, 9)), 11, true},
		"steady, but too slow":  {level(25, 20), 20, false},
	} {
		var series, calm []Point
		for i, ms := range slices.Concat(level(500, 4), level(20, 16), level(300, 3), level(100, 17), test.last) {
			series, calm = append(series, Point{i, Stats{Count: 10, Mean: ms}}), append(calm, Point{i, Stats{Count: 1}})
		}
		all := Recoveries(phases, series, map[string][]Point{"calm": calm, "hub": series})
		if surge := all[1]; surge.Reference != 100 || surge.Seconds != 3 || surge.SlowestSite != "hub" {
			t.Errorf("%s: the surge: %+v", name, surge)
		}
		if r := all[2]; r.Reference != 20 || r.Seconds != test.seconds || r.Recovered != test.recovered {
			t.Errorf("%s: %+v", name, r)
		}
	}
}
