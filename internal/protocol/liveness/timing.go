package liveness

import (
	"cmp"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// Heartbeats are punctual if none has lately been more than punctualWithin late.
const punctualWithin = 75 * time.Millisecond

// A path is Buffered once bufferedBeats heartbeats in a row have each been bufferedAbove late.
const bufferedBeats, bufferedAbove = 4, 250 * time.Millisecond

// timing is what heartbeats show of the network: the round trips, and how late they run.
type timing struct {
	toNode map[plan.NodeID]roundTrip
	toSite map[plan.Site]time.Duration // the last that was measured to any of its nodes
	jitter time.Duration               // the most by which a heartbeat has been late, decaying
}

type roundTrip struct {
	rtt      time.Duration
	detoured bool // a heartbeat has come through a third node since rtt was measured, so a rise is no accident

	last   time.Duration // the latest sample
	queued int           // how many in a row have waited in a standing queue
}

func newTiming() timing {
	return timing{toNode: make(map[plan.NodeID]roundTrip), toSite: make(map[plan.Site]time.Duration)}
}

func (t *timing) noteDetour(id plan.NodeID) {
	t.toNode[id] = roundTrip{rtt: t.toNode[id].rtt, detoured: true}
}

// measure follows a falling round trip at once and a rising one slowly, so that one late heartbeat does not make a
// node look far away.
func (t *timing) measure(id plan.NodeID, site plan.Site, sample time.Duration) {
	// No route is longer than this. A sample that is must have waited out a pause, and taken at its word it would put
	// off this node's elections for twice as long as the pause lasted.
	const longestRoute = time.Second
	old := t.toNode[id]
	rtt := max(sample, time.Microsecond)
	switch {
	case rtt < old.rtt:
	case old.rtt == 0 || old.detoured:
		rtt = min(rtt, max(old.rtt, longestRoute))
	default:
		rtt = old.rtt + min(rtt-old.rtt, old.rtt+time.Millisecond)/32
	}
	next := roundTrip{rtt: rtt, last: sample}
	if sample > rtt+bufferedAbove {
		// Heartbeats that come all at once, as after a cut or a pause, count as one. Each is an Interval less late than the last.
		if next.queued = old.queued; sample > old.last-Interval*3/4 {
			next.queued++
		}
	}
	t.toNode[id], t.toSite[site] = next, rtt
}

// Buffered reports whether the heartbeats exchanged with a node are waiting in a long queue. They have a connection of
// their own, so on a link that serves its connections in turn they never do.
func (p *Peers) Buffered(id plan.NodeID) bool { return p.timing.toNode[id].queued >= bufferedBeats }

// guess returns the round trip to a node of a site, for one that has not been measured.
func (t *timing) guess(site plan.Site, local bool) time.Duration {
	if local {
		return time.Millisecond
	}
	return cmp.Or(t.toSite[site], 150*time.Millisecond)
}

func (t *timing) punctual() bool { return t.jitter < punctualWithin }

// noteArrival takes in the time between a node's last two heartbeats.
func (t *timing) noteArrival(id plan.NodeID, gap time.Duration) {
	if !t.toNode[id].detoured {
		t.noteLateness(gap - Interval)
	}
}

// noteLateness takes in a delay, unless it is so long as to be a failure.
func (t *timing) noteLateness(late time.Duration) {
	if late < downAfter-Interval {
		t.jitter = max(t.jitter, late)
	}
}

// advance takes in the gap before an iteration. A long one makes this node's own heartbeats late.
func (t *timing) advance(gap time.Duration) {
	const memory = 10 * time.Second
	t.jitter -= t.jitter / (memory / time.Millisecond) * min(gap, memory) / time.Millisecond
	if gap >= Interval {
		t.noteLateness(gap)
	}
}

// leaseTerm returns the term for a reader that is so far away.
//
// Writes wait out a dead reader's lease, so it should be short. A live reader's must last until the next grant comes,
// which takes a round trip and two waits for a heartbeat, and longer when heartbeats are late. So a busy cluster has
// long leases, and a punctual one short failovers.
func (t *timing) leaseTerm(rtt time.Duration) time.Duration {
	const (
		margin = 150 * time.Millisecond
		// A shorter lease would run out before anybody had asked for its end.
		least = 450 * time.Millisecond
	)
	return max(rtt+2*Interval+margin+2*t.jitter, least)
}
