package replica

import (
	"math"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
)

const (
	// closingMargin is how late a closing may be before reads wait for it, unless the interval is shorter still.
	closingMargin = 10 * time.Millisecond
	// paceEvery is how often a leader that is awake reviews its pace.
	paceEvery = time.Second
	// A group is busy for this long after a write, and idle after this long.
	busyFor, idleAfter = 5 * time.Second, time.Minute
)

// A pace is how far ahead of the clock a leader stamps and closes, and how often it tells its readers. Only speed
// depends on it. With too little, reads wait for closings. With too much, writes wait for the clock to pass their stamps.
//
// Closings cost messages, so the longer a group goes unwritten the more seldom they are sent, and the further ahead.
// The write that ends its rest waits for the difference.
type pace struct {
	ahead, interval time.Duration
	often           plan.Nodes // those that are sent closings at that interval, and not only with the heartbeats
	eager           plan.Nodes // see closing.Terms

	writtenAt, reviewedAt clock.Instant
	busy, idle            bool
}

// review sets the pace for the plan in force and the newest one, and the replicas that are sent closings at all.
func (p *pace) review(node *env.Node, applied, newest *plan.Plan, audience plan.Nodes) {
	rested := node.Clock.Since(p.writtenAt)
	p.reviewedAt, p.busy, p.idle, p.often = node.Clock.Now(), rested < busyFor, rested > idleAfter, nil
	if p.eager = nil; newest.Pledged() && !p.idle {
		p.follow(node, newest, audience)
		return
	}
	free, way := hidden(node, applied)-node.Clock.Epsilon(), time.Duration(math.MinInt64/2)
	for _, id := range audience {
		_, reads := newest.Reader(id)
		switch oneWay := node.Peers.RTT(id) / 2; {
		case !node.Peers.Health(id).Well():
		case reads:
			way, p.often = max(way, oneWay+newest.Reach(id)), append(p.often, id)
		case len(newest.Readers) == 0: // its reads wait for a majority meanwhile
			way, p.often = max(way, oneWay-majorityRTT(node, newest, id)), append(p.often, id)
		}
	}
	need := func() time.Duration { return way + p.interval + min(p.interval, closingMargin) }
	switch p.interval = node.Knobs.ClosingInterval; {
	case p.idle:
		p.interval, p.often = liveness.Interval+Soon, nil
	case p.busy && need() > free:
		if p.interval = 2 * node.Knobs.MinClosingInterval; need() > free {
			p.interval = node.Knobs.MinClosingInterval
		}
	}
	// Round trips jitter, and each change of this has to be published.
	p.ahead = min(max(free, need(), 0), clock.MaxLead).Truncate(time.Millisecond)
}

// follow sets the pace that a pledged plan has logged. Replication hides none of it, so it leaves the farthest readers
// little slack, or none.
func (p *pace) follow(node *env.Node, pledged *plan.Plan, audience plan.Nodes) {
	p.ahead, p.interval = pledged.Goal.Timing.Ahead, node.Knobs.ClosingInterval
	for _, id := range audience {
		_, reads := pledged.Reader(id)
		switch slack := p.ahead - pledged.Reach(id) - node.Peers.RTT(id)/2; {
		case !reads || !node.Peers.Health(id).Well():
		case slack >= p.interval+closingMargin:
			p.often = append(p.often, id)
		default:
			p.eager = append(p.eager, id)
		}
	}
}

// hidden returns the least time from the stamping of a write until any site can know that it is stable.
func hidden(node *env.Node, p *plan.Plan) time.Duration {
	least := clock.MaxLead
	for _, writer := range p.Replicas {
		via := func(id plan.NodeID) time.Duration {
			return (roundTrip(node, node.Self, id) + roundTrip(node, id, writer)) / 2
		}
		stable := majority(p.Voters, via)
		for _, reader := range p.Readers {
			stable = max(stable, via(reader.Node))
		}
		least = min(least, stable)
	}
	return least
}

// majorityRTT returns the round trip from a node to the nearest majority of a plan's voters.
func majorityRTT(node *env.Node, p *plan.Plan, from plan.NodeID) time.Duration {
	return majority(p.Voters, func(id plan.NodeID) time.Duration { return roundTrip(node, from, id) })
}

// roundTrip returns the round trip between two nodes. Those that this node has not measured itself are hearsay, or at
// first a guess, but are no longer than the way through it.
func roundTrip(node *env.Node, a, b plan.NodeID) time.Duration {
	through := node.Peers.RTT(a) + node.Peers.RTT(b)
	switch {
	case a == b:
		return 0
	case a == node.Self || b == node.Self:
		return through
	}
	return min(node.Links.Distance(a, b), through)
}

// majority returns how long it takes to hear from the quickest majority of some voters.
func majority(voters plan.Nodes, takes func(plan.NodeID) time.Duration) time.Duration {
	return plan.Soonest(plan.MajorityOf(voters), func(id plan.NodeID) (time.Duration, bool) { return takes(id), true })
}
