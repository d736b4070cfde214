package transport

import (
	"testing"
	"time"
)

func TestAPacerKeepsToItsRateWithALateWriter(t *testing.T) {
	for _, rate := range []float64{5e3, 1e6, 50e6} {
		var p pacer
		written := 0
		for now := time.Hour; now < time.Hour+10*time.Second; {
			n, wait := p.admit(now, maxWrite, rate)
			p.wrote(n, rate)
			written += n
			if wait > 0 {
				now += wait + time.Millisecond
			}
		}
		if got := float64(written) / 10; got < 0.97*rate || got > 1.05*rate {
			t.Errorf("at a pace of %.0f it wrote %.0f bytes a second", rate, got)
		}
	}
}
