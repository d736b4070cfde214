package sim

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// In this seed a group follows its left neighbour in order to merge, and that one moves on each time.
func TestAMergeCatchesUpWithANeighbourThatKeepsMoving(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-merge-chases-a-move.md", `is still trying to merge`) {
		return
	}
	if report := RunCutLinks(3000376, nil); report.Failure != nil {
		t.Error(report.Failure)
	}
}
