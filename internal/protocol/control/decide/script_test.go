package decide_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/decide"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model/modeltest"
)

// TestScripts shows one group's ledger steady traffic in five regions, in steps of 200 ms. Its commands are:
//
//	start plan=P           gives the group a new ledger and a plan, and optionally some protocols to choose from
//	run for=D              plays the listed traffic, and prints the best candidate whenever that or its obstacle changes.
//	                       stall is how many round trips moving the leader holds writes for, and barred a plan with no room
//	partners plan=P preferred=Q n=N  has N partners answer
//	transfer               sends the ledger to another leader
func TestScripts(t *testing.T) {
	modeltest.RunScripts(t, func() modeltest.Script { return (&script{world: modeltest.FiveRegions()}).run })
}

const stepTime = 200 * time.Millisecond

type script struct {
	world   *model.World
	bounds  model.Bounds
	current model.Choice
	ledger  decide.Ledger
	cohort  decide.Cohort
}

func (s *script) run(c modeltest.Line, input []modeltest.Line) string {
	choice := func(key string) model.Choice { return modeltest.Choice(s.world, c.Text(key)) }
	switch c.Name {
	case "start":
		*s = script{world: s.world, bounds: modeltest.Bounds(c.Protocols()...), current: choice("plan")}
	case "run":
		return s.play(c, modeltest.Demand(s.world, input))
	case "partners":
		for i := range plan.GroupID(c.Number("n")) {
			s.cohort.Meet(decide.Partner{Group: i, Plan: choice("plan"), Preferred: choice("preferred")})
		}
	case "transfer":
		sent := s.ledger.Memory()
		s.ledger = decide.Ledger{}
		if err := codec.Unmarshal(codec.Marshal(&sent), &s.ledger); err != nil {
			return err.Error()
		}
	default:
		return "unknown command"
	}
	return ""
}

func (s *script) step(demand model.Demand, stallTrips float64) decide.Step {
	demand.Home = s.current.Leader
	m, counts := model.New(s.world, s.bounds, demand), make(model.Flows, len(demand.Rates))
	for site, rates := range demand.Rates {
		counts[site] = model.Mix{}.Plus(stepTime.Seconds(), rates)
	}
	s.cohort.Prefer(m, counts, stepTime)
	return decide.Step{
		Model: s.cohort.Price(m, make([]float64, len(counts))), Current: s.current, Counts: counts, Elapsed: stepTime,
		Cost: func(to model.Choice) float64 {
			stall := stallTrips * s.world.Trip(s.current.Leader, to.Leader)
			return demand.Rates.Total().Writes / 1000 * stall * stall / 2
		},
	}
}

func (s *script) play(c modeltest.Line, demand model.Demand) string {
	var out strings.Builder
	last := ""
	for now := stepTime; now <= c.Duration("for"); now += stepTime {
		step := s.step(demand, c.Number("stall"))
		step.Barred = func(to model.Choice) bool { return s.world.Describe(to) == c.Text("barred") }
		text, saving := "no plan has credit", ""
		if best, ok := s.ledger.Record(step); ok {
			text = s.world.Describe(best.Choice) + ": " + best.Obstacle
			saving = fmt.Sprintf(" (saves %.0f%%)", 100*best.Saving)
			if best.Obstacle == "" {
				s.ledger.Switch(step, best.Choice)
				s.current, text = best.Choice, "SWITCH to "+s.world.Describe(best.Choice)
			}
		}
		if text != last && (saving != "" || !strings.HasPrefix(last, "SWITCH")) {
			fmt.Fprintf(&out, "%4.1fs %s%s\n", now.Seconds(), text, saving)
			last = text
		}
	}
	return out.String()
}
