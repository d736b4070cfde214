package admission

import (
	"math"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
)

// This file tells a disk that has too much to write from one that stalls, or is slow however little it writes. To admit
// fewer writes helps only the first. See journal/queueing-delay.md.

const (
	// A sync of up to smallSync bytes takes about as long as the disk needs for any.
	smallSync = 64 << 10
	// A disk is backlogged while its queueing delay is over strainedFrom. Its node's heartbeats say so, and windows heed
	// that for backlogLasts. That is also the time in which half of a disk's best rate is forgotten.
	backlogLasts = 2 * time.Second
)

// A logQueue measures the log's queueing delay. One sync is under way at a time, and takes all that has gathered during the one
// before. So the delay is the part of a sync's time that is due to its bytes. That is no more than it takes beyond a small
// sync, nor than those bytes would take at the best rate that the disk has lately shown.
type logQueue struct {
	began clock.Instant // of the sync that is under way, or zero
	bytes int           // in that

	small    time.Duration // what the last small sync took
	bestRate float64       // bytes a second
	endedAt  clock.Instant // the last sync
	last     time.Duration // its queueing delay
}

// SyncBegan takes in that the log has begun to write and sync so many bytes.
func (c *Controller) SyncBegan(bytes int) { c.log.began, c.log.bytes = c.clock.Now(), bytes }

// SyncEnded takes in that those are durable.
func (c *Controller) SyncEnded() {
	q, now := &c.log, c.clock.Now()
	took := max(now.Sub(q.began), time.Microsecond)
	if q.bytes <= smallSync {
		q.small = took
	}
	remembered := q.bestRate * math.Exp2(-float64(now.Sub(q.endedAt))/float64(backlogLasts))
	q.bestRate = max(remembered, float64(q.bytes)/took.Seconds())
	q.last = q.delaySoFar(now)
	q.began, q.endedAt = 0, now
}

// delaySoFar returns the queueing delay of the sync that is under way, or zero.
func (q *logQueue) delaySoFar(now clock.Instant) time.Duration {
	if q.began == 0 || q.bytes <= smallSync || q.bestRate == 0 {
		return 0
	}
	return min(now.Sub(q.began)-q.small, time.Duration(float64(q.bytes)/q.bestRate*float64(time.Second)))
}

// Backlogged reports whether the node's disk has more to write than it can take.
func (g *Gate) Backlogged() bool {
	q := &g.node.log
	return max(q.last, q.delaySoFar(g.node.clock.Now())) > strainedFrom
}

// HearBacklog takes in whether some node's disk is backlogged.
func (g *Gate) HearBacklog(backlogged bool) {
	if backlogged {
		g.node.backloggedUntil = g.node.clock.Now().Add(backlogLasts)
	}
}

func (c *Controller) anyBacklogged() bool { return c.clock.Now() < c.backloggedUntil }
