package liveness

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/version"
)

// This file finds that the node is being denied its processors, as by a CPU quota or by its host. A loop's queue shows that
// late or not at all, since inputs then wait in the sockets. Speeds take seconds to show it.
//
// A node that has too much work for its quota waits for processors too, and its roles would take that with them. But it uses
// as much CPU as it has ever had, and more than the others. A starved node uses clearly less. See journal/slow-machine.md.

const (
	// A node is kept waiting if its threads wake this late, and loopMargin times as late as most peers' do.
	lateWake = 4 * time.Millisecond
	// It is starved once that has been so for some reports, in which it has used only a share of the CPU that it should get.
	starvedReports, starvedShare = 4, 0.7
	// One whose threads wake frozenWake late should get leastCores, however little work it has had.
	frozenWake, leastCores = 25 * time.Millisecond, 0.5
	// The most CPU that it has had is forgotten over about so many reports.
	coresMemory = 300
)

// A Run is how the node's process has been run since the last report.
type Run struct {
	Lasted time.Duration
	Used   time.Duration // of all processors together
	Late   time.Duration // the mean time from when a thread was to wake until it ran
}

// cores is what Runs have shown.
type cores struct {
	late        time.Duration // the longest of late, decaying
	using, most float64       // processors, while it was not kept waiting

	// The reports since it began to be kept waiting. One alone that shows no wait does not end those.
	spell   Run
	reports int
	lull    bool
}

// Ran takes in a report, which should come with each of OwnLoop.Waited, and just before it.
func (p *Peers) Ran(r Run) {
	c, l := &p.cores, &p.OwnLoop
	c.late = max(c.late-c.late/4, r.Late)
	l.denied = 0
	if r.Late > lateWake {
		c.spell = Run{c.spell.Lasted + r.Lasted, c.spell.Used + r.Used, c.spell.Late + r.Late}
		c.reports, c.lull = c.reports+1, false
		if c.reports == 4*starvedReports { // so that it goes by the last second or so
			c.spell, c.reports = Run{c.spell.Lasted / 2, c.spell.Used / 2, c.spell.Late / 2}, c.reports/2
		}
		if theirs, alone := p.waitsAlone(r.Late); alone && (l.slow || c.getsTooLittle(theirs)) {
			l.denied = r.Late
		}
		l.starved = l.denied > 0 && c.reports >= starvedReports
		return
	}
	if l.starved = false; c.lull {
		c.spell, c.reports = Run{}, 0
	}
	c.lull = true
	if c.reports == 0 && !l.slow && r.Lasted > 0 {
		c.using += (r.Used.Seconds()/r.Lasted.Seconds() - c.using) / 8
		c.most = max(c.most-c.most/coresMemory, c.using)
	}
}

// getsTooLittle reports whether the node has had clearly less CPU in this spell than it has had before, or than its peers have.
func (c *cores) getsTooLittle(theirs float64) bool {
	got := c.spell.Used.Seconds() / c.spell.Lasted.Seconds()
	frozen := c.spell.Late/time.Duration(c.reports) > frozenWake
	return got < starvedShare*max(c.most, theirs) || frozen && got < leastCores
}

// waitsAlone reports whether most peers say that they wait far less for processors, and returns what the median one has had.
// Nodes that share a machine wait together.
func (p *Peers) waitsAlone(late time.Duration) (theirs float64, alone bool) {
	const fewest = 2
	var linked int
	var calm []float64
	for _, peer := range p.all {
		if !peer.linked() {
			continue
		}
		if linked++; peer.wasAlive && late > lateWake+loopMargin*peer.lateWake {
			calm = append(calm, peer.mostCores)
		}
	}
	if len(calm) < fewest || 2*len(calm) <= linked || !p.members.Active(version.Release4) { // earlier releases do not say
		return 0, false
	}
	slices.Sort(calm)
	return calm[(len(calm)-1)/2], true
}
