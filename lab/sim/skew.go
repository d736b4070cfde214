package sim

import (
	"cmp"
	"sort"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// The order between unrelated keys is promised only while the cluster times are within epsilon of each other. This file
// decides which operations that excuses. Both of these must be so:
//
//   - The run has made the wall clocks wrong in a way that the store does not promise to outvote. Skew that the store
//     causes by itself is never an excuse.
//   - When the operation began, its node's cluster time was more than epsilon behind one that had already given an answer.
//
// Such an operation may be ordered before that answer and later ones, if they are on other keys. Nothing else is excused.
//
// Nodes hear each other's clocks, so even wild ones are seldom more than a trip apart. Reads would then be fresh by their
// revisions alone, and a broken lease or quorum read would go unseen. So a lagging run, which is a kind of its own, starts
// every read seconds in the past. All that keeps it fresh there is what must do so whatever the clocks say.

// readLag outlasts every lease, and most faults.
const readLag = 5 * time.Second

// A skew is what a run knows of its clocks.
type skew struct {
	wild   bool   // the first condition has been met, and its effects may last
	passed []mark // for each answer that raised it, the highest cluster time at any answer, less epsilon
}

// A mark is a revision, and the last moment before the answer that reached it.
type mark struct {
	revision kv.Revision
	moment   int
}

// siteError and nodeError bound how wrong a good wall clock is: those of a site differ by 1 ms at most, and all by 5.
const siteError, nodeError = 2 * time.Millisecond, 500 * time.Microsecond

// The kinds of wrong wall clocks. Those of any other kind are good.
const secondOut, slightlyOut = 0, 1

// drawWalls decides how wrong the wall clocks of a run with drift are. It has dice of its own so as to change nothing else.
func drawWalls(seed uint64) (kind int, dice *world) {
	dice = newWorld(^seed, nil)
	return dice.IntN(5), dice
}

// setWalls brings the wall clocks, which start up to a second out, as close as was drawn.
func (c *cluster) setWalls(seed uint64) {
	if !c.scenario.drift || c.scenario.wrongWalls {
		return
	}
	switch kind, dice := drawWalls(seed); kind {
	case secondOut:
	case slightlyOut: // too little for any majority to prove, which gives the most skew
		for _, m := range c.machines {
			m.wallError /= 25
		}
	default:
		sites := make([]time.Duration, len(c.scenario.sites))
		for i := range sites {
			sites[i] = pick(dice, -siteError, siteError)
		}
		for _, m := range c.machines {
			m.wallError = sites[m.site] + dice.between(-nodeError, nodeError)
		}
	}
}

func (m *machine) wrongWall() bool { return m.wallError.Abs() > siteError+nodeError }

// noteWalls follows each step of wall clocks. Those of one site are outvoted, or of one node if there is only one site.
func (c *cluster) noteWalls() {
	var first *machine
	for _, m := range c.machines {
		switch {
		case !m.wrongWall():
		case first == nil:
			first = m
		case m.site != first.site || len(c.scenario.sites) == 1:
			c.goWild()
		}
	}
}

func (c *cluster) goWild() {
	c.skew.wild = true
	c.counts["seed with wild clocks"] = 1
}

// widestEpsilon is that of a cluster with several sites.
const widestEpsilon = 5 * time.Millisecond

// epsilon returns the bound on skew that docs/promises.md gives for a cluster.
func epsilon(view *membership.View) time.Duration {
	var all plan.Nodes
	for _, m := range view.Members {
		all = all.With(m.ID)
	}
	switch size := strengthOf(all, view); {
	case size.sites > 1:
		return widestEpsilon
	case size.voters > 1:
		return time.Millisecond
	}
	return 0
}

// begins is called as a node takes an operation in.
func (s *skew) begins(p *process, o *operation) {
	if p.scenario.readLag > 0 && !o.alwaysWrites() {
		o.slack = o.start
		return
	}
	if !s.wild {
		return
	}
	reading := cmp.Or(p.resumedAt, p.reading())
	i := sort.Search(len(s.passed), func(i int) bool { return s.passed[i].revision > reading })
	if i < len(s.passed) && s.passed[i].moment < o.start {
		o.slack = o.start - s.passed[i].moment
		p.counts["operation begun under skew"]++
	}
}

// answers is called as a node gives an answer.
func (s *skew) answers(p *process, moment int) {
	passed := p.reading() - clock.Revisions(epsilon(p.machine.disk.members))
	if len(s.passed) == 0 || passed > s.passed[len(s.passed)-1].revision {
		s.passed = append(s.passed, mark{passed, moment})
	}
}
