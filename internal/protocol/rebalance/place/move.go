package place

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A Move takes a replica from one node to another of the same site.
type Move struct{ From, To plan.NodeID }

// Code implements codec.Value.
func (m *Move) Code(c *codec.Coder) {
	codec.Uint(c, 1, &m.From)
	codec.Uint(c, 2, &m.To)
}

// Moves is those under way in one group.
type Moves []Move

func (moves Moves) leaves(node plan.NodeID) bool {
	return slices.ContainsFunc(moves, func(m Move) bool { return m.From == node })
}

// Loose reports whether each of a group's replicas moves alone, and to any node of its site. Where groups keep to some sites,
// the rows hold different groups, so a move that evens out one row would upset the others. Large groups are too few to
// give a node many peers by that.
func Loose(goal plan.Layout, bytes float64) bool { return len(goal.Sites) > 0 && bytes > minByteGap }

// Start returns the group's moves with one more, unless its site has one already.
//
// When the replica that marks the group's place moves, the others follow if they would be left out of
// reach. If together is set they follow anyway, and by as many places if they can: what evens out one
// row then evens out all, and nodes that share all their groups send fewer, fuller packets.
func (m *Map) Start(g *Group, move Move, together bool) Moves {
	replicas, moves := g.Plan.Goal.Replicas, slices.Clone(g.Moves)
	valid := replicas.Has(move.From) && m.Site(move.From) == m.Site(move.To)
	if !valid || !m.add(&moves, g, move) || move.From != m.anchor(replicas) || Loose(g.Plan.Goal, g.Bytes) {
		return moves
	}
	anchorSite, places := m.Site(move.To), m.positions[move.To].rank-m.positions[move.From].rank
	for _, node := range replicas {
		if site := m.Site(node); site != anchorSite && m.Active(node) {
			to, row := node, m.rows[site]
			if together && len(row) == len(m.rows[anchorSite]) {
				to = row[(m.positions[node].rank+places+len(row))%len(row)]
			}
			if !m.near(move.To, to, g.ID) {
				to = row[m.opposite(move.To, site, g.ID)]
			}
			m.follow(&moves, g, Move{From: node, To: to})
		}
	}
	return moves
}

// Gather returns the moves that bring back the replicas that are out of reach, as the rows grow.
func (m *Map) Gather(g *Group) (moves Moves) {
	replicas := g.Plan.Goal.Replicas
	anchor := m.anchor(replicas)
	if anchor == 0 || m.SitesOf(replicas).Len() < len(replicas) {
		return nil // several in one site cannot all be in one place
	}
	for _, node := range replicas {
		if site := m.Site(node); m.Active(node) && !m.near(anchor, node, g.ID) {
			m.follow(&moves, g, Move{From: node, To: m.rows[site][m.opposite(anchor, site, g.ID)]})
		}
	}
	return moves
}

// Follow returns the moves that take a group's replicas to the nodes of another group, at most one in each site.
func (m *Map) Follow(g *Group, theirs plan.Nodes) (moves Moves) {
	for _, from := range g.Plan.Goal.Replicas {
		for _, to := range theirs {
			if !theirs.Has(from) && m.Site(from) == m.Site(to) {
				m.follow(&moves, g, Move{From: from, To: to})
			}
		}
	}
	return moves
}

// follow adds a move that nobody has asked for, unless its site has enough to catch up on.
func (m *Map) follow(moves *Moves, g *Group, move Move) {
	if g.Condition(move.From) != Behind {
		m.add(moves, g, move)
	}
}

// add reports whether a move could be added.
func (m *Map) add(moves *Moves, g *Group, move Move) bool {
	site := m.Site(move.From)
	busy := slices.ContainsFunc(*moves, func(other Move) bool { return m.Site(other.From) == site })
	if busy || g.Plan.Goal.Replicas.Has(move.To) || !m.Active(move.To) || g.Condition(move.To) >= Down {
		return false
	}
	*moves = append(*moves, move)
	return true
}
