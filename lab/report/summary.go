package report

import (
	"cmp"
	"math"
	"slices"
	"strings"
)

// Summary is every figure that is derived from a run.
type Summary struct {
	Stats                     // of the whole run
	Wrong      int64          `json:"wrong"`
	Rate       float64        `json:"rate"`     // operations a second
	Coverage   float64        `json:"coverage"` // the part of the sites' traffic that was sent; 1 is all
	Lateness   Stats          `json:"lateness"`
	Phases     []PhaseSummary `json:"phases"`           // those with one name are taken together
	Swings     *PhaseSummary  `json:"swings,omitempty"` // all the phases that recur, if several do
	Sites      []Row          `json:"sites"`
	Ops        []Row          `json:"ops"`
	Adaptation []Adaptation   `json:"adaptation"`
	Recovery   []Recovery     `json:"recovery"`
	Switching  Switching      `json:"switching"`
	Faults     []FaultEffect  `json:"faults,omitempty"`
	Cost       Cost           `json:"cost"`

	Series       []Point            `json:"series"`
	SeriesBySite map[string][]Point `json:"series_by_site"`
}

// Row is the latencies of one site, operation or stream.
type Row struct {
	Name string `json:"name"`
	Stats
}

// PhaseSummary describes all the phases with one name.
type PhaseSummary struct {
	Row
	Seconds   float64         `json:"seconds"`
	Halves    [2]Stats        `json:"halves"`
	Sites     []Row           `json:"sites"`
	Ops       []Row           `json:"ops"`
	Streams   []StreamSummary `json:"streams"`
	Switching Switching       `json:"switching"`
	Census    Census          `json:"census,omitzero"` // the last one taken in it
	Spreads   []Spread        `json:"spreads,omitempty"`
}

// StreamSummary describes one stream in one phase.
type StreamSummary struct {
	Row
	Sites  []Row         `json:"sites"`
	Halves [2]StreamHalf `json:"halves"`
}

// StreamHalf describes one stream in half of a phase.
type StreamHalf struct {
	Stats
	Sites []Row `json:"sites"`
}

// Point is one second.
type Point struct {
	Second int `json:"second"`
	Stats
}

// Cost is what the run used. The nodes' figures are 0 where they could not be read.
type Cost struct {
	NodeCPUPerOp        float64 `json:"node_cpu_us_per_op"`
	BusiestNodeCores    float64 `json:"busiest_node_cores"`
	MedianNodeCores     float64 `json:"median_node_cores"`
	NodePeakBytes       int64   `json:"node_peak_bytes"`
	CrossSiteBytesPerOp float64 `json:"cross_site_bytes_per_op"`
	GeneratorCPUPerOp   float64 `json:"generator_cpu_us_per_op"`
	GeneratorPeakBytes  int64   `json:"generator_peak_bytes"`
}

// FaultEffect describes the time from a fault to the next one, or 20 s if that is shorter.
type FaultEffect struct {
	Fault
	Until float64      `json:"until_s"`
	Sites []SiteEffect `json:"sites"`
}

// SiteEffect is what one site's clients saw of a fault.
type SiteEffect struct {
	Row
	Stall float64 `json:"stall_ms"` // the longest time with work due and no answer at all
}

const faultWindowSeconds = 20

// Summarize computes the run's figures.
func (r *Run) Summarize() *Summary {
	all := make(cells, len(r.Cells))
	for i := range r.Cells {
		all[i] = &r.Cells[i]
	}
	s := &Summary{
		Stats: all.stats(), Wrong: r.Checks.WrongAnswers(), Lateness: r.Generator.Lateness.Stats(),
		Sites: all.rows(bySite), Ops: all.rows(byOp),
		Series: r.series(""), SeriesBySite: map[string][]Point{},
		Switching: summarizeSwitches(r.Cluster.Switches),
	}
	seconds := r.Phases[len(r.Phases)-1].End
	if r.Interrupted {
		seconds = max(float64(len(s.Series)), 1)
	}
	s.Rate = float64(s.Count) / seconds
	s.Cost = r.cost(s.Count, seconds)
	for _, share := range r.Shares {
		s.Coverage += 1 / float64(max(share.Shards*len(r.Sites), 1))
	}
	s.Coverage = math.Round(s.Coverage*1e6) / 1e6
	for _, site := range s.Sites {
		s.SeriesBySite[site.Name] = r.series(site.Name)
	}
	var names, recurring []string
	for _, p := range r.Phases {
		if slices.Contains(names, p.Name) {
			recurring = appendNew(recurring, p.Name)
		}
		names = appendNew(names, p.Name)
	}
	for _, name := range names {
		if phase := r.summarizePhases(all, name); phase.Count > 0 {
			s.Phases = append(s.Phases, phase)
		}
	}
	if len(recurring) > 1 {
		s.Swings = new(r.summarizePhases(all, recurring...))
	}
	for _, p := range r.Phases {
		if a, ok := adaptation(p, s.Series); ok {
			a.Switching = summarizeSwitches(r.switchesIn(func(q Phase) bool { return q == p }))
			s.Adaptation = append(s.Adaptation, a)
		}
	}
	s.Recovery = Recoveries(r.Phases, s.Series, s.SeriesBySite)
	for i := range r.Faults {
		s.Faults = append(s.Faults, r.faultEffect(i, s.Sites))
	}
	return s
}

