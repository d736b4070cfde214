package flow

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file closes the gap of a follower that lacks retained history, and has to vote. Any other gap is left to expire.
//
// The follower is rebuilt: it is sent no more entries, and so catches up by snapshot like any that has fallen behind.
// If it went on applying the log, it would be past each snapshot by the time that arrived.

// A gap is what a leader knows of a follower's history. The zero value is for a follower that is whole, or has not answered.
type gap struct {
	open       bool // its newest answer says that it has one
	unwanted   bool // it has been wanted as a voter since; a goal that changes back abandons no snapshot
	rebuilding bool
	askedAt    clock.Instant // whether it has expired, which in an idle group no other answer would say
}

// noteGap takes in what an answer to an append says of the follower's history, unless a later one has overtaken it.
func (f *Follower) noteGap(m *wire.Raft) {
	if m.Index >= f.match && m.Gap != f.gap.open {
		f.gap = gap{open: m.Gap}
	}
}

// HasGap reports whether a replica is known to lack retained history.
func (l *Leader) HasGap(id plan.NodeID) bool {
	if f := l.Follower(id); f != nil {
		return f.gap.open
	}
	return id == l.Self && !l.State.Whole()
}

// ShortOfHistory reports whether the voters without gaps are no majority, as in a store from disk format 5 they may not
// be. Any replica may then have the only copy of a revision.
func (l *Leader) ShortOfHistory() bool {
	return !l.State.Plan.VoteQuorum().Met(func(id plan.NodeID) bool { return !l.HasGap(id) })
}

// MakeWhole has the follower's gap closed, although it is not to vote in this group.
func (f *Follower) MakeWhole() { f.gap.unwanted = f.gap.open }

// MustBeWhole reports whether the follower votes or is to vote, or MakeWhole has been called.
func (f *Follower) MustBeWhole() bool {
	newest := f.leader.Group.Newest()
	return f.gap.unwanted || f.leader.State.Plan.Votes(f.ID) || newest.Votes(f.ID) || newest.Goal.Voters.Has(f.ID)
}

// Rebuilding reports whether the follower is to be replaced by a full snapshot. It must first stop being a reader.
func (f *Follower) Rebuilding() bool { return f.gap.rebuilding }

// awaitsRebuild reports whether it has stopped, and so is sent no more entries.
func (f *Follower) awaitsRebuild() bool {
	if !f.gap.rebuilding {
		return false
	}
	_, willRead := f.leader.Group.Newest().Reader(f.ID)
	return !willRead && !f.reads()
}

// tendGap decides at each tick whether to rebuild the follower. That needs a whole replica to send the snapshot, and a
// majority that can commit meanwhile.
func (f *Follower) tendGap() {
	if !f.gap.open {
		return
	}
	l, p := f.leader, f.leader.Group.Committed()
	whole := func(other *Follower) bool { return !other.gap.open && other.caughtUp() }
	commits := func(other *Follower) bool { return other != f && other.usable() && !other.gap.rebuilding }
	needs := func(voters plan.Nodes) bool { return voters.Has(f.ID) && !l.majority(voters, commits) }
	f.gap.unwanted = f.MustBeWhole()
	f.gap.rebuilding = f.gap.unwanted && (l.State.Whole() || slices.ContainsFunc(l.followers, whole)) &&
		!needs(p.Voters) && !needs(p.Outgoing)
	if f.gap.unwanted && f.match >= l.Group.Proposed() && l.Clock.Since(f.gap.askedAt) > stragglerAfter {
		f.gap.askedAt = l.Clock.Now()
		f.nudge()
	}
}
