package report

import (
	"cmp"
	"math"
	"slices"
)

// A Meter is something that the nodes count.
type Meter string

// The meters. Times are in seconds. A level, such as Leading, is multiplied by the time for which it held.
const (
	CPU       Meter = "cpu"
	Kernel    Meter = "kernel" // is part of CPU
	Queued    Meter = "queued" // threads that were ready, and had no core
	Stolen    Meter = "stolen"
	LoopBusy  Meter = "loop"
	LoopDelay Meter = "loop_delay" // a level
	Syncing   Meter = "syncing"
	Syncs     Meter = "syncs"
	Stalled   Meter = "stalled"
	Written   Meter = "written_bytes"
	Sent      Meter = "sent_bytes"
	Answering Meter = "answering"
	Answers   Meter = "answers"
	Leading   Meter = "leading" // a level
)

// Interval is what one node used between two polls.
type Interval struct {
	Node string            `json:"node"`
	From float64           `json:"from_s"`
	To   float64           `json:"to_s"`
	Used map[Meter]float64 `json:"used"`
}

// Spread is how one figure varies among the nodes or the sites.
type Spread struct {
	Name   string  `json:"name"`
	Median float64 `json:"median"`
	P90    float64 `json:"p90"`
	Most   float64 `json:"most"`
	MostAt string  `json:"most_at"`
}

// A figure is a row of the table of where the time goes: one meter for each unit of another, or for each second.
type figure struct {
	name    string
	of, per Meter
	less    Meter // is taken from of
	scale   float64
}

var figures = []figure{
	{name: "mean latency at a node, ms", of: Answering, per: Answers, scale: 1e3},
	{name: "requests a second", of: Answers, scale: 1},
	{name: "groups led", of: Leading, scale: 1},
	{name: "computing, cores", of: CPU, less: Kernel, scale: 1},
	{name: "in the kernel, cores", of: Kernel, scale: 1},
	{name: "threads waiting for a core", of: Queued, scale: 1},
	{name: "withheld by the host, %", of: Stolen, scale: 100},
	{name: "loop busy, %", of: LoopBusy, scale: 100},
	{name: "a packet waits for the loop, ms", of: LoopDelay, scale: 1e3},
	{name: "log syncing, %", of: Syncing, scale: 100},
	{name: "one sync, ms", of: Syncing, per: Syncs, scale: 1e3},
	{name: "store stalled, %", of: Stalled, scale: 100},
	{name: "written, MB/s", of: Written, scale: 1e-6},
	{name: "sent to other sites, MB/s", of: Sent, scale: 1e-6},
}

// elapsed is the time that a sum of intervals covers. It is the divisor of a figure that names none.
const elapsed Meter = ""

// spreads says where the time of some phases went. It leaves out what no node reported.
func (r *Run) spreads(sites []Row, wanted func(Phase) bool) []Spread {
	totals := map[string]map[Meter]float64{} // by node
	for _, in := range r.Cluster.Intervals {
		if !r.during((in.From+in.To)/2, wanted) {
			continue
		}
		if totals[in.Node] == nil {
			totals[in.Node] = map[Meter]float64{}
		}
		totals[in.Node][elapsed] += in.To - in.From
		for meter, used := range in.Used {
			totals[in.Node][meter] += used
		}
	}
	var means, tails []sample
	for _, site := range sites {
		means, tails = append(means, sample{site.Name, site.Mean}), append(tails, sample{site.Name, site.P99})
	}
	all := appendSpread(nil, "mean latency of a site, ms", means)
	all = appendSpread(all, "p99 of a site, ms", tails)
	for _, f := range figures {
		var samples []sample
		for node, total := range totals {
			used, reported := total[f.of]
			if f.less != "" {
				used -= total[f.less]
			}
			if reported && total[f.per] > 0 {
				samples = append(samples, sample{node, f.scale * used / total[f.per]})
			}
		}
		all = appendSpread(all, f.name, samples)
	}
	return all
}

type sample struct {
	at    string
	value float64
}

func appendSpread(all []Spread, name string, samples []sample) []Spread {
	if len(samples) == 0 {
		return all
	}
	slices.SortFunc(samples, func(a, b sample) int { return cmp.Or(cmp.Compare(a.value, b.value), cmp.Compare(a.at, b.at)) })
	quantile := func(q float64) sample { return samples[int(math.Ceil(q*float64(len(samples))))-1] }
	return append(all, Spread{name, quantile(0.5).value, quantile(0.9).value, quantile(1).value, quantile(1).at})
}
