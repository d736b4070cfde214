package gauge

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
)

// This file measures the lags by which pledges are priced. They include the skew of the cluster time, a lopsided route
// and the queues of a busy node, none of which a round trip over empty links shows.

const (
	// A lag is averaged over about so many readings.
	lagReadings = 4
	// A packet that is later than this has met a stall, which no margin should cover.
	longestJitter = 50
)

// A lagMeter holds one path's samples since the last reading.
type lagMeter struct {
	count, least, ages, pledges float64
}

// Lagged notes the age at which a packet has come from a site, and that of the newest stamp that its sender's pledge
// covers. It is called only while that pledge counts.
func (m *Meter) Lagged(site plan.Site, packet, pledge time.Duration) {
	l, age := &m.path(site).lags, observe.Millis(packet)
	if l.count == 0 || age < l.least {
		l.least = age
	}
	l.count, l.ages, l.pledges = l.count+1, l.ages+min(age, l.least+longestJitter), l.pledges+observe.Millis(pledge)
}

// read moves a path's lag towards the samples, and forgets them.
func (l *lagMeter) read(p *Path) {
	share := 1.0 / lagReadings
	if !p.Pledging {
		share = 1
	}
	if p.Pledging = l.count > 0; !p.Pledging {
		p.Lag = model.Lag{}
		return
	}
	p.Lag.Closing += share * (l.least - p.Lag.Closing)
	p.Lag.Jitter += share * (min(l.ages/l.count-l.least, longestJitter) - p.Lag.Jitter)
	p.Lag.Pledge += share * (l.pledges/l.count - p.Lag.Pledge)
	*l = lagMeter{}
}

// updateLags finds the sites all of whose nodes count pledges, and the mean lags between them.
func (g *Gauge) updateLags() {
	w := g.World
	var counting, refusing model.Sites
	for _, h := range g.heard {
		if site := w.Index(h.site); site >= 0 && h.pledging() {
			counting |= model.Only(site)
		} else if site >= 0 {
			refusing |= model.Only(site)
		}
	}
	if w.Pledging = counting &^ refusing; w.Pledging == 0 {
		return
	}
	for from := range w.Names {
		for to := range w.Names {
			w.Lags[from][to] = g.lag(from, to)
		}
	}
}

// lag returns the median of what one site's nodes have measured of another. If none has, a pledge is taken to be as
// old as its packet.
func (g *Gauge) lag(from, to int) model.Lag {
	var closings, jitters, pledges []float64
	for _, h := range g.heard {
		if h.site != g.World.Names[to] {
			continue
		}
		if p := h.pathTo(g.World.Names[from]); p != nil && p.Pledging {
			closings, jitters = append(closings, p.Lag.Closing), append(jitters, p.Lag.Jitter)
			pledges = append(pledges, p.Lag.Pledge)
		}
	}
	if way := g.World.RTT[from][to] / 2; len(closings) == 0 {
		return model.Lag{Closing: way, Pledge: way}
	}
	return model.Lag{Closing: median(closings), Jitter: median(jitters), Pledge: median(pledges)}
}

// pledging reports whether a node counts any peer's pledges.
func (r *Reading) pledging() bool {
	return slices.ContainsFunc(r.Paths, func(p Path) bool { return p.Pledging })
}
