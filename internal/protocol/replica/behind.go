package replica

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// Behind returns the replicas that are alive and do not keep up with the log, and those that are fed in the background.
func (l *Leadership) Behind() (behind, background plan.Nodes) {
	return slices.DeleteFunc(l.Heard(), func(id plan.NodeID) bool { return l.memberCondition(id).CaughtUp }), l.flow.Background()
}

// keepsUpWithin is how soon a follower that keeps up applies what its leader has called stable.
const keepsUpWithin = time.Second

// An arrival is a follower's own judgement of whether it has caught up, for want of its leader's: one of cluster version 15
// does not say who is behind. In a busy group no follower ever has the last entry, so one entry at a time is timed.
type arrival struct {
	done   bool
	stable uint64 // the entry that is being timed
	toldAt clock.Instant
}

// note takes in a leader's notice.
func (a *arrival) note(applied, stable uint64, now clock.Instant) {
	if !a.done && applied >= a.stable {
		a.done = applied >= stable || a.toldAt != 0 && now.Sub(a.toldAt) <= keepsUpWithin
		a.stable, a.toldAt = stable, now
	}
}

// HasCaughtUp reports whether the replica leads, or has been level with a leader since it was opened. An idle leader sends
// nothing that would show that, except after AskLeader.
func (r *Replica) HasCaughtUp() bool { return r.lead != nil || r.follower.arrival.done }
