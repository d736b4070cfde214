package control

import (
	"math/rand/v2"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/advice"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/monitor"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
)

// A Counter counts the requests of one replica. It is on the path of every request, and writes only to itself.
type Counter struct {
	view    *monitor.View
	tallies []siteTally // nearly always one, for the node's own site
	reads   uint64
	used    clock.Instant // when it last had a request; zero if it has had none since the node booted
}

type siteTally struct {
	site plan.Site
	observe.Tally
}

// Arrive counts a request that has entered the group through this replica. Its client called origin.
func (c *Counter) Arrive(origin plan.NodeID, op observe.Op) {
	c.tally(c.view.SiteOf(origin)).Arrive(op)
}

// Finish counts the latency of such a request. If it returns a sample, the caller must describe that.
func (c *Counter) Finish(origin plan.NodeID, op observe.Op, latency time.Duration, random *rand.Rand) *observe.Sample {
	return c.tally(c.view.SiteOf(origin)).Finish(op, latency+c.view.RemoteRTT(origin), random)
}

// Read counts a read that this replica has handled, wherever it entered.
func (c *Counter) Read() {
	c.reads++
	c.used = c.view.Clock.Now()
}

// Gets is Read, Arrive and Finish for the gets that have been answered off the loop. Their clients are in this site.
func (c *Counter) Gets(gets observe.Gets, random *rand.Rand) {
	c.reads += uint64(gets.Count)
	c.tally(c.view.SiteOf(c.view.Self)).AddGets(gets, random)
}

// Reads returns how many reads have been counted.
func (c *Counter) Reads() uint64 { return c.reads }

func (c *Counter) tally(site plan.Site) *observe.Tally {
	c.used = c.view.Clock.Now()
	for i := range c.tallies {
		if c.tallies[i].site == site {
			return &c.tallies[i].Tally
		}
	}
	c.tallies = append(c.tallies, siteTally{site, observe.NewTally(c.used.Add(-round / 2))})
	return &c.tallies[len(c.tallies)-1].Tally
}

// report sends the group's leader the tallies that are due.
func (c *Counter) report(group plan.GroupID, leader plan.NodeID, out *Output) {
	for i := range c.tallies {
		if report, due := c.tallies[i].Close(c.view.Clock.Now()); due {
			out.Send(leader, &advice.Traffic{Group: group, Site: c.tallies[i].site, Report: report})
		}
	}
}
