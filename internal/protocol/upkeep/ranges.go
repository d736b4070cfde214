package upkeep

import (
	"slices"
	"sort"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// This file divides a replica's keys into the pieces in which it is copied. A sweep leaves marks among the keys, and
// a piece ends at one of those. Each replica has its own marks. They are estimates, and no decision about safety reads them.

const (
	// A group that is larger than largePieces is copied piece by piece.
	largePieces = 2
	// Such a group splits or merges every few seconds while that goes on. It is not measured until it has kept its keys
	// for settleTime, since each sweep would read all of it.
	settleTime = 10 * time.Second
	// maxMarks bounds those that merges have gathered.
	maxMarks = 256
)

// Large reports whether the replica is too large for one snapshot.
func (s *Size) Large(pieceBytes int64) bool { return s.Usage().Weight() > largePieces*pieceBytes }

// FirstPiece returns the key at which the first piece of the replica's span ends, or "" if none is known.
func (s *Size) FirstPiece(span keys.Span, pieceBytes int64) (end string) {
	share := float64(pieceBytes) / float64(max(s.Usage().Weight(), 1))
	for _, mark := range s.usage.Marks {
		if end != "" && float64(mark.LiveBytes) > share*float64(s.usage.LiveBytes) {
			break
		}
		if key := span.CutNear(mark.Key); key > span.Start && keys.MayStartGroup(key) {
			end = key
		}
	}
	return end
}

// inFlux reports whether the replica is large, has only just split or merged, and can do without being measured.
func (s *Size) inFlux(pieceBytes int64, now clock.Instant) bool {
	lately := s.reshapedAt != 0 && now.Sub(s.reshapedAt) < settleTime
	return lately && !s.awaited && len(s.usage.Marks) > 0 && s.Large(pieceBytes)
}

// keepMarks drops the marks of a replica that is far from needing them. A node may have thousands of those.
func keepMarks(u mvcc.Usage, pieceBytes int64) mvcc.Usage {
	if u.TotalBytes < pieceBytes {
		u.Marks = nil
	}
	return u
}

// divide estimates the two parts of a usage. A key that is no mark is taken to lie halfway between those around it.
func divide(u mvcc.Usage, at string) (left, right mvcc.Usage) {
	i := sort.Search(len(u.Marks), func(i int) bool { return u.Marks[i].Key >= at })
	var below mvcc.Mark
	above := mvcc.Mark{LiveBytes: u.LiveBytes, LiveKeys: u.LiveKeys, TotalBytes: u.TotalBytes}
	if i > 0 {
		below = u.Marks[i-1]
	}
	later := u.Marks[i:]
	if len(later) > 0 {
		above = later[0]
	}
	if len(later) > 0 && above.Key == at {
		below, later = above, later[1:]
	}
	left = mvcc.Usage{
		LiveBytes: (below.LiveBytes + above.LiveBytes) / 2, LiveKeys: (below.LiveKeys + above.LiveKeys) / 2,
		TotalBytes: (below.TotalBytes + above.TotalBytes) / 2, Marks: slices.Clone(u.Marks[:i]),
	}
	right = mvcc.Usage{
		LiveBytes: u.LiveBytes - left.LiveBytes, LiveKeys: u.LiveKeys - left.LiveKeys,
		TotalBytes: u.TotalBytes - left.TotalBytes, Marks: shifted(later, -1, left),
	}
	return left, right
}

// join adds up the usages of two neighbours, which meet at a key.
func join(left, right mvcc.Usage, at string) mvcc.Usage {
	sum := left
	sum.LiveBytes, sum.LiveKeys, sum.TotalBytes = left.LiveBytes+right.LiveBytes, left.LiveKeys+right.LiveKeys, left.TotalBytes+right.TotalBytes
	if left.LiveBytes == 0 {
		sum.Marks = right.Marks
		return sum
	}
	sum.Marks = slices.Concat(left.Marks, shifted([]mvcc.Mark{{Key: at}}, +1, left), shifted(right.Marks, +1, left))
	if len(sum.Marks) > maxMarks {
		spacing, next := sum.LiveBytes/(maxMarks/2)+1, int64(0)
		sum.Marks = slices.DeleteFunc(sum.Marks, func(mark mvcc.Mark) bool {
			if mark.LiveBytes < next {
				return true
			}
			next = mark.LiveBytes + spacing
			return false
		})
	}
	return sum
}

// shifted returns a copy of some marks, with a usage added to what comes before each, or taken from it.
func shifted(marks []mvcc.Mark, sign int64, u mvcc.Usage) []mvcc.Mark {
	marks = slices.Clone(marks)
	for i := range marks {
		marks[i].LiveBytes += sign * u.LiveBytes
		marks[i].LiveKeys += sign * u.LiveKeys
		marks[i].TotalBytes += sign * u.TotalBytes
	}
	return marks
}
