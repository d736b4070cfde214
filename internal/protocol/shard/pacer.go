package shard

import (
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
)

// How many turns a tick has, by the loop's own lateness: at least, when the node has been calm, and at most.
const leastTurns, firstTurns, mostTurns = 4, 32, maxTicks

// A pacer keeps the failover of thousands of groups from feeding on itself.
//
// What an unsettled replica sends at a tick is a campaign, a new plan, or the repeat of something whose answer is late.
// If the answers are late because they are queueing for a processor, the repeats soon become the whole load, and no
// election ends. So such replicas take turns, and there are as many turns as this node and its peers keep up with.
//
// Nothing else waits for a turn: not messages, heartbeats, leases or the timers of requests, nor those of a group that
// has a leader and is in use. A timer that is late costs only time, since whatever expires is judged by the clock when it is used.
type pacer struct {
	lines [replica.Settled]line // for each kind of unsettled replica
	spare int                   // the turns that are left to the lines that share them

	taken atomic.Int64 // the turns that leaders have taken in a forked step, which are charged at its end

	turns    int // in a tick, that this node's loop has time for
	used     int // since the last tick began
	tickedAt clock.Instant
	usual    time.Duration // between ticks, when that is not the doing of unsettled replicas

	peerTurns float64       // in a tick, that the peers have time for
	slowedAt  clock.Instant // when that was last cut

	// Most ticks of an election find it waiting for answers. While there are too many of those, each is followed by a rest.
	electionTicks int // since the last tick began
	rest          time.Duration
}

// A line is replicas that wait for their turns, in order. Each has a few turns of its own, so none starves.
type line struct {
	waiting []*localReplica
	own     float64 // the turns that it has kept
}

// ownTurns is how many each line gains in a tick.
var ownTurns = [replica.Settled]float64{replica.Electing: 0.25, replica.Replanning: 0.25, replica.Unheard: 1}

// pacing is the pacer's notes on one replica.
type pacing struct {
	inLine [replica.Settled]bool
	turnAt clock.Instant // the tick of its last turn
	putOff bool          // at its last tick
	asking bool          // it has had a turn, and has been unsettled and has heard a majority ever since
	roused bool          // it was idle until it was woken with many others, and nothing has happened to it since
}

// begin sets the turns of a tick.
func (p *pacer) begin(now clock.Instant) {
	const (
		// A loop that clients keep busy is always late, and fewer turns would not help it. So lateness is measured
		// against what is usual, up to the point at which heartbeats would suffer.
		longestUsual = 3 * replica.Soon
		// A line keeps so many of its own turns, so that a few replicas never wait.
		kept = 16
		// What the peers are thought to have time for doubles in about a second.
		peersGrowth = 1 + 1.0/64
		// This is about a round of an election.
		longestRest = 6 * replica.Soon
	)
	if p.electionTicks > 2*easyTicks {
		p.rest = min(p.rest+replica.Soon, longestRest)
	} else {
		p.rest = max(p.rest-replica.Soon/4, 0)
	}
	gap := now.Sub(p.tickedAt)
	if p.used <= firstTurns/4 {
		p.usual += (min(gap, longestUsual) - p.usual) / 32
	}
	switch {
	case gap > 2*max(p.usual, replica.Soon):
		p.turns = max(p.turns/4, leastTurns)
	case len(p.lines[replica.Electing].waiting)+len(p.lines[replica.Replanning].waiting) > 0:
		p.turns = min(p.turns+p.turns/4+1, mostTurns)
	default:
		p.turns = max(p.turns-p.turns/8, min(p.turns+1, firstTurns))
	}
	if p.peerTurns = min(p.peerTurns*peersGrowth, mostTurns); p.slowedAt == 0 {
		p.peerTurns = mostTurns
	}
	p.tickedAt, p.used, p.electionTicks, p.spare = now, 0, 0, min(p.turns, int(p.peerTurns))
	for i := range p.lines {
		p.lines[i].own = min(p.lines[i].own+ownTurns[i], kept)
	}
}

