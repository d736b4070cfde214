package sim

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// In this seed a leader wakes from a pause, during which policies have changed, and proposes voters in too few sites.
func TestALeaderThatWakesProposesNoVotersThatItsPolicyForbids(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-woken-leader-voters.md", `gave up a vote that it needs to survive a loss`) {
		return
	}
	if report := RunUnaided(6000707, nil); report.Failure != nil {
		t.Error(report.Failure)
	}
}
