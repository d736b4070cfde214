package workload

import (
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

// Share is the part of a workload that one load process sends: one of Shards equal parts of the
// traffic from Sites.
type Share struct {
	Sites         []int
	Shard, Shards int // 0 <= Shard < Shards
}

// Flow is the part of a stream that comes from one site.
type Flow struct {
	Stream *Stream
	Site   int
	Keys   *Chooser
}

// Arrival is one operation.
type Arrival struct {
	Due   time.Duration // from the start of the run
	Flow  *Flow
	Phase int    // the phase that it counts towards; in a ramp, Flow may be of the phase before
	Seed  uint64 // for drawing its rows
}

// Arrivals yields a share's operations in order of time. It is not safe for concurrent use.
//
// All the flows together are one Poisson process, and each arrival is given to a flow in proportion
// to its rate. In a ramp, candidates arrive at the higher of the two phases' rates and are thinned.
type Arrivals struct {
	phases []Phase
	mixes  []flowMix // for each phase
	rng    *rand.Rand
	now    time.Duration
	phase  int // the one that holds now
	forced int // the phase played in its place, or -1
}

type flowMix struct {
	flows []*Flow
	upTo  []float64 // the rate of flows[0..i] together
	rate  float64
}

// pick returns the flow at a point in [0, rate).
func (m *flowMix) pick(point float64) *Flow {
	return m.flows[min(sort.SearchFloat64s(m.upTo, point), len(m.flows)-1)]
}

// NewArrivals starts at the beginning of the run. Different shares of one seed have independent
// arrivals, and the same hot rows.
func (w *Workload) NewArrivals(share Share, seed uint64) *Arrivals {
	identity := mix(uint64(share.Shard) + 1)
	for _, site := range share.Sites {
		identity = mix(identity + uint64(site) + 1)
	}
	a := &Arrivals{phases: w.Phases, rng: rand.New(rand.NewPCG(seed, identity)), forced: -1}
	for _, p := range w.Phases {
		var m flowMix
		for _, s := range p.Streams {
			for _, site := range s.From {
				if s.Rate == 0 || !slices.Contains(share.Sites, site) {
					continue
				}
				m.rate += s.Rate / float64(len(s.From)*share.Shards)
				m.upTo = append(m.upTo, m.rate)
				m.flows = append(m.flows, &Flow{Stream: s, Site: site, Keys: w.NewChooser(s, site, seed)})
			}
		}
		a.mixes = append(a.mixes, m)
	}
	return a
}

// Force plays the given phase's traffic from now on, whatever the timetable says. -1 goes back to it.
func (a *Arrivals) Force(phase int) { a.forced = phase }

// Next returns the next operation that is due before the horizon, if there is one.
// Poisson arrivals have no memory, so a later call can carry on from the horizon.
func (a *Arrivals) Next(horizon time.Duration) (Arrival, bool) {
	for a.phase < len(a.phases) && a.now < horizon {
		p := &a.phases[a.phase]
		playing, end := a.phase, p.End()
		before := &flowMix{}
		ramping := a.forced < 0 && a.now < p.Start+p.Ramp
		if a.forced >= 0 {
			playing = a.forced
		}
		if ramping {
			end = p.Start + p.Ramp
			if playing > 0 {
				before = &a.mixes[playing-1]
			}
		}
		current := &a.mixes[playing]
		ceiling := max(current.rate, before.rate)
		end = min(end, horizon)
		gap := a.rng.ExpFloat64() / ceiling * float64(time.Second) // infinite in a silent phase
		if !(gap < float64(end-a.now)) {
			a.now = end
			if end == p.End() {
				a.phase++
			}
			continue
		}
		a.now += time.Duration(gap)
		blend := 1.0
		if ramping {
			blend = float64(a.now-p.Start) / float64(p.Ramp)
		}
		if flow := thin(a.rng.Float64()*ceiling, blend, before, current); flow != nil {
			return Arrival{Due: a.now, Flow: flow, Phase: playing, Seed: a.rng.Uint64()}, true
		}
	}
	return Arrival{}, false
}

// thin lays the two phases' blended rates end to end, and returns the flow at a point, or nil past them.
func thin(point, blend float64, before, current *flowMix) *Flow {
	if point < blend*current.rate {
		return current.pick(point / blend)
	}
	point -= blend * current.rate
	if point < (1-blend)*before.rate {
		return before.pick(point / (1 - blend))
	}
	return nil
}
