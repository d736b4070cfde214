package host

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/permit"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/rollback"
)

// This file is one iteration of the event loop: Advance, the inputs, and Flush.

// TickInterval is the longest that a host should go without an iteration.
const TickInterval = replica.Soon

// watchEvery is how often a host renews its heartbeats with the nodes that it shares groups with.
const watchEvery = 2 * time.Second

// maxRounds bounds how often one Flush goes back for work that its own work has made.
const maxRounds = 8

// worthSendingEarly is how many entries must be waiting to be applied for the host to emit what it has first.
// Applying is the longest part of a busy iteration, and nothing that is ready beforehand depends on it. With fewer
// entries, the second round of packets would cost more than the wait.
const worthSendingEarly = 4

// Advance starts an iteration. The clocks must have been read after the iteration's inputs were collected.
func (h *Host) Advance(now clock.Instant, wall time.Time) {
	now, wall, highest := h.permits.CatchUp(now, wall)
	h.node.Advance(now, wall)
	h.node.Clock.Hear(highest) // any get that takes a higher one is concurrent with all this iteration's requests
	h.shareReading()
	h.publish()
	h.shard.Advance()
}

// Persisted reports that the batch last given to Env.Persist is durable.
func (h *Host) Persisted() {
	h.node.Persisted()
	hadBegun := h.node.Heartbeater.Begun()
	if !h.node.Heartbeater.Synced() {
		return
	}
	if !hadBegun {
		h.coordinator.Begin(rollback.Incarnation(h.node.Heartbeater.Session(), h.node.Clock.Reading()))
	}
	h.shard.WakeAll() // those that lead must name their own readers afresh
}

// PutOffTick leaves any tick that is due to a later iteration. It is for one that has left packets waiting, which may be
// the very answers that timers would ask for again. Heartbeats are still sent.
func (h *Host) PutOffTick() { h.tickAt = max(h.tickAt, h.node.Clock.Now()+1) }

// Flush ends an iteration. Inputs have only queued work so far. Flush does that work, which may queue more, and then
// starts one sync and sends one packet for each peer and lane, for all groups together.
// It reports whether work is left, so that another should follow at once.
func (h *Host) Flush() bool {
	h.shard.Resume()
	h.drainShard() // of what the inputs have left there
	if h.node.Clock.Now() >= h.tickAt && !h.node.Failed() {
		// Ticks fall on a grid, so that an owner's timer of the same period misses none.
		h.tickAt = max(h.tickAt, h.node.Clock.Now().Add(-TickInterval/2)).Add(TickInterval)
		h.shard.RunInboxes() // or a timer could fire for want of an answer that has come
		h.tick()
	}
	if !h.node.Failed() {
		h.shard.InstallSnapshots()
	}
	h.shard.AdmitWaiting()
	h.coordinator.Release()
	h.coordinator.AdmitWaiting()
	more := true
	h.node.Threads.TakeShared()
	for round := 0; more && round < maxRounds && !h.node.Failed(); round++ {
		more = h.work()
		if h.node.Threads.TakeShared() {
			// That was long enough for more inputs to have come. Another round would keep them waiting, and have
			// too little work to share among the threads.
			break
		}
	}
	if h.node.Failed() {
		h.permits.SetNode(permit.Node{})
		h.drainShard() // its last events may say why
		return false
	}
	h.shard.DrainScheduled() // so that no closing goes out that overlooks an entry
	more = h.flushFeeds() || more
	h.node.Heartbeater.Beat()
	h.emit()
	return h.shard.EndIteration() || more
}

// SetThreads sets the most threads that may run replicas at once, the loop's own included. At first that is one.
func (h *Host) SetThreads(threads int) { h.node.SetThreads(threads) }

// Due returns the instant by which the host wants an iteration, or zero if the next tick will do.
func (h *Host) Due() clock.Instant {
	release, closing := h.feedsDue(h.coordinator.NextRelease()), h.node.Heartbeater.NextClosing()
	return clock.Sooner(clock.Sooner(release, closing), clock.Sooner(h.shard.PledgesDue(), h.node.Out.Due()))
}

