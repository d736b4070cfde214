package transport

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Bytes can queue for a connection though its link has room: TCP starts slowly, and has no more in flight than the
// buffers at its two ends allow, by default about 25 MB/s across an ocean. Such a queue says nothing of what the site's
// other connections could carry, so it must not be taken for a full link. See journal/moving-bytes.md.

const (
	// windowExcuse is the delay that is put down to TCP's window.
	windowExcuse = time.Second
	// The kernel is asked this often, while a connection is busy.
	windowSampled = 100 * time.Millisecond
	// The operator is told once the buffers have held a connection back for this long in all.
	adviseAfter = 5 * time.Second
	// A nearer peer may be a proxy, whose window closes because its own link is full. So may one whose window is small.
	leastDistance, leastWindowBytes = 5 * time.Millisecond, 1 << 20
)

// tcpState is what the kernel says of a connection. It is zero if the kernel says nothing.
type tcpState struct {
	roundTrip, leastRoundTrip time.Duration
	inFlight, unsent          int  // bytes
	starting                  bool // it has yet to find the path's rate
	// These are totals: the time for which it has had bytes to deliver, and the part of that in which a buffer held it back.
	busy, bufferLimited time.Duration
	retransmitted       uint32
}

// heldByWindow reports whether a connection has had a backlog since an earlier state, and the path was not the cause.
func (s tcpState) heldByWindow(earlier tcpState) bool {
	congested := s.roundTrip > s.leastRoundTrip*5/4 || s.retransmitted != earlier.retransmitted
	if s.leastRoundTrip < leastDistance || congested {
		return false
	}
	if limited := s.bufferLimited - earlier.bufferLimited; 4*limited > s.busy-earlier.busy {
		return s.inFlight >= leastWindowBytes
	}
	return s.starting && s.unsent > 0
}

// A windowWatch samples one connection's tcpState.
type windowWatch struct {
	last      tcpState
	sampledAt time.Duration
	heldAt    time.Duration // zero if never
}

// excuse returns how much delay is put down to the window now. A window-limited sender works in bursts, one to a round trip.
func (w *windowWatch) excuse(now time.Duration, read func() tcpState) time.Duration {
	if now-w.sampledAt >= windowSampled {
		state := read()
		if state.heldByWindow(w.last) {
			w.heldAt = now
		}
		w.last, w.sampledAt = state, now
	}
	if w.heldAt == 0 || now-w.heldAt > 2*max(w.last.leastRoundTrip, windowSampled) {
		return 0
	}
	return windowExcuse
}

// excuseWindow returns how much of the connection's delay is put down to TCP's window.
func (tx *transmitter) excuseWindow() time.Duration {
	if tx.conn.path == nil || tx.lane == wire.Control { // it is within a site, or never has a backlog
		return 0
	}
	excused := tx.tcpWindow.excuse(now(), func() tcpState { return readTCPState(tx.conn.tcp) })
	if state := &tx.tcpWindow.last; excused > 0 && state.bufferLimited > adviseAfter {
		tx.transport.adviseBuffers.Do(func() {
			tx.transport.warn("TCP's buffers limit the rate between sites; raise net.ipv4.tcp_wmem and tcp_rmem, as in docs/sizing.md",
				"in_flight", state.inFlight, "round_trip", state.roundTrip.Round(time.Millisecond))
		})
	}
	return excused
}
