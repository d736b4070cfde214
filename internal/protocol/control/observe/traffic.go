package observe

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

const (
	// MaxSamples is how many of a group's newest samples are kept. They place a boundary to about
	// a thousandth of the traffic, and span under two seconds of a group that five sites keep busy.
	MaxSamples = 1024

	maxPending = 256              // reports; a sender has two or three pending
	idleAfter  = 30 * time.Second // a group without reports for so long is idle, and keeps nothing

	// RecentCount is about how many operations Rates are averaged over, within these bounds of time.
	RecentCount                   = 400
	shortestRecent, longestRecent = 0.3, 8 // seconds
)

// Traffic is what a leader knows of the demand on its group. The zero value knows nothing.
type Traffic struct {
	Rates   []SiteRates // recent, for the sites that have any
	Samples []Sample    // oldest first

	drift   drift
	pending []pending
	heard   clock.Instant // the last report
	stepped clock.Instant
	longest time.Duration
	fresh   int // samples added since Fresh was reset
	latest  int // and since the last step

	changed bool // the last step was plainly unlike the traffic before it

	partner string  // drawn from the reports since it was last taken
	shared  float64 // the requests across groups in those reports
}

// SiteRates is what happens in one site each second.
type SiteRates struct {
	Site plan.Site
	Counts
}

// Code implements codec.Value.
func (r *SiteRates) Code(c *codec.Coder) {
	codec.String(c, 1, &r.Site)
	codec.Struct(c, 2, &r.Counts)
}

// A pending report is paid out evenly, over as long as it took to gather. Sites report out of step,
// and a step that had two reports of one site and none of another would show a mix that never was.
type pending struct {
	site        plan.Site
	counts      Counts
	from, until clock.Instant
}

// Code implements codec.Value, for what is worth passing to another leader.
func (t *Traffic) Code(c *codec.Coder) {
	codec.Values(c, 1, &t.Rates)
	codec.Values(c, 2, &t.Samples)
	c.Require(len(t.Rates) <= model.MaxSites && len(t.Samples) <= MaxSamples)
}

// Add takes in a report from site. What it says of keys outside span, from before a split, is left out.
func (t *Traffic) Add(now clock.Instant, site plan.Site, r Report, span keys.Span) {
	if t.Idle() {
		t.stepped = now
	}
	t.heard, t.longest = now, max(t.longest, r.Longest)
	if len(t.pending) < maxPending {
		counts := r.Counts.times(shareWithin(r.Samples, span))
		t.pending = append(t.pending, pending{site, counts, now, now.Add(min(r.Window, 2*slowWindow))})
	}
	if excess := len(t.Samples) + len(r.Samples) - MaxSamples; excess > 0 {
		t.Samples = slices.Delete(t.Samples, 0, min(len(t.Samples), excess+MaxSamples/16))
	}
	for _, sample := range r.Samples {
		if span.Contains(sample.Key) {
			sample.Site = site
			t.Samples = append(t.Samples, sample)
			t.fresh++
			t.latest++
		}
	}
	invariant.Check(len(t.Samples) <= MaxSamples, "a group's samples are bounded")
}

// Pool is Add for a Traffic that sums up many groups. It takes only a report's counts, which are paid out over some time.
func (t *Traffic) Pool(now clock.Instant, site plan.Site, counts Counts, over time.Duration) {
	if t.Idle() {
		t.stepped = now
	}
	t.heard = now
	// Reports that come close together share an entry.
	for i := len(t.pending) - 1; i >= 0 && t.pending[i].until.Sub(now) > over-over/8; i-- {
		if p := &t.pending[i]; p.site == site {
			p.counts = p.counts.Plus(1, counts)
			return
		}
	}
	if len(t.pending) < maxPending {
		t.pending = append(t.pending, pending{site, counts, now, now.Add(over)})
	}
}

// Offer enters a report's partner in the draw for TakePartner.
func (t *Traffic) Offer(r Report, random *rand.Rand) {
	if r.Partner == "" {
		return
	}
	shared := r.Counts.SharedReads + r.Counts.Arrived.Shared
	t.shared += shared
	if random.Float64()*t.shared <= shared {
		t.partner = r.Partner
	}
}

// TakePartner returns a key in another group, drawn evenly from the requests across groups that have been
// offered since it was last called, or "" if there were none.
func (t *Traffic) TakePartner() string {
	partner := t.partner
	t.partner, t.shared = "", 0
	return partner
}

