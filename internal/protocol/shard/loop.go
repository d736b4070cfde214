package shard

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/effect"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/feed"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/snapshot"
)

// This file is the shard's steps in an iteration, in the order in which the host takes them.

// Advance starts an iteration. The inputs follow.
func (sh *Shard) Advance() { sh.reads.BeginIteration() }

// Resume gives the room that lanes have to the replicas and snapshots which are waiting for it. It also queues
// the leaders that have held their proposals for long enough, or whose entries have been read from the archive.
func (sh *Shard) Resume() {
	for grant := range sh.out.Resume {
		switch w := grant.Waiter.(type) {
		case *localReplica:
			if !w.gone {
				w.replica.Resume(env.Lane{To: grant.To, Lane: grant.Lane})
				w.drain()
			}
		case snapshot.Waiter:
			sh.supplier.Resume(w)
		}
	}
	for _, id := range sh.logs.Archive.Loaded() {
		if rep := sh.replicas.Get(id); rep != nil {
			sh.logs.Stage(rep.Log())
			sh.replicas.queue(rep)
		}
	}
	sh.replicas.scheduleGathered()
	sh.replicas.schedulePledged()
}

// WatchPeers keeps heartbeats going with the nodes that the shard shares groups with, and returns them.
func (sh *Shard) WatchPeers() plan.Nodes {
	var partners plan.Nodes
	for _, rep := range sh.replicas.All() {
		rep.watchPeers()
		for _, id := range rep.state().Plan.Replicas {
			if !partners.Has(id) {
				partners = partners.With(id)
			}
		}
	}
	return partners
}

// WakeAll has every replica ticked, because something about the node has changed.
func (sh *Shard) WakeAll() { sh.replicas.wakeAll() }

// WakeSharedWith is WakeAll for the groups that a node has, or is to have, a replica of.
func (sh *Shard) WakeSharedWith(id plan.NodeID) { sh.replicas.wakeSharedWith(id, sh.view.Self) }

// WakeLedBy is WakeAll for the groups that a node leads.
func (sh *Shard) WakeLedBy(id plan.NodeID) { sh.replicas.wakeLedBy(id) }

// Introduce tells a node that has come alive about the replicas, if it is in the same site.
func (sh *Shard) Introduce(id plan.NodeID) { sh.announcer.Introduce(id, sh.announcements) }

// TickReads drives the timers of the read pool.
func (sh *Shard) TickReads() {
	sh.admission.Collect(sh.reads.Gate)
	sh.reads.Tick()
	sh.drainReads()
}

// TickReplicas drives the timers of the replicas that are awake, and of the feeds that they serve.
func (sh *Shard) TickReplicas() {
	sh.replicas.tick()
	sh.feed.Tick()
}

// TickBackground drives snapshots, upkeep and consistency checks.
func (sh *Shard) TickBackground() {
	sh.supplier.Tick()
	sh.installer.tick()
	sh.maintainer.tick()
	sh.tickRemnants()
	sh.tickChecker()
}

// Expire ends a tick, by dropping the messages and redirects that have been kept for long enough.
func (sh *Shard) Expire() {
	sh.early.Expire(sh.view.Clock.Now())
	sh.dispatcher.redirects.Tick()
	sh.absent.Expire()
}

// InstallSnapshots takes the next step with each snapshot that has arrived, and with those that wait to be measured.
func (sh *Shard) InstallSnapshots() {
	sh.installer.advance()
	sh.maintainer.measure()
}

// AdmitWaiting starts the requests that have been waiting for the loop to have time.
func (sh *Shard) AdmitWaiting() { sh.dispatcher.beginIteration() }

// FeedHandlers gives handlers the inputs that have gathered for them, and reports whether there were any.
func (sh *Shard) FeedHandlers() bool { return sh.dispatcher.feedHandlers() }

// SendEarly gives the outbox what need not wait for Flush. It returns about how many entries that has to apply.
func (sh *Shard) SendEarly() int {
	sh.listScheduled()
	sh.RunInboxes()
	return sh.replicas.due()
}

// Flush runs the replicas that have been scheduled, and the reads whose revisions have been closed. It reports whether
// there were any.
func (sh *Shard) Flush() bool {
	flushed, err := sh.flushScheduled()
	if err != nil {
		sh.host.Fail(err)
	}
	return sh.replicas.checkClosed() || flushed
}

// DrainScheduled passes on the promises of the replicas that have yet to be flushed. It must precede the node's closings.
func (sh *Shard) DrainScheduled() { sh.replicas.drainScheduled() }

// FlushFeed sends subscribers the changes that are ready.
func (sh *Shard) FlushFeed() {
	sh.feed.Flush()
	sh.gather(&sh.feed.Effects)
}

// FeedDue returns the instant by which FlushFeed should be called, or zero.
func (sh *Shard) FeedDue() clock.Instant { return sh.feed.Due() }

// GatherEffects moves what the background parts have asked for to the Output.
func (sh *Shard) GatherEffects() {
	sh.logs.Archive.Advance(sh.view.Clock.Now())
	for _, q := range [...]*effect.Queue{
		&sh.logs.Archive.Effects, &sh.supplier.Effects, &sh.installer.receiver.Effects,
		&sh.maintainer.gc.Effects, &sh.maintainer.logKeeper.Effects, &sh.checker.Effects,
	} {
		sh.gather(q)
	}
}

func (sh *Shard) gather(q *effect.Queue) {
	if !q.Empty() {
		sh.output.Take(q)
	}
}

// FlushReads gives the workers the reads that have gathered.
func (sh *Shard) FlushReads() {
	sh.reads.Flush()
	sh.startReads()
}

// EndIteration reports whether work is left, so that another should follow at once.
func (sh *Shard) EndIteration() bool {
	invariant.Check(len(sh.inboxes) == 0, "an input is taken in the iteration that admitted it")
	waiting := sh.dispatcher.endIteration()
	return sh.replicas.resume() || waiting
}

// FeedWaits is feed.Source.Waits.
func (sh *Shard) FeedWaits() []feed.Wait { return sh.feed.Waits() }

// LedCordons returns a part of each cordon that this node is to see to the end of: it leads the group of that one's first key,
// or of a part that has voted.
func (sh *Shard) LedCordons() (parts []group.CordonPart) {
	for _, rep := range sh.replicas.Overlapping(keys.Users) {
		cordons := &rep.state().Cordons
		for _, p := range cordons.Standing {
			if rep.replica.Leads() && p.Stage != group.Vacant && (cordons.Voted(p.Keys) || p.Keys.Contains(p.Whole.Bounds().Start)) {
				parts = append(parts, p)
			}
		}
	}
	return parts
}
