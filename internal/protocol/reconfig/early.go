package reconfig

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// keepEarlyFor is how long a message is kept for a group that the node does not have.
const keepEarlyFor = 500 * time.Millisecond

// EarlyMessages keeps the messages for groups that this node does not have, in case it is about to apply the split
// that makes them. Its zero value is empty.
type EarlyMessages struct{ kept []Early }

// An Early is one such message.
type Early struct {
	From    plan.NodeID
	Message wire.ToGroup
	At      clock.Instant
}

// Keep adds a message, unless there are limit already. Its sender will repeat whatever matters.
func (e *EarlyMessages) Keep(m Early, limit int) {
	if len(e.kept) < limit {
		e.kept = append(e.kept, m)
	}
}

// Take removes the messages for a group, and returns them in order of arrival.
func (e *EarlyMessages) Take(id plan.GroupID) (taken []Early) {
	e.kept = slices.DeleteFunc(e.kept, func(m Early) bool {
		if m.Message.GroupID() == id {
			taken = append(taken, m)
		}
		return m.Message.GroupID() == id
	})
	return taken
}

// Expire drops the messages that have been kept for long enough.
func (e *EarlyMessages) Expire(now clock.Instant) {
	e.kept = slices.DeleteFunc(e.kept, func(m Early) bool { return now.Sub(m.At) > keepEarlyFor })
}
