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

// A localCopy is this node's copy of one group: a replica, the desk that serves from it, and the
// ties of both to the rest of the node. It is the replica's Owner and the desk's Env.
type localCopy struct {
	host    *Host
	replica *replica.Replica
	desk    *serve.Desk
	held    *control.Held
	schedule
	size    size
	inflow  inflow
	effort  uint64 // the entries that it has applied, a large one counting as several
	merge   merge
	errands []errand // at most one for each copy
	heldUp  bool     // it is among the prefetcher's

	declinedSnapshot bool // once, when it had just been born of a split

	checking    *replica.Entry // the next to apply, while its comparisons are made off the loop
	sealed      bool           // by a recovery
	exhaustedAt kv.Revision    // its floor before that had it apply entries which may never have been committed

	consistency consistencyNotes
	quarantine  quarantine

	saved     group.Position // of the state that the store was last given
	announced plan.Descriptor
	rerouted  plan.Epoch // a request sent by an older descriptor than this could have gone astray
	// born and absorbed are the other party to the split or merge that is being applied.
	born, absorbed *localCopy
}

// open puts a copy on the shelf. heir is zero unless the state has just been born of a split.
func (h *Host) open(state *group.State, heir plan.NodeID, check replica.RollbackCheck) (*localCopy, error) {
	c := &localCopy{host: h, saved: state.Applied}
	var err error
	if c.replica, err = replica.Open(&h.node, c, state, heir, check); err != nil {
		return nil, err
	}
	c.desk = serve.NewDesk(&h.node, c.replica, c)
	c.noteSeal()
	c.held = h.controller.Add(controlCopy{c})
	h.copies.add(c)
	h.node.Clock.Saw(state.LastWrite)
	for _, lock := range state.Locks() {
		h.node.Clock.Hear(lock.Revision) // or a clock that has gone back would never find it overdue
	}
	c.watchPeers()
	c.announce()
	c.mindQuarantine()
	for _, letter := range h.early.take(state.ID) {
		c.replica.Receive(letter.from, letter.message)
	}
	return c, nil
}

// recover opens the copies that the store holds, and applies what the log says is stable.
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
	for h.copies.resume() {
		if _, err := h.copies.flush(); err != nil {
			return err
		}
	}
	for _, id := range h.node.Logs.Groups() {
		if h.copies.byID[id] == nil {
			h.node.Logs.Close(id, 0) // given up, and not yet rotated out of the file
		}
	}
	return nil
}

func (c *localCopy) state() *group.State { return c.replica.State() }

// inService reports whether the replica's state may be used, and is not merely waiting to be replaced.
func (c *localCopy) inService() bool { return !c.state().Quarantined && !c.sealed }

func (c *localCopy) watchPeers() {
	for _, id := range c.state().Plan.Copies {
		c.host.node.Peers.Watch(id)
	}
}

func (c *localCopy) flush() (more bool, err error) {
	more, err = c.replica.Flush()
	c.noteSeal() // word of a new era may have come before the recovery's own seal
	if state := c.state(); err == nil && !c.gone && !state.Plan.Copies.Has(c.host.node.Self) {
		c.host.discardIfObsolete(c, state.Descriptor())
	}
	return more, err
}

// tick returns when the copy wants another, or zero.
func (c *localCopy) tick() time.Duration {
	next := c.replica.Tick()
	if c.state().Quarantined {
		c.tendQuarantine()
		return next
	}
	if c.replica.Orphaned() {
		c.host.router.Locate(c.state().Span.Start)
	}
	merging := c.driveMerge()
	if c.desk.Tick() || merging {
		return replica.Soon
	}
	return next
}

// save gives the store the states of copies, in one step with the rest of a change.
func (h *Host) save(change mvcc.Change, copies ...*localCopy) {
	change.States = make(map[plan.GroupID][]byte, len(copies))
	for _, c := range copies {
		c.saved = c.state().Applied
		c.replica.Log().Saved(c.saved.Index)
		change.States[c.state().ID] = codec.Marshal(c.state())
	}
	if err := h.store.Save(change); err != nil {
		h.fail(err)
	}
}

// Stir implements replica.Owner and serve.Env.
func (c *localCopy) Stir() {
	if c.replica != nil { // not while it is being opened
		c.host.copies.stir(c)
	}
}

// LeaderChanged implements replica.Owner.
func (c *localCopy) LeaderChanged() {
	if c.desk != nil {
		c.desk.LeaderChanged()
	}
}

// Pressed implements replica.Owner.
func (c *localCopy) Pressed() bool { return c.desk != nil && c.desk.Pressed() }

// Applied implements replica.Owner.
func (c *localCopy) Applied(e *replica.Entry) {
	save := c.size.note(e)
	c.inflow.bytes += e.Size
	c.effort += uint64(1 + e.Size/bytesPerEffort)
	h, born, absorbed := c.host, c.born, c.absorbed
	c.born, c.absorbed = nil, nil
	if h.witness != nil {
		h.witness(c.state(), e)
	}
	switch {
	case born != nil:
		c.size, born.size = c.size.halve()
		h.save(mvcc.Change{}, c, born)
	case absorbed != nil:
		c.size = c.size.add(absorbed.size)
		h.save(mvcc.Change{Forget: []plan.GroupID{absorbed.state().ID}}, c)
		h.node.Logs.Close(absorbed.state().ID, c.state().Plan.Epoch)
	case save:
		h.save(mvcc.Change{}, c)
	}
	if group.Reshapes(e.Command) {
		c.watchPeers()
		c.announce()
	}
	c.consistencyApplied(e)
	c.mindQuarantine() // before the desk can answer from this state
	c.desk.Applied(e)
	if absorbed != nil {
		absorbed.desk.Close() // its calls come to this desk, which must know of the merge by then
	}
}

// Born implements replica.Owner.
func (c *localCopy) Born(right *group.State, heir plan.NodeID) {
	// A split that comes after all that this copy can have forgotten makes a group that is new to it.
	var check replica.RollbackCheck
	if !c.replica.RollbackCheck().Passed() {
		check = replica.NewRollbackCheck()
	}
	var err error
	if c.born, err = c.host.open(right, heir, check); err != nil {
		c.host.fail(err)
	} else if c.replica.Leads() && c.host.node.Peers.Suspect(heir) {
		c.born.replica.Stand() // its keys have waited out one election already
	}
}

// CanSurrender implements replica.Owner.
func (c *localCopy) CanSurrender(merge *group.Merge) bool {
	right, freeze := c.host.copies.byID[merge.Right], merge.FrozenAt
	return right != nil && (right.state().FrozenAt == freeze || right.replica.Log().At(freeze.Index) == freeze)
}

// Surrender implements replica.Owner. The neighbour has the freeze in its log, so it can be made to
// apply that without waiting for anyone.
func (c *localCopy) Surrender(merge *group.Merge) *group.State {
	right := c.host.copies.byID[merge.Right]
	if right == nil {
		return nil
	}
	frozen, err := right.replica.Conclude(merge.FrozenAt)
	if err != nil {
		c.host.fail(err)
	}
	if !frozen {
		return nil
	}
	c.host.unshelve(right)
	c.absorbed = right
	return right.state()
}

// Redispatch implements serve.Env.
func (c *localCopy) Redispatch(call *serve.Call) { c.host.dispatch(call) }

// Recover implements serve.Env.
func (c *localCopy) Recover(vote *group.Vote) { c.host.coordinator.Recover(vote, func() {}) }

// Await implements serve.Env.
func (c *localCopy) Await(id group.RequestID, on keys.Set, done func(group.Outcome)) {
	c.host.coordinator.Await(id, on, done)
}
