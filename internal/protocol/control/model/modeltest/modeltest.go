// Package modeltest has a world, some traffic and a reader of scripts, for the tests of the model and its users.
package modeltest

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

// The sites of FiveRegions.
const (
	Genoa = iota
	LongBeach
	Newark
	Rotterdam
	Singapore
)

// FiveRegions returns Harbourline's world, with no queues.
func FiveRegions() *model.World {
	w := model.NewWorld([]plan.Site{"genoa", "longbeach", "newark", "rotterdam", "singapore"})
	w.RTT = [][]float64{
		{0, 150, 95, 20, 135},
		{150, 0, 65, 140, 120},
		{95, 65, 0, 80, 150},
		{20, 140, 80, 0, 150},
		{135, 120, 150, 150, 0},
	}
	return w
}

// Bounds returns the default bounds in five healthy sites, under some protocols or else all.
func Bounds(protocols ...plan.Protocol) model.Bounds {
	if len(protocols) == 0 {
		protocols = plan.Protocols
	}
	all := model.First(5)
	return model.Bounds{Protocols: protocols, Sites: all, Live: all, Available: all, Leaders: all, Voters: 3}
}

// Everywhere returns a mix divided evenly among five sites.
func Everywhere(mix model.Mix) model.Flows {
	flows := make(model.Flows, 5)
	for site := range flows {
		flows[site] = model.Mix{}.Plus(0.2, mix)
	}
	return flows
}

// From returns a mix that comes from one of five sites.
func From(site int, mix model.Mix) model.Flows {
	flows := make(model.Flows, 5)
	flows[site] = mix
	return flows
}

// Pledged is the choice under which Rotterdam leads, and all five sites read and pledge.
var Pledged = model.Choice{Protocol: plan.Subset, Leader: Rotterdam, Readers: model.First(5), Pledged: true}

// Pledging returns FiveRegions with pledges that trail by so many milliseconds, and closings with so much jitter.
func Pledging(trail, jitter float64) *model.World {
	w := FiveRegions()
	w.Pledging = model.First(5)
	for from, trips := range w.RTT {
		for to, rtt := range trips {
			w.Lags[from][to] = model.Lag{Closing: rtt / 2, Jitter: jitter, Pledge: min(trail, rtt/2)}
		}
	}
	return w
}
