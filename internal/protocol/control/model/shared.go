package model

import (
	"cmp"
	"math"
	"slices"
)

// A Spread is the requests from one site that span several groups. Those are in its Mix too.
type Spread struct {
	Reads                 float64 // counted as in a Mix, so that a read across n groups is 1/n
	ReadParts, WriteParts float64 // counted in full
}

// Plus returns s and some multiple of other.
func (s Spread) Plus(times float64, other Spread) Spread {
	return Spread{s.Reads + times*other.Reads, s.ReadParts + times*other.ReadParts, s.WriteParts + times*other.WriteParts}
}

// Times returns the spread of a mix whose kinds have each been multiplied by their own factor.
func (s Spread) Times(by Mix) Spread {
	return Spread{s.Reads * by.Reads, s.ReadParts * by.Reads, s.WriteParts * by.Shared}
}

// InFull returns a mix with each request across groups counted as a whole one.
func (s Spread) InFull(m Mix) Mix {
	return Mix{Reads: max(m.Reads-s.Reads, 0) + s.ReadParts, Writes: m.Writes, Shared: s.WriteParts}
}

// sharing is what a model knows of the groups that share its requests.
type sharing struct {
	partners []partner // none if they all take whichever plan is being priced
	reads    []float64 // for each site, the share of its reads that span groups
	others   Mix       // how many other groups such a read, and such a write, waits for
}

// A partner is a plan that some of those groups are under.
type partner struct {
	choice  Choice
	share   float64 // of the groups
	readers Sites
	waits   Flows
}

// Among returns the model of a group whose requests also wait for other groups. Each of those is under one of
// some plans, with equal chances, or if none are given, under the plan that is being priced.
//
// If inFull is set, Mean counts such a request as a whole one, which is what a plan costs if only this group
// takes it. Otherwise it counts 1/n, which adds up over the groups to what they cost together.
func (m *Model) Among(plans []Choice, rates Flows, spread []Spread, inFull bool) *Model {
	s := &sharing{reads: make([]float64, len(rates))}
	among := *m
	among.weights, among.sharing = slices.Clone(rates), s
	var total Spread
	for site, own := range spread {
		total = total.Plus(1, own)
		shared := own.Reads
		if inFull {
			among.weights[site], shared = own.InFull(rates[site]), own.ReadParts
		}
		s.reads[site] = min(share(shared, among.weights[site].Reads), 1)
	}
	s.others.Reads = max(share(total.ReadParts, total.Reads)-1, 1)
	s.others.Shared = max(share(total.WriteParts, rates.Total().Shared)-1, 1)
	for _, c := range plans {
		i := slices.IndexFunc(s.partners, func(p partner) bool { return p.choice == c })
		if i < 0 {
			i, s.partners = len(s.partners), append(s.partners, partner{c, 0, m.Readers(c), make(Flows, len(rates))})
			m.Predict(c, s.partners[i].waits)
		}
		s.partners[i].share += 1 / float64(len(plans))
	}
	return &among
}

func share(part, whole float64) float64 {
	if whole <= 0 {
		return 0
	}
	return part / whole
}

// slowest turns a site's waits for this group into its waits for all the groups that its requests span.
func (m *Model) slowest(site int, readers Sites, own Mix) Mix {
	s, wait := m.sharing, own
	var room [8]outcome
	if s.reads[site] > 0 {
		across := m.readBoth(site, readers, own.Reads)
		if len(s.partners) > 0 {
			pairs := room[:0]
			for _, p := range s.partners {
				pairs = append(pairs, outcome{m.readBoth(site, readers&p.readers, max(own.Reads, p.waits[site].Reads)), p.share})
			}
			across = expectedMax(pairs, s.others.Reads)
		}
		wait.Reads += s.reads[site] * (across - own.Reads)
	}
	if len(s.partners) > 0 && m.weights[site].Shared > 0 {
		pairs := room[:0]
		for _, p := range s.partners {
			pairs = append(pairs, outcome{max(own.Shared, p.waits[site].Shared), p.share})
		}
		wait.Shared = expectedMax(pairs, s.others.Shared)
	}
	return wait
}

// readBoth is the wait of a read across two groups, of which one round takes so long. It needs two rounds, so
// it is handed to the nearest site that reads both, if there is one.
func (m *Model) readBoth(site int, common Sites, round float64) float64 {
	if common == 0 {
		return 2 * round
	}
	nearest := math.Inf(1)
	for reader := range common.All() {
		nearest = min(nearest, m.World.Trip(site, reader))
	}
	return max(round, nearest)
}

type outcome struct{ wait, chance float64 }

// expectedMax returns the mean of the longest of so many independent draws. It sorts the outcomes.
func expectedMax(outcomes []outcome, draws float64) float64 {
	slices.SortFunc(outcomes, func(a, b outcome) int { return cmp.Compare(a.wait, b.wait) })
	mean, below := outcomes[len(outcomes)-1].wait, 0.0
	for i, o := range outcomes[:len(outcomes)-1] {
		below += o.chance
		if step := outcomes[i+1].wait - o.wait; step > 0 {
			mean -= step * math.Pow(below, draws)
		}
	}
	return mean
}
