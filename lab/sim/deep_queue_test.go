package sim

import (
	"path/filepath"
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
	spec "github.com/shapeshift-kv/shapeshift/lab/workload"
)

// Every phase fits the link, and there is no fault.
func TestScansBehindADeepQueueFailNoRequest(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it takes a minute")
	}
	path, err := filepath.Abs("testdata/clinic-scans.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for _, seed := range []uint64{2, 3} {
		w := loadWorkload(t, path, spec.Scale{Rate: 0.15, Time: 0.5, Rows: 0.1})
		expectNoFailures(t, PlayOptions{Workload: w, Seed: seed, NodesPerSite: 2, BatchScale: 0.1, Discipline: Bloated})
	}
}

// The island reads twice what its link carries, so it must keep its replicas.
func TestASiteThatReadsMoreThanADeepLinkCarriesFailsNoRequest(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	if knownbug.Fails(t, "bounding-deep-buffers.md", `[1-9]\d* operations failed`) {
		return
	}
	w := loadWorkload(t, "island-sale", spec.Scale{Rate: 0.1, Time: 0.5, Rows: 0.05})
	w.Phases = w.Phases[:3]
	expectNoFailures(t, PlayOptions{Workload: w, Seed: 113, NodesPerSite: 2, BatchScale: 0.1, Discipline: Bloated})
}
