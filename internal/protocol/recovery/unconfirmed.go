package recovery

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// The end of a surviving log may have been committed by the lost voters, and acknowledged. Or it may be a deposed
// leader's, whose requests they went on to refuse. No survivor can tell which. The loss of a write is announced, and the
// appearance of a refused one cannot be, so such writes are dropped unless the operator asks for them.
//
// A prepare among them is kept if its transaction is known to have committed. But the true log may have had other writes to
// its keys before it. A put takes its version, its create revision and perhaps its value from those, so the keys are in doubt.

// maxDropped bounds the bytes of a replica's list of those.
const maxDropped = maxAccount / 2

// drops reports whether a replica's unconfirmed writes are to be left out.
func (s *survey) drops(r *Replica) bool { return !s.applyUnconfirmed && s.distrusts(r) }

// distrusts reports whether the true log may differ from the end of a replica's. It cannot if every majority of the voters
// has a survivor: the best log then has each committed entry, and nothing that it holds can have been refused.
func (s *survey) distrusts(r *Replica) bool {
	g := s.groups[r.Group]
	outvotes := func(voters plan.Nodes) bool {
		return len(voters) == 0 || len(voters)-len(slices.DeleteFunc(s.among(voters), g.dropped.Has)) >= plan.MajorityOf(voters).Size()
	}
	begun := r.Exhausted != nil && len(r.Exhausted.Dropped)+r.Exhausted.Omitted > 0
	return begun || r != g.replicas[0] ||
		slices.ContainsFunc(r.Plans[r.InForce:], func(p plan.Plan) bool { return outvotes(p.Voters) && outvotes(p.Outgoing) })
}

// committedOn returns the index up to which some survivor knows a replica's log to be committed.
func (g *remains) committedOn(r *Replica) uint64 {
	if r.holds(g.committed) {
		return g.committed.Index
	}
	return r.Committed.Index
}

// confirmedOn returns the index up to which no entry of a replica's log is dropped, because of what any survivor has: a commit
// index, or versions in its store. Those of a transaction that is known to have committed say nothing of its prepare.
func (g *remains) confirmedOn(r *Replica, known commits) uint64 {
	confirmed := g.committedOn(r)
	prove := func(p group.Position) {
		if last := r.Last(); r.holds(p) || last.Term == p.Term && last.Index < p.Index { // one term's entries are one leader's
			confirmed = max(confirmed, min(p.Index, last.Index))
		}
	}
	for _, other := range g.replicas {
		if other.Diverged {
			continue
		}
		if other.Exhausted == nil {
			prove(other.Committed)
		} else {
			prove(other.Exhausted.Committed)
		}
		for _, stored := range other.Stored {
			if _, committed := known[stored.Request]; !committed {
				prove(stored.Position)
			}
		}
	}
	return confirmed
}

// willDrop reports whether a piece's source is to leave out a request's entry, as far as a survey can tell.
func (p *piece) willDrop(index uint64, id group.RequestID, known commits) bool {
	_, committed := known[id]
	return p.drops != nil && !committed && index > p.drops.confirmedOn(p.source, known)
}

// dropped returns the writes to a piece that its source has left out or is going to, and how many more there are.
func (p *piece) dropped(known commits) (changes []group.Change, omitted int) {
	if e := p.source.Exhausted; e != nil {
		changes, omitted = slices.Clone(e.Dropped), e.Omitted
	}
	if p.drops != nil && p.drops.confirmedOn(p.source, known) < p.source.Last().Index {
		omitted += p.source.Unlisted // at most
	}
	for _, u := range p.source.Unconfirmed {
		if p.willDrop(u.Index, u.Request, known) {
			changes = append(changes, u.Change)
		}
	}
	return slices.DeleteFunc(changes, func(c group.Change) bool { return !c.Keys.Touches(p.span) }), omitted
}

// unproven returns the keys of a piece that are written by unconfirmed prepares which its source has kept, or is going to.
func (p *piece) unproven(known commits) keys.Set {
	if p.source == nil {
		return nil
	}
	var all keys.Set
	if e := p.source.Exhausted; e != nil {
		all = slices.Clone(e.Unproven)
	}
	if p.distrusted != nil {
		confirmed := p.distrusted.confirmedOn(p.source, known)
		for _, record := range p.source.PrepareRecords {
			if _, committed := known[record.Request]; committed && record.Index > confirmed {
				all = append(all, record.Keys...) // with those that it only reads, until it is applied
			}
		}
	}
	return keys.NewSet(all...).Within(p.span)
}

// changeOf returns what an entry is to write, if it is one that a recovery may drop.
func changeOf(e *replica.Entry) (id group.RequestID, change group.Change, droppable bool) {
	change = group.Change{Revision: e.Stamp, Keys: e.Footprint.Writes}
	switch command := e.Command.(type) {
	case *group.Write:
		return command.ID(), change, true
	case *group.Compact:
		return command.ID(), group.Change{}, true
	case *group.Prepare:
		if command.Others != nil {
			change.Revision = max(change.Revision, command.Others.Revision)
		}
		return command.ID(), change, true
	}
	return id, change, false
}

