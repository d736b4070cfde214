package snapshot

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A census is taken every censusEvery at most. It asks silent nodes again every censusRetry, until censusTimeout.
const censusEvery, censusRetry, censusTimeout = 500 * time.Millisecond, 200 * time.Millisecond, time.Second

// A Census finds out whether a replica that has missed a split may give up the keys that split off, with their history.
// It asks the nodes and not those groups' leaders, since there may be none until this node has caught up.
//
// The replica stays while a node lacks history that it has, and too few others have that. It also stays while no node
// answers for some of the keys, unless it keeps its node from voting in some group. That group's writes may be waiting,
// and silence does not show that any history is lacking. Only then can silence cost the last copy.
type Census struct {
	// Verdict is that of the last census that has ended. It stands while the next is taken.
	Verdict Verdict
	// Spared says that it also found writes waiting for this node, and another copy of all that is lacking.
	Spared bool

	query            wire.CopiesQuery
	open             bool
	pressed          bool // silence gives way
	beganAt, askedAt clock.Instant
	remindedAt       clock.Instant // when it first asked in the second half of its time
	answered         plan.Nodes
	answers          []*wire.Copies
}

// A Verdict is the outcome of a census.
type Verdict uint8

// The verdicts.
const (
	Undecided Verdict = iota
	Stay
	Leave
)

// TakeCensus moves a replica's census of some of its keys along, or begins the next. It is pressed if the replica
// is in the way of a group in which this node votes.
func (b *Backfiller) TakeCensus(c *Census, old *group.State, rest keys.Span, pressed bool) {
	now := b.Clock.Now()
	if c.query.Keys != rest || pressed && !c.pressed {
		*c = Census{}
	}
	b.conclude(c, old)
	if !c.open && (c.beganAt == 0 || now.Sub(c.beganAt) >= censusEvery) {
		query := wire.CopiesQuery{Group: old.ID, Start: old.Span.Start, Keys: rest, Round: uint64(now)}
		*c = Census{Verdict: c.Verdict, Spared: c.Spared, query: query, open: true, pressed: pressed, beganAt: now}
	}
	if !c.open || c.askedAt != 0 && now.Sub(c.askedAt) < censusRetry {
		return
	}
	if c.askedAt = now; c.remindedAt == 0 && now.Sub(c.beganAt) >= censusTimeout/2 {
		c.remindedAt = now
	}
	for _, m := range b.Peers.Membership().Members {
		if query := c.query; b.awaits(c, m.ID) {
			b.Out.Send(m.ID, wire.Client, &query)
		}
	}
}

// awaits reports whether a node has yet to answer, and may be up.
func (b *Backfiller) awaits(c *Census, id plan.NodeID) bool {
	return id != b.Self && !c.answered.Has(id) && !b.Peers.Membership().Removed(id) && b.Peers.Health(id) != liveness.Down
}

// Count takes in a node's answer.
func (b *Backfiller) Count(c *Census, old *group.State, from plan.NodeID, m *wire.Copies) {
	if c.open && m.Query == c.query && !c.answered.Has(from) {
		c.answered, c.answers = c.answered.With(from), append(c.answers, m)
		b.conclude(c, old)
	}
}

// conclude ends a census that has heard of all the keys, from all their replicas that may be up, or has timed out.
func (b *Backfiller) conclude(c *Census, old *group.State) {
	if !c.open {
		return
	}
	awaited := func(id plan.NodeID) bool { return b.awaits(c, id) }
	unheard, waits, needed := keys.Set{c.query.Keys}, false, false
	for _, m := range c.answers {
		unheard, waits = unheard.Without(m.Held), waits || slices.ContainsFunc(m.Replicas, awaited)
		for _, l := range m.Lacks {
			needed = needed || c.copies(l.Start) < l.Wanted && fills(old, l, m.Compacted, b.Retains)
		}
	}
	if (waits || len(unheard) > 0) && b.Clock.Since(c.beganAt) < censusTimeout {
		return
	}
	silent := !needed && len(unheard) > 0
	if silent && c.pressed && (c.remindedAt == 0 || b.Clock.Since(c.remindedAt) < censusTimeout/2) {
		return // it may have asked only once, when its node had just come back and took the others to be down
	}
	c.Spared = !needed && !silent && slices.ContainsFunc(c.answers, func(m *wire.Copies) bool { return m.Urgent })
	if c.open, c.answers, c.Verdict = false, nil, Leave; needed || silent && !c.pressed {
		c.Verdict = Stay
	}
}

// copies counts the nodes that have all the retained history of a key.
func (c *Census) copies(key string) (n int) {
	for _, m := range c.answers {
		if m.Whole.Touches(keys.Point(key)) {
			n++
		}
	}
	return n
}

// fills reports whether a replica that has missed a split has retained history which one of a right half lacks.
func fills(old *group.State, l wire.Lack, compacted kv.Revision, retains func(kv.Revision) bool) bool {
	if l.Start <= old.Span.Start || !old.Span.Contains(l.Start) || !old.HasLineage(l.Lineage, keys.Point(l.Start)) {
		return false
	}
	from := compacted
	for _, has := range append(slices.Clone(l.Kept), group.Interval{From: l.Below}) {
		gap := group.State{Span: old.Span, Applied: old.Applied, Compacted: from, GCThreshold: has.From, Closed: has.From}
		if _, some := gap.InheritHistory(old, retains); some {
			return true
		}
		from = max(from, has.To+1)
	}
	return false
}
