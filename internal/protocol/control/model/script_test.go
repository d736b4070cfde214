package model_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model/modeltest"
)

// TestScripts prices one group in five regions. Its commands are:
//
//	world                  sets each listed site's queues (link, backlog, disk, busy) and link (in, out, used, pressure)
//	bounds                 sets the protocols that are allowed, the number of voters, and the sites that are down
//	traffic                sets the demand, and the group's load, home and contention
//	partners               lists the plans of the groups that share its requests
//	present plan=P         says that the group's traffic is on the links already, under P
//	predict plan=P         prints each site's latencies
//	best                   prints the best plan under each protocol
//	bytes plan=P           prints what P puts on each link
func TestScripts(t *testing.T) {
	modeltest.RunScripts(t, func() modeltest.Script {
		return (&script{world: modeltest.FiveRegions(), bounds: modeltest.Bounds()}).run
	})
}

type script struct {
	world       *model.World
	bounds      model.Bounds
	demand      model.Demand
	partners    []model.Partner
	sharedReads []float64
}

func (s *script) model() *model.Model {
	m := model.New(new(*s.world), s.bounds, s.demand)
	m.AnticipateCrowding()
	if s.partners != nil {
		return m.Among(s.partners, s.sharedReads)
	}
	return m
}

func (s *script) run(c modeltest.Line, input []modeltest.Line) string {
	switch c.Name {
	case "world":
		s.world = modeltest.FiveRegions()
		for _, l := range input {
			site := s.world.Index(plan.Site(l.Name))
			s.world.Links[site], s.world.Queues[site] = l.Link(), model.Queues{
				Link: l.Number("link"), Backlog: l.Number("backlog"), Disk: l.Number("disk"), Busy: l.Number("busy"),
			}
		}
	case "bounds":
		s.bounds = modeltest.Bounds(c.Protocols()...)
		s.bounds.Voters, s.bounds.Live = int(c.NumberOr("voters", 3)), s.bounds.Live&^c.Sites(s.world, "down")
		s.bounds.Available = s.bounds.Live
	case "traffic":
		s.demand = modeltest.Demand(s.world, input)
		s.demand.Load, s.demand.Home = c.Number("load"), max(s.world.Index(plan.Site(c.Text("home"))), 0)
		s.demand.Contention = model.Contention{Reads: c.Number("hot-reads"), Writes: c.Number("hot-writes")}
	case "partners":
		share := c.Number("shared-reads")
		s.partners, s.sharedReads = nil, []float64{share, share, share, share, share}
		for _, l := range input {
			s.partners = append(s.partners, model.Partner{Choice: modeltest.Choice(s.world, l.Name), Weight: l.Number("weight")})
		}
	case "present":
		s.demand.Present = s.model().Transfers(modeltest.Choice(s.world, c.Text("plan")))
	case "predict":
		return s.predict(modeltest.Choice(s.world, c.Text("plan")))
	case "best":
		return s.best()
	case "bytes":
		return s.bytes(modeltest.Choice(s.world, c.Text("plan")))
	default:
		return "unknown command"
	}
	return ""
}

func (s *script) predict(c model.Choice) string {
	var out strings.Builder
	latencies := make(model.Flows, len(s.world.Names))
	s.model().Predict(c, latencies)
	for site, latency := range latencies {
		fmt.Fprintf(&out, "%-9s read %5.1f  write %5.1f\n", s.world.Names[site], latency.Reads, latency.Writes)
	}
	return out.String()
}

func (s *script) best() string {
	var out strings.Builder
	for _, protocol := range s.bounds.Protocols {
		m := s.model()
		m.Bounds.Protocols = []plan.Protocol{protocol}
		if choice, mean, ok := m.Best(m.Choices()); ok {
			fmt.Fprintf(&out, "%5.1f ms  %s\n", mean, s.world.Describe(choice))
		}
	}
	return out.String()
}

func (s *script) bytes(c model.Choice) string {
	var out strings.Builder
	m := s.model()
	for site, t := range m.Transfers(c) {
		fmt.Fprintf(&out, "%-9s in %.1f  out %.1f MB/s\n", s.world.Names[site], t.In/1e6, t.Out/1e6)
	}
	if m.Demand.Present != nil {
		fmt.Fprintf(&out, "fits: %v; its bytes cost %.0f s of latency a second\n", m.Fits(c), m.BytesCost(c)/1000)
	}
	return out.String()
}
