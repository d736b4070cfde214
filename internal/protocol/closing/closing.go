// Package closing tells replicas which revisions are closed, without writing to any log.
//
// A closing is a leader's promise that no entry after a position of its log will ever be committed with a stamp at or
// below a revision. A replica that has the log up to there knows every write that a read at that revision could see.
// Reads are at the present time, so a leader stamps its entries a little ahead of its clock, and closes as far ahead.
// The closing has then reached the readers before their own clocks reach it, and they do not wait.
//
// A node has thousands of groups, and most are not being written. So one message serves all the groups that two nodes
// share. It has the sender's clock reading, which advances every one of them, and it lists only those whose logs have
// grown. Each message repeats all the changes that have not been acknowledged, so one that is lost needs no repair. If
// those are many, only some messages repeat them.
//
// A Publisher is the leaders' side, and a Table the replicas'. Packages lease and replica see to it that a closing
// outlives the leader that made it.
package closing

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// EagerInterval is the longest time between two closings to a node in Terms.Eager.
const EagerInterval = 5 * time.Millisecond

// A Closing says that no entry after Last will ever be committed with a stamp at or below Revision.
type Closing struct {
	Last     group.Position
	Revision kv.Revision
}

// A Promise is what a leader lets its node publish, until it says otherwise. The zero value is nothing.
type Promise struct {
	Last group.Position
	// If Running, the leader stamps every entry after Last more than Ahead past the clock's reading at the time.
	// If not, it stamps them above Fixed.
	Running bool
	Ahead   time.Duration
	Fixed   kv.Revision
	Terms   *Terms
}

// Extends reports whether a promise differs from an earlier one only in its last entry.
func (p Promise) Extends(earlier Promise) bool {
	earlier.Last = p.Last
	return p == earlier
}

// Terms is the part of a promise that seldom changes. It is never modified.
type Terms struct {
	// No closing may pass the ceiling that each of Quorums has granted to Session.
	Session plan.Session
	Quorums []plan.Nodes
	Counted []uint32 // the boots whose grants count: see package lease
	// Audience is the nodes that are told, with each heartbeat. Those in Often are told at every Interval too.
	Audience, Often plan.Nodes
	Interval        time.Duration
	// Eager is those whose reads may be waiting for the next closing. They are told with the packets that go to them in
	// any case, and at least once in EagerInterval.
	Eager plan.Nodes
}

// Equal reports whether two terms are the same.
func (t *Terms) Equal(other *Terms) bool {
	return t.Session == other.Session && t.Interval == other.Interval &&
		slices.EqualFunc(t.Quorums, other.Quorums, slices.Equal) && slices.Equal(t.Counted, other.Counted) &&
		slices.Equal(t.Audience, other.Audience) && slices.Equal(t.Often, other.Often) && slices.Equal(t.Eager, other.Eager)
}

// Ceilings is the part of a lease.View that bounds closings.
type Ceilings interface {
	Ceiling(plan.Session, plan.Nodes, ...uint32) kv.Revision
}

// Ceiling returns the highest revision that may be closed on these terms.
func (t *Terms) Ceiling(granted Ceilings) kv.Revision {
	ceiling := granted.Ceiling(t.Session, t.Quorums[0], t.Counted...)
	for _, voters := range t.Quorums[1:] {
		ceiling = min(ceiling, granted.Ceiling(t.Session, voters, t.Counted...))
	}
	return ceiling
}
