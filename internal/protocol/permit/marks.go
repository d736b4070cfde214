package permit

import (
	"math"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
)

// A node's pending keys are counted by their hashes, in so many slots. With 500 pending, one get in 130 is declined for
// another key's sake.
const slots = 1 << 16

// rangeSlot stands for a span of several keys, which suspends the whole permit, and noSlot for no keys at all.
const rangeSlot, noSlot = slots, slots + 1

func slotOf(hash uint64) uint32 { return uint32(hash >> 24 % slots) }

// marks is what a permit has counted in the table, for a list of entries or locks. ID tells those apart.
type marks[ID comparable] struct {
	held   []mark[ID] // in the order of the list, and at least one for each of its items
	ranges int        // those with rangeSlot
}

type mark[ID comparable] struct {
	id   ID
	slot uint32
}

// follow marks the keys of the items that are new in a list, and leaves the marks of those that have gone for unmark.
// It hashes only new keys, if the list keeps its order and grows at its end.
func follow[T comparable](t *Table, m *marks[T], list []T, writes func(T) keys.Set) {
	kept := m.held[:0]
	for _, old := range m.held {
		switch {
		case len(kept) > 0 && kept[len(kept)-1].id == old.id:
		case len(list) > 0 && list[0] == old.id:
			list = list[1:]
		default:
			m.release(t, old.slot)
			continue
		}
		kept = append(kept, old)
	}
	clear(m.held[len(kept):])
	m.held = kept
	for _, item := range list {
		m.add(t, item, writes(item))
	}
}

// followLog is follow for the tail of a log, in time that depends only on what has changed. If two logs agree at one
// position, they agree before it.
func followLog(t *Table, m *marks[group.Position], tail []*replica.Entry) {
	first := uint64(math.MaxUint64)
	if len(tail) > 0 {
		first = tail[0].Index
	}
	for ; len(m.held) > 0 && m.held[0].id.Index < first; m.held = m.held[1:] {
		m.release(t, m.held[0].slot)
	}
	for ; len(m.held) > 0; m.held = m.held[:len(m.held)-1] {
		last := m.held[len(m.held)-1]
		if i := last.id.Index - first; i < uint64(len(tail)) && tail[i].Position == last.id {
			tail = tail[i+1:]
			break
		}
		m.release(t, last.slot)
	}
	for _, e := range tail {
		m.add(t, e.Position, e.Footprint.Writes)
	}
}

func (m *marks[ID]) add(t *Table, id ID, set keys.Set) {
	if len(set) == 0 {
		m.held = append(m.held, mark[ID]{id, noSlot})
	}
	for _, span := range set {
		slot := uint32(rangeSlot)
		if span.IsPoint() {
			slot = slotOf(t.store.Hash(span.Start))
			t.pending[slot].Add(1)
		} else {
			m.ranges++
		}
		m.held = append(m.held, mark[ID]{id, slot})
	}
}

func (m *marks[ID]) release(t *Table, slot uint32) {
	switch slot {
	case noSlot:
	case rangeSlot:
		m.ranges--
	default:
		t.released = append(t.released, slot)
	}
}

func (m *marks[ID]) drop(t *Table) {
	for _, old := range m.held {
		m.release(t, old.slot)
	}
	m.held = nil
}

// unmark takes off the marks that have been released. The terms that needed them must have been replaced.
func (t *Table) unmark() {
	for _, slot := range t.released {
		t.pending[slot].Add(-1)
	}
	t.released = t.released[:0]
}
