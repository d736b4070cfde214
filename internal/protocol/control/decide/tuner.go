package decide

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

// A Tuner says when a pledged group should change its timing. It keeps the operations since the present timing was last
// as good as any. The best timing for those wins once its credit is more than chance, and pays for the change. It need not
// last as a plan must, since it moves nothing. The zero value has seen no operations.
type Tuner struct {
	seen    model.Flows
	elapsed time.Duration
}

// Record enters some operations under a choice and its timing. It returns a better timing, if one has won.
func (t *Tuner) Record(m *model.Model, c model.Choice, present model.Timing, counts model.Flows, elapsed time.Duration) (model.Timing, bool) {
	if len(t.seen) != len(counts) {
		*t = Tuner{seen: make(model.Flows, len(counts))}
	}
	for site := range counts {
		t.seen[site] = t.seen[site].Plus(1, counts[site])
	}
	if t.elapsed += elapsed; t.elapsed == 0 {
		return present, false
	}
	demand := m.Demand
	demand.Rates = t.seen.Times(1 / t.elapsed.Seconds())
	m = model.New(m.World, m.Bounds, demand)
	best, before, after := m.Timing(c), make(model.Flows, len(counts)), make(model.Flows, len(counts))
	m.PredictTimed(c, present, before)
	m.PredictTimed(c, best, after)

	var a account
	a.add(Step{Counts: t.seen, Elapsed: t.elapsed}, before, after)
	won := a.age >= minAge && a.credit > max(a.chance(), m.RetimingCost(c, present))
	if won || a.credit <= 0 {
		*t = Tuner{}
	}
	return best, won
}
