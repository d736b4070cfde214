package kv

import (
	"cmp"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
)

// A Change names a key and a revision at which it may have been put or deleted. Changes are ordered by revision, and
// then by key. With an empty key it is the position just before all the changes of its revision.
type Change struct {
	Revision Revision
	Key      string
}

// Compare orders changes.
func (c Change) Compare(other Change) int {
	if c.Revision != other.Revision {
		return cmp.Compare(c.Revision, other.Revision)
	}
	return strings.Compare(c.Key, other.Key)
}

// Before reports whether c comes before other.
func (c Change) Before(other Change) bool { return c.Compare(other) < 0 }

// Size returns about how much memory a change takes.
func (c Change) Size() int { return recordOverhead/2 + len(c.Key) }

// An Event is the net effect of one transaction on one key. That of a deletion has only Key and Modified in its Record.
type Event struct {
	Record
	// Previous is the version that it replaced, if that was asked for. As in etcd, a creation has none, even if its
	// transaction deleted the key first. So nil does not show that the key was absent.
	Previous *Record
}

// Deleted reports whether the event is a deletion.
func (e *Event) Deleted() bool { return e.Version == 0 }

// Change returns the event's position.
func (e *Event) Change() Change { return Change{e.Modified, e.Key} }

// Size returns about how much memory an event takes. Its encoding is smaller.
func (e *Event) Size() int {
	if e.Previous != nil {
		return e.size() + e.Previous.size()
	}
	return e.size()
}

// EventsSize returns the sum of some events' sizes.
func EventsSize(events []Event) (size int) {
	for i := range events {
		size += events[i].Size()
	}
	return size
}

// Code implements codec.Value.
func (e *Event) Code(c *codec.Coder) {
	codec.Struct(c, 1, &e.Record)
	codec.Optional(c, 2, &e.Previous)
}
