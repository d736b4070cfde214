package model

import (
	"math"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A Choice is a plan, in terms of sites. Its voters follow from it: every site under rowaa and
// quorum, and otherwise those nearest to the leader.
type Choice struct {
	Protocol plan.Protocol
	Leader   int
	Readers  Sites // under subset, including Leader; otherwise none, since the protocol says who reads
	Pledged  bool  // under rowaa and subset: readers' pledges stand in for their acknowledgements
}

// Bounds is what a group has to choose from.
type Bounds struct {
	Protocols []plan.Protocol
	Sites     Sites // those that hold replicas
	Live      Sites // those of them that answer and are not backlogged, which rowaa would wait for sooner or later
	Available Sites // those of them whose replicas keep up, and so could take on a role now
	Leaders   Sites // those of them that may lead
	Voters    int   // how many sites vote under owner and subset; 1 keeps the votes inside the leader's
}

// A Mix is a number for each kind of operation: how many there are, or the latency of each.
type Mix struct {
	Reads  float64
	Writes float64 // those that stay inside the group
	Shared float64 // writes that are a part of a transaction across groups
}

// Sum adds up the kinds.
func (m Mix) Sum() float64 { return m.Reads + m.Writes + m.Shared }

// Dot returns the total latency of m's operations.
func (m Mix) Dot(latencies Mix) float64 {
	return m.Reads*latencies.Reads + m.Writes*latencies.Writes + m.Shared*latencies.Shared
}

// Plus returns m and some multiple of other.
func (m Mix) Plus(times float64, other Mix) Mix {
	return Mix{m.Reads + times*other.Reads, m.Writes + times*other.Writes, m.Shared + times*other.Shared}
}

// Times multiplies each kind by its own factor.
func (m Mix) Times(by Mix) Mix {
	return Mix{m.Reads * by.Reads, m.Writes * by.Writes, m.Shared * by.Shared}
}

// Flows is a Mix for each site.
type Flows []Mix

// Total adds up the sites.
func (f Flows) Total() Mix {
	var total Mix
	for _, mix := range f {
		total = total.Plus(1, mix)
	}
	return total
}

// Times returns a multiple of f.
func (f Flows) Times(times float64) Flows {
	product := make(Flows, len(f))
	for site, mix := range f {
		product[site] = Mix{}.Plus(times, mix)
	}
	return product
}

// Dot returns the total latency of f's operations.
func (f Flows) Dot(latencies Flows) float64 {
	total := 0.0
	for site, mix := range f {
		total += mix.Dot(latencies[site])
	}
	return total
}

// Mean returns the mean latency of f's operations, or zero if there are none.
func (f Flows) Mean(latencies Flows) float64 {
	if count := f.Total().Sum(); count > 0 {
		return f.Dot(latencies) / count
	}
	return 0
}

// Distance returns the share of f's operations that would have to change site or kind for it to
// look like other. It is 1 if either has none.
func (f Flows) Distance(other Flows) float64 {
	total, otherTotal := f.Total().Sum(), other.Total().Sum()
	if total == 0 || otherTotal == 0 || len(f) != len(other) {
		return 1
	}
	sum := 0.0
	for site := range f {
		apart := Mix{}.Plus(1/total, f[site]).Plus(-1/otherTotal, other[site])
		sum += math.Abs(apart.Reads) + math.Abs(apart.Writes+apart.Shared)
	}
	return sum / 2
}

// Contention says how often reads meet writes on the same key.
type Contention struct {
	Reads  float64 // the share of the reads that go to keys which are being written
	Writes float64 // the share of the writes that one such key gets
}

// Blend returns c moved by some share towards a newer estimate.
func (c Contention) Blend(newer Contention, share float64) Contention {
	reads := (1-share)*c.Reads + share*newer.Reads
	if reads == 0 {
		return Contention{}
	}
	return Contention{Reads: reads, Writes: ((1-share)*c.Reads*c.Writes + share*newer.Reads*newer.Writes) / reads}
}

// Demand is the traffic on a group.
type Demand struct {
	Rates Flows // operations a second; a transaction across n groups counts as 1/n in each
	Sizes Flows // the bytes of each; may be nil
	// Present is what the group puts on each link now. It is nil if a plan need not fit the links.
	Present []Transfer

	Contention Contention
	Home       int     // the site that leads the group now
	Load       float64 // the share of a node's time that leading it takes
	Extra      Mix     // how much longer operations have been measured to take than the terms here explain
}
