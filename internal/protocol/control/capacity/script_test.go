package capacity

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model/modeltest"
)

// TestScripts has the sites a to e send each other 5 MB a second, with no queues. Its commands are:
//
//	reset         forgets everything
//	run for=D     lets time pass, and prints the links that are known. busy=S keeps the node of site S nearly saturated.
//
// The lines below run give other flows, such as "*>c rate=3 queue=200 background=1", in MB a second and milliseconds.
// A star is every other site, and the last line that fits a flow counts.
func TestScripts(t *testing.T) {
	modeltest.RunScripts(t, func() modeltest.Script {
		var c cluster
		return func(command modeltest.Line, flows []modeltest.Line) string {
			if command.Name == "reset" {
				c = cluster{}
				return ""
			}
			c.busy = [5]float64{}
			if i := slices.Index(sites, plan.Site(command.Text("busy"))); i >= 0 {
				c.busy[i] = 0.97
			}
			c.run(command.Duration("for"), func(from, to int) flow { return flowOf(flows, from, to) })
			return c.describe()
		}
	})
}

func flowOf(lines []modeltest.Line, from, to int) flow {
	for _, l := range slices.Backward(lines) {
		a, b, _ := strings.Cut(l.Name, ">")
		is := func(name string, site int) bool { return name == "*" && from != to || name == string(sites[site]) }
		if is(a, from) && is(b, to) {
			return flow{l.Number("rate"), l.Number("queue"), l.Number("background")}
		}
	}
	return flow{rate: 5}
}

func (c *cluster) describe() string {
	var out strings.Builder
	for _, site := range sites {
		link := c.learners[0].Link(site)
		for i, p := range []Pipe{link.In, link.Out} {
			direction := []string{"in", "out"}[i]
			if p.Presumed {
				fmt.Fprintf(&out, "%s %s: presumed %.0f, used %.0f\n", site, direction, p.Capacity/mb, p.Used/mb)
			} else if p.Known() {
				fmt.Fprintf(&out, "%s %s: capacity %.0f, used %.0f, pressure %d, pace %.1f\n",
					site, direction, p.Capacity/mb, p.Used/mb, p.Pressure, p.Pace/mb)
			}
		}
	}
	return cmp.Or(out.String(), "no limit is known")
}