// serve gives the turns of this tick to the replicas that have waited longest, and first to those with no leader.
func (p *pacer) serve(s *replicaSet) {
	for i := range p.lines {
		l, kind := &p.lines[i], replica.Unrest(i)
		for visited := 0; len(l.waiting) > 0 && p.hasTurn(kind) && visited < maxTicks; visited++ {
			rep := l.waiting[0]
			l.waiting[0], l.waiting, rep.inLine[kind] = nil, l.waiting[1:], false
			if rep.gone {
				continue
			}
			next := replica.Soon
			if p.classify(rep) == kind {
				next = p.turn(kind, rep)
				rep.drain()
				s.queue(rep)
			}
			if next > 0 {
				s.wake(rep, next-replica.Soon/2)
			}
		}
	}
}

// tick calls Replica.Tick, or puts that off until the replica's turn. It returns when it should be called again.
func (p *pacer) tick(rep *localReplica) time.Duration {
	kind := p.classify(rep)
	rep.putOff = false
	if kind == replica.Settled {
		rep.roused = false
		return rep.replica.Tick()
	}
	l := &p.lines[kind]
	if len(l.waiting) == 0 && p.hasTurn(kind) {
		return p.turn(kind, rep)
	}
	if rep.putOff = true; !rep.inLine[kind] {
		rep.inLine[kind], l.waiting = true, append(l.waiting, rep)
	}
	if kind == replica.Unheard {
		return replica.Soon // nothing would wake it when it hears again
	}
	return 0
}

// classify returns a replica's unrest. If its voters have fallen silent while it was asking things of them, they may be
// slower than this node, and every replica slows down.
func (p *pacer) classify(rep *localReplica) replica.Unrest {
	const once = 500 * time.Millisecond // for one silence, however many replicas meet it
	kind := rep.replica.Unrest()
	switch busy := rep.handler.Busy(); {
	case kind == replica.Replanning && busy:
		kind = replica.Settled // it is serving, and its requests may need a reader released or an append sent again
	case kind == replica.Settled && !busy && rep.roused && rep.replica.Leadership() != nil:
		// News of a node has every leader resend to it, or log a new session. That much at once would make more such news.
		kind = replica.Replanning
	}
	if kind == replica.Unheard && rep.asking && (p.slowedAt == 0 || p.tickedAt.Sub(p.slowedAt) > once) {
		p.peerTurns, p.slowedAt = max(min(p.peerTurns, float64(p.turns))/4, 1), p.tickedAt
	}
	rep.asking = rep.asking && kind != replica.Unheard && kind != replica.Settled
	return kind
}

// hasTurn reports whether a line has a turn left. Replicas that hear no majority get none of the shared ones: their
// voters are gone or too busy to answer, and they should neither add to that nor hold up the others.
func (p *pacer) hasTurn(kind replica.Unrest) bool {
	return p.lines[kind].own >= 1 || kind != replica.Unheard && p.spare > 0
}

// turn ticks a replica. That uses a turn only if it may send something, now or when it is flushed.
func (p *pacer) turn(kind replica.Unrest, rep *localReplica) time.Duration {
	r := rep.replica
	attempts := r.Attempts()
	rep.roused = false
	next := r.Tick()
	if kind == replica.Electing && next > 0 {
		p.electionTicks++
		next += p.rest
	}
	if len(r.Output().Messages) == 0 && r.Attempts() <= attempts && r.Leadership() == nil {
		return next
	}
	rep.turnAt, rep.asking = p.tickedAt, kind != replica.Unheard
	p.charge(kind)
	return next
}

func (p *pacer) charge(kind replica.Unrest) {
	p.used++
	if l := &p.lines[kind]; kind != replica.Unheard && p.spare > 0 {
		p.spare--
	} else {
		l.own = max(l.own-1, 0)
	}
}

// mayReplan reports whether a leader may log a change of readers now. An overloaded node's readers are late, and are
// released. To drop and add each in every group, again and again, would keep it overloaded.
func (p *pacer) mayReplan(rep *localReplica) bool {
	if rep.shard.forked && rep.turnAt != p.tickedAt {
		return int(p.taken.Add(1)) <= p.spare+int(p.lines[replica.Replanning].own)
	}
	return rep.turnAt == p.tickedAt || p.hasTurn(replica.Replanning)
}

// reshaped charges for an entry that changes a group's plan or span, unless that has been done.
func (p *pacer) reshaped(rep *localReplica) {
	if rep.turnAt != p.tickedAt {
		p.charge(replica.Replanning)
	}
}
