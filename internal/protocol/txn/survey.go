package txn

import (
	"slices"
	"sort"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A survey works out, round by round, what some keys held at one instant. It takes no lock and waits
// for none, and no clock comes into it.
//
// A write takes effect when it is first known to be stable, and a transaction across groups when its
// last prepare record is. Each round sees every group as it was at some instant after the round began: its
// closed revision, and the locks on the keys. So the state at the beginning of a round is known if no key has
// changed since it was seen before, and each lock's transaction is known to fall on one side: it was
// seen to be decided before the round began, or to lack a prepare record after.
//
// Rounds may overlap. They are numbered as they begin, and those numbers are the survey's only time.
type survey struct {
	all       keys.Set
	begun     int       // the number of the newest round
	latest    sightings // of all the keys; empty until the first round has ended
	ended     []*round  // the last few, which a status query may yet make good
	kept      int       // how many those are
	suspects  []*suspect
	byRequest map[group.RequestID]*suspect
}

// A round asks every group whether the keys are as they were last seen.
type round struct {
	number int
	before sightings // the latest when it began
	got    sightings
}

// A sighting is one group's reply in one round.
type sighting struct {
	part
	round int
	since int // the first round at whose beginning the keys are known to have been like this already
}

// sightings are in key order.
type sightings []sighting

func (all sightings) within(span keys.Span) sightings {
	all = all[sort.Search(len(all), func(i int) bool { return all[i].span.End > span.Start }):]
	return all[:sort.Search(len(all), func(i int) bool { return all[i].span.Start >= span.End })]
}

// A suspect is a transaction whose lock a survey has met, or has been told to expect.
type suspect struct {
	id        group.RequestID
	unheard   keys.Set    // on which no prepare record for it has been seen
	revision  kv.Revision // the highest that those seen have asked for
	decidedIn int         // the newest round when its fate became known, or zero
	aborted   bool
	shortIn   int  // the newest round whose status query found some prepare record yet to be cast
	shortOn   part // that status query's reply
}

// committedBefore reports whether it was known to have committed when a round began.
func (x *suspect) committedBefore(round int) bool {
	return x.decidedIn != 0 && x.decidedIn < round && !x.aborted
}

// A finding is the state of the keys at one instant.
type finding struct {
	state    sightings
	round    int   // the state includes the transactions that had committed when this one began
	evidence parts // the replies that are relied on for what had not happened yet
}

func (s *survey) begin() *round {
	s.begun++
	return &round{number: s.begun, before: s.latest}
}

// confirmation returns a round's request for the keys within a span.
func (s *survey) confirmation(r *round, span keys.Span) *wire.Confirm {
	confirm := &wire.Confirm{Keys: s.all.Within(span)}
	for _, seen := range r.before.within(span) {
		confirm.Seen = append(confirm.Seen, s.pieces(seen.part, r.number)...)
	}
	return confirm
}

// see takes in a reply to a round, and reports whether a round begun now would have a better chance.
func (s *survey) see(r *round, p part) (news bool) {
	seen := sighting{part: p, round: r.number, since: s.begun + 1}
	if before := r.before.within(p.span); len(before) > 0 && !p.refused() {
		seen.since = s.unchangedSince(before, r.number)
	}
	r.got = append(r.got, seen)
	for _, commit := range p.reply.Commits {
		done := group.Outcome{Status: group.Done, Revision: commit.Revision}
		s.count(s.suspect(commit.Request, nil), nil, done)
	}
	for _, lock := range p.reply.Locks {
		x := s.suspect(lock.Request, lock.Everywhere)
		news = s.count(x, lock.Keys, group.Outcome{Status: group.Prepared, Revision: lock.Revision}) || news
		s.pursue(x)
	}
	for _, lock := range p.reply.Coming {
		s.pursue(s.suspect(lock.Request, lock.Everywhere))
	}
	i := slices.IndexFunc(s.latest, func(old sighting) bool { return old.span == p.span })
	if i < 0 || s.latest[i].round > r.number {
		return news
	}
	// A change is no news if an earlier round has brought it since this one began.
	heard := s.latest[i].since > r.number && s.latest[i].reply.Closed == p.reply.Closed
	s.latest = slices.Clone(s.latest) // the rounds under way keep theirs
	s.latest[i] = seen
	return news || (p.refused() && !heard)
}

// unchangedSince returns the since of a reply that confirms some sightings to a round. That round
// took the writes of the transactions that it knew of for granted, and they are changes too.
func (s *survey) unchangedSince(before sightings, round int) (since int) {
	for _, seen := range before {
		since = max(since, seen.since)
		for _, lock := range seen.reply.Locks {
			if x := s.byRequest[lock.Request]; x.committedBefore(round) {
				since = max(since, x.decidedIn+1)
			}
		}
	}
	return since
}

// end follows the last reply to a round.
func (s *survey) end(r *round) {
	slices.SortFunc(r.got, func(a, b sighting) int { return compareParts(a.part, b.part) })
	if !slices.EqualFunc(s.latest, r.got, func(a, b sighting) bool { return a.span == b.span }) {
		s.latest = r.got // groups have split or merged
	}
	s.ended = append(s.ended[max(len(s.ended)-s.kept+1, 0):], r)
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

func (s *survey) pursue(x *suspect) {
	if x.decidedIn == 0 && !slices.Contains(s.suspects, x) {
		s.suspects = append(s.suspects, x)
	}
}

// inTheWay returns the suspects that a round should status query.
func (s *survey) inTheWay() []*suspect {
	s.suspects = slices.DeleteFunc(s.suspects, func(x *suspect) bool {
		its := func(lock wire.Lock) bool { return lock.Request == x.id }
		return x.decidedIn != 0 || !slices.ContainsFunc(s.latest, func(seen sighting) bool {
			return slices.ContainsFunc(seen.reply.Locks, its) || slices.ContainsFunc(seen.reply.Coming, its)
		})
	})
	return s.suspects
}

// hear takes in the reply to a round's status query of some keys, and reports whether it decides anything.
func (s *survey) hear(r *round, x *suspect, on keys.Set, p part) bool {
	if p.reply.Outcome.Status != 0 {
		return s.count(x, on, p.reply.Outcome)
	}
	if r.number > x.shortIn {
		x.shortIn, x.shortOn = r.number, part{on[0], p.reply}
	}
	return false
}

// count takes in a prepare record, and reports whether it is the one that shows the transaction's fate.
func (s *survey) count(x *suspect, on keys.Set, record group.Outcome) bool {
	if x.decidedIn != 0 {
		return false
	}
	switch record.Status {
	case group.Prepared:
		x.revision = max(x.revision, record.Revision)
		x.unheard = x.unheard.Without(on)
		if len(x.unheard) > 0 {
			return false
		}
	case group.Done:
		x.revision = record.Revision
	default:
		x.aborted = true
	}
	x.decidedIn = s.begun
	return true
}

// find returns the state at some instant, or nil if none is known yet.
func (s *survey) find() *finding {
	for _, r := range slices.Backward(s.ended) {
		if f := s.at(r); f != nil {
			return f
		}
		if f := s.around(r); f != nil {
			return f
		}
	}
	return nil
}

// at tries the instant at which a round began. A lone group need not stand still: the instant is
// then the one at which it was seen, and no status query is known to have come after that.
func (s *survey) at(r *round) *finding {
	if len(r.got) == 1 {
		if f := s.clear(r.got, r.number, s.begun+1); f != nil {
			return f
		}
	}
	if slices.ContainsFunc(r.got, func(seen sighting) bool { return seen.since > r.number }) {
		return nil
	}
	return s.clear(r.got, r.number, r.number)
}

// around tries the instant at which one group was last seen before a round, all the others having
// stood still since before it was asked. That lets a read get past one key that never stands still.
func (s *survey) around(r *round) *finding {
	moving := slices.MaxFunc(r.got, func(a, b sighting) int { return a.since - b.since })
	before := r.before.within(moving.span)
	if len(before) != 1 || before[0].span != moving.span {
		return nil
	}
	pivot, state := before[0], slices.Clone(r.got)
	for i, seen := range r.got {
		if seen.span == pivot.span {
			state[i] = pivot
		} else if seen.since > pivot.round {
			return nil
		}
	}
	return s.clear(state, pivot.round, r.number)
}

// clear returns a finding if the transaction of every lock was decided before one round began, or
// can be left out because it never commits, or was still short of a prepare record after another had begun.
func (s *survey) clear(state sightings, decidedBefore, shortIn int) *finding {
	var evidence parts
	for _, seen := range state {
		if seen.reply.Closed == 0 {
			return nil
		}
		evidence = append(evidence, seen.part)
		for _, lock := range seen.reply.Locks {
			switch x := s.byRequest[lock.Request]; {
			case x.aborted || x.committedBefore(decidedBefore):
			case x.shortIn >= shortIn:
				evidence = append(evidence, x.shortOn)
			default:
				return nil
			}
		}
	}
	return &finding{state: state, round: decidedBefore, evidence: evidence}
}

// pieces returns, in key order, the revisions at which a part's keys hold what it showed, together
// with the writes of the transactions that were known to have committed when a round began.
func (s *survey) pieces(p part, round int) []wire.Piece {
	closed := p.reply.Closed
	if len(p.reply.Locks) == 0 {
		return []wire.Piece{{Span: p.span, At: closed}}
	}
	var locked []wire.Piece
	for _, lock := range p.reply.Locks {
		at := min(closed, lock.Revision-1)
		if x := s.byRequest[lock.Request]; x.committedBefore(round) {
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
		pieces = append(pieces, wire.Piece{Span: keys.Span{Start: from, End: piece.Span.Start}, At: closed}, piece)
		from = piece.Span.End
	}
	pieces = append(pieces, wire.Piece{Span: keys.Span{Start: from, End: p.span.End}, At: closed})
	return slices.DeleteFunc(pieces, func(piece wire.Piece) bool { return !s.all.Touches(piece.Span) })
}

// header returns a revision that no version in those pieces is above.
func (s *survey) header(p part, round int) kv.Revision {
	header := p.reply.Outcome.Revision
	for _, lock := range p.reply.Locks {
		if x := s.byRequest[lock.Request]; x.committedBefore(round) {
			header = max(header, x.revision)
		}
	}
	return header
}
