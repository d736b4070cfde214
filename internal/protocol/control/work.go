package control

import (
	"math"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/place"
)

const (
	// The work of a replica, in local reads. Only the proportions matter, and only roughly.
	entryWork   = 2   // applying an entry
	leadingWork = 3   // sending it to the others, besides
	leaderShare = 0.5 // of a replica, that leading counts as when there is no traffic

	// A transaction that is counted once has two entries in each of two groups, at least.
	sharedEntries = 4
	// leastPrice is the share of a loop that a unit of work is taken to need when nothing more is known.
	leastPrice = 1e-6

	workMemory = 2 * time.Second

	// Work counts for more on a loop that is busier than comfortable, and double for each further share.
	// Machines differ, and so do requests: only the loop itself shows that its node has too much.
	comfortable, doubling = 0.6, 0.22
)

// A workMeter measures what a replica asks of its node.
type workMeter struct {
	read    float64 // since the last weighing
	applied uint64  // at the last weighing
	reads   float64 // a second
	entries float64 // a second
	load    place.Load
	leading place.Load // the part of load that is due to leading
	crowded int        // weighings in a row at which it was too much for one node
}

// halve is for a group that is being split, long before the averages would show that.
func (w *workMeter) halve() {
	w.crowded, w.reads, w.entries = 0, w.reads/2, w.entries/2
	w.leading.Work, w.load.Work = w.leading.Work/2, w.load.Work/2
}

func (b *balancer) pressure() float64 { return math.Exp2(max(b.busy-comfortable, 0) / doubling) }

// relief returns what giving up a load would take off the node's. Its other work would then count
// for less too, and a node that did not allow for that would give away twice too much.
func (b *balancer) relief(l place.Load) place.Load {
	l.Work *= min(b.pressure(), 2)
	return l
}

// weigh brings the load of each replica up to date, and returns the node's.
func (c *Controller) weigh() place.Load {
	b := &c.balancer
	seconds := max(c.Clock.Since(b.weighed), time.Millisecond).Seconds()
	keep := math.Exp(-seconds / workMemory.Seconds())
	b.weighed, b.total, b.leadingWork = c.Clock.Now(), place.Load{}, 0
	b.busy = keep*b.busy + (1-keep)*c.meter.Busy()
	pressure := b.pressure()
	for _, share := range c.shares {
		for _, h := range share {
			w := &h.work
			bytes := float64(h.Usage().TotalBytes)
			w.load.Bytes = bytes
			if h.dormant {
				b.total = b.total.Plus(1, place.Load{Replicas: w.load.Replicas, Leaders: w.load.Leaders, Bytes: bytes})
				continue
			}
			applied := h.Applied()
			if w.applied == 0 || applied < w.applied { // a snapshot's entries were not applied here
				w.applied = applied
			}
			w.reads = keep*w.reads + (1-keep)*w.read/seconds
			w.entries = keep*w.entries + (1-keep)*float64(applied-w.applied)/seconds
			w.read, w.applied, w.leading = 0, applied, place.Load{}
			if h.Leader() == c.Self {
				w.leading = place.Load{Replicas: leaderShare, Leaders: 1, Work: pressure * leadingWork * w.entries}
			}
			w.load = w.leading.Plus(1, place.Load{Replicas: 1, Work: pressure * (w.reads + entryWork*w.entries), Bytes: bytes})
			b.total, b.leadingWork = b.total.Plus(1, w.load), b.leadingWork+w.leading.Work
		}
	}
	if math.Abs(b.total.Work-b.settled) > shift*b.settled && len(b.moves) == 0 {
		b.settled, b.changed = b.total.Work, c.Clock.Now()
	}
	return b.total
}

// leadingShare returns the share of its node's time that leading a group takes.
func (c *Controller) leadingShare(h *Held) float64 {
	return c.meter.Busy() * h.work.leading.Work / max(c.balancer.total.Work, crowdingWork)
}

// utilization returns the share of its capacity that a loop uses, when it is busy for some share of the time.
// A loop with time to spare spends it on small batches: one that is 70% busy can do twice the work.
func utilization(busy float64) float64 { return busy * busy }

// expectedUse returns the node's utilization as it will soon be. The slower average lags the quicker by
// workMemory, so their difference is what a steady rise adds in that time. When writes are rising, so is
// every replica's work, whoever leads.
func (c *Controller) expectedUse() float64 {
	use := utilization(c.meter.Busy())
	return use + max(use-utilization(c.balancer.busy), 0)
}

// price returns the share of the node's capacity that a unit of work has been taking.
func (b *balancer) price() float64 {
	return utilization(b.busy) / max(b.total.Work/b.pressure(), crowdingWork)
}

// leadingWork returns the work that a choice would add to its leader's node, which has a replica already:
// that of leading, and the reads that would newly come to it. It goes by the traffic that is expected,
// since a change of plan mostly comes with a change of traffic, and the averages lag.
func (at *situation) leadingWork(h *Held, to model.Choice) float64 {
	m := at.model
	all := m.Demand.Rates.Total()
	work := leadingWork * max(all.Writes+sharedEntries*all.Shared, h.work.entries)
	if readers := m.Readers(to); readers != 0 {
		for site := range (m.Bounds.Sites &^ readers).All() {
			work += m.Demand.Rates[site].Reads / float64(readers.Len())
		}
	}
	return work
}

// burdens reports whether the readers that a choice adds would be more work than they save. Each
// is waited for by every write, and spares another site's node every read of its own.
func (at *situation) burdens(to model.Choice) bool {
	m := at.model
	all, added := m.Demand.Rates.Total(), 0.0
	for site := range (m.Readers(to) &^ m.Readers(at.choice)).All() {
		added += all.Writes + all.Shared - m.Demand.Rates[site].Reads
	}
	return added > 0
}
