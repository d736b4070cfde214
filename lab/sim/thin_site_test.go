package sim

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
	spec "github.com/shapeshift-kv/shapeshift/lab/workload"
)

// These tests may fail or not, since that changes with every change to the protocol, as for any seed.

func TestAThinLinkAfterOverwritesFailsNoRead(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	if knownbug.MayFail(t, "bug-thin-site.md", `[1-9]\d* operations failed`) {
		return
	}
	path, err := filepath.Abs("testdata/after-overwrites.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			t.Parallel()
			w := loadWorkload(t, path, spec.Scale{Rate: 0.25, Time: 1, Rows: 0.25})
			expectNoFailures(t, PlayOptions{Workload: w, Seed: seed + 1, NodesPerSite: 1})
		})
	}
}

// In the quiet phases Perth read 500 of the others' rows a second, until the store collapsed and that was cut to 50.
func TestTheOutpostSurveyAsFirstWrittenRecovers(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	if knownbug.MayFail(t, "bug-eased-tests.md", `[1-9]\d* operations failed|never back at the quiet level`) {
		return
	}
	const scale = 0.1
	w := loadWorkload(t, "outpost-survey", spec.Scale{Rate: scale, Time: 0.5, Rows: scale / 2}) // so that catching up takes its usual share
	for _, phase := range w.Phases {
		for i, s := range phase.Streams {
			if s.Home == "other" && len(s.From) == 1 && w.Sites[s.From[0]] == "perth" {
				phase.Streams[i].Rate = 500 * scale
			}
		}
	}
	run := Play(PlayOptions{Workload: w, Seed: 1, BatchScale: scale})
	if run.Failure != nil || run.All.Failed > 0 {
		t.Fatalf("%d operations failed, and the run with %v", run.All.Failed, run.Failure)
	}
	if r := run.Recovery[len(w.Phases)-1]; !r.Recovered {
		t.Errorf("it was never back at the quiet level of %.1f ms", r.Reference)
	}
}

// This is TestAThinHubDoesNotCollapse on a seed that it used to fail.
func TestABloatedHubKeepsItsMeansOnAnotherSeed(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	playThinHub(t, Bloated, 3)
}