// work does one round of what is queued, and reports whether it found any. Requests go down from the coordinator,
// through this node's messages to itself, to the handlers. Then the replicas that have been scheduled are flushed.
func (h *Host) work() bool {
	h.continueTransactions()
	local := h.node.Out.TakeLocal()
	for _, message := range local {
		if h.node.Heartbeater.Begun() {
			h.deliver(h.node.Self, message, 0)
		}
	}
	fed := h.shard.FeedHandlers()
	h.continueTransactions()
	if h.node.Threads.Spread() {
		return h.pass() || fed || len(local) > 0
	}
	if h.shard.SendEarly() >= worthSendingEarly && !h.node.Failed() {
		h.emit()
	}
	return h.shard.Flush() || fed || len(local) > 0
}

// continueTransactions takes each transaction that has had a reply to its next step, and answers those that have ended.
func (h *Host) continueTransactions() {
	h.shard.Learn(h.router.TakeLearned())
	for more := true; more; {
		if !h.node.Threads.Spread() {
			h.continueJobs()
		}
		completions := h.completions
		h.completions = nil
		for _, complete := range completions {
			complete()
		}
		leased := h.node.Peers.Leased()
		if leased && !h.node.Peers.Lease.Certain() { // answers wait for its renewal, or its end
			more = len(completions) > 0
			continue
		}
		h.answers = h.coordinator.TakeAnswers(h.answers)
		for _, answer := range h.answers {
			if answer.Err == nil && !(leased && h.node.Heartbeater.Active()) { // a group of which it is the only voter needs no peer
				answer.Result, answer.Err = kv.Result{}, kv.ErrUnknown
			}
			answer.Done(answer.Result, answer.Err)
		}
		more = len(h.answers)+len(completions) > 0 // a caller may have submitted its next transaction
	}
}

// complete has continueTransactions call f. The router and the coordinator are given such a wrapper for whatever
// would change the host, so that nothing changes under them.
func (h *Host) complete(f func()) { h.completions = append(h.completions, f) }

// emit starts all that is ready for the disk, the workers and the network.
func (h *Host) emit() {
	h.publish()
	h.node.Persist()
	h.shard.GatherEffects()
	h.drainShard()
	h.shard.FlushReads()
	if !h.node.Failed() {
		h.node.Out.Flush()
	}
}

// tick drives every timer. Until the node has passed its rollback check, only those of heartbeats run.
func (h *Host) tick() {
	if err := h.node.Store.Err(); err != nil {
		h.node.Fail(err)
		return
	}
	if now := h.node.Clock.Now(); now >= h.watchAt {
		h.watchAt = now.Add(watchEvery)
		h.watch()
	}
	h.node.Heartbeater.SeekDetours()
	h.checkDisk()
	h.node.PollSystem(h.shard)
	h.notePeers(h.node.Tick())
	if !h.node.Heartbeater.Begun() {
		return
	}
	if h.node.Heartbeater.CheckFitness() {
		h.shard.WakeAll()
	}
	h.shard.TickReads()
	h.shard.TickPermits()
	h.listNeighbours()
	h.router.Tick()
	h.coordinator.SoleVoter = h.node.Clock.Adrift() && h.shard.VotesAlone()
	h.coordinator.Tick()
	h.node.Record(h.coordinator.ReportSlow()...)
	h.tickStays()
	h.shard.TickReplicas()
	h.subscriber.Tick()
	h.node.Heartbeater.SendProbes()
	h.shard.TickBackground()
	h.drainShard()
	h.node.Controller.Tick()
	h.drainController()
	h.node.Repace()
	h.shard.Expire()
	h.node.Heartbeater.Closings.Tick()
	h.node.Stamper.Forget(h.node.Clock.Reading())
}

// notePeers wakes the replicas that a change in some node's health may concern.
func (h *Host) notePeers(changes liveness.Changes) {
	for _, id := range changes.Nodes {
		h.shard.WakeSharedWith(id)
		if id != h.node.Self && h.node.Peers.Health(id).Alive() {
			h.shard.Introduce(id)
		}
	}
	for _, id := range changes.Fading {
		h.shard.WakeLedBy(id)
	}
}

// watch keeps heartbeats going with the nodes that this one shares groups with.
func (h *Host) watch() {
	h.node.Peers.Watchlist.WatchSites()
	h.partners = h.shard.WatchPeers()
}

// Drain acts on the output of every replica. It is for a test that has called into those from Replicas.
func (h *Host) Drain() {
	h.shard.Drain()
	h.drainShard()
}
