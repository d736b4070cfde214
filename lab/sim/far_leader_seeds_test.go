package sim

import (
	"fmt"
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
	spec "github.com/shapeshift-kv/shapeshift/lab/workload"
)

// This is TestAFarLeaderLeavesBeforeAnythingFails on eighteen seeds, where that has one. Which of them fail changes with the protocol.
func TestAFarLeaderLeavesOnEverySeed(t *testing.T) {
	t.Parallel()
	if knownbug.MayFail(t, "bug-thin-site.md", `[1-9]\d* operations failed`) {
		return
	}
	for _, first := range []uint64{29, 1, 3, 5, 7, 9, 11, 13, 15} { // each takes 2 GB
		if t.Failed() {
			return
		}
		t.Run(fmt.Sprint("from ", first), func(t *testing.T) {
			for seed := first; seed < first+2; seed++ {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					t.Parallel()
					w := loadWorkload(t, "outpost-survey", spec.Scale{Rate: 0.1, Time: 0.5, Rows: 0.1})
					quiet, upload := w.Phases[0], w.Phases[3]
					upload.Start = quiet.End()
					w.Phases = append(w.Phases[:1], upload)
					expectNoFailures(t, PlayOptions{Workload: w, Seed: seed, BatchScale: 0.1})
				})
			}
		})
	}
}
