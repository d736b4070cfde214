package model

import (
	"math"
	"slices"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/plan"
)

// Choices returns the plans worth comparing, simplest protocol first.
//
// Writes wait for the furthest reader, so any nearer site may as well read too. Of all the subsets
// only a leader's nearest few can therefore be best, which leaves a square number of choices.
func (m *Model) Choices() []Choice {
	leaders := m.Bounds.Leaders & m.Bounds.Available
	choices := make([]Choice, 0, leaders.Len()*(m.Bounds.Available.Len()+1))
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
	return choices
}

func (m *Model) subsets(choices []Choice, leader int) []Choice {
	var room [8]int
	order := m.World.Nearest(room[:0], leader, m.Bounds.Available)
	var readers Sites
	for i, site := range order {
		readers |= Only(site)
		proper := i > 0 && readers != m.Bounds.Sites
		if proper || i == len(order)-1 && i < 2 && len(m.Bounds.Protocols) == 1 {
			choices = append(choices, Choice{Protocol: plan.Subset, Leader: leader, Readers: readers})
		}
	}
	return choices
}

// Best returns the choice with the least mean wait, and that wait. Ties go to the simplest
// protocol, and then to the present leader. It reports false if there is nothing to choose.
func (m *Model) Best(choices []Choice) (Choice, float64, bool) {
	best, least := Choice{}, math.Inf(1)
	for _, c := range choices {
		mean := m.Mean(c)
		if mean < least || mean == least && c.Protocol == best.Protocol && c.Leader == m.Demand.Home &&
			best.Leader != c.Leader {
			best, least = c, mean
		}
	}
	return best, least, len(choices) > 0
}

// Describe spells a choice as "owner@genoa" or "subset@rotterdam+genoa".
func (w *World) Describe(c Choice) string {
	var text strings.Builder
	text.WriteString(c.Protocol.String() + "@" + string(w.Names[c.Leader]))
	for reader := range (c.Readers &^ Only(c.Leader)).All() {
		text.WriteString("+" + string(w.Names[reader]))
	}
	return text.String()
}
