package flow

import "github.com/shapeshift-kv/shapeshift/internal/protocol/wire"

// A bulk load goes as fast as it is answered, and a majority answers faster than the other replicas can follow. Unlike
// overwrites, its keys add without end to what those must be sent. So a load is charged to the throttle of every
// follower that is in working order, whatever limits it. As in TCP, the bytes in flight grow while they do not queue,
// and shrink while they do. See journal/bulk-loads.md.
const (
	// A follower earns more than it acknowledges while it is less than lateAfter late, and twice as much within a quarter
	// of that. So it goes on counting as caught up, and can still read and move.
	lateAfter                = caughtUpWithin / 2
	promptShare, timelyShare = 2, 1.125
	// It is given leastLoadRate bytes a second besides, so that a load is never stopped.
	leastLoadRate = 1 << 20
	// Its credit starts full. That is a round trip's worth at firstLoadRate, or loadBurst if that is more. Acknowledgements
	// come in bursts, so the bound must rise with the bytes in flight, or most of what they earn would be lost.
	firstLoadRate, loadBurst = 64 << 20, 4 << 20
)

// pacesLoad reports whether a load is charged to the follower's throttle, when its link does not set the pace.
// One in the background is left to OutrunsLink.
func (f *Follower) pacesLoad() bool {
	l := f.leader
	if !l.Loading || f.slowsWrites() || f.lane == wire.Bulk {
		return false
	}
	if f.needsSnapshot() && f.Lateness() <= stragglerAfter { // a small one is over by then
		return false
	}
	health := l.Peers.Health(f.ID)
	return health.Alive() && health.Well() && l.State.Plan.Replicas.Has(f.ID)
}

// refillForLoad is refill for a follower that pacesLoad.
func (f *Follower) refillForLoad() *throttle {
	t, now := &f.throttle, f.leader.Clock.Now()
	rate, full := float64(leastLoadRate), f.fullLoadCredit()
	if f.needsSnapshot() {
		rate = f.rateBehindSnapshot()
	}
	if t.loadedAt == 0 || f.match >= f.leader.Group.Proposed() && !f.storeBehind() {
		t.small, t.all = full, full
	}
	t.earn(rate*now.Sub(t.loadedAt).Seconds(), full)
	t.loadedAt = now
	return t
}

func (f *Follower) fullLoadCredit() float64 {
	return max(firstLoadRate*f.roundTrip().Seconds(), loadBurst) + float64(f.throttle.shown)
}

// loadWindow returns the bytes of a load that the follower may have in flight without a slow start. That is what its credit
// lets the leader log, unless its link may be thin. A load in order comes to a new group every second or so.
func (f *Follower) loadWindow() int {
	l := f.leader
	if !l.Loading || !f.pacesLoad() || l.Lanes.Slow(f.ID, f.lane) || l.Links.ThinUplink(f.ID) {
		return 0
	}
	return int(f.fullLoadCredit())
}

// storeBehind reports whether the follower's store, or the leader's, does not keep up with its log.
func (f *Follower) storeBehind() bool {
	l := f.leader
	return l.Peers.Disk(f.ID).StoreBehind || l.Peers.Disk(l.Self).StoreBehind
}

// earnForLoad takes account of bytes that the follower has acknowledged.
func (f *Follower) earnForLoad(bytes int) {
	share := earnedShare
	switch late := f.Lateness(); {
	case f.storeBehind():
		return
	case late < lateAfter/4:
		share = promptShare
		f.throttle.shown = max(f.throttle.shown, f.bytes+bytes)
	case late < lateAfter:
		share = timelyShare
	default:
		f.throttle.shown = 0
	}
	f.throttle.earn(share*float64(bytes), f.fullLoadCredit())
}
