package observe

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

// driftStep is the least time between the rates that a drift is taken from. A sudden change shows
// in the rates for less than two of these.
const driftStep = 600 * time.Millisecond

// A drift is how steadily the demand has been changing. The zero value has seen no change.
type drift struct {
	rates  model.Flows // at the last note
	at     clock.Instant
	slopes [3]model.Flows // between the last few notes, each second; newest first
}

func (d *drift) note(now clock.Instant, rates model.Flows) {
	elapsed := now.Sub(d.at)
	switch {
	case len(rates) != len(d.rates):
		*d = drift{rates: rates, at: now}
	case elapsed >= driftStep:
		slope := make(model.Flows, len(rates))
		for site := range slope {
			slope[site] = model.Mix{}.Plus(1/elapsed.Seconds(), rates[site].Plus(-1, d.rates[site]))
		}
		*d = drift{rates, now, [3]model.Flows{slope, d.slopes[0], d.slopes[1]}}
	}
}

// Ahead returns what some seconds of the present traffic would be, a while later, if each rate that
// has been rising or falling steadily went on doing so. Neither a sudden change nor chance is carried on.
func (t *Traffic) Ahead(by time.Duration, present model.Flows, seconds float64) model.Flows {
	s := &t.drift.slopes
	if len(s[2]) != len(present) {
		return present
	}
	ahead := make(model.Flows, len(present))
	for site, mix := range present {
		a, b, c := s[0][site], s[1][site], s[2][site]
		next := mix.Plus(by.Seconds()*seconds, model.Mix{
			Reads:  common(a.Reads, b.Reads, c.Reads),
			Writes: common(a.Writes, b.Writes, c.Writes),
			Shared: common(a.Shared, b.Shared, c.Shared),
		})
		// If rates were carried down to nothing, the mix of what was left would be chance.
		ahead[site] = model.Mix{
			Reads:  max(next.Reads, mix.Reads/2),
			Writes: max(next.Writes, mix.Writes/2),
			Shared: max(next.Shared, mix.Shared/2),
		}
	}
	return ahead
}

// common returns the slope that three have in common: the gentlest, or none if they disagree.
func common(a, b, c float64) float64 { return max(min(a, b, c), 0) + min(max(a, b, c), 0) }
