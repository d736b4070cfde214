package place

import (
	"cmp"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/codec"
	"github.com/shapeshift-kv/shapeshift/internal/plan"
)

// A Move takes a copy from one node to another of the same site.
type Move struct{ From, To plan.NodeID }

// Code implements codec.Value.
func (m *Move) Code(c *codec.Coder) {
	codec.Uint(c, &m.From)
	codec.Uint(c, &m.To)
}

// Moves is those under way in one group.
type Moves []Move

func (moves Moves) leaves(node plan.NodeID) bool {
	return slices.ContainsFunc(moves, func(m Move) bool { return m.From == node })
}

// Start returns the group's moves with one more, unless its site has one already.
//
// When the copy that marks the group's place moves, the others follow if they would be left out of
// reach. If together is set they follow anyway: nodes that share all their groups send fewer, fuller packets.
func (m *Map) Start(g *Group, move Move, together bool) Moves {
	copies, moves := g.Plan.Goal.Copies, slices.Clone(g.Moves)
	start := func(move Move) bool {
		site := m.Site(move.From)
		busy := slices.ContainsFunc(moves, func(other Move) bool { return m.Site(other.From) == site })
		if busy || copies.Has(move.To) || !m.Active(move.To) || g.Condition(move.To) >= Down {
			return false
		}
		if g.Condition(move.From) == Behind { // its site has enough to catch up on
			return false
		}
		moves = append(moves, move)
		return true
	}
	valid := copies.Has(move.From) && m.Site(move.From) == m.Site(move.To)
	if !valid || !start(move) || move.From != m.marker(copies) {
		return moves
	}
	pilot := m.Site(move.To)
	for _, node := range copies {
		if site := m.Site(node); site != pilot && m.Active(node) {
			alike := len(m.rows[site]) == len(m.rows[pilot])
			if together && alike || !m.near(move.To, node, g.ID) {
				start(Move{From: node, To: m.rows[site][m.opposite(move.To, site, g.ID)]})
			}
		}
	}
	return moves
}

// Towards returns the moves that put a group's copies on the same nodes as another's.
func (m *Map) Towards(copies, others plan.Nodes) Moves {
	var moves Moves
	for _, from := range copies {
		for _, to := range others {
			taken := slices.ContainsFunc(moves, func(m Move) bool { return m.From == from || m.To == to })
			if !taken && m.Site(from) == m.Site(to) && !others.Has(from) && !copies.Has(to) {
				moves = append(moves, Move{from, to})
			}
		}
	}
	return moves
}

// A Load is what some copies ask of their node.
type Load struct {
	Copies float64 // a leader counts as more than one
	Work   float64 // each second, in units of a local read
}

// Idle reports whether the copies have so little work that only their number matters.
func (l Load) Idle() bool { return l.Work < idleWork*l.Copies }

// Plus returns l and some multiple of other.
func (l Load) Plus(times float64, other Load) Load {
	return Load{l.Copies + times*other.Copies, l.Work + times*other.Work}
}

// Code implements codec.Value.
func (l *Load) Code(c *codec.Coder) {
	codec.Float(c, &l.Copies)
	codec.Float(c, &l.Work)
}

// A Holding is a copy that its node could give up.
type Holding struct {
	Group   plan.GroupID
	Copies  plan.Nodes // all the group's
	Bytes   int64
	Load    Load
	Leading Load // the part of Load that passes with the leadership; zero unless this copy leads
	Recent  bool // it has only just been moved here
}

// A Giver is a node that may have too much.
type Giver struct {
	Node     plan.NodeID
	Load     Load
	Holdings []Holding
	Budget   int64 // the bytes that it may yet give away
	Giving   bool  // it has begun to even out its neighbourhood
}

// A Neighbour is a node that could take copies.
type Neighbour struct {
	Node plan.NodeID
	Load Load
}

// A Gift is a copy that a node should give to a neighbour, or only its leadership, if the
// neighbour has a copy too.
type Gift struct {
	Group plan.GroupID
	To    plan.NodeID
	Load  Load
	Bytes int64 // at least leastMove
}

const (
	// Two nodes are even if their loads differ by no more than this share of the mean. It takes a
	// wider gap to start evening them out, since every move is a snapshot, and loads wander.
	even, uneven = 0.18, 0.4

	// With so many copies, chance no longer makes a node look uneven.
	fineGrained = 32
	// A node with this many times the mean passes on even the copies that it has just been given.
	overrun = 1.75

	idleWork = 25 // the least that holding a copy is taken to cost

	// MoveBudget is the bytes that a node gives away at once, if they are more than one copy.
	MoveBudget = 64 << 20
	leastMove  = MoveBudget / 128
)

// Shed returns what a node should give away to even out its site. Only the giver decides, and it
// gives no more than its own excess, so nodes that act on the same old figures do not overshoot.
func (m *Map) Shed(giver Giver, neighbours []Neighbour) []Gift {
	self, own, holdings, budget := giver.Node, giver.Load, giver.Holdings, giver.Budget
	total := own
	for _, n := range neighbours {
		total = total.Plus(1, n.Load)
	}
	if len(neighbours) == 0 || total.Copies <= 0 {
		return nil
	}
	// Numbers of copies count as well as work, since tonight's work will be elsewhere.
	perCopy := max(idleWork, total.Work/total.Copies/4)
	weigh := func(l Load) float64 { return l.Work + perCopy*l.Copies }
	byLoad := func(a, b Neighbour) int { return cmp.Compare(weigh(a.Load), weigh(b.Load)) }
	mean := weigh(total) / float64(len(neighbours)+1)

	holdings, neighbours = slices.Clone(holdings), slices.Clone(neighbours)
	slices.SortStableFunc(holdings, func(a, b Holding) int { return cmp.Compare(weigh(b.Load), weigh(a.Load)) })
	// A node that is not above its neighbours' mean still owes its share to one far below it.
	poorest := slices.MinFunc(neighbours, byLoad)
	keep := min(mean, weigh(own)-(weigh(own)-weigh(poorest.Load))/float64(len(neighbours)+1))
	steady, tolerance := own.Idle() || own.Copies >= fineGrained, uneven
	if steady || giver.Giving {
		tolerance = even
	}
	var gifts []Gift
	for _, h := range holdings {
		if h.Recent && !steady && weigh(own) < overrun*mean {
			continue
		}
		slices.SortStableFunc(neighbours, byLoad)
		for i, n := range neighbours {
			gap, excess := weigh(own)-weigh(n.Load), weigh(own)-keep
			if gap <= tolerance*mean {
				break
			}
			gift, ok := m.gift(self, h, n.Node)
			weight := weigh(gift.Load)
			if !ok || weight > 0.7*gap || weight > 2*excess || gift.Bytes > budget && budget < MoveBudget {
				continue
			}
			gifts, budget = append(gifts, gift), budget-gift.Bytes
			own, neighbours[i].Load = own.Plus(-1, gift.Load), n.Load.Plus(1, gift.Load)
			break
		}
	}
	return gifts
}

func (m *Map) gift(self plan.NodeID, h Holding, to plan.NodeID) (Gift, bool) {
	if h.Copies.Has(to) {
		return Gift{Group: h.Group, To: to, Load: h.Leading, Bytes: leastMove}, h.Leading.Copies > 0
	}
	marker := m.marker(h.Copies)
	gift := Gift{Group: h.Group, To: to, Load: h.Load, Bytes: max(h.Bytes, leastMove)}
	return gift, marker == self || m.near(marker, to, h.Group)
}
