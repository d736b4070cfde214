package decide

import (
	"math"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

const (
	// Stakes that differ by less than the first share are the same, within a swing or chance. Past the second they are new.
	sameStakes, newStakes = 0.17, 0.34
	// A report that is late can hide operations, or double them for a moment, but cannot multiply them by this.
	surgeFactor = 4
	// With fewer operations a second, a group's rates are an average over several seconds, and still show what has gone.
	leastRate = 100
)

// A novelty compares the traffic with that at the last switch, as far as it matters between two plans. Each operation
// counts by its stake, the difference between its latencies under them. So a change shows even where most of the
// traffic is local reads, which every plan serves alike.
type novelty struct {
	familiar float64 // from 1 if the stakes are as they were, to 0 if they are new
	surge    bool    // they are new, and the operations that would gain have multiplied
}

// noveltyOf takes the rates then and now, and the latencies under the present plan and the other.
func noveltyOf(then, now, present, other model.Flows) novelty {
	// Groups whose writes mostly span them must move together, and haste would part them.
	if total := now.Total(); len(then) != len(now) || total.Shared > total.Writes || total.Sum() < leastRate {
		return novelty{familiar: 1}
	}
	weigh := func(rates model.Flows) (stakes model.Flows, gains float64) {
		stakes = make(model.Flows, len(rates))
		for site := range rates {
			saved := present[site].Plus(-1, other[site]).Times(rates[site])
			stakes[site] = model.Mix{Reads: math.Abs(saved.Reads), Writes: math.Abs(saved.Writes), Shared: math.Abs(saved.Shared)}
			gains += (stakes[site].Sum() + saved.Sum()) / 2
		}
		return stakes, gains
	}
	was, gainedThen := weigh(then)
	is, gainsNow := weigh(now)
	familiar := min(max((newStakes-is.Distance(was))/(newStakes-sameStakes), 0), 1)
	return novelty{familiar, familiar == 0 && gainsNow > surgeFactor*gainedThen}
}
