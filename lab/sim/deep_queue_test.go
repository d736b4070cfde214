package sim

import (
	"path/filepath"
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
	spec "github.com/shapeshift-kv/shapeshift/lab/workload"
)

// Every phase fits the link, and nothing fails but requests. Which seeds show that changes with the protocol.
func TestScansBehindADeepQueueFailNoRequest(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it takes a minute")
	}
	if knownbug.MayFail(t, "bug-deep-queue.md", `[1-9]\d* operations failed`) {
		return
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
