package replica

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
)

const (
	// closingMargin is how late a closing may be before reads wait for it.
	closingMargin = 10 * time.Millisecond
	// A group that has not been written for idleAfter is closed only with the heartbeats, and so further ahead. The
	// write that ends its rest waits for the difference.
	idleAfter = time.Minute
	// paceEvery is how often a leader that is awake reviews its pace.
	paceEvery = time.Second
)

// A pace is how far ahead of the clock a leader stamps and closes. Only speed depends on it: with too little, reads
// wait for closings, and with too much, writes wait for the clock to pass their stamps.
type pace struct {
	ahead      time.Duration
	writtenAt  clock.Instant
	reviewedAt clock.Instant
	idle       bool
}

// review sets the pace for the plan in force and the newest one. It returns those of an audience that are to be sent
// closings at every interval, and not only with the heartbeats.
func (p *pace) review(node *env.Node, applied, newest *plan.Plan, audience plan.Nodes) (often plan.Nodes) {
	p.reviewedAt, p.idle = node.Clock.Now(), node.Clock.Since(p.writtenAt) > idleAfter
	interval := node.Knobs.ClosingInterval
	if p.idle {
		interval = liveness.Interval + Soon
	}
	ahead := hidden(node, applied) - node.Clock.Epsilon()
	for _, id := range audience {
		need := node.Peers.RTT(id)/2 + interval + closingMargin
		_, reads := newest.Reader(id)
		switch {
		case !node.Peers.Health(id).Well():
			continue
		case len(newest.Readers) == 0: // its reads first wait for a majority
			need -= majorityRTT(node, newest, id)
		case !reads:
			continue
		}
		if ahead = max(ahead, need); !p.idle {
			often = append(often, id)
		}
	}
	// Round trips jitter, and each change costs a review of the ceiling.
	p.ahead = min(max(ahead, 0), clock.MaxLead).Truncate(time.Millisecond)
	return often
}

// hidden returns the least time from the stamping of a write until any site can know that it is stable.
func hidden(node *env.Node, p *plan.Plan) time.Duration {
	least := clock.MaxLead
	for _, writer := range p.Replicas {
		via := func(id plan.NodeID) time.Duration {
			return (node.Links.Distance(node.Self, id) + node.Links.Distance(id, writer)) / 2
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
	return majority(p.Voters, func(id plan.NodeID) time.Duration { return node.Links.Distance(from, id) })
}

// majority returns how long it takes to hear from the quickest majority of some voters.
func majority(voters plan.Nodes, takes func(plan.NodeID) time.Duration) time.Duration {
	times := make([]time.Duration, 0, 8)
	for _, id := range voters {
		times = append(times, takes(id))
	}
	slices.Sort(times)
	return times[voters.Majority()-1]
}