// Keep forgets all but the newest samples.
func (t *Traffic) Keep(samples int) {
	if excess := len(t.Samples) - samples; excess > 0 {
		t.Samples = slices.Delete(t.Samples, 0, excess)
	}
}

// Idle reports whether nothing has been heard for a long time.
func (t *Traffic) Idle() bool { return t.heard == 0 }

// Fresh returns how many samples have come since the last call of Seen.
func (t *Traffic) Fresh() int { return t.fresh }

// Seen resets Fresh.
func (t *Traffic) Seen() { t.fresh = 0 }

// TakeLongest returns the longest latency that has been reported since it was last called.
func (t *Traffic) TakeLongest() time.Duration {
	longest := t.longest
	t.longest = 0
	return longest
}

// Step returns what happened in each of the world's sites since the last step, and how long that was.
func (t *Traffic) Step(now clock.Instant, world *model.World) ([]Counts, time.Duration) {
	elapsed := now.Sub(t.stepped)
	t.stepped = now
	step := make([]Counts, len(world.Names))
	for i := range t.pending {
		p := &t.pending[i]
		due := min(1, now.Sub(p.from).Seconds()/p.until.Sub(p.from).Seconds())
		if site := world.Index(p.site); site >= 0 {
			step[site] = step[site].Plus(due, p.counts)
		}
		p.counts, p.from = Counts{}.Plus(1-due, p.counts), now
	}
	t.pending = slices.DeleteFunc(t.pending, func(p pending) bool { return p.until <= now })

	if now.Sub(t.heard) > idleAfter {
		*t = Traffic{}
	} else if elapsed > 0 {
		seconds := elapsed.Seconds()
		fade, changed := turnover(t.Recent(world), step, seconds)
		t.changed = changed
		if changed { // the boundaries of the new traffic would be lost among the samples of the old
			t.Samples = slices.Delete(t.Samples, 0, max(len(t.Samples)-t.latest, 0))
			t.fresh = len(t.Samples)
		}
		keep := math.Exp(-fade)
		for site, counts := range step {
			rates := t.ratesOf(world.Names[site])
			rates.Counts = Counts{}.Plus(keep, rates.Counts).Plus((1-keep)/seconds, counts)
		}
		t.drift.note(now, Arrivals(t.Recent(world)))
	}
	t.latest = 0
	return step, elapsed
}

// Changed reports whether the last step was plainly unlike the traffic before it.
func (t *Traffic) Changed() bool { return t.changed }

// turnover returns by how many powers of e a step should fade the rates before it, and
// whether the traffic has plainly changed.
func turnover(rates, step []Counts, seconds float64) (float64, bool) {
	count := Sum(step).evidence()
	if count > 0 && Arrivals(step).Distance(Arrivals(rates)) > 0.2+2/math.Sqrt(count) {
		return max(2, seconds/shortestRecent), true
	}
	count = max(count, Sum(rates).evidence()*seconds) // so that traffic which has stopped is forgotten too
	return min(max(count/RecentCount, seconds/longestRecent), seconds/shortestRecent), false
}

func (t *Traffic) ratesOf(site plan.Site) *SiteRates {
	i := slices.IndexFunc(t.Rates, func(r SiteRates) bool { return r.Site == site })
	if i < 0 {
		i, t.Rates = len(t.Rates), append(t.Rates, SiteRates{Site: site})
	}
	return &t.Rates[i]
}

// Recent returns what has lately happened each second, in each of the world's sites.
func (t *Traffic) Recent(world *model.World) []Counts {
	counts := make([]Counts, len(world.Names))
	for _, rates := range t.Rates {
		if site := world.Index(rates.Site); site >= 0 {
			counts[site] = rates.Counts
		}
	}
	return counts
}

// Within returns the part of the traffic that falls in span, as the samples divide it.
func (t *Traffic) Within(span keys.Span) Traffic {
	part := Traffic{heard: t.heard, stepped: t.stepped}
	for _, rates := range t.Rates {
		own := slices.DeleteFunc(slices.Clone(t.Samples), func(s Sample) bool { return s.Site != rates.Site })
		part.Rates = append(part.Rates, SiteRates{rates.Site, rates.times(shareWithin(own, span))})
	}
	for _, sample := range t.Samples {
		if span.Contains(sample.Key) {
			part.Samples = append(part.Samples, sample)
		}
	}
	part.fresh = len(part.Samples)
	return part
}

