package flow

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file bounds the lag of a voter in reserve: one that the group can do without now, but not after one more
// failure. Writes would then stop until it had caught up. So it leaves the background when it falls behind, and if
// that is not enough, writes are slowed to the rate of its link (throttle.go).

const (
	// maxReserveLag is how far behind such a voter may be: in time beyond its round trip, or in what its lane carries.
	maxReserveLag = 500 * time.Millisecond
	// It stays in the foreground for hurriedFor after it was last so far behind. Each change of lane costs a round trip.
	hurriedFor = 5 * time.Second
)

// inReserve reports whether the voters that are ahead of this one would be no majority after a failure that the policy
// is to survive. A voter that can be replaced at once is left to that.
func (f *Follower) inReserve() bool {
	l := f.leader
	p := l.Group.Committed()
	if !p.Voters.Has(f.ID) || f.replaceable() {
		return false
	}
	ahead := 0
	for _, id := range p.Voters {
		if other := l.Follower(id); id == l.Self ||
			other.usable() && (other.match > f.match || other.match == f.match && id < f.ID) {
			ahead++
		}
	}
	return ahead-max(l.Need(l.State.Span).Voters/2, 1) < p.VoteQuorum().Size()
}

// replaceable reports whether the goal has enough voters without this one, and those that are new have caught up.
func (f *Follower) replaceable() bool {
	l := f.leader
	goal := l.Group.Newest().Goal.Voters
	return !goal.Has(f.ID) && len(goal) >= l.Need(l.State.Span).Voters && !slices.ContainsFunc(goal, func(id plan.NodeID) bool {
		successor := l.Follower(id)
		return id != l.Self && !l.Group.Committed().Voters.Has(id) && (successor == nil || !successor.caughtUp())
	})
}

// overdrawn reports whether the follower has more to be sent than the Log lane carries in maxReserveLag. If the
// majority is no further on, Congested sees to that instead.
func (f *Follower) overdrawn() bool {
	return f.needsSnapshot() || f.sent < f.leader.Log.Header().Commit && f.unsent() > f.carried(maxReserveLag)
}

// unsent returns about how many bytes of entries and proposals the follower has yet to be sent.
func (f *Follower) unsent() int {
	owed, _ := f.Owed()
	return owed + f.leader.Group.BytesAfter(f.leader.Log.Last().Index)
}

// carried returns about how many of this group's bytes the Log lane takes to the follower in some time.
func (f *Follower) carried(in time.Duration) int {
	return int(float64(f.leader.Lanes.Share(f.ID, wire.Log)) * float64(in) / float64(outbox.QueueTime))
}

// hurry takes a voter in reserve out of the background, if it has fallen too far behind there.
func (f *Follower) hurry() {
	usual := max(f.roundTrip(), f.leader.commitLag.at(f.leader.Clock.Now()))
	if f.inBackground() && (f.lagNow() > usual+maxReserveLag || f.overdrawn()) && f.inReserve() {
		f.hurriedUntil = f.leader.Clock.Now().Add(hurriedFor)
	}
}
