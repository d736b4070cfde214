package host

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// A localReplica is this node's part in one group: the replica, the handler that serves from it, and the
// ties of both to the rest of the node. It is the replica's Owner and the handler's Env.
type localReplica struct {
	host    *Host
	replica *replica.Replica
	handler *serve.Handler
	held    *control.Held
	scheduling
	size        size
	inflow      inflow
	effort      uint64 // the entries that it has applied, a large one counting as several
	merge       merge
	delegations []delegatedSnapshot // at most one for each replica
	heldUp      bool                // it is among the prefetcher's

	declinedSnapshot bool // once, when it had just been born of a split

	checking    *replica.Entry // the next to apply, while its comparisons are made off the loop
	sealed      bool           // by a recovery
	exhaustedAt kv.Revision    // its closed revision before that had it apply entries which may never have been committed

	consistency consistencyNotes
	divergence  divergence

	saved     group.Position // of the state that the store was last given
	announced plan.Descriptor
	rerouted  plan.Epoch // a request sent by an older descriptor than this could have gone astray
	// born and absorbed are the other party to the split or merge that is being applied.
	born, absorbed *localReplica
}

// open puts a replica in the replica set. firstLeader is zero unless the state has just been born of a split.
func (h *Host) open(state *group.State, firstLeader plan.NodeID, check replica.RollbackCheck) (*localReplica, error) {
	rep := &localReplica{host: h, saved: state.Applied}
	var err error
	if rep.replica, err = replica.Open(&h.node, rep, state, firstLeader, check); err != nil {
		return nil, err
	}
	rep.handler = serve.NewHandler(&h.node, rep.replica, rep)
	rep.noteSeal()
	rep.held = h.controller.Add(controlReplica{rep})
	h.replicas.add(rep)
	h.node.Clock.Saw(state.LastWrite)
	for _, lock := range state.Locks() {
		h.node.Clock.Hear(lock.Revision) // or a clock that has gone back would never find it overdue
	}
	rep.watchPeers()
	rep.announce()
	rep.mindDivergence()
	for _, letter := range h.early.take(state.ID) {
		rep.replica.Receive(letter.from, letter.message)
	}
	return rep, nil
}

// recover opens the replicas that the store holds, and applies what the log says is stable.
func (h *Host) recover() error {
	states, err := h.store.States()
	if err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(states)) {
		state := new(group.State)
		if err := codec.Unmarshal(states[id], state); err != nil {
			return fmt.Errorf("the saved state of group %d: %w", id, err)
		}
		if _, err := h.open(state, 0, h.newRollbackCheck()); err != nil {
			return err
		}
	}
	for h.replicas.resume() {
		if _, err := h.replicas.flush(); err != nil {
			return err
		}
	}
	for _, id := range h.node.Logs.Groups() {
		if h.replicas.byID[id] == nil {
			h.node.Logs.Close(id, 0) // given up, and not yet rotated out of the file
		}
	}
	return nil
}

func (rep *localReplica) state() *group.State { return rep.replica.State() }

// inService reports whether the replica's state may be used, and is not merely waiting to be replaced.
func (rep *localReplica) inService() bool { return !rep.state().Diverged && !rep.sealed }

func (rep *localReplica) watchPeers() {
	for _, id := range rep.state().Plan.Replicas {
		rep.host.node.Peers.Watch(id)
	}
}

func (rep *localReplica) flush() (more bool, err error) {
	more, err = rep.replica.Flush()
	rep.noteSeal() // word of a new era may have come before the recovery's own seal
	if state := rep.state(); err == nil && !rep.gone && !state.Plan.Replicas.Has(rep.host.node.Self) {
		rep.host.discardIfObsolete(rep, state.Descriptor())
	}
	return more, err
}

// tick returns when the replica wants another, or zero.
func (rep *localReplica) tick() time.Duration {
	next := rep.replica.Tick()
	if rep.state().Diverged {
		rep.tendDivergence()
		return next
	}
	if rep.replica.Orphaned() {
		rep.host.router.Locate(rep.state().Span.Start)
	}
	merging := rep.driveMerge()
	if rep.handler.Tick() || merging {
		return replica.Soon
	}
	return next
}

