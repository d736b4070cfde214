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

// maxDropped bounds the bytes of a replica's list of those.
const maxDropped = maxAccount / 2

// drops reports whether a replica's unconfirmed writes are to be left out. They are not if every majority of the voters
// has a survivor: the best log then has each committed entry, and nothing that it holds can have been refused.
func (s *survey) drops(r *Replica) bool {
	if s.applyUnconfirmed {
		return false
	}
	g := s.groups[r.Group]
	outvotes := func(voters plan.Nodes) bool {
		return len(voters) == 0 || len(voters)-len(slices.DeleteFunc(s.among(voters), g.dropped.Has)) >= voters.Majority()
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

// willDrop reports whether a piece's source is to leave out a request's entry, as far as a survey can tell.
func (p *piece) willDrop(index uint64, id group.RequestID, known commits) bool {
	_, committed := known[id]
	return p.drops && index > p.confirmed && !committed
}

// dropped returns the writes to a piece that its source has left out or is going to, and how many more there are.
func (p *piece) dropped(known commits) (changes []group.Change, omitted int) {
	if e := p.source.Exhausted; e != nil {
		changes, omitted = slices.Clone(e.Dropped), e.Omitted
	}
	for _, u := range p.source.Unconfirmed {
		if p.willDrop(u.Index, u.Request, known) {
			changes = append(changes, u.Change)
		}
	}
	return slices.DeleteFunc(changes, func(c group.Change) bool { return !c.Keys.Touches(p.span) }), omitted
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
	if id, change, droppable := changeOf(e); droppable && len(change.Keys) > 0 && e.Index > r.Committed.Index && r.listed < maxDropped {
		r.Unconfirmed, r.listed = append(r.Unconfirmed, Unconfirmed{e.Index, id, change}), r.listed+len(codec.Marshal(&change))
	}
}

// An Exhauster carries out an Exhaust on a survivor.
type Exhauster struct {
	order  Exhaust
	whole  uint64 // no entry up to this index is dropped
	listed int    // bytes, of those that are
}

// NewExhauster looks at the entries that a replica has yet to apply. One whose writes are in the store already was applied
// before a crash, which kept only an older state. It is too late to drop that one, or any before it.
func NewExhauster(order Exhaust, unapplied []*replica.Entry, store *mvcc.Store) (*Exhauster, error) {
	x := &Exhauster{order: order, whole: order.Last.Index}
	if !order.Drop {
		return x, nil
	}
	view := store.View()
	defer view.Close()
	x.whole = order.Committed
	for _, e := range slices.Backward(unapplied) {
		if e.Index <= order.Committed {
			break
		}
		stays := false
		if id, change, droppable := changeOf(e); droppable && !slices.Contains(order.Keep, id) {
			found := func(keys.Span, kv.Revision) bool {
				stays = true
				return false
			}
			for _, span := range change.Keys {
				if err := view.Changes(span, change.Revision-1, change.Revision, found); err != nil {
					return nil, err
				}
			}
		}
		if stays {
			x.whole = e.Index
			break
		}
	}
	return x, nil
}

// Take returns what a state is to apply for its next entry, and notes in it what that loses.
func (x *Exhauster) Take(state *group.State, e *replica.Entry) *replica.Entry {
	if e.Index > x.order.Committed && x.order.Lossy && state.Exhausted == nil {
		state.Exhausted = &group.Exhaustion{Closed: state.Closed}
	}
	id, change, droppable := changeOf(e)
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
