package group

import (
	"cmp"
	"math"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A Vote is a group's word on some keys of a transaction. It names keys and not groups, because
// groups split and merge while transactions are under way.
type Vote struct {
	Request RequestID
	Keys    keys.Set
	Outcome

	Everywhere keys.Set // kept while Prepared or Done
	Age        Age
	Attempt    uint8

	txn    *kv.Txn // kept while Prepared
	writes keys.Set
}

func (v *Vote) locked() bool { return v.Status == Prepared }

func (v *Vote) refusal() bool { return v.Status == Refused || v.Status == Refuted }

// Writes returns the keys that the vote has locked for writing.
func (v *Vote) Writes() keys.Set { return v.writes }

// Compare orders requests.
func (id RequestID) Compare(other RequestID) int {
	return cmp.Or(cmp.Compare(id.Node, other.Node), cmp.Compare(id.Boot, other.Boot), cmp.Compare(id.Seq, other.Seq))
}

// A ledger is what a group remembers of requests.
//
// A request is closed once its sender's floor has passed it. A closed request that the ledger
// knows nothing of counts as refused, which is what lets the ledger forget: a write or a refusal as
// soon as it is closed, and a committed vote once no other group can still need to ask about it.
type ledger struct {
	senders []*sender // in order of node
	locks   []*Vote   // the senders' votes that are Prepared
	// The locks, by the keys that they use and by those that they may change.
	using, writing keys.Index[*Vote]
}

// lastBoot is that of a sender that has been dismissed.
const lastBoot = plan.Session(math.MaxInt64)

type sender struct {
	node   plan.NodeID
	boot   plan.Session
	floor  uint64
	writes []written // of this boot, at or above floor, in order
	votes  []*Vote   // of any boot, in order
}

type written struct {
	seq uint64
	Outcome
}

func (s *sender) closed(id RequestID) bool {
	return id.Boot < s.boot || (id.Boot == s.boot && id.Seq < s.floor)
}

// searchBack is slices.BinarySearchFunc for a target that is likely to be near the end. Most requests are
// recent, and each step of a search through older ones misses the processor's cache.
func searchBack[E, T any](sorted []E, target T, compare func(E, T) int) (int, bool) {
	from := len(sorted)
	for step := 1; from > 0 && compare(sorted[from-1], target) >= 0; step *= 2 {
		from = max(from-step, 0)
	}
	i, found := slices.BinarySearchFunc(sorted[from:], target, compare)
	return from + i, found
}

func (s *sender) findWrite(seq uint64) (int, bool) {
	return searchBack(s.writes, seq, func(w written, seq uint64) int { return cmp.Compare(w.seq, seq) })
}

// votesBefore returns how many of the votes are on requests before the given one.
func (s *sender) votesBefore(boot plan.Session, seq uint64) int {
	compare := func(v *Vote, id RequestID) int { return v.Request.Compare(id) }
	i, _ := searchBack(s.votes, RequestID{s.node, boot, seq}, compare)
	return i
}

// votesOn returns part of s.votes.
func (s *sender) votesOn(id RequestID) []*Vote {
	from := s.votesBefore(id.Boot, id.Seq)
	to := from
	for to < len(s.votes) && s.votes[to].Request == id {
		to++
	}
	return s.votes[from:to]
}

// raise closes the requests below a new floor, and reports whether the floor was new.
func (s *sender) raise(boot plan.Session, floor uint64) bool {
	switch {
	case boot > s.boot:
		s.writes = nil
	case boot == s.boot && floor > s.floor:
		i, _ := s.findWrite(floor)
		s.writes = s.writes[i:]
	default:
		return false
	}
	s.boot, s.floor = boot, floor
	return true
}

func (l *ledger) find(node plan.NodeID) (int, bool) {
	return slices.BinarySearchFunc(l.senders, node, func(s *sender, node plan.NodeID) int {
		return cmp.Compare(s.node, node)
	})
}

// sender returns a node's record, making one if need be.
func (l *ledger) sender(node plan.NodeID) *sender {
	i, found := l.find(node)
	if !found {
		l.senders = slices.Insert(l.senders, i, &sender{node: node})
	}
	return l.senders[i]
}

// note forgets what a ticket says may be forgotten.
func (l *ledger) note(t Ticket) {
	s := l.sender(t.Node)
	if !s.raise(t.Boot, t.Floor) {
		return
	}
	closed := s.votesBefore(s.boot, s.floor)
	kept := slices.DeleteFunc(s.votes[:closed], func(v *Vote) bool {
		settled := v.Request.Boot == t.Boot && v.Request.Seq >= t.Settled
		return !v.locked() && (v.Status != Done || settled)
	})
	s.votes = slices.Delete(s.votes, len(kept), closed)
}

// dismiss leaves only the votes that are locks, or that other groups may still ask about.
func (l *ledger) dismiss(node plan.NodeID) {
	s := l.sender(node)
	s.raise(lastBoot, 0)
	s.votes = slices.DeleteFunc(s.votes, (*Vote).refusal)
}

func (l *ledger) forget(id RequestID) {
	if s := l.sender(id.Node); s.closed(id) {
		s.votes = slices.DeleteFunc(s.votes, func(v *Vote) bool { return v.Request == id && !v.locked() })
	}
}

// record remembers the outcome of a write whose ticket has been noted.
func (l *ledger) record(id RequestID, outcome Outcome) {
	s := l.sender(id.Node)
	i, _ := s.findWrite(id.Seq)
	s.writes = slices.Insert(s.writes, i, written{id.Seq, outcome})
}

func (l *ledger) votesOn(id RequestID) []*Vote {
	i, found := l.find(id.Node)
	if !found {
		return nil
	}
	return l.senders[i].votesOn(id)
}

// outcome sums up what is known of a request on the given keys.
func (l *ledger) outcome(id RequestID, on keys.Set) (Outcome, bool) {
	i, found := l.find(id.Node)
	if !found {
		return Outcome{}, false
	}
	s := l.senders[i]
	if j, found := s.findWrite(id.Seq); found && id.Boot == s.boot {
		return s.writes[j].Outcome, true
	}
	sum := Outcome{Status: Prepared}
	for _, vote := range s.votesOn(id) {
		if !vote.locked() {
			return vote.Outcome, true
		}
		sum.Revision = max(sum.Revision, vote.Revision)
		sum.Verdicts = sum.Verdicts.Combine(vote.Verdicts)
		on = on.Without(vote.Keys)
	}
	if len(on) == 0 {
		return sum, true
	}
	return Outcome{Status: Refused}, s.closed(id)
}

// refuse votes against a request on those of the keys that have no vote yet.
func (l *ledger) refuse(id RequestID, on keys.Set) {
	for _, vote := range l.votesOn(id) {
		on = on.Without(vote.Keys)
	}
	if len(on) > 0 && !l.sender(id.Node).closed(id) {
		l.add(&Vote{Request: id, Keys: on, Outcome: Outcome{Status: Refused}})
	}
}

func (l *ledger) add(vote *Vote) {
	s := l.sender(vote.Request.Node)
	s.votes = slices.Insert(s.votes, s.votesBefore(vote.Request.Boot, vote.Request.Seq+1), vote)
	l.index(vote)
}

func (l *ledger) index(vote *Vote) {
	if vote.locked() {
		l.locks = append(l.locks, vote)
		l.using.Add(vote.Keys, vote)
		l.writing.Add(vote.writes, vote)
	}
}

func (l *ledger) unlock(vote *Vote, outcome Outcome) {
	i := slices.Index(l.locks, vote)
	l.locks = slices.Delete(l.locks, i, i+1)
	l.using.Remove(vote.Keys, vote)
	l.writing.Remove(vote.writes, vote)
	vote.Outcome, vote.txn, vote.writes = outcome, nil, nil
}

// within returns a copy of the ledger for the keys of span.
func (l *ledger) within(span keys.Span) ledger {
	var part ledger
	for _, s := range l.senders {
		copied := part.sender(s.node)
		copied.boot, copied.floor, copied.writes = s.boot, s.floor, slices.Clone(s.writes)
		for _, vote := range s.votes {
			clipped := *vote
			clipped.Keys, clipped.writes = vote.Keys.Within(span), vote.writes.Within(span)
			if vote.locked() {
				clipped.txn = vote.txn.Clip(span)
			}
			if len(clipped.Keys) > 0 {
				part.add(&clipped)
			}
		}
	}
	return part
}

// absorb adds all that another group's ledger knows.
func (l *ledger) absorb(other *ledger) {
	for _, theirs := range other.senders {
		ours := l.sender(theirs.node)
		ours.raise(theirs.boot, theirs.floor)
		for _, w := range theirs.writes {
			id := RequestID{theirs.node, theirs.boot, w.seq}
			if _, known := ours.findWrite(w.seq); !known && !ours.closed(id) {
				l.record(id, w.Outcome)
			}
		}
		for _, vote := range theirs.votes {
			l.add(vote)
		}
	}
}

func (l *ledger) Code(c *codec.Coder) {
	codec.Slice(c, &l.senders, codec.Required[sender])
	if !c.Decoding() {
		return
	}
	for _, s := range l.senders {
		for _, vote := range s.votes {
			l.index(vote)
		}
	}
}

func (s *sender) Code(c *codec.Coder) {
	codec.Uint(c, &s.node)
	codec.Uint(c, &s.boot)
	codec.Uint(c, &s.floor)
	codec.Slice(c, &s.writes, func(c *codec.Coder, w *written) {
		codec.Uint(c, &w.seq)
		w.Outcome.Code(c)
	})
	codec.Slice(c, &s.votes, codec.Required[Vote])
}

// Code implements codec.Value.
func (v *Vote) Code(c *codec.Coder) {
	v.Request.Code(c)
	v.Keys.Code(c)
	v.Outcome.Code(c)
	v.Everywhere.Code(c)
	v.Age.Code(c)
	codec.Uint(c, &v.Attempt)
	codec.Optional(c, &v.txn)
	v.writes.Code(c)
	c.Require(v.locked() == (v.txn != nil))
}
