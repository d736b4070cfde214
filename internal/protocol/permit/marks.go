package permit

import (
	"math"
	"slices"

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

// A marker changes a table's counts for one permit. Those of different permits may be used at the same time.
type marker struct {
	*Table
	released []uint32 // slots that are about to be counted down
}

// marks is what a permit has counted in the table, for a list of entries or for one lock. ID tells entries apart.
type marks[ID comparable] struct {
	held   []mark[ID] // in the order of the list, and at least one for each of its items
	ranges int        // those with rangeSlot
}

type mark[ID comparable] struct {
	id   ID
	slot uint32
}

// listMarks is what a permit has counted in the table for a list in no order, such as a group's locks.
type listMarks[T comparable] struct {
	items  []T
	marks  []marks[struct{}] // of each item
	ranges int               // the sum of theirs
}

// follow marks the keys of the items that are new in a list, and leaves the marks of those that have gone for unmark.
// It hashes only the keys of the items that have changed their places.
func follow[T comparable](t *marker, m *listMarks[T], list []T, writes func(T) keys.Set) {
	for i, item := range list {
		switch {
		case i == len(m.items):
			m.items = append(m.items, item)
		case m.items[i] == item:
			continue
		default:
			m.vacate(t, i)
			m.items[i] = item
		}
		if i == len(m.marks) {
			m.marks = append(m.marks, marks[struct{}]{})
		}
		m.marks[i].add(t, struct{}{}, writes(item))
		m.ranges += m.marks[i].ranges
	}
	m.shorten(t, len(list))
}

// vacate releases the marks of one place in the list. It keeps their memory for the next item, unless they are many.
func (m *listMarks[T]) vacate(t *marker, i int) {
	const few = 4
	held := m.marks[i].held
	m.ranges -= m.marks[i].ranges
	m.marks[i].drop(t)
	if cap(held) <= few {
		m.marks[i].held = held[:0]
	}
}

// shorten releases the marks of all but the first n items.
func (m *listMarks[T]) shorten(t *marker, n int) {
	for i := n; i < len(m.items); i++ {
		m.vacate(t, i)
	}
	m.items = slices.Delete(m.items, n, len(m.items))
}

func (m *listMarks[T]) drop(t *marker) {
	m.shorten(t, 0)
	*m = listMarks[T]{}
}

// followLog is follow for the tail of a log, in time that depends only on what has changed. If two logs agree at one
// position, they agree before it.
func followLog(t *marker, m *marks[group.Position], tail []*replica.Entry) {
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

func (m *marks[ID]) add(t *marker, id ID, set keys.Set) {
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

func (m *marks[ID]) release(t *marker, slot uint32) {
	switch slot {
	case noSlot:
	case rangeSlot:
		m.ranges--
	default:
		t.released = append(t.released, slot)
	}
}

func (m *marks[ID]) drop(t *marker) {
	for _, old := range m.held {
		m.release(t, old.slot)
	}
	m.held = nil
}

// unmark takes off the marks that have been released. The terms that needed them must have been replaced.
func (t *marker) unmark() {
	for _, slot := range t.released {
		t.pending[slot].Add(-1)
	}
	t.released = t.released[:0]
}
