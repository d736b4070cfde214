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
// There are four tiers. Each has a quarter of the revisions, which it divides evenly, so that the first members of a
// cluster have a large share, and yet there is room for many:
//
//	slots         share of each   stamps a second
//	1 to 16       1/64            122,070
//	17 to 80      1/256            30,517
//	81 to 336     1/1024            7,629
//	337 to 1360   1/4096            1,907
type Slot uint16

const (
	tiers     = 4
	firstTier = 16 // slots; each later tier has four times as many

	// Slots is the number of slots, and so the most members that a cluster can have.
	Slots = firstTier * (1 + 4 + 16 + 64)
)

// share returns the slot's revisions, which are those that leave the residue when divided by 1<<shift.
func (s Slot) share() (residue kv.Revision, shift int) {
	invariant.Check(s >= 1 && s <= Slots, "a node that stamps has a slot")
	tier, index, size := 0, int(s)-1, firstTier
	for index >= size {
		tier, index, size = tier+1, index-size, 4*size
	}
	return kv.Revision(tier + tiers*index), bits.TrailingZeros(uint(tiers * size))
}

// A Stamper hands out the revisions of one slot, each at most once. The zero value is ready for SetSlot.
//
// A node's groups stamp different distances ahead, so revisions are not asked for in order, and a counter would drag
// every group as far ahead as the farthest. The stamper instead keeps a sparse bitmap of those that it has handed out.
type Stamper struct {
	residue kv.Revision
	shift   int

	floor kv.Revision // nothing at or below it is handed out
	used  []word      // in order
	count int         // of their bits
}

// A word covers 64 of the slot's revisions in a row: bit i stands for the slot's revision number 64*index + i.
type word struct {
	index int64
	bits  uint64
}

// SetSlot says which revisions are this node's. If the slot changes, later stamps are above all earlier ones.
func (s *Stamper) SetSlot(slot Slot) {
	residue, shift := slot.share()
	if residue == s.residue && shift == s.shift {
		return
	}
	if n := len(s.used); n > 0 {
		s.SetFloor(s.revision(s.used[n-1].index, 63))
	}
	s.residue, s.shift, s.used, s.count = residue, shift, nil, 0
}

// SetFloor rules out every revision at or below floor, such as those that an earlier boot may have used.
func (s *Stamper) SetFloor(floor kv.Revision) { s.floor = max(s.floor, floor) }

// Forget frees the record of the revisions below one, and rules them out. Calling it with each new reading of the
// clock bounds the record by how far ahead the node stamps.
func (s *Stamper) Forget(below kv.Revision) {
	s.SetFloor(below - 1)
	for len(s.used) > 0 && s.revision(s.used[0].index, 63) <= s.floor {
		s.count -= bits.OnesCount64(s.used[0].bits)
		s.used = s.used[1:]
	}
}

// Backlog returns how long the slot takes to have as many revisions as are handed out and not yet forgotten. No stamp
// is further than that above its floor.
func (s *Stamper) Backlog() time.Duration { return Duration(kv.Revision(s.count) << s.shift) }

// Above hands out the least of the slot's revisions that is above floor, and has not been handed out or ruled out.
func (s *Stamper) Above(floor kv.Revision) kv.Revision {
	invariant.Check(s.shift != 0, "a node that stamps has a slot")
	first := int64((max(floor, s.floor)-s.residue)>>s.shift) + 1
	index, wanted := first/64, ^uint64(0)<<(first%64)
	i, _ := slices.BinarySearchFunc(s.used, index, func(w word, index int64) int { return int(w.index - index) })
	for ; ; i, index, wanted = i+1, index+1, ^uint64(0) {
		if i == len(s.used) || s.used[i].index != index {
			s.used = slices.Insert(s.used, i, word{index: index})
		}
		if free := wanted &^ s.used[i].bits; free != 0 {
			bit := bits.TrailingZeros64(free)
			s.used[i].bits |= 1 << bit
			s.count++
			return s.revision(index, bit)
		}
	}
}

func (s *Stamper) revision(index int64, bit int) kv.Revision {
	return kv.Revision(64*index+int64(bit))<<s.shift + s.residue
}
