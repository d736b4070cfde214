package flow

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A bulk load goes as fast as it is answered, and a majority answers faster than the other replicas can follow. Unlike
// overwrites, its keys add without end to what those must be sent. So each write of a load is charged to a credit with
// every replica that is in working order, and the replica's acknowledgements renew that. As in TCP, the bytes in flight
// then grow while they do not queue, and shrink while they do.
const (
	// A follower earns more than it acknowledges while it is less than lateAfter late, and twice as much within a quarter
	// of that. So it goes on counting as caught up, and can still read and move.
	lateAfter                        = caughtUpWithin / 2
	promptGain, timelyGain, lateGain = 2, 1.125, 0.75
	// It is given leastLoadRate bytes a second besides, so that a load is never stopped. While it needs a snapshot it is
	// given snapshotLoadRate, at which the log that is kept behind the largest one outlasts it.
	leastLoadRate, snapshotLoadRate = 1 << 20, 16 << 20
	// A credit starts full. That is a round trip's worth at firstLoadRate, or loadBurst if that is more. Small writes may
	// overdraw it by loadBurst, so that they do not wait behind large ones.
	firstLoadRate, loadBurst = 64 << 20, 4 << 20
)

// A loadCredit is kept as a debt, so that its zero value is full.
type loadCredit struct {
	spent float64       // bytes; never negative
	at    clock.Instant // when it was last given its rate
}

func (c *loadCredit) earn(bytes float64) { c.spent = max(c.spent-bytes, 0) }

// A loadLimit is how a replica's credit is used at present.
type loadLimit struct{ size, rate float64 }

// AdmitLoad reports whether a write of some size may be proposed now, and charges for it if so. It admits all
// unless the group is Loading.
func (l *Leader) AdmitLoad(bytes int) bool {
	if !l.Loading {
		return true
	}
	now, overdraft := l.Clock.Now(), 0.0
	if IsSmall(bytes) {
		overdraft = loadBurst
	}
	for credit, limit := range l.loadLimits {
		credit.earn(limit.rate * now.Sub(credit.at).Seconds())
		if credit.at = now; credit.spent >= limit.size+overdraft {
			return false
		}
	}
	for credit := range l.loadLimits {
		credit.spent += float64(bytes)
	}
	return true
}

// loadLimits yields the credits to which a load is charged.
func (l *Leader) loadLimits(yield func(*loadCredit, loadLimit) bool) {
	if l.Peers.Disk(l.Self).StoreBehind && !yield(&l.credit, loadLimit{loadBurst, leastLoadRate}) {
		return
	}
	for _, f := range l.followers {
		limit := loadLimit{max(firstLoadRate*f.roundTrip().Seconds(), loadBurst), f.loadRate()}
		if limit.rate == 0 || f.match >= l.Group.Proposed() && !l.Peers.Disk(f.ID).StoreBehind {
			f.credit.spent = 0
		}
		if limit.rate > 0 && !yield(&f.credit, limit) {
			return
		}
	}
}

// loadRate is zero if a load does not wait for the follower.
func (f *Follower) loadRate() float64 {
	l := f.leader
	switch health := l.Peers.Health(f.ID); {
	case !health.Alive() || !health.Well() || !l.State.Plan.Replicas.Has(f.ID):
	case f.lane == wire.Bulk: // see OutrunsLink
	case !f.needsSnapshot():
		return leastLoadRate
	case f.Lateness() > stragglerAfter:
		return snapshotLoadRate
	}
	return 0
}

// earnCredit takes account of bytes that the follower has acknowledged. They count only if its store keeps up with its log.
func (f *Follower) earnCredit(bytes int) {
	if f.credit.spent == 0 || f.leader.Peers.Disk(f.ID).StoreBehind {
		return
	}
	gain := lateGain
	if late := f.Lateness(); late < lateAfter/4 {
		gain = promptGain
	} else if late < lateAfter {
		gain = timelyGain
	}
	f.credit.earn(gain * float64(bytes))
}
