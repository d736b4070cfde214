package model

import (
	"math"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// This file prices the choices under which readers' pledges stand in for their acknowledgements. A write then waits
// until the pledges cover its stamp, and a read until a closing covers its pledge. The sum of those two waits is fixed
// by the lags between the sites, and a Timing divides it. See journal/reaches.md.

const (
	// commitWait is how long after its stamp a write is revealed at the soonest.
	commitWait = 5
	// closingInterval is the longest time between two closings to a reader that might wait for them.
	closingInterval = 5
	// pledgeCost is charged to each write for the timers and closings that it takes, so that plain plans win ties.
	pledgeCost = 0.5
	// No reach is lengthened for a site that has less than this share of the writes.
	slightWriter = 0.05

	maxReach = float64(plan.MaxReach / time.Millisecond)
)

// A Lag is how far behind one site's clock the news from another is, as measured there.
type Lag struct {
	Closing float64 // the least age at which a closing arrives
	Jitter  float64 // the mean of its age beyond that
	Pledge  float64 // the age of the newest stamp that a pledge covers, with no reach
}

// A Timing is a plan.Timing in terms of sites.
type Timing struct {
	Ahead   float64
	Reaches []float64 // for each site
}

// Timing returns the one with the least mean latency for a pledged choice. The caller must not modify it.
func (m *Model) Timing(c Choice) Timing {
	p := m.pathsFrom(c.Leader)
	for _, known := range p.timings {
		if known.choice == c {
			return known.Timing
		}
	}
	t, latencies := Timing{Reaches: make([]float64, p.sites)}, make(Flows, p.sites)
	best, least := 0.0, math.Inf(1)
	try := func(ahead float64) {
		t.Ahead = min(max(ahead, 0), maxReach)
		m.fitReaches(c, t)
		for site := range latencies {
			stable := p.committed(site, c.Protocol, t)
			latencies[site] = Mix{Reads: m.gate(site, c, t), Writes: stable, Shared: stable}
		}
		if cost := m.Demand.Rates.Dot(latencies); cost < least || cost == least && t.Ahead > best {
			best, least = t.Ahead, cost
		}
	}
	// The cost is nearly convex in Ahead, so a coarse scan and a bisection come within a millisecond of its least.
	const coarse = 16
	enough := 0.0 // for no read to wait
	for site := range (m.Readers(c) &^ Only(c.Leader)).All() {
		lag := m.World.Lags[c.Leader][site]
		enough = max(enough, lag.Closing+closingInterval+5*lag.Jitter+m.World.Lags[site][c.Leader].Pledge)
	}
	for ahead := 0.0; ahead < min(enough, maxReach)+coarse; ahead += coarse {
		try(ahead)
	}
	for step := coarse / 2.0; step >= 1; step /= 2 {
		around := best
		try(around - step)
		try(around + step)
	}
	try(best)
	p.timings = append(p.timings, knownTiming{c, t})
	return t
}

type knownTiming struct {
	choice Choice
	Timing
}

// fitReaches gives each reader the least reach with which it holds up no write.
func (m *Model) fitReaches(c Choice, t Timing) {
	p := m.pathsFrom(c.Leader)
	clear(t.Reaches)
	for writer := range m.World.Pledging.All() {
		if rates := m.Demand.Rates[writer]; rates.Writes+rates.Shared <= slightWriter*1000*m.writes {
			continue
		}
		due := p.committed(writer, c.Protocol, t)
		for reader := range (m.Readers(c) &^ Only(c.Leader) &^ Only(writer)).All() {
			reach := t.Ahead + m.World.Lags[reader][writer].Pledge - due
			if reach > t.Reaches[reader] && p.ack(reader, writer) > due {
				t.Reaches[reader] = min(math.Round(reach), maxReach)
			}
		}
	}
}

// committed returns when a site could reveal an entry if it waited for no other reader.
func (p *pathSet) committed(site int, protocol plan.Protocol, t Timing) float64 {
	return max(p.voted(site, protocol), p.ack(site, site), t.Ahead+commitWait)
}

// pledgedStable is stable under a pledged choice.
func (m *Model) pledgedStable(site int, c Choice, t Timing) float64 {
	p := m.pathsFrom(c.Leader)
	slowest := p.committed(site, c.Protocol, t)
	for reader := range m.Readers(c).All() {
		heard := p.ack(reader, site)
		if reader != site && reader != c.Leader && m.World.Pledging.Has(reader) && m.World.Pledging.Has(site) {
			heard = min(heard, t.Ahead-t.Reaches[reader]+m.World.Lags[reader][site].Pledge)
		}
		slowest = max(slowest, heard)
	}
	return slowest + pledgeCost
}

// gate returns the mean time for which a site's reads wait until their reader's pledge has been closed. It takes the
// time since the last closing to be uniform, and that closing's lateness to be exponential.
func (m *Model) gate(site int, c Choice, t Timing) float64 {
	reader, _ := m.nearestReader(site, c.Leader, m.Readers(c))
	if reader == c.Leader {
		return 0
	}
	lag := m.World.Lags[c.Leader][reader]
	jitter := max(lag.Jitter, 0.1)
	// beyond integrates, from some slack upwards, the mean wait for a closing that has that much slack.
	beyond := func(slack float64) float64 {
		if slack < 0 {
			return jitter*(jitter-slack) + slack*slack/2
		}
		return jitter * jitter * math.Exp(-slack/jitter)
	}
	slack := t.Ahead - t.Reaches[reader] - lag.Closing
	if slack > closingInterval+20*jitter {
		return 0
	}
	return (beyond(slack-closingInterval) - beyond(slack)) / closingInterval
}

// RetimingCost returns the total latency that logging another timing would cause. A plan needs every reader's real
// acknowledgement, and the writes behind it wait for that.
func (m *Model) RetimingCost(c Choice, present Timing) float64 {
	plain := c
	plain.Pledged = false
	stall := max(m.stable(c.Leader, plain, Timing{})-m.stable(c.Leader, c, present), 0)
	return m.writes * stall * stall / 2
}
