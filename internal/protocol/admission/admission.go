// Package admission makes every decision to refuse a request, or hold it back, because of overload.
//
// Callers pass facts and obey the answer. Each refusal is counted under its [Reason], and the counts are reported
// for the log and the metrics once a second. A refused request has had no effect, so it may safely be sent again.
// The requests of nodes and operators for the cluster's own records are exempt from most rules, or nobody could mend an overload.
//
// A request is admitted once, at the node that its client has called, before it has sent anything. It has a cost
// ([Demand]), and waits in a [FairQueue] until that fits in the node's window, which follows the rate at which requests
// finish (window.go). So the excess of an overload waits, and is refused, where it has cost next to nothing.
//
// Wherever it waits, it draws on one allowance of time, which travels with it (patience.go).
//
// Batch work first waits in a [BatchQueue], whose pace keeps the queues of the nodes that it needs short (pace.go).
//
// At a replica's node, new work waits in a [Queue] behind heartbeats, entries, switches and resolves. The other rules
// there are backstops for what one node's window cannot see: a single hot node or group, a full link or disk, and long
// queues for locks (replica.go). The server bounds memory, and reports its refusals through [Controller.Add].
//
// A node has one [Controller], which measures its load and keeps its budgets and counts. Each handler asks through a
// [Gate] of its own, and the gates of different handlers may be used at the same time.
package admission

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
)

// LongWait is the queueing delay from which a busy loop is saturated. That delay is the mean time that an input waits for
// its iteration to begin. A loop with time to spare spends it on small batches, and so can be nearly always busy at half
// of its capacity. Only the delay tells the two apart. See journal/queueing-delay.md.
const LongWait = 2 * time.Millisecond

const (
	// A loop is busy when it works for this share of the time.
	busyFrom = 0.9
	// A node is overloaded when its loop is busy and a quarter of its new work starts more than tooLate late.
	// Either alone is harmless: a busy loop only makes larger batches, and lateness may be the network's fault.
	tooLate = 800 * time.Millisecond
	// Well before that it is strained: saturated, or half busy with a quarter of its new work over strainedFrom late,
	// as when it waits for a processor. Its heartbeats say so, and windows heed that for strainLasts.
	strainedFrom, strainLasts = 100 * time.Millisecond, 500 * time.Millisecond
	// An overload must last for graceReports load reports before anything is refused, which is long enough to clear
	// the burst that follows an election. Refusals then go on until none has been needed for calmReports.
	graceReports, calmReports = 10, 10

	// Leaders start to batch proposals once the loop is batchFrom busy, for up to maxBatchDelay.
	batchFrom, maxBatchDelay = 0.15, 4 * time.Millisecond

	// reportInterval is the least time between two reports of refusals.
	reportInterval = time.Second
)

// Load is what a replica may ask about how busy its node is.
type Load interface {
	// Saturated reports whether the node's loop has next to no idle time, and work queues for it.
	Saturated() bool
	// BatchDelay returns how long a leader should let proposals gather before it sends them.
	BatchDelay() time.Duration
}

// A Controller knows how loaded one node is, what is left of its budgets, and what it has refused.
type Controller struct {
	clock *clock.Clock
	knobs *knobs.Knobs

	busy                       float64       // the share of time for which the loop works, smoothed
	waited                     time.Duration // its queueing delay, smoothed
	behind                     bool          // at the last load report, a quarter of the new work was over strainedFrom late
	started                    int           // new requests since the last load report
	startedBehind, startedLate int           // those that were over strainedFrom, and over tooLate
	badReports                 int           // consecutive load reports that showed overload
	refusingFor                int           // load reports until it stops refusing

	strained      bool          // this node, at the last load report
	strainedUntil clock.Instant // this node or a peer
	farthest      time.Duration // the longest round trip to a peer

	log             logQueue
	backloggedUntil clock.Instant // this node's disk or a peer's

	delays delays

	threads int // that share the next iteration

	retries, copies budget
	// What the gates have spent and Collect has yet to take. They may run at the same time.
	spentRetries, spentCopies atomic.Int64 // of the budgets
	copiedBytes               atomic.Int64 // which the room that they are told of does not include yet

	gate       Gate // for callers that belong to the node, and not to a replica
	unreported Counts
	reportAt   clock.Instant
}

// New returns the controller of an idle node.
func New(c *clock.Clock, k *knobs.Knobs) *Controller {
	controller := &Controller{clock: c, knobs: k, threads: 1, delays: delays{peers: make(map[plan.NodeID]report)}}
	controller.gate = NewGate(controller)
	return controller
}

