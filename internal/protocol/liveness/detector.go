package liveness

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

const (
	// Interval is the time between heartbeats.
	Interval = 100 * time.Millisecond

	// A peer is Down after this much silence. That, an election and the end of the old leader's lease must fit into
	// two seconds.
	downAfter = 375 * time.Millisecond
	// It stops being Fresh sooner, so that a voter helps to depose a leader that another has suspected a little earlier.
	doubtAfter = 225 * time.Millisecond
	// A peer that still sends heartbeats is given this much longer if it has stopped hearing this node's,
	deafGrace = 25 * time.Millisecond
	// and this much if its log has stopped syncing.
	stuckGrace = 325 * time.Millisecond
	// A peer that has only just been linked gets this long to be dialled and to answer.
	firstAnswerWithin = time.Second
	// An answer with this long a round trip does not revive a peer that has failed. A cut has held it back, and the
	// connection that it came by has since been given up, so more silence follows.
	staleAnswer = 2 * time.Second
	// A router with deep buffers can hold a packet for about this long. If it does so both ways the first answer is stale,
	// and it takes a second round trip to revive the peer.
	deepestQueue = time.Second
)

// Contact is how a peer's heartbeats have been going in the last moment. Elections use it to start work before the
// leader is Down. Everything else should use Health.
type Contact uint8

// The kinds of contact, worst first.
const (
	Silent  Contact = iota // it has missed a heartbeat, or has missed one of this node's
	Stalled                // it is not known to be silent, but nor is it known to take part and sync its log
	Fresh                  // it is alive beyond doubt
)

func (c Contact) String() string { return [...]string{"silent", "stalled", "fresh"}[c] }

// A moment is the instant at which a peer is judged, and how long its log may then go without a sync.
type moment struct {
	clock.Instant
	syncGrace time.Duration
}

// A detector is the failure detector for one peer. A peer is working only while it does three things: it sends
// heartbeats, it hears this node's, and it syncs its log.
type detector struct {
	linkedAt clock.Instant // when heartbeats to it began; zero while there are none
	ready    bool          // it takes part in its groups

	heardAt    clock.Instant // its last heartbeat
	answeredAt clock.Instant // about when it last heard this node, as its echoes tell
	syncedAt   clock.Instant // the last rise of its sync counter
	staleAt    clock.Instant // the first stale answer since the last that counted, or zero
}

func (d *detector) linked() bool { return d.linkedAt != 0 }

// revivedBy reports whether an answer counts for a peer that has failed. A slow one does if its heartbeat was sent after
// another slow one came: the route then works, and is merely long.
func (d *detector) revivedBy(echo clock.Instant, rtt time.Duration) bool {
	return rtt < staleAnswer || d.answeredAt == 0 || d.staleAt != 0 && echo > d.staleAt
}

// outOfTouchFor returns how long the peer has not been heard, or has not heard this node.
func (d *detector) outOfTouchFor(now moment) time.Duration {
	unheard := now.Sub(d.heardAt)
	deaf := now.Sub(d.answeredAt) - min(unheard, Interval) - deafGrace // its next heartbeat may say otherwise
	return max(unheard, deaf)
}

// silentFor returns how long the peer has been failing in any of the three ways.
func (d *detector) silentFor(now moment) time.Duration {
	return max(d.outOfTouchFor(now), now.Sub(d.syncedAt)-now.syncGrace)
}

func (d *detector) workedWithin(now moment, timeout time.Duration) bool {
	return d.ready && d.answeredAt != 0 && d.silentFor(now) < timeout
}

func (d *detector) alive(now moment) bool { return d.workedWithin(now, downAfter) }

// suspected reports whether the peer is not alive, although it has had the time to show that it is.
func (d *detector) suspected(now moment) bool {
	return d.linked() && !d.alive(now) && (d.answeredAt > d.linkedAt || now.Sub(d.linkedAt) > firstAnswerWithin)
}

// symptom returns why a peer is not alive.
func (d *detector) symptom(now moment) Reason {
	switch {
	case now.Sub(d.heardAt) >= doubtAfter:
		return NotHeard
	case d.outOfTouchFor(now) >= doubtAfter:
		return NotHearing
	case !d.ready:
		return NotReady
	}
	return NotSyncing
}

func (d *detector) contact(now moment) Contact {
	switch {
	case d.workedWithin(now, doubtAfter):
		return Fresh
	case d.outOfTouchFor(now) >= doubtAfter:
		return Silent
	}
	return Stalled
}

// KeepsUp implements View. A node that is far behind with its messages is Fresh for a moment after each of its
// heartbeats. But those answer old ones of this node's.
func (p *Peers) KeepsUp(id plan.NodeID) bool {
	peer := p.byID[id]
	return p.Contact(id) != Silent && (peer == nil || p.clock.Since(peer.echo) < p.RTT(id)+downAfter)
}

// MayBeQueueing implements View. Such a node is still heard, and seems deaf until the queues in both directions have passed.
func (p *Peers) MayBeQueueing(id plan.NodeID) bool {
	peer, now := p.byID[id], p.now()
	if peer != nil && p.overdueBy(peer) > 0 {
		return p.overdueBy(peer) < deepestQueue
	}
	if peer == nil || !peer.ready || peer.outOfTouchFor(now) < doubtAfter {
		return false
	}
	return now.Sub(peer.heardAt) < deepestQueue+2*Interval && p.DownFor(id) < 4*deepestQueue
}

func (d *detector) fading(now moment, within time.Duration) bool {
	return d.alive(now) && d.outOfTouchFor(now) >= max(doubtAfter, downAfter-within)
}

// discountPause leaves out of the peer's silence a pause in which this node was not listening.
func (d *detector) discountPause(now clock.Instant, pause time.Duration) {
	pause = min(pause, now.Sub(max(d.heardAt, d.syncedAt)))
	d.heardAt, d.answeredAt, d.syncedAt = d.heardAt.Add(pause), d.answeredAt.Add(pause), d.syncedAt.Add(pause)
}
