package flow

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A burst, or one large value, can hold the Log lane for seconds, and leases would expire behind it. So a group that has only
// leases' rows sends its entries express, on the Control lane, while they are few and Log has a queue.

const (
	// expressBytes bounds what a group has in flight there, since heartbeats wait behind it.
	expressBytes = 32 << 10
	// expressPast is the queue that is worth passing, on a lane that is not yet known to be slow.
	expressPast = 16 << 10
)

// chooseExpress decides which way a follower's next append goes, and reports whether it may go now. One that overtook
// another would be rejected, so the old way must empty first.
func (f *Follower) chooseExpress() bool {
	l := f.leader
	fits := l.State.Span.Start >= keys.Leases.Start && f.Direct() && f.bytes+f.unsent() <= expressBytes
	slow := fits && l.Lanes.Slow(f.ID, wire.Log)
	switch {
	case len(f.inflight) == 0:
		f.express = slow || fits && l.Lanes.Queued(f.ID, wire.Log) > expressPast
		return true
	case f.express:
		return fits
	}
	return !slow
}

// ownLane is the route's, unless the small messages must follow entries that went express.
func (f *Follower) ownLane() wire.Lane {
	if f.express && f.Direct() {
		return wire.Control
	}
	return f.route.ownLane()
}
