package auth

import (
	"testing"
	"time"
)

func TestAChangeOutlastsALeaseWhileBothClocksAreSlewedAsFarAsLinuxAllows(t *testing.T) {
	const slew, oscillators = 0.1005, 1.05 // adjtimex takes a tenth in its tick, and 500 ppm in its frequency
	for _, term := range []time.Duration{guardedTerm, openTerm} {
		if lasts := time.Duration(float64(term) / (1 - slew) * (1 + slew) * oscillators); outlast(term) < lasts {
			t.Errorf("a change waits %v for a lease of %v, which can last %v by its clock", outlast(term), term, lasts)
		}
	}
}