// save gives the store the states of replicas, in one step with the rest of a change.
func (h *Host) save(change mvcc.Change, replicas ...*localReplica) {
	change.States = make(map[plan.GroupID][]byte, len(replicas))
	for _, rep := range replicas {
		rep.saved = rep.state().Applied
		rep.replica.Log().Saved(rep.saved.Index)
		change.States[rep.state().ID] = codec.Marshal(rep.state())
	}
	if err := h.store.Save(change); err != nil {
		h.fail(err)
	}
}

// Schedule implements replica.Owner and serve.Env.
func (rep *localReplica) Schedule() {
	if rep.replica != nil { // not while it is being opened
		rep.host.replicas.schedule(rep)
	}
}

// LeaderChanged implements replica.Owner.
func (rep *localReplica) LeaderChanged() {
	if rep.handler != nil {
		rep.handler.LeaderChanged()
	}
}

// Pressed implements replica.Owner.
func (rep *localReplica) Pressed() bool { return rep.handler != nil && rep.handler.Pressed() }

// Applied implements replica.Owner.
func (rep *localReplica) Applied(e *replica.Entry) {
	save := rep.size.note(e)
	rep.inflow.bytes += e.Size
	rep.effort += uint64(1 + e.Size/bytesPerEffort)
	h, born, absorbed := rep.host, rep.born, rep.absorbed
	rep.born, rep.absorbed = nil, nil
	if h.witness != nil {
		h.witness(rep.state(), e)
	}
	switch {
	case born != nil:
		rep.size, born.size = rep.size.halve()
		h.save(mvcc.Change{}, rep, born)
	case absorbed != nil:
		rep.size = rep.size.add(absorbed.size)
		h.save(mvcc.Change{Forget: []plan.GroupID{absorbed.state().ID}}, rep)
		h.node.Logs.Close(absorbed.state().ID, rep.state().Plan.Epoch)
	case save:
		h.save(mvcc.Change{}, rep)
	}
	if group.Reshapes(e.Command) {
		rep.watchPeers()
		rep.announce()
	}
	rep.consistencyApplied(e)
	rep.mindDivergence() // before the handler can answer from this state
	rep.handler.Applied(e)
	if absorbed != nil {
		absorbed.handler.Close() // its requests come to this handler, which must know of the merge by then
	}
}

// Born implements replica.Owner.
func (rep *localReplica) Born(right *group.State, firstLeader plan.NodeID) {
	// A split that comes after all that this replica can have forgotten makes a group that is new to it.
	var check replica.RollbackCheck
	if !rep.replica.RollbackCheck().Passed() {
		check = replica.NewRollbackCheck()
	}
	var err error
	if rep.born, err = rep.host.open(right, firstLeader, check); err != nil {
		rep.host.fail(err)
	} else if rep.replica.Leads() && rep.host.node.Peers.Suspect(firstLeader) {
		rep.born.replica.Stand() // its keys have waited out one election already
	}
}

// CanSurrender implements replica.Owner.
func (rep *localReplica) CanSurrender(merge *group.Merge) bool {
	right, freeze := rep.host.replicas.byID[merge.Right], merge.FrozenAt
	return right != nil && (right.state().FrozenAt == freeze || right.replica.Log().At(freeze.Index) == freeze)
}

// Surrender implements replica.Owner. The neighbour has the freeze in its log, so it can be made to
// apply that without waiting for anyone.
func (rep *localReplica) Surrender(merge *group.Merge) *group.State {
	right := rep.host.replicas.byID[merge.Right]
	if right == nil {
		return nil
	}
	frozen, err := right.replica.Conclude(merge.FrozenAt)
	if err != nil {
		rep.host.fail(err)
	}
	if !frozen {
		return nil
	}
	rep.host.removeReplica(right)
	rep.absorbed = right
	return right.state()
}

// Redispatch implements serve.Env.
func (rep *localReplica) Redispatch(req *serve.Request) { rep.host.dispatch(req) }

// Recover implements serve.Env.
func (rep *localReplica) Recover(record *group.PrepareRecord) {
	rep.host.coordinator.Recover(record, func() {})
}

// Await implements serve.Env.
func (rep *localReplica) Await(id group.RequestID, on keys.Set, done func(group.Outcome)) {
	rep.host.coordinator.Await(id, on, done)
}
