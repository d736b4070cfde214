package flow

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file bounds the lag of a voter in reserve: one that the group can do without now, but not after one more
// failure. Writes would then stop until it had caught up. So it leaves the background when it falls behind, and if
// that is not enough, writes are slowed to the rate of its link.

const (
	// maxReserveLag is how far behind such a voter may be: in time beyond its round trip, or in what its lane carries.
	maxReserveLag = 500 * time.Millisecond
	// It stays in the foreground for hurriedFor after it was last so far behind. Each change of lane costs a round trip.
	hurriedFor = 5 * time.Second
	// What it missed while it was down is no sign that writes outrun its link. It gets catchUpTimes as long as it was
	// away, up to maxCatchUp, before they are slowed for it. That is enough if they use four fifths of the link.
	catchUpTimes, maxCatchUp = 4, 10 * time.Minute
	// One that was being kept in reserve gets what earlier leaders logged within this time.
	inheritanceWithin = 1500 * time.Millisecond

	// snapshotRate is about how many bytes of a snapshot cross a WAN in a second, if its link has no known limit.
	snapshotRate = 50e6

	// Writes of up to smallWrite bytes have an allowance of their own, so that a flood of large ones does not shut them out.
	smallWrite = 1 << 10
	// The shares of the lane that those and the others get. What is left pays off the backlog.
	smallShare, largeShare = 0.25, 0.5
	// An allowance may be overdrawn by writeBurst. No write is charged more than maxCharge, or a lane that is stuck
	// would stop writes for which there is a majority.
	writeBurst, maxCharge = 100 * time.Millisecond, 2 * time.Second
)

// catchUpTime returns how long a follower may catch up at its own rate, after it has been away for some time.
func catchUpTime(away time.Duration) time.Duration { return min(catchUpTimes*away, maxCatchUp) }

// excuseAbsence gives the follower the rest of its time to catch up, if its node was away before this term and it is
// still far behind what was logged by then. If it had caught up, a flood would otherwise go unpaced for all that time.
func (f *Follower) excuseAbsence() {
	l := f.leader
	if f.inheritance.dueAt == 0 || l.Clock.Since(f.inheritance.dueAt) < f.roundTrip() {
		return
	}
	f.inheritance.dueAt = 0
	if ended, lasted := l.Peers.LastAbsence(f.ID); ended != 0 && f.match < f.inheritance.index {
		f.unpacedUntil = max(f.unpacedUntil, ended.Add(catchUpTime(lasted)))
	}
}

// An allowance is the instant up to which the writes that were admitted have used their share of a lane.
type allowance struct{ small, large clock.Instant }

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

// overdrawn reports whether the follower owesTooMuch. If the majority is no further on, Congested sees to that instead.
func (f *Follower) overdrawn() bool {
	return (f.needsSnapshot() || f.sent < f.leader.Log.Header().Commit) && f.owesTooMuch()
}

// owesTooMuch reports whether the follower has more to be sent than the Log lane carries in maxReserveLag.
func (f *Follower) owesTooMuch() bool {
	l := f.leader
	owed, fromLog := f.Owed()
	owed += l.Group.BytesAfter(l.Log.Last().Index)
	return !fromLog || owed > l.Lanes.Share(f.ID, wire.Log)*int(maxReserveLag/outbox.QueueTime)
}

// hurry takes a voter in reserve out of the background, if it has fallen too far behind there.
func (f *Follower) hurry() {
	usual := max(f.roundTrip(), f.leader.commitLag.at(f.leader.Clock.Now()))
	if f.inBackground() && (f.lagNow() > usual+maxReserveLag || f.overdrawn()) && f.inReserve() {
		f.hurriedUntil = f.leader.Clock.Now().Add(hurriedFor)
	}
}

