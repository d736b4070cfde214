package flow

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
)

// A write waits only for the slowest replica that it needs. One that is nearer, or is not needed, can be sent the entry a
// little later, with others, and then wakes, syncs and answers once for them all. See journal/held-appends.md.

const (
	// A follower's appends wait for half of its time to spare, since its own syncs and acknowledgements take a part too.
	// Less than leastSlack is not worth a timer, and closings go out after mostSlack in any case.
	leastSlack, mostSlack = 4 * time.Millisecond, 25 * time.Millisecond
)

// reviewSlack works out how long each follower's appends may wait. It affects only speed.
func (l *Leader) reviewSlack() {
	p := l.State.Plan
	way := func(id plan.NodeID) (time.Duration, bool) {
		if f := l.Follower(id); f != nil {
			return l.Peers.RTT(id), f.proven && l.Peers.Contact(id) == liveness.Fresh && f.usable()
		}
		return 0, id == l.Self
	}
	// Without readers, or with pledges, it is reads that wait for the entries, at every replica.
	leisurely := len(p.Readers) > 0 && !p.Pledged()
	for _, id := range p.Voters {
		_, well := way(id)
		leisurely = leisurely && well
	}
	slowest := plan.Soonest(p.VoteQuorum(), way)
	for _, reader := range p.Readers {
		if rtt, well := way(reader.Node); well {
			slowest = max(slowest, rtt)
		}
	}
	for _, f := range l.followers {
		f.slack = min((slowest-l.Peers.RTT(f.ID)).Abs()/2, mostSlack)
		if !leisurely || f.slack < leastSlack || !f.hasRole() {
			f.slack = 0
		}
	}
}

// appendSlack returns how long the follower's next append may wait to share a packet.
func (f *Follower) appendSlack() time.Duration {
	l := f.leader
	if f.sent < l.expedited || f.probing || l.Group.Reshaping() {
		return 0
	}
	return f.slack
}