func (r *Run) summarizePhases(all cells, names ...string) PhaseSummary {
	named := func(p Phase) bool { return slices.Contains(names, p.Name) }
	in := all.where(func(c *Cell) bool { return named(r.Phases[c.Phase]) })
	s := PhaseSummary{
		Row: Row{strings.Join(names, "+"), in.stats()}, Sites: in.rows(bySite), Ops: in.rows(byOp),
		Halves:    [2]Stats{in.half(1).stats(), in.half(2).stats()},
		Switching: summarizeSwitches(r.switchesIn(named)),
	}
	s.Spreads = r.spreads(s.Sites, named)
	for _, p := range r.Phases {
		if named(p) {
			s.Seconds += p.End - p.Start
		}
	}
	for _, census := range r.Cluster.Census {
		if r.during(census.At, named) {
			s.Census = census
		}
	}
	for label, stream := range in.split(byStream) {
		summary := StreamSummary{Row: Row{label, stream.stats()}, Sites: stream.rows(bySite)}
		for i := range summary.Halves {
			half := stream.half(i + 1)
			summary.Halves[i] = StreamHalf{half.stats(), half.rows(bySite)}
		}
		s.Streams = append(s.Streams, summary)
	}
	slices.SortFunc(s.Streams, func(a, b StreamSummary) int {
		return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Name, b.Name))
	})
	return s
}

func (r *Run) during(at float64, wanted func(Phase) bool) bool {
	return slices.ContainsFunc(r.Phases, func(p Phase) bool { return p.Start <= at && at < p.End && wanted(p) })
}

func (r *Run) switchesIn(wanted func(Phase) bool) []Switch {
	var in []Switch
	for _, s := range r.Cluster.Switches {
		if r.during(s.At, wanted) {
			in = append(in, s)
		}
	}
	return in
}

// series has a point for every second from 0, for one site, or for all if site is empty.
func (r *Run) series(site string) []Point {
	var seconds []Histogram
	for i := range r.Seconds {
		if s := &r.Seconds[i]; s.Second >= 0 && (site == "" || s.Site == site) {
			for len(seconds) <= s.Second {
				seconds = append(seconds, Histogram{})
			}
			seconds[s.Second].Merge(&s.Latencies)
		}
	}
	points := make([]Point, len(seconds))
	for i := range seconds {
		points[i] = Point{i, seconds[i].Stats()}
	}
	return points
}

// faultEffect starts a second early, to include the operations that the fault caught in flight.
func (r *Run) faultEffect(i int, sites []Row) FaultEffect {
	effect := FaultEffect{Fault: r.Faults[i], Until: r.Faults[i].At + faultWindowSeconds}
	from := math.Floor(effect.At - 0.5)
	for _, later := range r.Faults {
		if later.At >= effect.At+1 {
			effect.Until = min(effect.Until, later.At)
		}
	}
	effect.Until = min(effect.Until, r.Phases[len(r.Phases)-1].End)
	for _, site := range sites {
		var (
			latencies Histogram
			stall     float64
		)
		for j := range r.Seconds {
			s := &r.Seconds[j]
			if s.Site == site.Name && from <= float64(s.Second) && float64(s.Second) < effect.Until {
				latencies.Merge(&s.Latencies)
				stall = max(stall, s.Stall)
			}
		}
		effect.Sites = append(effect.Sites, SiteEffect{Row{site.Name, latencies.Stats()}, stall})
	}
	return effect
}

func (r *Run) cost(operations int64, seconds float64) Cost {
	each := 1 / float64(max(operations, 1))
	c := Cost{GeneratorCPUPerOp: r.Generator.CPUSeconds * 1e6 * each, GeneratorPeakBytes: r.Generator.PeakBytes}
	var cores []float64
	for _, n := range r.Cluster.Nodes {
		c.NodeCPUPerOp += n.CPUSeconds * 1e6 * each
		c.CrossSiteBytesPerOp += n.CrossSiteBytes * each
		c.NodePeakBytes = max(c.NodePeakBytes, n.PeakBytes)
		c.BusiestNodeCores = max(c.BusiestNodeCores, n.CPUSeconds/seconds)
		cores = append(cores, n.CPUSeconds/seconds)
	}
	c.MedianNodeCores = median(cores)
	return c
}

type cells []*Cell

func bySite(c *Cell) string   { return c.Site }
func byOp(c *Cell) string     { return c.Op }
func byStream(c *Cell) string { return c.Stream }

func (cs cells) stats() Stats {
	var all Histogram
	for _, c := range cs {
		all.Merge(&c.Latencies)
	}
	return all.Stats()
}

func (cs cells) half(half int) cells {
	return cs.where(func(c *Cell) bool { return c.Half == half })
}

func (cs cells) where(wanted func(*Cell) bool) cells {
	return slices.DeleteFunc(slices.Clone(cs), func(c *Cell) bool { return !wanted(c) })
}

func (cs cells) split(name func(*Cell) string) map[string]cells {
	parts := map[string]cells{}
	for _, c := range cs {
		parts[name(c)] = append(parts[name(c)], c)
	}
	return parts
}

func (cs cells) rows(name func(*Cell) string) []Row {
	var rows []Row
	for name, part := range cs.split(name) {
		rows = append(rows, Row{name, part.stats()})
	}
	slices.SortFunc(rows, func(a, b Row) int { return cmp.Compare(a.Name, b.Name) })
	return rows
}

func median(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}
