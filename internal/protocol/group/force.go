package group

import (
	"iter"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// This file has the changes that a recovery makes to a state, outside any log. Only the one replica
// from which a group is rebuilt makes them, and the others are then sent its snapshot.

// An era is a range of terms that no group could get through by elections. Each recovery starts its
// groups in a new one, so that a term tells whether it is from before that recovery.
const termsPerEra = 1 << 32

// Era returns the era of a term. It is zero until a group has been recovered.
func Era(term uint64) uint64 { return term / termsPerEra }

// NextEra returns the first term of the era after that of a term.
func NextEra(term uint64) uint64 { return (Era(term) + 1) * termsPerEra }

// Votes yields all the votes that the group remembers, in order of request.
func (s *State) Votes() iter.Seq[*Vote] {
	return func(yield func(*Vote) bool) {
		for _, sender := range s.ledger.senders {
			for _, vote := range sender.votes {
				if !yield(vote) {
					return
				}
			}
		}
	}
}

// Within returns a copy of the state for some of its keys.
func (s *State) Within(span keys.Span) *State {
	part := *s
	part.Span, part.ledger = span, s.ledger.within(span)
	return &part
}

// Concede brings the group in line with a transaction that has committed elsewhere. If the group has
// its part, it applies that. Either way it answers Done from then on, or else whoever asked it first
// would abort the parts that are still locked.
func (s *State) Concede(store kv.Writer, id RequestID, everywhere keys.Set, outcome Outcome) error {
	for _, vote := range s.ledger.votesOn(id) {
		if vote.locked() && vote.Revision > outcome.Revision {
			s.ledger.unlock(vote, Outcome{Status: Refused}) // a deposed leader's, and not the vote that counted
		}
	}
	commit := &Resolve{Request: id, Revision: outcome.Revision, Verdicts: outcome.Verdicts}
	if err := s.resolve(store, commit); err != nil {
		return err
	}
	sender := s.ledger.sender(id.Node)
	sender.votes = slices.DeleteFunc(sender.votes, func(v *Vote) bool { return v.Request == id })
	s.ledger.add(&Vote{Request: id, Keys: everywhere.Within(s.Span), Outcome: outcome, Everywhere: everywhere})
	return nil
}
