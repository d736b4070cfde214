package observe_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model/modeltest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
)

// TestScripts has each site's replica report a group's requests to its leader, five times a second. Its commands are:
//
//	start        starts again
//	run for=D    plays the listed traffic
//	split at=K   keeps what is known of the keys below K
//	transfer     sends what is known to another leader
//
// Each but the first prints what the leader then knows. A line of traffic is a site, with its reads and writes a
// second, the table that they go to, and the number of groups that each request spans.
func TestScripts(t *testing.T) {
	modeltest.RunScripts(t, func() modeltest.Script { return new(script).run })
}

var world = modeltest.FiveRegions()

type script struct {
	now     clock.Instant
	random  *rand.Rand
	tallies [5]observe.Tally
	traffic observe.Traffic
}

func (s *script) run(c modeltest.Line, input []modeltest.Line) string {
	var out strings.Builder
	switch c.Name {
	case "start":
		*s = script{random: rand.New(rand.NewPCG(1, 1))}
		return ""
	case "run":
		fmt.Fprintf(&out, "%d reports\n", s.play(c.Duration("for"), input))
	case "split":
		s.traffic = s.traffic.Within(keys.Span{End: c.Text("at")})
	case "transfer":
		var received observe.Traffic
		if err := codec.Unmarshal(codec.Marshal(&s.traffic), &received); err != nil {
			return err.Error()
		}
		s.traffic = observe.Traffic{}
		s.traffic.Absorb(s.now, received)
	default:
		return "unknown command"
	}
	if s.traffic.Idle() {
		return out.String() + "idle"
	}
	for site, mix := range observe.Arrivals(s.traffic.Recent(world)) {
		if mix.Sum() >= 0.5 {
			fmt.Fprintf(&out, "%s: %.0f reads, %.0f writes, %.0f shared\n", world.Names[site], mix.Reads, mix.Writes, mix.Shared)
		}
	}
	fmt.Fprintf(&out, "%d samples\n", len(s.traffic.Samples))
	return out.String()
}

func (s *script) play(d time.Duration, lines []modeltest.Line) (reports int) {
	const round = 200 * time.Millisecond
	for n := range int(d / round) {
		s.now = s.now.Add(round)
		due := func(rate float64) int { return int(rate*float64(n+1)/5) - int(rate*float64(n)/5) }
		for _, l := range lines {
			for site, mix := range modeltest.Demand(world, []modeltest.Line{l}).Rates {
				for i := range due(mix.Reads) + due(mix.Writes) {
					s.request(site, observe.Op{Write: i < due(mix.Writes), Groups: int(l.Number("groups"))}, l.Text("table"))
				}
			}
		}
		if !s.traffic.Idle() {
			s.traffic.Step(s.now, world)
		}
		for site, name := range world.Names {
			if report, ok := s.tallies[site].Close(s.now); ok {
				s.traffic.Add(s.now, name, report, keys.Span{End: "\xff"})
				reports++
			}
		}
	}
	return reports
}

func (s *script) request(site int, op observe.Op, table string) {
	s.tallies[site].Arrive(op)
	if sample := s.tallies[site].Finish(op, time.Millisecond, s.random); sample != nil {
		sample.Describe(fmt.Sprintf("%s/%06d", table, s.random.IntN(1e6)), 100)
	}
}
