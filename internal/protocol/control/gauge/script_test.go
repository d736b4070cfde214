package gauge_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/gauge"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model/modeltest"
)

// TestScripts has one node in each of five regions measure the others, and pools their readings. Its commands are:
//
//	start                  starts again, with the distances known
//	run for=D [lasting=D]  lets time pass, and prints the queues, or those that have lasted so long
//	distance from=A to=B   prints a round trip
//
// The lines below run give delays in milliseconds, such as "*>genoa heartbeats=50 entries=200", where a star is every
// other site. A line that names one site describes its node: how long a sync takes, and how busy it is.
func TestScripts(t *testing.T) {
	modeltest.RunScripts(t, func() modeltest.Script { return new(script).run })
}

var world = modeltest.FiveRegions()

type script struct {
	now    clock.Instant
	gauge  *gauge.Gauge
	meters [5]gauge.Meter
}

func (s *script) run(c modeltest.Line, input []modeltest.Line) string {
	switch c.Name {
	case "start":
		*s = script{gauge: gauge.New(world.Names)}
		s.play(time.Second, nil)
		return ""
	case "run":
		s.play(c.Duration("for"), input)
		return s.describe(s.gauge.Lasting(c.Duration("lasting")))
	case "distance":
		from, to := world.Index(plan.Site(c.Text("from"))), world.Index(plan.Site(c.Text("to")))
		return fmt.Sprintf("%.0f ms", s.gauge.World.RTT[from][to])
	}
	return "unknown command"
}

func (s *script) play(d time.Duration, lines []modeltest.Line) {
	const period = 400 * time.Millisecond
	for range d / period {
		s.now = s.now.Add(period)
		for site, name := range world.Names {
			s.measure(site, lines)
			s.gauge.Hear(s.now, plan.NodeID(site+1), name, s.meters[site].Read())
		}
		s.gauge.Update(s.now, true)
	}
}

func (s *script) measure(site int, lines []modeltest.Line) {
	millis := func(ms float64) time.Duration { return time.Duration(ms * float64(time.Millisecond)) }
	meter, own := &s.meters[site], world.Names[site]
	is := func(name string, site plan.Site) bool { return name == "*" || name == string(site) }
	for to, name := range world.Names {
		trip, entries := world.RTT[site][to], 0.0
		for _, l := range lines {
			a, b, isPath := strings.Cut(l.Name, ">")
			if isPath && is(a, own) && is(b, name) {
				trip, entries = trip+l.Number("heartbeats"), l.Number("entries")
			} else if !isPath && is(a, own) {
				meter.Synced(millis(l.Number("sync")))
				meter.Worked(l.Number("busy"))
			}
		}
		if to != site {
			meter.Trip(name, millis(trip))
			meter.Acked(name, millis(trip+entries))
		}
	}
}

func (s *script) describe(w *model.World) string {
	var out strings.Builder
	for site, q := range w.Queues {
		if q.Link+q.Backlog+q.Disk >= 1 {
			fmt.Fprintf(&out, "%s: link %.0f, backlog %.0f, disk %.0f\n", w.Names[site], q.Link, q.Backlog, q.Disk)
		}
	}
	if s.gauge.Backlogged != 0 {
		fmt.Fprintf(&out, "backlogged: %s\n", w.List(s.gauge.Backlogged))
	}
	if s.gauge.Overloaded {
		out.WriteString("the cluster is overloaded\n")
	}
	return cmp.Or(out.String(), "no queues")
}
