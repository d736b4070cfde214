package sim

import (
	"strings"
	"testing"
	"time"

	spec "github.com/shapeshift-kv/shapeshift/lab/workload"
)

// This workload invites a collapse behind the hub's link: see journal/simulation.md. It is played at a tenth of its
// rate and a quarter of its length. Its rows shrink by both, so that catching up takes the same share of the run.
func TestAThinHubDoesNotCollapse(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	for name, discipline := range map[string]Discipline{"fair": Fair, "bloated": Bloated} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playThinHub(t, discipline, 1)
		})
	}
}

func playThinHub(t *testing.T, discipline Discipline, seed uint64) {
	// For each phase, the mean in ms under the best plans, if they were known in advance and switching were free.
	best := []float64{10.7, 30.3, 42.9, 42.5, 11.1, 10.7}
	w := loadWorkload(t, "thin-hub-filing", spec.Scale{Rate: 0.1, Time: 0.25, Rows: 0.025})
	last := len(w.Phases) - 1
	w.Phases[0].Duration, w.Phases[last].Duration = 20*time.Second, 25*time.Second // long enough to judge
	for i := range last {
		w.Phases[i+1].Start = w.Phases[i].End()
	}
	var out strings.Builder
	run := Play(PlayOptions{Workload: w, Seed: seed, Discipline: discipline, Out: &out})
	t.Log("\n" + out.String())
	if run.Failure != nil {
		t.Fatal(run.Failure)
	}
	if run.All.Failed > 0 {
		t.Errorf("%d operations failed", run.All.Failed)
	}
	for i, bySite := range run.Phases {
		if mean := millis(sum(bySite).Mean()); mean > 2*best[i] {
			t.Errorf("the mean of %s is %.1f ms, over twice the best of %.1f", w.Phases[i].Name, mean, best[i])
		}
	}
	r := run.Recovery[last]
	if r.Reference > 1.4*best[0] {
		t.Errorf("the quiet level is %.1f ms, and the best %.1f", r.Reference, best[0])
	}
	if !r.Recovered || r.Seconds > 15 {
		t.Errorf("it was not back at the quiet level of %.1f ms for %.0f s", r.Reference, r.Seconds)
	}
}

// Perth is 250 ms from the rest, and writes two thirds of what its link carries. Its leader must leave through a
// full link, to a transfer target whose lag it learns only a round trip late.
func TestAFarLeaderLeavesBeforeAnythingFails(t *testing.T) {
	t.Parallel()
	w := loadWorkload(t, "outpost-survey", spec.Scale{Rate: 0.1, Time: 0.5, Rows: 0.1})
	quiet, upload := w.Phases[0], w.Phases[3]
	upload.Start = quiet.End()
	w.Phases = append(w.Phases[:1], upload)
	expectNoFailures(t, PlayOptions{Workload: w, Seed: 2, BatchScale: 0.1})
}

// The island reads more of its own rows than its link could fetch, so it must have them when the load ends.
func TestAnImportDoesNotLeaveAThinSiteBehind(t *testing.T) {
	t.Parallel()
	w := loadWorkload(t, "island-sale", spec.Scale{Rate: 0.1, Time: 0.5, Rows: 0.1})
	w.Phases = w.Phases[:1]
	expectNoFailures(t, PlayOptions{Workload: w, Seed: 1, BatchScale: 0.1})
}

func expectNoFailures(t *testing.T, o PlayOptions) {
	t.Helper()
	if testing.Short() {
		t.Skip("it takes ten seconds")
	}
	var out strings.Builder
	o.Out = &out
	if run := Play(o); run.Failure != nil || run.All.Failed > 0 {
		t.Errorf("%d operations failed, and the run with %v:\n%s", run.All.Failed, run.Failure, out.String())
	}
}
