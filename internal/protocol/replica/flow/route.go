package flow

import (
	"cmp"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// directFor is how long a follower is fed directly after its relay has got nothing through.
	directFor = 10 * time.Second
	// A change of some group waits for a follower in the background for this long, before that is given the foreground.
	patience = 3 * time.Second
	// The change is taken to be over, or given up, if it has not asked for the follower in this long.
	awaitLasts = 2 * time.Second
)

// A route is the way that a follower's entries take.
type route struct {
	via  plan.NodeID // the relay, or zero
	lane wire.Lane   // on which they reach the follower
}

var direct = route{lane: wire.Log}

// ownLane returns the lane for the small messages that the leader sends a follower itself.
func (r route) ownLane() wire.Lane {
	if r.via != 0 {
		return wire.Log
	}
	return r.lane
}

// inBackground is the controller's choice. Until it has made one in this term, a learner behind a thin link is in
// the background unless it is known to keep up.
func (f *Follower) inBackground() bool {
	l := f.leader
	if l.directed {
		return l.background.Has(f.ID)
	}
	if f.hasRole() || !l.Links.Full(f.ID) {
		return false
	}
	lag, caughtUp := f.Lag()
	return !f.proven || lag > stragglerAfter || f.lane == wire.Bulk && !caughtUp
}

// Await records that a change of this group, or of another, cannot go on until the follower has caught up. It must be
// repeated for as long as that is so. The background may get nothing at all, so no change can rely on it.
func (f *Follower) Await() {
	now := f.leader.Clock.Now()
	if f.awaitedAt == 0 || now.Sub(f.awaitedAt) > awaitLasts {
		f.awaitedSince = now
	}
	f.awaitedAt = now
}

// awaited reports whether a change has run out of patience with the follower.
func (f *Follower) awaited() bool {
	return f.awaitedAt.Sub(f.awaitedSince) >= patience && f.leader.Clock.Since(f.awaitedAt) <= awaitLasts
}

// hurried reports whether a follower has the foreground although no write waits for it. It may still be relayed, or it
// would take a thin uplink from the majority.
func (f *Follower) hurried() bool { return f.leader.Clock.Now() < f.hurriedUntil || f.awaited() }

// needed reports whether the group cannot do without a follower that is in the background.
func (f *Follower) needed() bool {
	l := f.leader
	if l.Group.Needs(f.ID) {
		return true
	}
	// A voter that has been away is no substitute for this one until it has caught up.
	substitutes := func(other *Follower) bool {
		behind := other.match < f.match && other.lagNow() > other.roundTrip()+caughtUpWithin
		return !l.background.Has(other.ID) && other.usable() && !behind
	}
	p := l.Group.Committed()
	return p.Voters.Has(f.ID) && !l.majority(p.Voters, substitutes) ||
		p.Outgoing.Has(f.ID) && !l.majority(p.Outgoing, substitutes)
}

// takeRoute moves the follower to the route that it should have, and reports whether it is on that one.
//
// An append that overtook another would be rejected, so the old route must empty first. But Bulk or a relay can
// take very long over that. Then what is on the way is sent again, from its start.
func (f *Follower) takeRoute() bool {
	l, wanted := f.leader, route{lane: f.Lane()}
	if f.relay != 0 && f.mayBeRelayed() {
		wanted.via = f.relay
	}
	if wanted != f.route && len(f.inflight) > 0 {
		now := l.Clock.Now()
		f.leavingAt = cmp.Or(f.leavingAt, now)
		timeout := stragglerAfter
		if f.needed() || f.hurried() || f.via != 0 && !l.Peers.Health(f.via).Well() {
			timeout = f.roundTrip() + minNudge
		}
		if f.Direct() || now.Sub(f.leavingAt) < timeout {
			return false
		}
		f.rewind()
		if f.via != 0 {
			f.order(l.Log.Base().Index, l.Log.Base().Index) // this replaces what the relay has yet to send
		}
	}
	f.route, f.leavingAt = wanted, 0
	return true
}

// mayBeRelayed reports whether no write waits for the follower.
func (f *Follower) mayBeRelayed() bool { return !f.hasRole() || f.inBackground() && !f.needed() }

// chooseRelay returns the follower that should pass entries on to this one if no write waits for it, or zero. Behind a
// thin link that is another in its site, so that each entry crosses once. From a thin uplink it is the one with the
// shortest way, of those which are sent every entry anyway and have bandwidth to spare.
func (f *Follower) chooseRelay() (best plan.NodeID) {
	l := f.leader
	if l.Clock.Now() < f.directUntil {
		return 0
	}
	if by := f.neighbour(); by != 0 || !l.Links.ThinUplink(l.Self) {
		return by
	}
	members := l.Peers.Membership()
	remote := func(id plan.NodeID) bool { return members.SiteOf(id) != members.SiteOf(l.Self) }
	way := func(by plan.NodeID) time.Duration { return l.Peers.RTT(by) + l.Links.Distance(by, f.ID) }
	for _, by := range l.followers {
		switch {
		case by == f || !remote(f.ID) || !remote(by.ID) || l.Links.ThinUplink(by.ID):
		case by.mayBeRelayed() || !by.Direct() || !by.proven || !by.usable():
		case by.ID == f.relay:
			return by.ID // a change would cost a round trip
		case best == 0 || way(by.ID) < way(best):
			best = by.ID
		}
	}
	return best
}

// neighbour returns a voter or reader in the site of a mere learner, if their entries share a thin link, or else zero.
func (f *Follower) neighbour() plan.NodeID {
	l, members := f.leader, f.leader.Peers.Membership()
	if f.hasRole() || f.relay == 0 && !l.Lanes.Slow(f.ID, wire.Log) { // a relay that works hides the queue
		return 0
	}
	for _, by := range l.followers {
		if members.SiteOf(by.ID) == members.SiteOf(f.ID) && by.hasRole() && by.Direct() && by.usable() {
			return by.ID
		}
	}
	return 0
}

// roundTrip returns how long it takes to send the follower an entry and hear that it has it.
func (f *Follower) roundTrip() time.Duration {
	l := f.leader
	rtt := l.Peers.RTT(f.ID)
	if f.via == 0 {
		return rtt
	}
	return max(rtt, (l.Peers.RTT(f.via)+l.Links.Distance(f.via, f.ID)+rtt)/2)
}
