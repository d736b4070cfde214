package txn

import (
	"slices"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/group"
	"github.com/shapeshift-kv/shapeshift/internal/keys"
	"github.com/shapeshift-kv/shapeshift/internal/kv"
	"github.com/shapeshift-kv/shapeshift/internal/wire"
)

// A survey works out, round by round, what some keys held at one instant. It takes no lock and waits
// for none, and no clock comes into it.
//
// A write takes effect when it is stable, and a transaction across groups when its last vote is. Each
// round sees every group as it was at some instant of that round: its floor, and the locks on the
// keys. So the state at an instant is known if no key changed between the rounds on either side of
// it, and each lock's transaction is known to fall on one side: it was seen to be decided in a round
// before the instant, or to lack a vote in a round after it.
type survey struct {
	all       keys.Set
	round     int   // the number of the one under way; the first is 1
	last      parts // the replies of the round before
	suspects  []*suspect
	byRequest map[group.RequestID]*suspect
}

// A suspect is a transaction whose lock a survey has met.
type suspect struct {
	id        group.RequestID
	unheard   keys.Set    // on which no vote for it has been seen
	revision  kv.Revision // the highest that those seen have asked for
	decidedIn int         // the round that showed its fate, or zero
	aborted   bool
	shortIn   int // the last round in which some vote was yet to be cast
}

func (s *survey) suspect(id group.RequestID, everywhere keys.Set) *suspect {
	if s.byRequest == nil {
		s.byRequest = make(map[group.RequestID]*suspect)
	}
	if s.byRequest[id] == nil {
		s.byRequest[id] = &suspect{id: id, unheard: everywhere}
	}
	return s.byRequest[id]
}

func (s *survey) meet(lock *wire.Lock) {
	x := s.suspect(lock.Request, lock.Everywhere)
	s.hear(x, lock.Keys, group.Outcome{Status: group.Prepared, Revision: lock.Revision})
	if x.decidedIn == 0 && !slices.Contains(s.suspects, x) {
		s.suspects = append(s.suspects, x)
	}
}

// hear takes in a vote, or word that there is none yet.
func (s *survey) hear(x *suspect, on keys.Set, vote group.Outcome) {
	if x.decidedIn != 0 {
		return
	}
	switch vote.Status {
	case 0:
		x.shortIn = s.round
	case group.Prepared:
		x.revision = max(x.revision, vote.Revision)
		if x.unheard = x.unheard.Without(on); len(x.unheard) == 0 {
			x.decidedIn = s.round
		}
	case group.Done:
		x.revision, x.decidedIn = vote.Revision, s.round
	default:
		x.aborted, x.decidedIn = true, s.round
	}
}

// conclude ends a round, whose canvasses have been heard. If the state at some instant is now known,
// it returns the parts that show it.
func (s *survey) conclude(got parts) (state parts, known bool) {
	s.suspects = s.suspects[:0] // the next round canvasses only those that are still in the way
	for _, p := range got {
		for _, commit := range p.reply.Commits {
			s.hear(s.suspect(commit.Request, nil), nil, group.Outcome{Status: group.Done, Revision: commit.Revision})
		}
		for i := range p.reply.Locks {
			s.meet(&p.reply.Locks[i])
		}
	}
	state, known = s.between(got)
	if !known {
		state, known = s.around(got)
	}
	if s.last = got; !known {
		s.round++
	}
	return state, known
}

// between tries the instant at which this round began. A lone group needs no round before.
func (s *survey) between(got parts) (parts, bool) {
	if len(got) == 1 && s.clear(got, s.round, 0) {
		return got, true
	}
	return got, s.round > 1 && !slices.ContainsFunc(got, part.refused) && s.clear(got, s.round, s.round)
}

// around tries the instant at which the last round saw one group, all the others having stood still
// since before that round. That is what lets a read get past one key that never stands still.
func (s *survey) around(got parts) (parts, bool) {
	moving := slices.IndexFunc(s.last, part.refused)
	if len(s.last) == 1 {
		moving = 0
	} else if s.round < 3 || moving < 0 || slices.ContainsFunc(s.last[moving+1:], part.refused) {
		return nil, false
	}
	pivot := s.last[moving]
	state := slices.Clone(got)
	for i, p := range got {
		switch {
		case p.span == pivot.span:
			state[i] = pivot
		case p.refused() || p.span.Overlaps(pivot.span):
			return nil, false
		}
	}
	return state, s.clear(s.last, s.round-1, s.round) && s.clear(state, s.round-1, s.round)
}

// clear reports whether the transaction of every lock was decided before one round, or can be left
// out because it never commits, or was short of a vote in another round.
func (s *survey) clear(some parts, decidedBefore, shortIn int) bool {
	for _, p := range some {
		if p.reply.Floor == 0 {
			return false
		}
		for _, lock := range p.reply.Locks {
			x := s.byRequest[lock.Request]
			decided := x.decidedIn != 0 && x.decidedIn < decidedBefore
			if !decided && !x.aborted && (shortIn == 0 || x.shortIn != shortIn) {
				return false
			}
		}
	}
	return true
}

// includes reports whether a transaction was known to have committed before this round.
func (s *survey) includes(x *suspect) bool {
	return x.decidedIn != 0 && x.decidedIn < s.round && !x.aborted
}

// pieces returns, in key order, the revisions at which a part's keys hold what it showed, together
// with the writes of the transactions that the survey includes.
func (s *survey) pieces(p part) []wire.Piece {
	floor := p.reply.Floor
	if len(p.reply.Locks) == 0 {
		return []wire.Piece{{Span: p.span, At: floor}}
	}
	var locked []wire.Piece
	for _, lock := range p.reply.Locks {
		at := min(floor, lock.Revision-1)
		if x := s.byRequest[lock.Request]; s.includes(x) {
			at = x.revision
		}
		for _, span := range lock.Writes.Within(p.span) {
			locked = append(locked, wire.Piece{Span: span, At: at})
		}
	}
	slices.SortFunc(locked, func(a, b wire.Piece) int { return strings.Compare(a.Span.Start, b.Span.Start) })
	var pieces []wire.Piece
	from := p.span.Start
	for _, piece := range locked {
		pieces = append(pieces, wire.Piece{Span: keys.Span{Start: from, End: piece.Span.Start}, At: floor}, piece)
		from = piece.Span.End
	}
	pieces = append(pieces, wire.Piece{Span: keys.Span{Start: from, End: p.span.End}, At: floor})
	return slices.DeleteFunc(pieces, func(piece wire.Piece) bool { return !s.all.Touches(piece.Span) })
}

// header returns a revision that no version in a part's pieces is above.
func (s *survey) header(p part) kv.Revision {
	header := p.reply.Outcome.Revision
	for _, lock := range p.reply.Locks {
		if x := s.byRequest[lock.Request]; s.includes(x) {
			header = max(header, x.revision)
		}
	}
	return header
}

// confirmation returns this round's request for the keys within a span.
func (s *survey) confirmation(span keys.Span) wire.Body {
	confirm := &wire.Confirm{Keys: s.all.Within(span)}
	for _, p := range s.last.within(span) {
		confirm.Seen = append(confirm.Seen, s.pieces(p)...)
	}
	return confirm
}
