package decide

import (
	"math"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

const (
	// Odds that have risen by less than the first factor may only be swinging. Past the second the traffic is new.
	sameOdds, newOdds = 5, 8
	// Likewise for the share of the latency at stake that has moved to other sites.
	sameSites, newSites = 0.15, 0.25
	// A report that is late can hide operations, or double them for a moment, but cannot multiply them by this.
	surgeFactor = 4
)

// A novelty compares the traffic with that at the last switch, by the odds of another plan: the latency that it would
// save some operations, over what it would add to others; and by the sites of those operations. So a change shows even where
// most of the traffic is local reads, which both plans serve alike.
type novelty struct {
	familiar float64 // from 1 if the odds are much as they were, to 0 if the traffic is new
	surge    bool    // it is new, and the operations that would gain have multiplied
}

// noveltyOf takes the rates then and now, and the latencies under the present plan and the other.
func noveltyOf(then, now, present, other model.Flows) novelty {
	// Groups whose writes mostly span them must move together, and haste would part them.
	if total := now.Total(); len(then) != len(now) || total.Shared > total.Writes {
		return novelty{familiar: 1}
	}
	weigh := func(rates model.Flows) (gains, losses float64, bySite model.Flows) {
		bySite = make(model.Flows, len(rates))
		gains, losses = 1e-6, 1e-6 // so that the odds are always a number
		for site := range rates {
			saved := present[site].Plus(-1, other[site]).Times(rates[site])
			stakes := math.Abs(saved.Reads) + math.Abs(saved.Writes) + math.Abs(saved.Shared)
			gains, losses = gains+(stakes+saved.Sum())/2, losses+(stakes-saved.Sum())/2
			bySite[site].Reads = stakes
		}
		return gains, losses, bySite
	}
	gained, lost, was := weigh(then)
	gains, losses, is := weigh(now)
	rise, moved := gains/losses/(gained/lost), is.Distance(was)
	familiar := max(min((newOdds-rise)/(newOdds-sameOdds), (newSites-moved)/(newSites-sameSites), 1), 0)
	return novelty{familiar, familiar == 0 && gains > surgeFactor*gained}
}
