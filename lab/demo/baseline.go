package demo

import (
	"cmp"
	"context"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/overview"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
)

// This file compares the measured latency with what the controller's model predicts if every group kept one protocol.
// Each group is priced with its best leader at each moment, and no time to adapt. See journal/dashboard.md.

// fixedProtocols leaves out subset: choosing its readers afresh is itself switching, from owner to nearly rowaa.
var fixedProtocols = [...]string{"rowaa", "quorum", "owner"}

// maxSamples is as many seconds as the dashboard draws.
const maxSamples = 600

// A Baseline is the fixed protocol with the least predicted latency in the day so far. Latencies are means.
type Baseline struct {
	Protocol  string       `json:"protocol"`
	Predicted float64      `json:"predicted_ms"` // in the day so far
	Measured  float64      `json:"measured_ms"`  // of the same requests, with switching
	Series    []Prediction `json:"series"`       // oldest first
}

// A Prediction is the baseline's mean latency at one moment.
type Prediction struct {
	Time int64   `json:"time"` // in milliseconds since 1970
	Mean float64 `json:"mean_ms"`
}

// A cost is a number of requests, and the sums of their latencies in milliseconds.
type cost struct {
	requests, measured float64
	predicted          [len(fixedProtocols)]float64
}

func (c *cost) add(times float64, other cost) {
	c.requests += times * other.requests
	c.measured += times * other.measured
	for i, predicted := range other.predicted {
		c.predicted[i] += times * predicted
	}
}

// best returns the index of the fixed protocol that is predicted to cost least.
func (c cost) best() int { return slices.Index(c.predicted[:], slices.Min(c.predicted[:])) }

// costOf returns one second of a group's traffic, or nothing unless every fixed protocol has a prediction.
func costOf(rate float64, e admin.Explanation) cost {
	c := cost{requests: rate, measured: rate * e.Group.Measured}
	for i, protocol := range fixedProtocols {
		found := slices.IndexFunc(e.Options, func(o admin.Option) bool { return strings.HasPrefix(o.Plan, protocol+"@") })
		if found < 0 {
			return cost{}
		}
		c.predicted[i] = rate * e.Options[found].Predicted
	}
	return c
}

// survey returns one second of the traffic of the groups whose leaders answer. The demo has few, so each is a band.
func survey(ctx context.Context, lab cluster.File, bands []overview.Band) (total cost) {
	costs := make([]cost, len(bands))
	var asking sync.WaitGroup
	for i, band := range bands {
		nodes := lab.InSite(string(band.Leader))
		if band.Rate == 0 || len(nodes) == 0 {
			continue
		}
		asking.Go(func() {
			var e admin.Explanation
			if (admin.Client{Addr: nodes[0].Admin}).Get(ctx, "/api/explain?key="+url.QueryEscape(band.Busiest), &e) == nil {
				costs[i] = costOf(band.Rate, e)
			}
		})
	}
	asking.Wait()
	for _, c := range costs {
		total.add(1, c)
	}
	return total
}

// A comparison adds up the surveys.
type comparison struct {
	today   cost
	samples []sample // the newest, from earlier days too
	last    time.Time
}

type sample struct {
	time time.Time
	cost
}

func (c *comparison) beginDay() { c.today, c.last = cost{}, time.Time{} }

// add counts a survey for all the time since the one before.
func (c *comparison) add(now time.Time, second cost) {
	c.today.add(now.Sub(cmp.Or(c.last, now)).Seconds(), second)
	c.last = now
	if second.requests > 0 {
		c.samples = append(c.samples[max(len(c.samples)+1-maxSamples, 0):], sample{now, second})
	}
}

// baseline returns nil until the day has had traffic.
func (c *comparison) baseline() *Baseline {
	if c.today.requests == 0 {
		return nil
	}
	best := c.today.best()
	b := &Baseline{
		Protocol:  fixedProtocols[best],
		Predicted: c.today.predicted[best] / c.today.requests,
		Measured:  c.today.measured / c.today.requests,
	}
	for _, s := range c.samples {
		b.Series = append(b.Series, Prediction{s.time.UnixMilli(), s.predicted[best] / s.requests})
	}
	return b
}
