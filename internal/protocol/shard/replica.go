package shard

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/reconfig"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/rollback"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/upkeep"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// A localReplica is this node's part in one group: the replica, the handler that serves from it, and the
// ties of both to the rest of the shard. It is the replica's Surroundings.
type localReplica struct {
	warming
	shard   *Shard
	replica *replica.Replica
	handler *serve.Handler
	counter *control.Counter
	rand    *rand.Rand
	scheduling
	pacing
	stepping
	passing
	permitting
	inbox     inbox
	size      upkeep.Size
	orphansAt clock.Instant // when its leader last looked for abandoned prepare records
	keepAt    clock.Instant // when it last asked its leader whether its archived entries are still needed
	effort    uint64        // the entries that it has applied, a large one counting as several
	uncounted int           // those that the shard's Counts lack
	copies    copies
	division  division
	merger    reconfig.Merger
	freezeAt  clock.Instant // when it may next try to freeze, if it is waiting to
	splitAt   clock.Instant // when it was born of a split on this node, if it was
	keptUntil clock.Instant // see newHistoryKept

	mergeAskedAt clock.Instant // when it was last asked for a merge
	stayAskedAt  clock.Instant // when it last asked its left neighbour not to move, for that

	toMeasure bool // it is among the maintainer's unmeasured

	sealed bool // by a recovery
	merged bool // into its left neighbour, so its keys stay in the store as they are

	saved     group.Position // of the state that the store was last given
	announced reconfig.Announcement
	leader    plan.NodeID // as of the last drain
}

// open puts a replica in the replica set. firstLeader is zero unless the state has just been born of a split.
func (sh *Shard) open(state *group.State, firstLeader plan.NodeID, check rollback.Check) (*localReplica, error) {
	rep := &localReplica{shard: sh, saved: state.Applied}
	if firstLeader != 0 {
		rep.splitAt = sh.view.Clock.Now()
	}
	if sh.rejoining.done && !check.Resumed() {
		sh.rejoining.checkedInFull = true
	}
	sh.maintainer.gc.NoteExpired(state)
	log, err := sh.logs.Open(state.ID, state.Applied)
	if err != nil {
		return nil, err
	}
	rep.rand = rand.New(rand.NewPCG(sh.rand.Uint64(), 0))
	rep.replica, err = replica.Open(replica.Config{
		Node: &sh.view.Node, Around: rep, Store: rep.size.Watch(sh.feed.Tap()), Stamper: sh.stamper,
		Rand:  rep.rand,
		State: state, Log: log, FirstLeader: firstLeader, Check: check,
	})
	if err != nil {
		return nil, err
	}
	rep.handler = serve.NewHandler(&sh.serving, rep.replica)
	rep.noteSeal()
	sh.announcer.Announce(&rep.announced, state.Descriptor())
	rep.leader = rep.replica.Leader()
	rep.counter = sh.host.Opened(controlReplica{rep})
	sh.replicas.Add(rep)
	rep.Schedule()
	rep.watchPeers()
	rep.stopIfDiverged()
	for _, early := range sh.early.Take(state.ID) {
		rep.replica.Receive(early.From, early.Message)
	}
	rep.drain()
	return rep, nil
}

// Reopen opens the replicas that the store holds, and applies what the log says is stable. It must follow New.
// It passes recall each replica's newest stamp, before that is applied and again afterwards.
func (sh *Shard) Reopen(recall func(kv.Revision)) error {
	states, err := sh.store.States()
	if err != nil {
		return err
	}
	saved := make([]*group.State, 0, len(states))
	for _, id := range slices.Sorted(maps.Keys(states)) {
		state := new(group.State)
		if err := codec.Unmarshal(states[id], state); err != nil {
			return fmt.Errorf("the saved state of group %d: %w", id, err)
		}
		if reconfig.IsRemnant(id) {
			sh.replicas.AddRemnant(state)
			continue
		}
		if err := sh.logs.CheckStore(id, state.Applied); err != nil {
			return err
		}
		saved = append(saved, state)
	}
	// In key order, each is appended to the set and the directory, and moves no others.
	slices.SortStableFunc(saved, func(a, b *group.State) int { return strings.Compare(a.Span.Start, b.Span.Start) })
	var unapplied []*replica.Entry
	for _, state := range saved {
		rep, err := sh.open(state, 0, sh.boot.NewCheck())
		if err != nil {
			return err
		}
		recall(rep.replica.NewestStamp())
		unapplied = append(unapplied, rep.replica.Tail().Entries()...)
	}
	if err := sh.reads.Preload(unapplied); err != nil {
		return err
	}
	for sh.replicas.resume() {
		if _, err := sh.flushScheduled(); err != nil {
			return err
		}
	}
	for _, rep := range sh.replicas.All() { // a split in the log may have opened more
		recall(rep.replica.NewestStamp())
	}
	for _, id := range sh.logs.Groups() {
		if sh.replicas.Get(id) == nil {
			sh.logs.Close(id, 0) // given up, and not yet rotated out of the file
		}
	}
	sh.boot, sh.votedAtBoot = rollback.NewBoot(), sh.votedKeys()
	return nil
}

