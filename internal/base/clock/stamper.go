package clock

import (
	"math/bits"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A Slot names a share of all revisions. No two slots have a revision in common, and no two members have the same slot,
// so nodes need not talk to give every transaction a revision of its own. Slots run from 1 to Slots.
//
// Revisions come in blocks of half a millisecond, which go by turns to the fixed shares and to a pool (see Loan).
// The fixed shares are in four tiers. Each has a quarter of those revisions, which it divides evenly:
//
//	slots         stamps a second, without a loan
//	1 to 16       61,035
//	17 to 80      15,258
//	81 to 336      3,814
//	337 to 1360      953
type Slot uint16

const (
	tiers     = 4
	firstTier = 16 // slots; each later tier has four times as many

	// Slots is the number of slots, and so the most members that a cluster can have.
	Slots = firstTier * (1 + 4 + 16 + 64)

	blockBits = 12
	block     = 1 << blockBits

	// LoanTerm is how long a Loan lasts, and how long a new slot waits for its first.
	LoanTerm = 30 * time.Second
	// fewestParts is the least that the pool is divided into. So the slots up to it need not wait.
	fewestParts = 8
)

// fixed returns the slot's fixed share.
func (s Slot) fixed() share {
	invariant.Check(s >= 1 && s <= Slots, "a node that stamps has a slot")
	tier, index, size := 0, int(s)-1, firstTier
	for index >= size {
		tier, index, size = tier+1, index-size, 4*size
	}
	return share{residue: int64(tier + tiers*index), shift: bits.TrailingZeros(uint(tiers * size))}
}

// A Loan gives a node a part of the pool, which has 3.9 million revisions a second. It is no more than what the node has
// read of the slots in use. The pool is divided into as many parts as the highest, rounded up to a power of two, and
// each slot takes the part with its number.
//
// Two nodes may divide it differently. Their parts then overlap only if one's slot was first given after the other's
// read. Its loans begin LoanTerm after that, when the other's has ended. These are all revisions, so no clock matters.
type Loan struct {
	AsOf    kv.Revision // of the read
	Highest Slot        // no higher slot had been given by then
	Given   kv.Revision // when the node's own slot was first given to any member
}

// A Stamper hands out the revisions of one slot, each at most once. The zero value is ready for SetSlot.
type Stamper struct {
	slot        Slot
	floor       kv.Revision // nothing at or below it is handed out
	fixed, lent share
	// The loan is of the revisions above from, up to until.
	from, until kv.Revision
}

// SetSlot says which revisions are this node's. If the slot changes, later stamps are above all earlier ones.
func (s *Stamper) SetSlot(slot Slot) {
	if fixed := slot.fixed(); slot != s.slot {
		*s = Stamper{slot: slot, floor: max(s.floor, s.fixed.highest(), s.lent.highest(), s.lent.above), fixed: fixed}
	}
}

// Borrow replaces the node's loan.
func (s *Stamper) Borrow(l Loan) {
	invariant.Check(s.slot != 0 && s.slot <= l.Highest && l.Highest <= Slots, "a loan has a part for its own slot")
	s.from, s.until = 0, l.AsOf+Revisions(LoanTerm)
	if s.slot > fewestParts {
		s.from = l.Given + Revisions(LoanTerm)
	}
	if shift := bits.Len(uint(max(l.Highest, fewestParts) - 1)); shift != s.lent.shift {
		s.lent = share{pooled: 1, residue: int64(s.slot) - 1, shift: shift, above: max(s.lent.above, s.lent.highest())}
	}
}

// SetFloor rules out every revision at or below floor, such as those that an earlier boot may have used.
func (s *Stamper) SetFloor(floor kv.Revision) { s.floor = max(s.floor, floor) }

// Forget frees the record of the revisions below one, and rules them out. Calling it with each new reading of the
// clock bounds the record by how far ahead the node stamps.
func (s *Stamper) Forget(below kv.Revision) {
	s.SetFloor(below - 1)
	s.fixed.forget(s.floor)
	s.lent.forget(s.floor)
}

// Backlog returns about how long the node takes to have as many revisions as are handed out and not yet forgotten.
func (s *Stamper) Backlog() time.Duration {
	inTwoBlocks := block >> s.fixed.shift
	if s.from <= s.floor && s.floor < s.until {
		inTwoBlocks += block >> s.lent.shift
	}
	return Duration(kv.Revision((s.fixed.count + s.lent.count) * 2 * block / inTwoBlocks))
}

// Above hands out the least of the node's revisions that is above floor, and has not been handed out or ruled out.
func (s *Stamper) Above(floor kv.Revision) kv.Revision {
	invariant.Check(s.slot != 0, "a node that stamps has a slot")
	floor = max(floor, s.floor)
	at, number := s.fixed.next(floor)
	if floor < s.until {
		lentAt, lent := s.lent.next(max(floor, s.from))
		if revision := s.lent.revision(lent); revision <= s.until && revision < s.fixed.revision(number) {
			return s.lent.take(lentAt, lent)
		}
	}
	return s.fixed.take(at, number)
}

// A share is the revisions of every other block that leave a residue when divided by 1<<shift. They are numbered in order.
//
// A node's groups stamp different distances ahead, so revisions are not asked for in order, and a counter would drag
// every group as far ahead as the farthest. A share instead keeps a sparse bitmap of those that have been handed out.
type share struct {
	pooled  int64 // 0 for the even blocks, and 1 for the odd
	residue int64
	shift   int

	above kv.Revision // an earlier division of the pool may have been used up to here
	used  []word      // in order
	count int         // of their bits
}

// A word covers 64 of a share's revisions in a row: bit i stands for number 64*index + i.
type word struct {
	index int64
	bits  uint64
}

func (s *share) revision(number int64) kv.Revision {
	joined := number<<s.shift + s.residue // as if the share's blocks had none between them
	return kv.Revision(joined + (joined/block+s.pooled)*block)
}

// next returns the number of the least free revision above floor, and where its word is, or belongs.
func (s *share) next(floor kv.Revision) (at int, number int64) {
	least := int64(max(floor, s.above)) + 1
	joined := least/(2*block)*block + min(max(least%(2*block)-s.pooled*block, 0), block)
	first := (joined-1-s.residue)>>s.shift + 1
	index, wanted := first/64, ^uint64(0)<<(first%64)
	at, _ = slices.BinarySearchFunc(s.used, index, func(w word, index int64) int { return int(w.index - index) })
	for ; ; at, index, wanted = at+1, index+1, ^uint64(0) {
		if at < len(s.used) && s.used[at].index == index {
			wanted &^= s.used[at].bits
		}
		if wanted != 0 {
			return at, 64*index + int64(bits.TrailingZeros64(wanted))
		}
	}
}

// take hands out what next has found.
func (s *share) take(at int, number int64) kv.Revision {
	if at == len(s.used) || s.used[at].index != number/64 {
		s.used = slices.Insert(s.used, at, word{index: number / 64})
	}
	s.used[at].bits |= 1 << (number % 64)
	s.count++
	return s.revision(number)
}

func (s *share) forget(upTo kv.Revision) {
	for len(s.used) > 0 && s.last(s.used[0]) <= upTo {
		s.count -= bits.OnesCount64(s.used[0].bits)
		s.used = s.used[1:]
	}
}

// highest returns the highest revision that is handed out and not yet forgotten, or zero.
func (s *share) highest() kv.Revision {
	if len(s.used) == 0 {
		return 0
	}
	return s.last(s.used[len(s.used)-1])
}

func (s *share) last(w word) kv.Revision {
	return s.revision(64*w.index + int64(bits.Len64(w.bits)) - 1)
}
