package cut

import (
	"math"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
)

// quietRate is the operations a second below which a group's rates say nothing of its mix.
const quietRate = 2

// A Profile is a group's recent traffic, as its neighbour needs to know it.
type Profile struct {
	Rates model.Flows
	Size  float64 // the mean log of its values' sizes
}

// ProfileOf sums up a group's traffic.
func ProfileOf(t *observe.Traffic, world *model.World) Profile {
	p := Profile{Rates: observe.Arrivals(t.Recent(world))}
	if len(t.Samples) > 0 {
		p.Size = logSize(t.Samples)
	}
	return p
}

// Code implements codec.Value.
func (p *Profile) Code(c *codec.Coder) {
	observe.CodeFlows(c, 1, &p.Rates)
	codec.Float(c, 2, &p.Size)
}

// Quiet reports whether there is too little traffic to compare.
func (p Profile) Quiet() bool { return p.Rates.Total().Sum() < quietRate }

// Alike reports whether two profiles differ by less than half of what Judge would part them for.
func (p Profile) Alike(other Profile) bool {
	if p.Quiet() || other.Quiet() {
		return false
	}
	return p.Rates.Distance(other.Rates) < unlikeTraffic/2 && math.Abs(p.Size-other.Size) < math.Log(unlikeSizes)/2
}
