package control

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/cut"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
)

// Keys that are written in order all go to one group, and so to one node of each site. So the group at the front of such
// a load has the ranges beyond it split off and scattered while they are empty. Each of those does the same when the
// load reaches it. A wrong guess leaves a few empty groups, which merge away.
const (
	// aheadAfter is the size at which a group begins that. A smaller load needs no more groups.
	aheadAfter = maxGroupBytes * 2 / 3
	// The ranges ahead are to last for aheadTime, which is a few times what a move takes.
	aheadTime          = 10 * time.Second
	minAhead, maxAhead = 2, 16
)

// splitAhead orders the splits ahead of a load, each of them once.
func (r *resizer) splitAhead() {
	growth := r.replica.Growth()
	if len(growth.Trail) < cut.MinTrail || r.replica.Group() == plan.SystemGroup {
		r.farthest = "" // the next load may be of lower keys
		return
	}
	newest := growth.Trail[len(growth.Trail)-1]
	if newest == r.front {
		return
	}
	r.front = newest
	n := min(minAhead+int(growth.Rate*aheadTime.Seconds()/aheadAfter), maxAhead)
	cells, onGrid := cut.Ahead(r.replica.Span(), growth, n)
	if len(cells) == 0 {
		return
	}
	// A group that ends within the next cell has been given its bounds by somebody who knew better.
	if !onGrid && (r.replica.Usage().TotalBytes < aheadAfter || !r.replica.Span().Contains(cells[min(1, len(cells)-1)].Start)) {
		return
	}
	for _, cell := range cells {
		if cell.Start > r.farthest {
			r.farthest = cell.Start
			r.node.out.command(Command{Kind: Scatter, Group: r.replica.Group(), Key: cell.Start, Turn: cell.Number})
			r.node.out.report(event.Event{Kind: event.SplitChosen, Group: r.replica.Group(), Reason: "ahead"})
		}
	}
}

// Scatter moves a group that this node leads to the nodes whose turn it is, unless it has grown too large to move
// cheaply. It is repeated until it reports that no more is to be done.
func (c *Controller) Scatter(group plan.GroupID, turn uint32) (done bool) {
	m := c.members[group]
	if c.shared.settings.Manual {
		return true
	}
	if m == nil || !m.Steerable() {
		return false
	}
	m.wake()
	c.Stay(group, aheadTime)
	p := c.lead(m)
	p.placer.Update()
	s := p.situation()
	if s == nil {
		return false
	}
	done = p.placer.Deal(&s.group, p.placer.Arrange(&s.group, s.choice, s.spared), turn)
	p.place(s, decision{Choice: s.choice}, s.timing)
	return done
}
