package fec

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// The link carries 100 packets of 1 KB a second, and loses one in twenty.
func TestLossCostsALightLinkNoMoreThanABusyOne(t *testing.T) {
	if knownbug.Fails(t, "bug-parity-on-a-light-link.md", `times the bytes`) {
		return
	}
	play(t, 2e-3, func(r *rig) {
		r.set(func() { r.loss = 0.05 })
		r.send(3000, 1000, 10*ms)
		if o := r.send(3000, 1000, 10*ms); o.cost > 1.7 {
			r.t.Errorf("it took %.1f times the bytes", o.cost)
		}
	})
}
