// Package admission makes every decision to refuse a request, or hold it back, because of overload.
//
// Callers pass facts and obey the answer. Each refusal is counted under its [Reason], and the counts are reported
// for the log and the metrics once a second. A refused request has had no effect, so it may safely be sent again.
// Requests for the cluster's own records are exempt from most rules, or an operator could not mend an overload.
//
// These are the rules, in the order in which a request meets them:
//
//	where        rule                  refuses or holds a request when                          reason
//	gRPC server  Throttle              many are being refused further in, its sender's too      Throttled
//	             (bounded semaphore)   MaxReceivedWeight of large requests is in memory         RequestMemory
//	             (bounded account)     open requests fill their memory, and its sender has many RequestMemory
//	             (bounded queue)       no memory for a large answer comes free in time          AnswerMemory
//	event loop   (bounded channel)     MaxLoopQueue requests wait for the loop                  LoopQueue
//	             Controller.Start      the node is overloaded, and it has waited too long       Late
//	coordinator  Gate.OpenTxns         too many transactions, or bytes of them, are open        OpenTxns
//	             Gate.Wide             it spans many groups, and so do others that are running  WideTxns
//	             Gate.Wide             likewise, for five parts or more, in a second queue      WideTxns
//	outbox       Gate.Window           a thin link has all the requests that it can carry       ThinLink
//	replica's    Queue.Push            too many requests wait to be started                     NodeQueue
//	node         Queue.Pop             the node is overloaded, and it has waited too long       Late
//	handler      Gate.ReplicaQueue     too many requests wait at the replica                    ReplicaQueue
//	             Gate.Forward          the lane to the next replica is full                     LaneFull
//	a read       Gate.ScanQueue        too many scans wait for a worker                         ScanQueue
//	             Gate.ColdQueue        too many reads wait for the disk                         ColdQueue
//	a write, at  Gate.DiskFull         it adds data, and a replica's disk is nearly full        DiskFull
//	the leader   Gate.LogBacklog       too much is proposed and not yet applied                 LogBacklog
//	             Gate.StampBacklog     the node has outrun its share of the revisions           StampBacklog
//	             Gate.LinkBacklog      entries are queueing for the leader's link               LinkBacklog
//	             Gate.Import           it adds many keys, and a replica's link cannot follow    Import
//	             Gate.Bulk             it is large, and a replica lags                          Bulk
//	             Gate.LockQueue        the queue for its locks is long and slow                 LockQueue
//	             Gate.CostlyQueue      its comparisons scan, and many such writes are waiting   Costly
//	             Gate.CostlyInFlight   its comparisons scan, and one such write is in the log   Costly
//	             Gate.RoomForCopies    it keeps values, and a disk has no room for the copies   DiskFull
//	             Gate.Copies           it keeps large values, and many are being copied         Copies
//	coordinator  Gate.Contended        it has lost its locks to others for too long             Contention
//	anywhere     Gate.MayRetry         it is late, and too many others have been sent again     (only held)
//
// The four bounds in parentheses are enforced by blocking primitives, which a pure package cannot hold. Their reasons
// and fixed limits are here, and the server reports their refusals through [Controller.Add].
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
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
)

const (
	// A node is overloaded when its loop is saturated and a quarter of its new work starts more than tooLate late.
	// Either alone is harmless: a busy loop only makes larger batches, and lateness may be the network's fault.
	saturated = 0.9
	tooLate   = 300 * time.Millisecond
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
	// Saturated reports whether the node's loop has next to no idle time.
	Saturated() bool
	// BatchDelay returns how long a leader should let proposals gather before it sends them.
	BatchDelay() time.Duration
}

// A Controller knows how loaded one node is, what is left of its budgets, and what it has refused.
type Controller struct {
	clock *clock.Clock
	knobs *knobs.Knobs

	busy                 float64 // the share of time for which the loop works, smoothed
	started, startedLate int     // new requests since the last load report
	badReports           int     // consecutive load reports that showed overload
	refusingFor          int     // load reports until it stops refusing

	threads int // that share the next iteration

	retries, bulk, copies budget
	// What the gates have spent and Collect has yet to take. They may run at the same time.
	spentRetries, spentBulk, spentCopies atomic.Int64 // of the budgets
	copiedBytes                          atomic.Int64 // which the room that they are told of does not include yet

	gate       Gate // for callers that belong to the node, and not to a replica
	unreported Counts
	reportAt   clock.Instant
}

// New returns the controller of an idle node.
func New(c *clock.Clock, k *knobs.Knobs) *Controller {
	controller := &Controller{clock: c, knobs: k, threads: 1}
	controller.gate = NewGate(controller)
	return controller
}

// ReportLoad takes in a load report: the share of the last tenth of a second for which the loop was busy.
func (c *Controller) ReportLoad(share float64) {
	c.busy += (share - c.busy) / 4
	if share >= saturated && 4*c.startedLate > c.started {
		c.badReports++
	} else {
		c.badReports = 0
	}
	c.started, c.startedLate = 0, 0
	c.refusingFor = max(c.refusingFor-1, 0)
	if c.badReports > graceReports {
		c.refusingFor = calmReports
	}
}

// SetThreads says how many threads share the work of an iteration, which may start so many times more.
func (c *Controller) SetThreads(threads int) { c.threads = threads }

// Overloaded reports whether the node refuses new work that is late.
func (c *Controller) Overloaded() bool { return c.refusingFor > 0 }

// Saturated implements Load.
func (c *Controller) Saturated() bool { return c.busy > saturated }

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
	if c.busy > saturated/2 {
		c.refusingFor = calmReports
	}
	return c.gate.refuse(Late)
}

func (c *Controller) noteStart(late time.Duration) {
	c.started++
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
	c.bulk.spend(c.clock.Now(), time.Duration(c.spentBulk.Swap(0)))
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
