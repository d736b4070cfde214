package model

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// Choices returns the plans worth comparing, simplest protocol first. They all fit the links.
func (m *Model) Choices() []Choice {
	leaders := m.Bounds.Leaders & m.Bounds.Available
	choices := make([]Choice, 0, leaders.Len()*18)
	for _, protocol := range []plan.Protocol{plan.Rowaa, plan.Owner, plan.Subset, plan.Quorum} {
		if !slices.Contains(m.Bounds.Protocols, protocol) {
			continue
		}
		for leader := range leaders.All() {
			if protocol == plan.Subset {
				choices = m.subsets(choices, leader)
			} else {
				choices = append(choices, Choice{Protocol: protocol, Leader: leader})
			}
		}
	}
	return slices.DeleteFunc(m.pledged(choices), func(c Choice) bool { return !m.Fits(c) })
}

// pledged appends the pledged choices. A reader with enough reach holds up no write, so every site that can pledge reads.
func (m *Model) pledged(choices []Choice) []Choice {
	readers := m.Bounds.Available & m.World.Pledging
	for _, c := range []Choice{{Protocol: plan.Rowaa, Pledged: true}, {Protocol: plan.Subset, Readers: readers, Pledged: true}} {
		for c.Leader = range (m.Bounds.Leaders & readers).All() {
			if slices.Contains(m.Bounds.Protocols, c.Protocol) && m.CanPledge(c) {
				choices = append(choices, c)
			}
		}
	}
	return choices
}

// CanPledge reports whether a choice has readers in several sites, all of which pledge.
func (m *Model) CanPledge(c Choice) bool {
	readers := m.Readers(c)
	return readers.Len() > 1 && readers&^m.World.Pledging == 0
}

// Allows reports whether the sites that a choice names could take on their roles now, and it fits the links.
func (m *Model) Allows(c Choice) bool {
	return (m.Bounds.Leaders & m.Bounds.Available).Has(c.Leader) && c.Readers&^m.Bounds.Available == 0 &&
		slices.Contains(m.Bounds.Protocols, c.Protocol) && m.Fits(c) && (!c.Pledged || m.CanPledge(c))
}

// fewSites is the most sites among which every subset of readers is tried.
const fewSites = 5

// subsets appends the subsets of readers for one leader, smallest first. Among many sites it tries
// only the leader's nearest few, which cost the writes least, the few that read the most, and any one.
func (m *Model) subsets(choices []Choice, leader int) []Choice {
	others := m.Bounds.Available &^ Only(leader)
	first := len(choices)
	add := func(readers Sites) {
		c := Choice{Protocol: plan.Subset, Leader: leader, Readers: readers | Only(leader)}
		if c.Readers != m.Bounds.Sites && (others.Len() < fewSites || !slices.Contains(choices[first:], c)) {
			choices = append(choices, c)
		}
	}
	if others.Len() < fewSites {
		for readers := others; readers != 0; readers = (readers - 1) & others {
			add(readers)
		}
	} else {
		nearest := m.World.Nearest(nil, leader, others)[1:]
		busiest := slices.SortedStableFunc(slices.Values(nearest), func(a, b int) int {
			return cmp.Compare(m.Demand.Rates[b].Reads, m.Demand.Rates[a].Reads)
		})
		var near, busy Sites
		for i := range nearest {
			near, busy = near|Only(nearest[i]), busy|Only(busiest[i])
			add(near)
			add(busy)
			add(Only(nearest[i]))
		}
	}
	if len(choices) == first && len(m.Bounds.Protocols) == 1 { // too few sites for a proper subset
		return append(choices, Choice{Protocol: plan.Subset, Leader: leader, Readers: others | Only(leader)})
	}
	slices.SortStableFunc(choices[first:], func(a, b Choice) int { return a.Readers.Len() - b.Readers.Len() })
	return choices
}

// Best returns the choice with the least mean latency, and that latency. Ties go to the simplest
// protocol, and then to the present leader. It reports false if there is nothing to choose.
func (m *Model) Best(choices []Choice) (Choice, float64, bool) {
	best, least := Choice{}, math.Inf(1)
	for _, c := range choices {
		mean := m.Mean(c)
		comesHome := c.Protocol == best.Protocol && c.Leader == m.Demand.Home && best.Leader != c.Leader
		if mean < least || mean == least && comesHome {
			best, least = c, mean
		}
	}
	return best, least, len(choices) > 0
}

// PledgedSuffix ends the description of a pledged choice.
const PledgedSuffix = " (pledged)"

// Describe spells a choice as "owner@genoa", "subset@rotterdam+genoa" or "rowaa@genoa (pledged)".
func (w *World) Describe(c Choice) string {
	var text strings.Builder
	text.WriteString(c.Protocol.String() + "@" + string(w.Names[c.Leader]))
	for reader := range (c.Readers &^ Only(c.Leader)).All() {
		text.WriteString("+" + string(w.Names[reader]))
	}
	if c.Pledged {
		text.WriteString(PledgedSuffix)
	}
	return text.String()
}
