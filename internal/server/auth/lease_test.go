package auth

import (
	"testing"
	"time"
)

func TestAChangeOutlastsALeaseWhileBothClocksAreSlewedAsFarAsLinuxAllows(t *testing.T) {
	const slew, oscillators = 0.1005, 1.05 // adjtimex takes a tenth in its tick, and 500 ppm in its frequency
	for _, enabled := range []bool{true, false} {
		x, now, node := &index{Rules: &Rules{Enabled: enabled}}, time.Now(), new(loneNode)
		passed := float64(outlast(x.term())) / oscillators // by the holder's steady clock; the change waits by its own
		if newLease(x, now.Add(-time.Duration(passed*(1-slew))), node.Now().Add(-time.Duration(passed))).valid(node) {
			t.Errorf("a lease of %v is valid after a change has waited %v", x.term(), outlast(x.term()))
		}
	}
}

func TestAChangeWaitsNoLongerThanWasPromised(t *testing.T) {
	if guarded, open := outlast(guardedTerm), outlast(openTerm); guarded > 3200*time.Millisecond || open > 38*time.Second {
		t.Errorf("it waits %v, or %v to enable Auth", guarded, open)
	}
}
