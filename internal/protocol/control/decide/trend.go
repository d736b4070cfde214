package decide

import (
	"math"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

const (
	// A switch is a trend once so many groups have lately made it, and they are this share of all
	// that have left the same plan.
	trendCount, trendShare = 24, 1.0 / 3
	trendMemory            = 10 // seconds

	// A group follows a trend on fewer deviations.
	trendDeviations = 2
	// It takes fewer still once so many have gone the same way.
	strongTrendCount, strongTrendDeviations = 200, 1.2
)

// Trends is the switches that one node's groups have lately made. Spread over thousands of groups,
// even a complete change of traffic takes each a long time to tell from chance. Chance does not
// send dozens the same way at once. The zero value is empty.
type Trends struct{ switches []trend }

type trend struct {
	from, to model.Choice
	count    float64
}

// Fade lets some time pass.
func (t *Trends) Fade(elapsed time.Duration) {
	for i := range t.switches {
		t.switches[i].count *= math.Exp(-elapsed.Seconds() / trendMemory)
	}
	t.switches = slices.DeleteFunc(t.switches, func(s trend) bool { return s.count < 0.1 })
}

func (t *Trends) note(from, to model.Choice) {
	i := slices.IndexFunc(t.switches, func(s trend) bool { return s.from == from && s.to == to })
	if i < 0 {
		i, t.switches = len(t.switches), append(t.switches, trend{from: from, to: to})
	}
	t.switches[i].count++
}

// from returns the plan that groups are leaving one for, if there is a trend.
func (t *Trends) from(current model.Choice) (trend, bool) {
	var commonest trend
	var all float64
	for _, s := range t.switches {
		if s.from != current {
			continue
		}
		all += s.count
		if s.count > commonest.count {
			commonest = s
		}
	}
	return commonest, commonest.count >= max(trendCount, trendShare*all)
}

// trending returns the account to judge in place of the best, and the deviations that it needs.
func (l *Ledger) trending(best *account, trends *Trends) (*account, float64) {
	if trends == nil || best.credit >= deviations*math.Sqrt(best.variance) {
		return best, deviations
	}
	t, ok := trends.from(l.current)
	i := slices.IndexFunc(l.accounts, func(a account) bool { return a.choice == t.to })
	switch {
	case !ok || i < 0:
		return best, deviations
	case t.count >= strongTrendCount:
		return &l.accounts[i], strongTrendDeviations
	}
	return &l.accounts[i], trendDeviations
}
