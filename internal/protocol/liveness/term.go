package liveness

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// Writes wait out a dead reader's lease, so it should be short. A live reader's must outlast the way
// of the next grant, which is a round trip and two waits for a heartbeat, and more where heartbeats are
// late. So a busy cluster has long leases, and a punctual one short failovers.

const (
	// termMargin is the slack in a term while every heartbeat is punctual.
	termMargin = 150 * time.Millisecond
	// No term is shorter. It would run out before anybody had asked for its end.
	leastTerm = 450 * time.Millisecond
	// Lateness is remembered for about this long.
	jitterMemory = 10 * time.Second
	// Heartbeats are punctual if none has been later than this.
	punctual = 75 * time.Millisecond
	// A node's lease is not renewed after this, or it would have most of its term to run when it is evicted.
	faltersAfter = 150 * time.Millisecond
)

// LeaseTerm returns for how long a node's lease should be renewed. That is zero if it has stopped hearing
// this node, or syncing its log, although it still sends heartbeats: it is soon suspected if that goes on.
func (p *Peers) LeaseTerm(id plan.NodeID) time.Duration {
	if p.silentFor(p.peer(id)) > faltersAfter {
		return 0
	}
	return max(p.RTT(id)+2*Interval+termMargin+2*p.jitter, leastTerm)
}

// Overdue returns how long after one heartbeat the next is later than any has been of late.
func (p *Peers) Overdue() time.Duration { return min(Interval+punctual+p.jitter, suspectAfter) }

// Lateness returns the most by which a heartbeat has been late, of late. On a saturated node that is
// about the length of a turn, which any other message may have to wait too.
func (p *Peers) Lateness() time.Duration { return p.jitter }

// noteJitter takes in a delay, unless it is so long as to be a failure.
func (p *Peers) noteJitter(late time.Duration) {
	if late < suspectAfter-Interval {
		p.jitter = max(p.jitter, late)
	}
}

// fadeJitter follows the gap before each turn. A long one makes this node's own heartbeats late.
func (p *Peers) fadeJitter(gap time.Duration) {
	p.jitter -= p.jitter / (jitterMemory / time.Millisecond) * min(gap, jitterMemory) / time.Millisecond
	if gap >= Interval {
		p.noteJitter(gap)
	}
}
