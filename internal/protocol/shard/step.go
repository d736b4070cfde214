package shard

import (
	"sync"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/closing"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
)

// This file runs a busy node's replicas on several threads.
//
// A step calls one function on each of some replicas. On a busy node the step is forked: each thread takes one
// replica after another, and the loop goes on when all have been run. In a forked step:
//
//   - The node, the outbox, the log writer and the set of replicas stand still, and may be read.
//   - A replica changes only itself, its permit's marks and its keys in the store. The stamper, the read pool, the source of feeds and
//     the node's budgets are the exceptions, and have locks.
//   - Nothing is drained, so outputs pile up. They are drained at the join, in the order of the list.
//   - A replica stops where it needs more than that, and the loop runs the rest of its step after the join.
//
// So whatever else a node does finds every replica between two calls, with its output drained, as on one thread.

// stepping is what a replica needs for forked steps.
type stepping struct {
	// running is held by the thread that runs the replica. One that reads its right neighbour takes that lock too,
	// so locks are taken in key order.
	running sync.Mutex
	stopped bool            // it needs the loop for the rest of the step
	saveDue bool            // its state is to be saved at the join
	promise closing.Promise // the last that was drained

	// How many of the messages and calls in its outputs have been counted against their lanes.
	reservedMessages, reservedCalls int
	countedReplies                  int // and how many replies for the controller
}

// A Task is run beside the replicas in a step, unless its Work is zero. It may read the node as they do, and must change
// nothing that they use. Work is as in Knobs.WorkPerThread.
type Task struct {
	Work int
	Run  func()
}

// step calls run on each replica. work is about how many inputs and entries they have between them. A replica that
// stops is run again, so run must be able to go on from wherever settle reports false.
func (sh *Shard) step(replicas []*localReplica, work int, run func(*localReplica), beside Task) {
	others := min(beside.Work, 1)
	if !sh.view.Threads.Spread() || others+len(replicas) < 2 {
		if others > 0 {
			beside.Run()
		}
		for _, rep := range replicas {
			run(rep)
		}
		return
	}
	host := sh.host
	sh.forked, sh.host = true, nil // so a replica that would change the node crashes it at once, where it might corrupt it
	sh.view.Threads.Fork(others+len(replicas), beside.Work+work, func(i int) {
		if i < others { // first, as it is likely to be the longest
			beside.Run()
			return
		}
		rep := replicas[i-others]
		rep.running.Lock()
		defer rep.running.Unlock()
		run(rep)
		rep.markPending()
	})
	sh.forked, sh.host = false, host
	sh.join(replicas)
	for _, rep := range replicas {
		if rep.stopped {
			rep.stopped = false
			run(rep)
		}
	}
}

// join carries out all that the replicas have asked for in a forked step.
func (sh *Shard) join(replicas []*localReplica) {
	sh.out.EndReservations()
	sh.replicas.pacer.taken.Store(0)
	sh.startReads()
	for _, rep := range replicas {
		rep.reservedMessages, rep.reservedCalls, rep.countedReplies = 0, 0, 0
		if rep.saveDue {
			rep.saveDue = false
			rep.save()
		}
		rep.stopIfDiverged()
		rep.drain()
	}
}

// settle stands for drain in the code that a step runs, and reports whether the replica may go on. In a forked step it
// does only what cannot wait for the join: the reads, which are of the state as it is now.
func (rep *localReplica) settle() bool {
	sh := rep.shard
	if !sh.forked {
		rep.drain()
		return true
	}
	out := rep.handler.Output()
	rep.evaluate(out)
	rep.countServed(out.Replies[rep.countedReplies:])
	rep.countedReplies = len(out.Replies)
	rep.expectAppended(rep.replica.Output())
	rep.reserveLanes()
	rep.stopped = rep.stopped || rep.needsLoop()
	return !rep.stopped
}

// needsLoop reports whether the outputs hold something that must take effect before the replica's next call.
func (rep *localReplica) needsLoop() bool {
	out := rep.replica.Output()
	if out.Promised && !out.Promise.Extends(rep.promise) {
		return true // the next would replace it, and the node's bound must cover the reads that are served under each
	}
	changesNode := out.Released != 0 || len(out.Watched)+len(out.Evictions) > 0
	readsState := len(out.Snapshots)+len(out.Reshapes)+len(rep.handler.Output().Orders) > 0
	return out.Err != nil || out.LeaderChanged || changesNode || readsState
}

// mayApply reports whether the replica may apply an entry now, and stops it if not.
func (rep *localReplica) mayApply(e *replica.Entry) bool {
	if !rep.shard.forked {
		return true
	}
	switch e.Command.(type) {
	case nil, *group.Write, *group.Prepare, *group.Refuse, *group.Resolve, *group.Compact, *group.Forget,
		*group.Advance, *group.Dismiss, *group.Lead, *group.Accept, *group.Load: // these change only the replica and its keys
		rep.stopped = rep.stopped || rep.copies.pending+rep.replica.PendingCopies()+rep.copies.arrears+rep.replica.Arrears() > 0
	default:
		rep.stopped = true
	}
	return !rep.stopped
}

// reserveLanes counts the replica's new entries and forwards against their lanes. Otherwise every replica in a step
// would take the same room.
func (rep *localReplica) reserveLanes() {
	lanes, messages, calls := rep.shard.out, rep.replica.Output().Messages, rep.handler.Output().Calls
	for i := rep.reservedMessages; i < len(messages); i++ {
		if m := &messages[i]; m.Paced {
			lanes.Reserve(m.To, m.Lane, m.Size)
		}
	}
	for i := rep.reservedCalls; i < len(calls); i++ {
		to, size := calls[i].To, calls[i].Message.Size()
		lanes.Reserve(to, lanes.LaneFor(to, size), size)
	}
	rep.reservedMessages, rep.reservedCalls = len(messages), len(calls)
}

// askRight returns the answer to a question about the replica of a group to the asker's right, or false if there is none.
func (sh *Shard) askRight(id plan.GroupID, question func(*localReplica) bool) bool {
	right := sh.replicas.Get(id)
	if right == nil {
		return false
	}
	right.running.Lock()
	defer right.running.Unlock()
	return question(right)
}
