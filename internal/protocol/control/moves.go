package control

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/place"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file is a leader's part in moving replicas. Their holders ask for that in balance.go.

const (
	// groupMoveLifetime bounds a move whose newcomer never catches up.
	groupMoveLifetime = 5 * time.Minute
	// smallGroup is the size up to which moving a replica costs little.
	smallGroup = 24 << 20
)

// relieve does what the holder of a replica has asked of its leader.
func (c *Controller) relieve(h *Held, from plan.NodeID, m *wire.Shed) {
	s, to := c.steering(h), m.To
	at, ok := c.situation(h)
	// A replica that lags for want of a link has nothing to spare. One that lags because its node is
	// saturated will do so until it is moved.
	urgent := m.Urgent && !c.LinkFull(from)
	lags := func(node plan.NodeID) bool { return !urgent && at.group.Condition(node) == place.Behind }
	switch goal := h.Plan().Goal; {
	case !ok:
	case to == 0 && lags(from): // its work is catching up, perhaps on keys that have been split off already
	case to == 0:
		c.halve(h)
	case lags(from) || slices.ContainsFunc(goal.Voters, lags):
	case !goal.Replicas.Has(to):
		// A move that the donor's own reads have caused says nothing of the other sites.
		reads := at.model.Demand.Rates[max(c.places.Site(from), 0)].Reads
		together := !m.Alone && reads <= at.model.Demand.Rates.Total().Reads/3+1
		s.moves = c.places.Start(&at.group, place.Move{From: from, To: to}, together)
		s.moving = c.Clock.Now()
	case from == goal.Leader && goal.Voters.Has(to) && at.group.Condition(to) == place.Ready:
		goal.Leader = to
		shifted := *h.Plan()
		shifted.Goal, at.group.Plan = goal, &shifted
		h.SetGoal(c.places.Arrange(&at.group, at.choice, c.gauge.World, c.swamped()|at.spared))
	}
}

// gather starts to move the replicas of a small group that have been left far from its place. The first
// group's are, since it is placed while the nodes are still joining, and every other descends from it.
func (c *Controller) gather(h *Held, s *steered, at *situation) {
	if len(s.moves) == 0 && !h.Switching() && h.Usage().TotalBytes <= smallGroup {
		s.moves, s.moving = c.places.Gather(&at.group), c.Clock.Now()
		at.group.Moves = s.moves
	}
}

// prune forgets the moves that are done, or cannot be.
func (c *Controller) prune(h *Held) {
	s := h.steered
	if len(s.moves) == 0 {
		return
	}
	if s.moving == 0 {
		s.moving = c.Clock.Now()
	}
	s.moves = slices.DeleteFunc(slices.Clone(s.moves), func(m place.Move) bool {
		return !h.Plan().Goal.Replicas.Has(m.From) || !c.places.Active(m.To) ||
			c.health.condition(h, m.To) >= place.Down || c.Clock.Since(s.moving) > groupMoveLifetime
	})
}
