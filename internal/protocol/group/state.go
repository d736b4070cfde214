// Package group is the replicated state of one group, and what each log entry does to it.
//
// Everything here is deterministic: every replica that applies the same entries holds the same State.
// The keys' versions live in the node's store; the rest is small, and is saved whole now and then.
//
// A transaction within the group is one entry, a Write, which takes effect at once. One across groups has two steps in each: a
// Prepare, which leaves a PrepareRecord that locks its keys, and a Resolve, which usually rides in another entry (carry.go).
// It has committed as soon as every one of its keys is in a record that says Prepared, so no separate decision is logged. The
// commands are in command.go, what they do is in request.go, and txntable.go has what is remembered of them.
//
// Invariants:
//   - The closed revision rises to each entry's stamp, and LastWrite is never above it. A write takes a revision above
//     it, unless it is part of a prepared transaction, which commits at or above the revision of its prepare record,
//     or is a load, whose records are above the revision of their cordon.
//   - A request takes effect at most once, and each of its keys is in at most one prepare record, for ever.
//   - A frozen state does not change, except by Thaw and in its Closer, so every replica merges the same one.
package group

import (
	"cmp"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A Position names a log entry.
type Position struct{ Term, Index uint64 }

// Birth is where the log of every group starts.
var Birth = Position{Term: 1, Index: 1}

// Passed reports whether a replica that has applied up to p has nothing more to learn from the log
// that ends at other. After an entry of a later term, no more of that log can ever be committed.
func (p Position) Passed(other Position) bool { return p.Index >= other.Index || p.Term > other.Term }

// Compare orders the ends of two logs as Raft's elections do: by term, and then by length.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// Code implements codec.Value.
func (p *Position) Code(c *codec.Coder) {
	codec.Uint(c, 1, &p.Term)
	codec.Uint(c, 2, &p.Index)
}

// State is a group as of one entry of its log.
type State struct {
	ID      plan.GroupID
	Span    keys.Span
	Plan    *plan.Plan
	Applied Position

	Closed      kv.Revision // no later write or lock gets a revision at or below it
	LastWrite   kv.Revision // the highest revision that a key here has
	Compacted   kv.Revision // reads below this are refused
	CompactedBy RequestID

	// These nine differ between replicas, and are here so that they are saved with the data.
	GCThreshold kv.Revision // this replica's store may have dropped what only reads below it could see
	Kept        []kv.Kept   // the keys for which it has dropped less; never modified
	Collected   kv.Revision // a collector has found the revisions below it expired; at most GCThreshold
	Forfeited   kv.Revision // a recovery has given up those below it; at most GCThreshold
	Islands     []Interval  // readable revisions below a gap, which only disk format 5 wrote; they last until it closes
	Diverged    bool        // it was outvoted by checksums, or damage kept it from applying an entry; only a snapshot clears this
	Taint       Taint       // what that damage has kept it from knowing
	Secondhand  bool        // it came from a snapshot during a dispute, which has not been settled since
	Sources     plan.Nodes  // whose replicas it is a copy of, by snapshots since it last passed a check

	Comparison Comparison

	Right    plan.GroupID // the group that starts at Span.End, if it could be merged into this one
	Declined plan.Epoch   // Right will never be merged as frozen in this epoch, or an earlier one
	FrozenAt Position     // zero unless frozen
	Voided   kv.Revision  // the highest stamp since the freeze. It closes nothing, but later stamps are above it
	SplitAt  Position     // of its last split, if any

	Closer Closer // the last that a Lead has named

	Losses    []Loss      // what recent recoveries have lost of these keys; never modified
	Undone    []Loss      // where an Accept has given up transactions that reads may have shown; never modified
	Exhausted *Exhaustion // nil unless a recovery is under way
	Doubt     Doubt
	Cordons   Cordons

	txns txnTable
}

// New returns an empty group whose only replica is on founder.
func New(id plan.GroupID, span keys.Span, protocol plan.Protocol, founder plan.NodeID) *State {
	only := plan.Nodes{founder}
	goal := plan.Layout{Protocol: protocol, Leader: founder, Replicas: only, Voters: only}
	if protocol != plan.Quorum {
		goal.Readers = only
	}
	first := &plan.Plan{Epoch: 1, Replicas: only, Voters: only, Goal: goal}
	return &State{ID: id, Span: span, Plan: first, Applied: Birth, Closed: 1}
}

// Frozen reports whether the group is waiting to be merged.
func (s *State) Frozen() bool { return s.FrozenAt != Position{} }

// Holds reports whether all of set is in the group's span.
func (s *State) Holds(set keys.Set) bool { return s.Span.Covers(set.Bounds()) }

// Descriptor says where the group is.
func (s *State) Descriptor() plan.Descriptor {
	p := s.Plan
	return plan.Descriptor{Group: s.ID, Span: s.Span, Epoch: p.Epoch, Replicas: p.Replicas, Readers: p.ReaderNodes()}
}

// Apply carries out any command but Split and Merge, which involve a second group. footprint is
// the command's own. A request that does not fit the span, or that meets a lock, does nothing:
// whoever waits for it finds that it has no Outcome, and tries again.
func (s *State) Apply(store kv.Writer, e Entry, footprint kv.Footprint) error {
	closed := s.Closed
	if !e.ResolvesIntact() {
		s.taintAll()
		e.dropResolves()
	}
	err := s.apply(store, e, footprint)
	if err == nil {
		err = s.applyCarried(store, e.Carried)
	}
	if _, froze := e.Command.(*Freeze); !s.Frozen() || froze && s.FrozenAt == s.Applied {
		s.Closed, s.Voided = max(s.Closed, e.Stamp), 0
	} else {
		s.Voided = max(s.Voided, e.Stamp)
	}
	if len(s.Losses) > 0 && s.Losses[0].Expired(s.Closed) || len(s.Undone) > 0 && s.Undone[0].Expired(s.Closed) {
		s.Remember()
	}
	invariant.Check(s.Closed >= closed, "the closed revision only rises")
	invariant.Check(s.LastWrite <= s.Closed && s.Compacted <= s.Closed, "what is written or compacted is closed")
	return err
}

func (s *State) apply(store kv.Writer, e Entry, footprint kv.Footprint) error {
	if lead, ok := e.Command.(*Lead); ok {
		s.Closer = lead.Closer // a merge does not take this, so it may change in a frozen group
		return nil
	}
	if s.Frozen() {
		if _, thaw := e.Command.(*Thaw); thaw {
			s.FrozenAt = Position{}
			s.setEpoch(s.Plan.Epoch + 1)
		}
		return nil
	}
	switch command := e.Command.(type) {
	case Request:
		if !e.intact() {
			s.taintAll()
		}
		if !s.Holds(footprint.All) {
			return nil
		}
		return s.applyRequest(store, command, e, footprint)
	case *Forget:
		s.txns.forget(command.Request)
	case *Dismiss:
		s.txns.dismiss(command.Node)
	case *Replan:
		invariant.Check(command.Plan.Epoch > s.Plan.Epoch, "a group's epoch only rises")
		s.Plan = command.Plan
	case *Freeze:
		s.FrozenAt = s.Applied
		s.setEpoch(s.Plan.Epoch + 1)
	case *Decline:
		if command.Right == s.Right {
			s.Declined = max(s.Declined, command.Epoch)
		}
	case *Compare:
		s.compare(command)
	case nil, *Thaw, *Check, *Advance: // a new leader's first entry, a thaw of a group that is not frozen, or a marker
	default:
		invariant.Failf("group %d has no way to apply a %T", s.ID, command)
	}
	return nil
}

func (s *State) setEpoch(epoch plan.Epoch) {
	next := *s.Plan
	next.Epoch = epoch
	s.Plan = &next
}

// Split narrows s, and returns the new group. Both carry on with the plan, and with all that they
// need to know of earlier requests.
func (s *State) Split(split *Split, stamp kv.Revision) *State {
	invariant.Check(s.Span.Start < split.Key && split.Key < s.Span.End, "a split leaves keys on both sides")
	invariant.Check(!s.Frozen(), "a frozen group does not split")
	s.setEpoch(s.Plan.Epoch + 1)
	s.Closed = max(s.Closed, stamp)
	right := *s
	// Its first leader must be named afresh. A successor could otherwise ask it what it has closed before it has begun.
	right.Closer, right.Closed = Closer{}, max(s.Closed, split.Closed)
	right.ID, right.Applied, right.SplitAt = split.Right, Birth, Position{}
	whole := s.Span
	right.Span.Start, s.Span.End = split.Key, split.Key
	right.txns, s.txns = s.txns.within(whole, right.Span), s.txns.within(whole, s.Span)
	right.Doubt, s.Doubt = s.Doubt.Within(right.Span), s.Doubt.Within(s.Span)
	right.Taint, s.Taint = s.Taint.within(right.Span), s.Taint.within(s.Span)
	right.setThresholds(s.thresholds(right.Span))
	s.setThresholds(s.thresholds(s.Span))
	right.Cordons, s.Cordons = s.Cordons.within(right.Span), s.Cordons.within(s.Span)
	s.Right, s.Declined, s.SplitAt = right.ID, 0, s.Applied
	s.Remember()
	right.Remember()
	return &right
}

// Absorb widens s over its frozen right neighbour, whose keys come under the plan of s.
func (s *State) Absorb(right *State, stamp kv.Revision) {
	invariant.Check(s.Span.End == right.Span.Start, "only neighbours are merged")
	s.setEpoch(max(s.Plan.Epoch, right.Plan.Epoch) + 1)
	s.absorbHistory(right)
	s.Span.End = right.Span.End
	s.Right, s.Declined = right.Right, right.Declined
	s.Closed = max(s.Closed, right.Closed, stamp)
	s.LastWrite = max(s.LastWrite, right.LastWrite)
	s.absorbTaint(right)
	s.Secondhand = s.Secondhand || right.Secondhand
	s.Comparison, s.Sources = s.Comparison.merged(right.Comparison), union(s.Sources, right.Sources)
	if right.Compacted > s.Compacted {
		s.Compacted, s.CompactedBy = right.Compacted, right.CompactedBy
	}
	s.txns.absorb(&right.txns)
	s.Remember(right.Losses...)
	s.Undone = s.relevant(s.Undone, right.Undone)
	s.addDoubt(right.Doubt)
	s.Cordons.absorb(right.Cordons)
	s.Exhausted = s.Exhausted.merged(right.Exhausted)
}

// Code implements codec.Value.
func (s *State) Code(c *codec.Coder) {
	codec.Uint(c, 1, &s.ID)
	codec.Struct(c, 2, &s.Span)
	codec.Required(c, 3, &s.Plan)
	codec.Struct(c, 4, &s.Applied)
	codec.Int(c, 5, &s.Closed)
	codec.Int(c, 6, &s.LastWrite)
	codec.Int(c, 7, &s.Compacted)
	codec.Struct(c, 8, &s.CompactedBy)
	codec.Int(c, 9, &s.GCThreshold)
	codec.Bool(c, 10, &s.Diverged)
	codec.Bool(c, 11, &s.Secondhand)
	codec.Struct(c, 12, &s.Comparison)
	codec.Uint(c, 13, &s.Right)
	codec.Uint(c, 14, &s.Declined)
	codec.Struct(c, 15, &s.FrozenAt)
	codec.Struct(c, 16, &s.SplitAt)
	codec.Struct(c, 17, &s.txns)
	codec.Values(c, 18, &s.Islands)
	codec.Struct(c, 19, &s.Closer)
	codec.Uints(c, 20, &s.Sources)
	codec.Values(c, 24, &s.Losses)
	codec.Optional(c, 25, &s.Exhausted)
	codec.Int(c, 26, &s.Voided)
	codec.Values(c, 27, &s.Undone)
	codec.Int(c, 50, &s.Collected)
	codec.Int(c, 51, &s.Forfeited)
	codec.Values(c, 52, &s.Kept)
	codec.Struct(c, 70, &s.Doubt)
	s.codeTies(c, 71)
	codec.Struct(c, 80, &s.Cordons)
	codec.Struct(c, 90, &s.Taint)
	c.Require(!s.Span.Empty() && len(s.Plan.Voters) > 0)
}