// setsPace reports whether writes must be slowed for the follower to catch up. That is done only for a link, and not
// for a node that is slow or down.
func (f *Follower) setsPace() bool {
	l := f.leader
	// A change waits for the follower to count as caught up, which is much nearer than overdrawn would bring it. And
	// when that ends, the writes that have been held back must not all be let in at once.
	if f.slowsWrites() && l.Clock.Now() >= f.unpacedUntil && f.usable() && f.moving() && (f.awaited() || f.owesTooMuch() && f.inReserve()) {
		return true
	}
	// Nor must those that an earlier leader held back.
	if now := l.Clock.Now(); now < f.inheritance.dueAt && now >= f.unpacedUntil && l.Links.Capacity(f.ID) > 0 &&
		l.Peers.Health(f.ID).Alive() && f.owesTooMuch() && f.inReserve() {
		return true
	}
	if !f.waiting() && !f.needsSnapshot() && f.via == 0 || f.lane != wire.Log || l.Clock.Now() < f.unpacedUntil {
		return false
	}
	health, thin := l.Peers.Health(f.ID), l.Links.Capacity(f.ID) > 0
	limited := thin && health.Alive() || f.waiting() && f.usable() && f.moving() && l.Lanes.Slow(f.ID, f.lane)
	limited = limited || f.mayBeOutrun() && health.Well()
	return limited && f.overdrawn() && (f.awaited() || f.inReserve())
}

// mayBeOutrun reports whether the follower needs a snapshot that is larger than the log that can be kept behind it.
func (f *Follower) mayBeOutrun() bool { return f.needsSnapshot() && f.leader.SnapshotToLog > 1 }

// pace returns how many bytes of writes in QueueTime the follower could just keep up with.
func (f *Follower) pace() float64 {
	l := f.leader
	lane := float64(max(l.Lanes.Share(f.ID, wire.Log), 1))
	switch {
	case !f.mayBeOutrun():
		return lane
	case l.Links.Capacity(f.ID) > 0:
		return lane / l.SnapshotToLog
	}
	return snapshotRate * outbox.QueueTime.Seconds() / l.SnapshotToLog
}

// slowsWrites reports whether a write has just been slowed for the follower's sake.
func (f *Follower) slowsWrites() bool {
	return f.pacedAt != 0 && f.leader.Clock.Since(f.pacedAt) < stragglerAfter
}

// moving reports whether the follower has acknowledged entries of late. A lane that carries nothing is not thin but
// broken, and no rate of writes would let the follower catch up. Over a link that is known to be thin this shows
// nothing, since a group may wait long for its turn.
func (f *Follower) moving() bool {
	return f.leader.Clock.Since(f.matchedAt) <= f.roundTrip()+stragglerAfter
}

// IsSmall reports whether a write of some size is charged to the allowance of the small ones.
func IsSmall(bytes int) bool { return bytes <= smallWrite }

// Admit reports whether a new write of some size may be proposed now, and charges for it if so. However far behind a
// follower is, writes are slowed and never stopped.
func (l *Leader) Admit(bytes int) bool {
	now, used, share := l.Clock.Now(), &l.allowance.large, largeShare
	if IsSmall(bytes) {
		used, share = &l.allowance.small, smallShare
	}
	var charge time.Duration
	for _, f := range l.followers {
		if f.setsPace() {
			f.pacedAt = now
			charge = max(charge, time.Duration(float64(outbox.QueueTime)*float64(bytes)/(share*f.pace())))
		}
	}
	if charge == 0 {
		return true
	}
	if used.Sub(now) > writeBurst {
		return false
	}
	*used = max(*used, now).Add(min(charge, maxCharge))
	return true
}

// Lagging returns the replicas whose backlog is holding up writes: those for which writes have just been slowed, and
// voters that are far behind while there is no majority without them.
func (l *Leader) Lagging() (nodes plan.Nodes) {
	farBehind := func(f *Follower) bool { return f.lagNow() > f.roundTrip()+stragglerAfter }
	keepsUp := func(f *Follower) bool { return l.Peers.Health(f.ID).Alive() && !farBehind(f) }
	voters := l.State.Plan.Voters
	for _, f := range l.followers {
		if f.slowsWrites() || farBehind(f) && voters.Has(f.ID) && l.Peers.Health(f.ID).Alive() && !l.majority(voters, keepsUp) {
			nodes = nodes.With(f.ID)
		}
	}
	return nodes
}
