package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// Writes come at twice the rate of a needed voter's link. Each should be served, or refused after about 3 s.
func TestWritesThatExceedALinkWaitOnlyThreeSeconds(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-excess-waits.md", `an excess write waited`) {
		return
	}
	const link = 250e3
	s := thinReserve(t, link)
	_, longest := s.steadyWrites(1, 4000, 2*link, s.now+20*time.Second)
	if s.sleep(30 * time.Second); *longest > 3500*time.Millisecond {
		t.Errorf("an excess write waited %v", *longest)
	}
}