func (r *Replica) noteUnconfirmed(e *replica.Entry) {
	switch id, change, droppable := changeOf(e); {
	case !droppable || len(change.Keys) == 0 || e.Index <= r.Committed.Index:
	case r.listed >= maxDropped:
		r.Unlisted++
	default:
		r.Unconfirmed, r.listed = append(r.Unconfirmed, Unconfirmed{e.Index, id, change}), r.listed+len(codec.Marshal(&change))
	}
}

// findStored returns the last entries after an index whose writes are in the store, back to one that is no prepare. They
// were applied before a crash, which kept only an older state.
func findStored(unapplied []*replica.Entry, after uint64, store *mvcc.Store) (all []Stored, err error) {
	view := store.View()
	defer view.Close()
	for _, e := range slices.Backward(unapplied) {
		if e.Index <= after {
			break
		}
		id, change, droppable := changeOf(e)
		stored := false
		found := func(keys.Span, kv.Revision) bool {
			stored = true
			return false
		}
		for i := 0; droppable && !stored && i < len(change.Keys); i++ {
			if err := view.Changes(change.Keys[i], change.Revision-1, change.Revision, found); err != nil {
				return nil, err
			}
		}
		if !stored {
			continue
		}
		all = append(all, Stored{e.Position, id})
		if _, prepare := e.Command.(*group.Prepare); !prepare {
			break
		}
	}
	return all, nil
}

// DescribeStored adds to the last replica that was described what its store shows of its log. That takes a lookup for each
// unconfirmed write, so it is done only once the replica is sealed.
func (r *Report) DescribeStored(local Local, store *mvcc.Store) (err error) {
	if last := &r.Replicas[len(r.Replicas)-1]; !last.Diverged && last.Last().Index > last.Committed.Index {
		last.Stored, err = findStored(local.Unapplied(), last.Committed.Index, store)
		r.size += len(last.Stored)
	}
	return err
}

// An Exhauster carries out an Exhaust on a survivor.
type Exhauster struct {
	order  Exhaust
	whole  uint64 // no entry up to this index is dropped
	listed int    // bytes, of those that are
}

// NewExhauster looks at the entries that a replica has yet to apply. It is too late to drop one whose writes are in the
// store already, or any before it.
func NewExhauster(order Exhaust, unapplied []*replica.Entry, store *mvcc.Store) (*Exhauster, error) {
	x := &Exhauster{order: order, whole: order.Last.Index}
	if !order.Drop {
		return x, nil
	}
	x.whole = max(order.Committed, order.Confirmed)
	all, err := findStored(unapplied, x.whole, store)
	for _, stored := range all {
		if !slices.Contains(order.Keep, stored.Request) {
			x.whole = max(x.whole, stored.Index)
		}
	}
	return x, err
}

// Take returns what a state is to apply for its next entry, and notes in it what that loses.
func (x *Exhauster) Take(state *group.State, e *replica.Entry) *replica.Entry {
	if _, thaws := e.Command.(*group.Thaw); state.Frozen() && !thaws {
		return e // it changes nothing, and a neighbour that works may yet merge this state on every node
	}
	if e.Index > x.order.Committed && x.order.Lossy && state.Exhausted == nil {
		state.Exhausted = &group.Exhaustion{Committed: state.Applied, Closed: state.Closed}
	}
	if abort, ok := e.Command.(*group.Resolve); ok && abort.Revision == 0 && state.Exhausted != nil {
		distrustAbort(state, abort.Request)
	}
	id, change, droppable := changeOf(e)
	if e.Index > max(x.order.Committed, x.order.Confirmed) && slices.Contains(x.order.Keep, id) {
		mark := *state.Exhausted
		mark.Unproven = keys.NewSet(slices.Concat(mark.Unproven, change.Keys)...)
		state.Exhausted = &mark
	}
	if e.Index <= x.whole || !x.order.Lossy {
		return e
	}
	taken := *e
	taken.Checked = nil // that was for a state which has the dropped writes
	switch prepare, _ := e.Command.(*group.Prepare); {
	case !droppable:
	case prepare != nil && slices.Contains(x.order.Keep, id):
		undecided := *prepare // its comparisons may come out otherwise now, so it waits to be told the outcome
		undecided.Others, taken.Command = nil, &undecided
	default:
		taken.Command, taken.Footprint = nil, kv.Footprint{} // its stamp stays, as the lost nodes may have given that out
		if len(change.Keys) > 0 {
			mark := *state.Exhausted
			if x.listed += len(codec.Marshal(&change)); x.listed <= maxDropped {
				mark.Dropped = append(slices.Clip(mark.Dropped), change)
			} else {
				mark.Omitted++
			}
			state.Exhausted = &mark
		}
	}
	return &taken
}

// distrustAbort counts a transaction's writes among those that may be lost, since its abort is not known to be committed. A
// deposed leader logs one for a transaction that has committed, if it asks a group that has forgotten it.
func distrustAbort(state *group.State, id group.RequestID) {
	mark := *state.Exhausted
	for _, lock := range state.Locks() {
		if lock.Request == id {
			mark.Closed = min(mark.Closed, lock.Revision-1)
		}
	}
	state.Exhausted = &mark
}