func (rep *localReplica) state() *group.State { return rep.replica.State() }

// inService reports whether the replica's state may be used, and is not merely waiting to be replaced.
func (rep *localReplica) inService() bool { return rep.replica.Status().InService() }

func (rep *localReplica) watchPeers() {
	for _, id := range rep.state().Plan.Replicas {
		rep.shard.host.Watch(id)
	}
}

// flush applies the entries that have become stable, and has the replica send what it has gathered. It is a step.
func (rep *localReplica) flush() {
	rep.warm()
	if rep.gone || rep.err != nil {
		return
	}
	rep.replica.Stabilize()
	if !rep.settle() {
		return
	}
	if rep.backlogged, rep.err = rep.applyStable(); rep.err != nil || rep.gone || rep.stopped {
		return
	}
	rep.replica.Flush()
	rep.settle()
}

// noteStatus takes a replica out of service if its flush has ended its part in the group.
func (rep *localReplica) noteStatus() {
	rep.noteSeal() // word of a new era may have come before the recovery's own seal
	if state := rep.state(); !state.Plan.Replicas.Has(rep.shard.view.Self) {
		rep.discardIfRemoved(state.Descriptor())
	}
}

// tick drives the timers of the replica, its merge and its handler. It returns when the next is wanted, or zero if
// the replica can sleep until something happens.
func (rep *localReplica) tick() time.Duration {
	rep.listRegions()
	next := rep.shard.replicas.pacer.tick(rep)
	rep.drain()
	if rep.state().Diverged {
		if rep.shard.checker.Repair(rep.replica) {
			rep.shard.host.Locate(rep.state().Span.Start) // it takes no entries, so would not hear of its own removal
		}
		return next
	}
	if rep.replica.Orphaned() {
		rep.shard.host.Locate(rep.state().Span.Start)
	}
	step, merging := rep.merger.Tick(&rep.shard.view.Node, flatReplica{rep.replica})
	rep.stepMerge(step)
	rep.shard.give(rep, input{tick: true})
	if merging {
		return replica.Soon
	}
	return next
}

// save gives the store the states of replicas, in one step with the rest of a change.
func (sh *Shard) save(change mvcc.Change, replicas ...*localReplica) {
	invariant.Check(!sh.forked, "only the loop saves states")
	change.States = make(map[plan.GroupID][]byte, len(replicas))
	states := sh.encodeStates(replicas)
	for i, rep := range replicas {
		invariant.Check(!rep.gone, "saving a replica that has been removed would bring it back at the next boot")
		invariant.Check(rep.saved.Index <= rep.state().Applied.Index, "a replica's saved state goes backwards")
		rep.saved, rep.copies.unsaved = rep.state().Applied, 0
		rep.replica.Log().Saved(rep.saved.Index)
		rep.reviewPermit() // its GC threshold may have risen
		change.States[rep.state().ID] = states[i]
	}
	if err := sh.store.Save(change); err != nil {
		sh.host.Fail(err)
	}
}

// encodeStates uses a busy node's threads, since a state has every write that is in flight and every lock's values.
func (sh *Shard) encodeStates(replicas []*localReplica) [][]byte {
	states, work := make([][]byte, len(replicas)), len(replicas)
	encode := func(i int) { states[i] = codec.Marshal(replicas[i].state()) }
	if !sh.view.Threads.Spread() || len(replicas) < 2 {
		for i := range replicas {
			encode(i)
		}
		return states
	}
	for _, rep := range replicas {
		work += len(rep.state().Locks())
	}
	sh.view.Threads.Fork(len(replicas), work, encode)
	return states
}

