package sim

import (
	"fmt"
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
	spec "github.com/shapeshift-kv/shapeshift/lab/workload"
)

// This is TestAnImportDoesNotLeaveAThinSiteBehind, on two other seeds. Which seeds fail changes with the protocol.
func TestAnImportLeavesNoThinSiteBehindOnOtherSeeds(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it takes ten seconds")
	}
	if knownbug.MayFail(t, "bug-thin-site.md", `[1-9]\d* operations failed`) {
		return
	}
	for _, seed := range []uint64{500002, 500003} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := loadWorkload(t, "island-sale", spec.Scale{Rate: 0.1, Time: 0.5, Rows: 0.1})
			w.Phases = w.Phases[:1]
			expectNoFailures(t, PlayOptions{Workload: w, Seed: seed, BatchScale: 0.1})
		})
	}
}
