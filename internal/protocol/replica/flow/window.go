package flow

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/fifo"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
)

// A window is the sliding window of appends that one follower has been sent and has not acknowledged.
//
// match never falls, and match <= sent. Entries are sent a second time only after restart, for which there must be
// evidence of a loss.
type window struct {
	match uint64 // the follower has acknowledged the log up to here, in this term
	sent  uint64 // the next append follows this entry

	// While probing, the leader does not know that the follower has the entry at probeFrom, and so sends little.
	probing   bool
	probeFrom uint64
	asked     bool // an empty append has been sent to find out

	inflight []unacknowledged // bounded by Knobs.MaxInflightAppends
	bytes    int              // their sum
	express  bool             // they, or the last, took the Control lane
	earned   int              // the bytes acknowledged since the follower last had the whole log
}

type unacknowledged struct {
	last  uint64
	bytes int
}

// restart gives up on what is in flight, and goes on from an index.
func (w *window) restart(after uint64) {
	invariant.Check(after >= w.match, "entries that a follower has acknowledged are not sent again")
	*w = window{match: w.match, sent: after, probing: true, probeFrom: after}
}

// rewind gives up on what is in flight, and goes on from the last entry that the follower is thought to have.
func (w *window) rewind() {
	if w.match > 0 {
		w.restart(w.match)
	} else {
		w.restart(w.probeFrom)
	}
}

// noteAsked records that the follower has been asked whether it has an entry. The answer ends any probing.
func (w *window) noteAsked(index uint64) {
	if w.probing && index == w.sent {
		w.probeFrom, w.asked = index, true
	}
}

func (w *window) noteSent(entries, bytes int) {
	w.sent, w.bytes = w.sent+uint64(entries), w.bytes+bytes
	w.inflight = append(w.inflight, unacknowledged{w.sent, bytes})
}

func (w *window) noteAcknowledged(index uint64) {
	w.match, w.sent = max(w.match, index), max(w.sent, index)
	w.probing = w.probing && index < w.probeFrom
	done := 0
	for ; done < len(w.inflight) && w.inflight[done].last <= index; done++ {
		w.bytes, w.earned = w.bytes-w.inflight[done].bytes, w.earned+w.inflight[done].bytes
	}
	w.inflight = fifo.Drop(w.inflight, done)
	invariant.Check(len(w.inflight) > 0 || w.bytes == 0, "an empty window has no bytes in flight")
}

// noteRejected records that the follower lacks the entry at index, and may have the one at hint. It reports
// whether that is news. One lost append has all those behind it rejected too, and only the first is news.
func (w *window) noteRejected(index, hint uint64) bool {
	if index <= w.match || w.probing && index != w.probeFrom {
		return false
	}
	w.restart(max(min(hint, index-1), w.match))
	return true
}

// A lag measures how long an index takes to reach the end of the log. Like TCP's round-trip timer, it times one
// entry at a time.
type lag struct {
	target uint64        // the entry that is being timed
	since  clock.Instant // zero while the index is at the end
	last   time.Duration // the previous measurement
}

func (l *lag) update(reached, end uint64, now clock.Instant) {
	switch {
	case reached >= end:
		*l = lag{}
	case l.since == 0:
		l.target, l.since = end, now
	case reached >= l.target:
		*l = lag{target: end, since: now, last: now.Sub(l.since)}
	}
}

func (l *lag) at(now clock.Instant) time.Duration {
	if l.since == 0 {
		return 0
	}
	return max(l.last, now.Sub(l.since))
}