// save gives the store the replica's state, now or at the end of a forked step.
func (rep *localReplica) save() {
	if rep.shard.forked {
		rep.saveDue = true
	} else if rep.err == nil { // or the state has passed an entry whose writes have failed
		rep.shard.save(mvcc.Change{}, rep)
	}
}

// Schedule has the replica flushed in this iteration, which drains it too, and ticked soon.
func (rep *localReplica) Schedule() { rep.shard.replicas.schedule(rep) }

// drain carries out what the replica and its handler have asked for in their outputs. It must follow each call that
// changes either. After a call to the replica alone, Schedule will do instead.
func (rep *localReplica) drain() {
	invariant.Check(!rep.shard.forked, "only the loop drains a replica")
	rep.drainHandler()
	rep.countCopies()
	rep.shard.counts.Applied, rep.uncounted = rep.shard.counts.Applied+rep.uncounted, 0
	out := rep.replica.Output()
	if out.Err != nil {
		rep.shard.host.Fail(out.Err)
	}
	if rep.gone {
		return
	}
	rep.reviewPermit()
	rep.shard.logs.Stage(rep.replica.Log())
	if out.Empty() {
		return
	}
	rep.transmit(&out.Output)
	rep.updateNode(out)
	wake, leaderChanged := out.Wake, out.LeaderChanged
	out.Reset()
	if wake {
		rep.Schedule()
	}
	if leaderChanged {
		rep.leader = rep.replica.Leader()
		rep.handler.LeaderChanged()
		rep.drain() // requests that have started again may have been proposed
	}
}

// transmit passes on what the replica has for the network and the disk.
func (rep *localReplica) transmit(out *env.Output) {
	sh := rep.shard
	sh.out.Post(out.Messages)
	for _, lane := range out.Waits {
		sh.out.Await(lane.To, lane.Lane, rep)
	}
	if ticket := out.Sync; ticket != 0 {
		after := sh.logs.AfterAnySync
		if out.Urgent {
			after = sh.logs.AfterSync
		}
		after(func() {
			if !rep.gone {
				sh.give(rep, input{synced: ticket})
			}
		})
	}
}

// updateNode does what the replica has asked of the node's other parts.
func (rep *localReplica) updateNode(out *replica.Output) {
	sh := rep.shard
	rep.expectAppended(out)
	for _, id := range out.Watched {
		sh.host.Watch(id)
	}
	for _, reader := range out.Evictions {
		if sh.host.Evict(reader.Node, reader.Session) {
			sh.output.Report(event.Event{Kind: event.Eviction, Group: rep.state().ID, Peer: reader.Node})
		}
	}
	sh.output.Returned = append(sh.output.Returned, out.Returned...)
	if out.Promised {
		rep.promise = out.Promise
		sh.host.Promise(rep.state().ID, out.Promise)
	}
	if out.Released != 0 {
		sh.host.Release(rep.state().ID, out.Released)
	}
	for _, id := range out.Snapshots {
		rep.supply(id)
	}
	for _, e := range out.Events {
		e.Group = rep.state().ID
		sh.output.Report(e)
	}
	for _, command := range out.Reshapes {
		sh.replicas.pacer.reshaped(rep)
		if sh.proposed != nil {
			sh.proposed(rep.state(), command)
		}
	}
}

// expectAppended takes the new entries from the output, and has their keys fetched.
func (rep *localReplica) expectAppended(out *replica.Output) {
	rep.shard.reads.Expect(out.Appended...)
	clear(out.Appended)
	out.Appended = out.Appended[:0]
}

// Drain acts on the output of every replica. It is for a test that has called into those from Replicas.
func (sh *Shard) Drain() {
	for _, rep := range sh.replicas.All() {
		rep.drain()
	}
}

// Pressed implements replica.Surroundings.
func (rep *localReplica) Pressed() bool { return rep.handler.Pressed() }

// HasTurn implements replica.Surroundings.
func (rep *localReplica) HasTurn() bool { return rep.shard.replicas.pacer.mayReplan(rep) }

// CanSurrender implements replica.Surroundings.
func (rep *localReplica) CanSurrender(merge *group.Merge) bool {
	return rep.shard.askRight(merge.Right, func(*localReplica) bool { return rep.shard.replicas.CanMerge(merge) })
}

// HasGap implements replica.Surroundings.
func (rep *localReplica) HasGap(id plan.GroupID) bool {
	return rep.shard.askRight(id, func(right *localReplica) bool { return right.replica.HasGap() })
}