// ReportLoad takes in a load report: the share of the last tenth of a second for which the loop was busy, and its
// queueing delay in that time.
func (c *Controller) ReportLoad(share float64, waited time.Duration) {
	c.busy += (share - c.busy) / 4
	c.waited += (waited - c.waited) / 4
	c.delays.loop = waited
	c.behind = 4*c.startedBehind > c.started
	if share >= busyFrom && 4*c.startedLate > c.started {
		c.badReports++
	} else {
		c.badReports = 0
	}
	c.strained = share >= busyFrom && waited >= LongWait || share >= 0.5 && c.behind
	c.gate.HearStrain(c.strained)
	c.gate.HearBacklog(c.gate.Backlogged())
	c.started, c.startedBehind, c.startedLate = 0, 0, 0
	c.refusingFor = max(c.refusingFor-1, 0)
	if c.badReports > graceReports {
		c.refusingFor = calmReports
	}
}

// Strained reports whether the node is short of processor time.
func (g *Gate) Strained() bool { return g.node.strained }

// HearStrain takes in whether some node is strained.
func (g *Gate) HearStrain(strained bool) {
	if strained {
		g.node.strainedUntil = g.node.clock.Now().Add(strainLasts)
	}
}

func (c *Controller) anyStrained() bool { return c.clock.Now() < c.strainedUntil }

// SetFarthest takes in the longest round trip to a peer.
func (c *Controller) SetFarthest(rtt time.Duration) { c.farthest = rtt }

// SetThreads says how many threads share the work of an iteration, which may start so many times more.
func (c *Controller) SetThreads(threads int) { c.threads = threads }

// Overloaded reports whether the node refuses new work that is late.
func (c *Controller) Overloaded() bool { return c.refusingFor > 0 }

// Saturated implements Load.
func (c *Controller) Saturated() bool { return c.busy > busyFrom && (c.waited >= LongWait || c.behind) }

// BatchDelay implements Load. A message about one entry costs every replica nearly as much as one about ten, and a busy
// node loses more time in its queues than the delay costs.
func (c *Controller) BatchDelay() time.Duration {
	share := max(c.busy-batchFrom, 0) / (1 - batchFrom)
	return time.Duration(math.Sqrt(share) * float64(maxBatchDelay)).Round(time.Millisecond)
}

// Start decides on a client's request that has waited so long for the loop. An exempt one is always admitted. That
// takes some work to find out, so exempt is called only if the request would otherwise be refused.
func (c *Controller) Start(waited time.Duration, exempt func() bool) Verdict {
	if c.isStale(waited) && !exempt() {
		return c.refuseLate()
	}
	c.noteStart(waited)
	return Admit
}

// isStale reports whether new work that is so late should be refused. Refusing by lateness, and not at random, holds
// the queue at one length and never leaves the node idle.
func (c *Controller) isStale(late time.Duration) bool { return c.Overloaded() && late > tooLate }

// refuseLate keeps a node that is still busy refusing. The work that it does start is now punctual, so the load
// reports alone would make the overload seem to be over.
func (c *Controller) refuseLate() Verdict {
	if c.busy > busyFrom/2 {
		c.refusingFor = calmReports
	}
	return c.gate.refuse(Overload)
}

func (c *Controller) noteStart(late time.Duration) {
	c.started++
	if late > strainedFrom {
		c.startedBehind++
	}
	if late > tooLate {
		c.startedLate++
	}
}

// Gate returns the gate of the callers that belong to the node itself.
func (c *Controller) Gate() *Gate { return &c.gate }

// Collect takes over the refusals that a gate has counted and the budget that it has spent.
func (c *Controller) Collect(g *Gate) {
	if !g.used {
		return
	}
	invariant.Check(g.node == c, "a gate is collected by its own controller")
	c.Add(&g.refused)
	c.retries.spend(c.clock.Now(), time.Duration(c.spentRetries.Swap(0)))
	c.copies.spend(c.clock.Now(), time.Duration(c.spentCopies.Swap(0)))
	c.copiedBytes.Store(0)
	*g = NewGate(c)
}

// Add counts refusals that were made outside the loop.
func (c *Controller) Add(refused *Counts) {
	for reason, n := range refused {
		c.unreported[reason] += n
	}
}

// Report returns an event for each reason for which requests have been refused since the last report, unless that
// was only just now. The first refusals of an overload are reported at once.
func (c *Controller) Report() (events []event.Event) {
	c.Collect(&c.gate)
	if c.clock.Now() < c.reportAt {
		return nil
	}
	for reason := range Reasons {
		if n := c.unreported[reason]; n > 0 {
			events = append(events, event.Event{Kind: event.Overload, Reason: reason.String(), Count: n})
			c.unreported[reason], c.reportAt = 0, c.clock.Now().Add(reportInterval)
		}
	}
	return events
}

// A budget is a token bucket, kept as the instant at which all that has been spent will have been earned back. Costs
// are therefore times: one over the rate, for each unit.
type budget struct{ repaidAt clock.Instant }

func (b budget) debt(now clock.Instant) time.Duration { return max(b.repaidAt.Sub(now), 0) }

func (b *budget) spend(now clock.Instant, cost time.Duration) {
	b.repaidAt = now.Add(b.debt(now) + cost)
}
