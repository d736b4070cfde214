package report

import (
	"math"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestQuantilesAreWithinOnePercent(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var (
		halves    [2]Histogram
		latencies []float64
	)
	for i := range 100_000 {
		micros := math.Floor(math.Exp(rng.Float64() * 16))
		latencies = append(latencies, micros/1000)
		halves[i%2].Add(time.Duration(micros) * time.Microsecond)
	}
	slices.Sort(latencies)
	halves[0].Merge(&halves[1])
	s := halves[0].Stats()
	for rank, got := range map[int]float64{50_000: s.P50, 99_000: s.P99, 99_900: s.P999, 100_000: s.Max} {
		if want := latencies[rank-1]; math.Abs(got-want) > want/100 {
			t.Errorf("latency number %d is %g, not %g", rank, got, want)
		}
	}
}

// example is one site's part of a run in which the night's latencies take 3 s to fall from 100 to 10 ms.
func example(site string) *Run {
	r := &Run{
		Label: "<ours>", Workload: "w", RateScale: 1, TimeScale: 1, RowsScale: 1, Sites: []string{"a", "b"},
		Phases: []Phase{{Name: "day", End: 10}, {Name: "night", Start: 10, End: 20}},
		Shares: []Share{{site, 1, 1}},
	}
	for second := range 20 {
		var latencies Histogram
		latencies.Add(10 * time.Millisecond)
		if second >= 10 && second < 13 {
			latencies.Add(190 * time.Millisecond)
		}
		r.Seconds = append(r.Seconds, Second{Second: second, Site: site, Latencies: latencies})
		r.Cells = append(r.Cells, Cell{second / 10, 1 + second%10/5, site, "get", "get t own", latencies})
	}
	return r
}

func TestMergedSummarySurvivesSaving(t *testing.T) {
	a, b := example("a"), example("b")
	b.Cells[0].Latencies = Histogram{}
	b.Cells[0].Latencies.AddFailure()
	a.Cluster.Switches = []Switch{
		{At: 11, Start: "a", End: "m", Delay: 40, PredictedAfter: 11, PredictedAlike: 10, MeasuredAfter: 10},
		{At: 12, Start: "m"},
	}
	b.Cluster.Switches = []Switch{
		{At: 13, Start: "f", End: "m", PredictedAfter: 150, PredictedAlike: 110, MeasuredAfter: 100},
	}
	run, err := Merge([]*Run{a, b})
	if err != nil {
		t.Fatal(err)
	}
	s := run.Summarize()
	if s.Count != 46 || s.Failures != 1 || s.Max != 10_000 || s.Coverage != 1 {
		t.Errorf("whole run: %+v, coverage %g", s.Stats, s.Coverage)
	}
	if day, night := s.Adaptation[0], s.Adaptation[1]; day.Adapt != 0 || night.Adapt != 3 || night.Settled != 10 {
		t.Errorf("adaptation: %+v", s.Adaptation)
	}
	night := s.Phases[1]
	if halves := night.Streams[0].Halves; halves[0].Mean != 77.5 || halves[1].Sites[1].Mean != 10 {
		t.Errorf("halves: %+v", halves)
	}
	want := Switching{3, 2, 40, ModelError{Count: 2, MedianMs: 25.5, MedianPercent: 30, Within: 1},
		ModelError{Count: 2, MedianMs: 5, MedianPercent: 5, Within: 2}}
	if night.Switching != want || s.Phases[0].Switching.Count != 0 {
		t.Errorf("switching: %+v", night.Switching)
	}

	path := filepath.Join(t.TempDir(), "run.json")
	if err := run.Save(path); err != nil {
		t.Fatal(err)
	}
	if saved, err := Open(path); err != nil || !reflect.DeepEqual(saved.Summarize(), s) {
		t.Errorf("the saved run differs: %v", err)
	}
}

func TestRecurringPhasesAreAlsoTakenTogether(t *testing.T) {
	r := example("a")
	r.Phases = append(r.Phases,
		Phase{Name: "day", Start: 20, End: 30}, Phase{Name: "night", Start: 30, End: 40}, Phase{Name: "end", Start: 40, End: 50})
	r.Cluster.Switches = []Switch{{At: 5}, {At: 15}, {At: 25}, {At: 45}}
	if s := r.Summarize().Swings; s.Name != "day+night" || s.Switching.MostForOneGroup != 3 {
		t.Errorf("%s: %+v", s.Name, s.Switching)
	}
}

func TestMergeRefusesUnrelatedRuns(t *testing.T) {
	late, reseeded := example("b"), example("b")
	late.Started, reseeded.Seed = late.Started.Add(time.Minute), 9
	for _, other := range []*Run{late, reseeded, example("a")} {
		if _, err := Merge([]*Run{example("a"), other}); err == nil {
			t.Errorf("merged with %v, seed %d, %v", other.Started, other.Seed, other.Shares)
		}
	}
}

func TestTextEndsWithTheResult(t *testing.T) {
	var out strings.Builder
	if err := example("a").WriteText(&out); err != nil {
		t.Fatal(err)
	}
	lines := strings.Split(strings.TrimSpace(out.String()), "\n")
	if last := lines[len(lines)-1]; !strings.Contains(last, " mean=33.478 ") || !strings.Contains(last, " p99=190") {
		t.Errorf("the last line is %q", last)
	}
}

func TestPageStandsAlone(t *testing.T) {
	var out strings.Builder
	empty := &Run{Phases: []Phase{{Name: "none", End: 1}}}
	if err := WriteHTML(&out, []*Run{example("a"), empty}); err != nil {
		t.Fatal(err)
	}
	for _, banned := range []string{"<ours>", "<script", "src=", "href=", "NaN", "Inf", "ZgotmplZ"} {
		if strings.Contains(out.String(), banned) {
			t.Errorf("the page contains %s", banned)
		}
	}
}