// Absorb adds what an earlier leader, or a merged neighbour, knew.
func (t *Traffic) Absorb(now clock.Instant, other Traffic) {
	if len(other.Samples) == 0 {
		return
	}
	if t.Idle() {
		t.heard, t.stepped = now, now
	}
	for _, rates := range other.Rates {
		own := t.ratesOf(rates.Site)
		own.Counts = own.Plus(1, rates.Counts)
	}
	t.Samples = slices.Concat(other.Samples, t.Samples)
	t.Samples = t.Samples[max(0, len(t.Samples)-MaxSamples):]
	t.fresh += len(other.Samples)
}

// shareWithin returns the share of the sampled reads, and of the writes, that fall in span.
func shareWithin(samples []Sample, span keys.Span) (reads, writes float64) {
	var all, within model.Mix
	for _, sample := range samples {
		all = all.Plus(1, sample.Mix())
		if span.Contains(sample.Key) {
			within = within.Plus(1, sample.Mix())
		}
	}
	reads, writes = 1, 1
	if all.Reads > 0 {
		reads = within.Reads / all.Reads
	}
	if all.Writes > 0 {
		writes = within.Writes / all.Writes
	}
	return reads, writes
}

func (c Counts) times(reads, writes float64) Counts {
	scale := func(m model.Mix) model.Mix {
		return model.Mix{Reads: m.Reads * reads, Writes: m.Writes * writes, Shared: m.Shared * writes}
	}
	return Counts{
		scale(c.Arrived), scale(c.Finished), scale(c.Latency), scale(c.Bytes), c.SharedReads * reads, scale(c.Squares), c.LockWaits * writes,
	}
}

// Mix returns the operations that the sample stands for.
func (s Sample) Mix() model.Mix {
	if s.Write {
		return model.Mix{Writes: s.Weight}
	}
	return model.Mix{Reads: s.Weight}
}

// Arrivals returns the demand among counts.
func Arrivals(counts []Counts) model.Flows {
	flows := make(model.Flows, len(counts))
	for site, c := range counts {
		flows[site] = c.Arrived
	}
	return flows
}

// Sizes returns the mean bytes of each site's operations.
func Sizes(counts []Counts) model.Flows {
	sizes := make(model.Flows, len(counts))
	for site, c := range counts {
		sizes[site] = c.Sizes()
	}
	return sizes
}

// Grains returns the grain of each site's counts.
func Grains(counts []Counts) model.Flows {
	grains := make(model.Flows, len(counts))
	for site, c := range counts {
		grains[site] = c.Grain()
	}
	return grains
}

// SharedReads returns the share of each site's reads that span groups.
func SharedReads(counts []Counts) []float64 {
	shares := make([]float64, len(counts))
	for site, c := range counts {
		if c.Arrived.Reads > 0 {
			shares[site] = min(c.SharedReads/c.Arrived.Reads, 1)
		}
	}
	return shares
}

// Sum adds up the sites.
func Sum(counts []Counts) Counts {
	var sum Counts
	for _, c := range counts {
		sum = sum.Plus(1, c)
	}
	return sum
}

// MeanLatency returns the mean latency of the operations that finished, or zero if none did.
func (c Counts) MeanLatency() float64 {
	if c.Finished.Sum() == 0 {
		return 0
	}
	return c.Latency.Sum() / c.Finished.Sum()
}

// Contention estimates how often reads meet writes, from the keys that were sampled as both. It does not
// depend on the plan, as measured holds would: under owner no read is ever held.
func Contention(samples []Sample) model.Contention {
	written := make(map[string]float64)
	var total model.Mix
	for _, sample := range samples {
		total = total.Plus(1, sample.Mix())
		if sample.Write {
			written[sample.Key] += sample.Weight
		}
	}
	var reads, meetings float64
	for _, sample := range samples {
		if writes := written[sample.Key]; !sample.Write && writes > 0 {
			reads += sample.Weight
			meetings += sample.Weight * writes
		}
	}
	if reads == 0 {
		return model.Contention{}
	}
	return model.Contention{Reads: reads / total.Reads, Writes: meetings / reads / total.Writes}
}
