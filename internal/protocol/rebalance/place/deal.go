package place

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

// Deal returns the next moves that take a group to the nodes whose turn it is, at most one in each site. Consecutive
// turns go round the longest row, and keep level with it in the others. A node that cannot take a replica is passed over.
func (m *Map) Deal(g *Group, turn uint32) (moves Moves) {
	replicas := g.Plan.Goal.Replicas
	sites := m.SitesOf(replicas) & m.Permitted(g.Policy)
	if sites == 0 {
		return nil
	}
	for site := range sites.All() {
		row := m.rows[site]
		held := slices.DeleteFunc(slices.Clone(replicas), func(node plan.NodeID) bool { return m.Site(node) != site })
		first := m.rankAt(turn, site, sites)
		var wanted plan.Nodes
		for i := range held {
			wanted = wanted.With(row[(first+i)%len(row)])
		}
		for _, from := range slices.DeleteFunc(held, wanted.Has) {
			for _, to := range wanted {
				m.add(&moves, g, Move{From: from, To: to})
			}
		}
	}
	return moves
}

// rankAt returns the place in a site's row whose turn it is, for a group in some sites.
func (m *Map) rankAt(turn uint32, site int, sites model.Sites) int {
	longest, row := len(m.rows[m.AnchorSite(sites)]), len(m.rows[site])
	// A place in the longest row may face two nodes of this one. The laps divide it between them.
	lap, rank := int(turn)/longest, int(turn)%longest
	return (rank*row + lap%row) / longest
}

// Turn returns a turn at which Deal would leave a group where it is in the longest row, and how many turns go round
// that. It returns zeros if the group has no active replica.
func (m *Map) Turn(replicas plan.Nodes) (turn, round uint32) {
	anchor := m.anchor(replicas)
	if anchor == 0 {
		return 0, 0
	}
	at := m.positions[anchor]
	return uint32(at.rank), uint32(len(m.rows[at.site]))
}
