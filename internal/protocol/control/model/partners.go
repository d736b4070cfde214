package model

import (
	"math"
	"slices"
)

// A Partner is a plan that some of the groups which share requests with this one are under, or would prefer.
type Partner struct {
	Choice Choice
	Weight float64
}

// sharing is what a model knows of those groups.
type sharing struct {
	partners []partner
	reads    []float64 // for each site, the share of its reads that span groups
}

type partner struct {
	Partner
	latencies Flows
}

// Among returns the model of a group some of whose requests wait for other groups too: its Shared writes, and
// a share of each site's reads.
//
// The slower of two groups takes their mean time and half the difference. A group that counts 1/n of a request
// has paid its part of the mean, so what is left to pay is for how much its plan differs from its partners'.
func (m *Model) Among(partners []Partner, sharedReads []float64) *Model {
	s := &sharing{reads: sharedReads}
	for _, p := range partners {
		if p.Choice.Leader >= len(m.World.Names) { // its leader has another membership
			continue
		}
		i := slices.IndexFunc(s.partners, func(known partner) bool { return known.Choice == p.Choice })
		if i >= 0 {
			s.partners[i].Weight += p.Weight
			continue
		}
		latencies := make(Flows, len(m.World.Names))
		m.Predict(p.Choice, latencies)
		s.partners = append(s.partners, partner{p, latencies})
	}
	among := *m
	among.sharing = s
	return &among
}

// mismatch returns what a site's requests lose by the differences between a plan and the partners'.
func (m *Model) mismatch(site int, own Mix) (loss Mix) {
	for _, p := range m.sharing.partners {
		theirs := p.latencies[site]
		loss.Shared += p.Weight * math.Abs(own.Shared-theirs.Shared)
		if share := m.sharing.reads[site]; share > 0 {
			loss.Reads += p.Weight * share * math.Abs(own.Reads-theirs.Reads)
		}
	}
	return loss
}
