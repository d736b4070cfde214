package transport

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/network/bufferbloat"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file applies package bufferbloat to the lanes that can fill a link. Bulk has a window of its own, and Control
// only bears witness. A limit needs an acknowledgement for each read, so every packet asks for those while there is one.

// wantsAcksLasts is how long one packet's request counts. Heartbeats repeat it.
const wantsAcksLasts = 2 * time.Second

// mayBeBound reports whether a connection leaves its site, for a build that acknowledges every read when asked.
func (l *link) mayBeBound(c *conn) bool {
	id := l.transport.identity.Load()
	return id != nil && id.self.Site != l.peer.member.Load().Site && c.versions.Latest >= version.Release4
}

// bind takes in a sample of the connection, from whose queue so much has been excused. The caller holds peer.mu.
func (tx *transmitter) bind(at time.Duration, s bufferbloat.Sample, excused time.Duration) {
	signs, heartbeats := &tx.transport.signs, s.Queue
	if tx.lane != wire.Control {
		tx.bound.Acknowledged(at, s, signs)
		// A heartbeat that is stuck in the queue need not come out of it to tell.
		heartbeats = 0
		if control := tx.peer.links[wire.Control]; control.connected.Load() && len(control.flight.writes) > 0 {
			heartbeats = at - control.flight.writes[0].at - (s.RoundTrip - s.Queue) - lateAckAfter - excused
		}
	}
	some := false
	for _, l := range tx.peer.links {
		if l.lane != wire.Control && l.lane != wire.Bulk {
			l.bound.Heartbeat(at, heartbeats, signs)
			limited := l.bound.Limited(at)
			l.limited.Store(limited)
			some = some || limited
		}
	}
	tx.peer.limited.Store(some)
}
