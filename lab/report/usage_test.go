package report

import (
	"fmt"
	"slices"
	"testing"
)

func TestEachPhaseSaysWhereItsTimeWent(t *testing.T) {
	r := example("a")
	for i := 1.0; i <= 10; i++ {
		name := fmt.Sprint("n", i)
		r.Cluster.Intervals = append(r.Cluster.Intervals,
			Interval{name, 0, 9, map[Meter]float64{CPU: 9}},
			Interval{name, 9, 13, map[Meter]float64{CPU: 5 * i, Kernel: i, Syncing: i / 4, Syncs: 250}})
	}
	phases := r.Summarize().Phases
	wantDay := []Spread{{"computing, cores", 1, 1, 1, "n9"}}
	if day := phases[0].Spreads[2:]; !slices.Equal(day, wantDay) {
		t.Errorf("day: %v", day)
	}
	wantNight := []Spread{
		{"computing, cores", 5, 9, 10, "n10"},
		{"in the kernel, cores", 1.25, 2.25, 2.5, "n10"},
		{"log syncing, %", 31.25, 56.25, 62.5, "n10"},
		{"one sync, ms", 5, 9, 10, "n10"},
	}
	if night := phases[1].Spreads[2:]; !slices.Equal(night, wantNight) {
		t.Errorf("night: %v", night)
	}
}
