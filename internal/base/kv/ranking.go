package kv

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// leastPiece is the fewest bytes of each value that a pass of a ranking compares.
const leastPiece = 32

// HidesSortedValues reports whether t has a read that is sorted by values which it does not return. Those take room
// in Evaluate, but not in a Pager.
func (t *Txn) HidesSortedValues() (found bool) {
	t.visit(nil, func(op *Op) { found = found || op.query().hidesSortedValues() })
	return found
}

func (q *Query) hidesSortedValues() bool { return q.KeysOnly && q.needsValues() }

// A ranking sorts records by values that it has no room for. It is a radix sort: each pass over the records compares the
// next piece of the values that are still tied, unless their hashes show them to be equal.
type ranking struct {
	query *Query
	room  int

	count         int64
	held          int
	all           []*ranked          // after a pass, in order of rank
	tied          map[string]*ranked // nil in the first pass
	offset, width int                // of the pieces in later passes
}

type ranked struct {
	Record
	hash  [sha256.Size]byte
	rank  int // by the pieces of earlier passes
	piece []byte
}

// offer shows a record without its value, and that value.
func (s *ranking) offer(r Record, value []byte) error {
	piece := func(offset, width int) []byte {
		return bytes.Clone(value[min(offset, len(value)):min(offset+width, len(value))])
	}
	if s.tied != nil {
		if known := s.tied[r.Key]; known != nil {
			known.piece = piece(s.offset, s.width)
		}
		return nil
	}
	s.count++
	if !s.query.admits(&r) {
		return nil
	}
	s.all = append(s.all, &ranked{Record: r, hash: sha256.Sum256(value), piece: piece(0, leastPiece)})
	s.held += r.size()
	if s.held > s.room {
		return ErrTooLarge
	}
	return nil
}

// endPass returns the keys that need another pass, if any.
func (s *ranking) endPass() (again keys.Span) {
	compare := func(a, b *ranked) int { return cmp.Or(cmp.Compare(a.rank, b.rank), bytes.Compare(a.piece, b.piece)) }
	slices.SortFunc(s.all, compare)
	s.tied = make(map[string]*ranked)
	for from, to := 0, 0; from < len(s.all); from = to {
		first, differ := s.all[from], false
		for to = from; to < len(s.all) && compare(first, s.all[to]) == 0; to++ {
			differ = differ || s.all[to].hash != first.hash
		}
		for _, r := range s.all[from:to] {
			r.rank, r.piece = from, nil
			if differ {
				s.tied[r.Key] = r
				again = keys.Span{Start: min(cmp.Or(again.Start, r.Key), r.Key), End: max(again.End, keys.Point(r.Key).End)}
			}
		}
	}
	s.offset, s.width = s.offset+max(s.width, leastPiece), max(s.room/max(len(s.tied), 1), leastPiece)
	return again
}

// answer follows the last pass.
func (s *ranking) answer() Answer {
	slices.SortFunc(s.all, func(a, b *ranked) int {
		order := cmp.Compare(a.rank, b.rank)
		if s.query.Descending {
			order = -order
		}
		return cmp.Or(order, strings.Compare(a.Key, b.Key))
	})
	answer := Answer{Count: s.count, More: s.query.Limit > 0 && int64(len(s.all)) > s.query.Limit}
	if answer.More {
		s.all = s.all[:s.query.Limit]
	}
	for _, r := range s.all {
		answer.Records = append(answer.Records, r.Record)
	}
	return answer
}
