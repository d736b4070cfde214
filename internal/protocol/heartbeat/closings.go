package heartbeat

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/closing"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file carries closings between nodes, and asks for the ceilings that allow them.

// ceilingSlack is how late a heartbeat may be before the ceiling that it renews runs short. A leader that fails has
// been granted this much too, so it adds to the time for which its successor's first writes may wait.
const ceilingSlack = 50 * time.Millisecond

// Closings implements closing.View.
type Closings struct {
	*closing.Publisher
	*closing.Table
}

// horizon returns how far ahead of the clock a ceiling must be asked for, from a peer at some distance. The grant
// comes a round trip later, and the next an interval after that. Until then this node's leaders
// must still be able to close as far ahead as a group at rest does, for a reader in the farthest site.
func (h *Heartbeater) horizon(rtt time.Duration) time.Duration {
	ahead := h.farthest/2 + liveness.Interval + h.config.TickInterval
	return rtt + liveness.Interval + ceilingSlack + min(max(ahead, h.farthest), clock.MaxLead)
}

// wantedCeiling returns the ceiling to ask of a peer at some distance.
func (h *Heartbeater) wantedCeiling(rtt time.Duration) kv.Revision {
	return h.config.Clock.Reading() + clock.Revisions(h.horizon(min(rtt, clock.MaxLead)))
}

func (h *Heartbeater) measureFarthest() {
	h.farthest = 0
	for _, id := range h.Peers.Linked() {
		if h.Peers.Health(id).Well() {
			h.farthest = max(h.farthest, h.Peers.RTT(id))
		}
	}
}

// sendClosings sends closings to every peer if a round of heartbeats is leaving, and otherwise to those that are due.
// Every leader's promise must be up to date.
func (h *Heartbeater) sendClosings(toAll bool) {
	now := h.config.Clock.Now()
	if !h.Active() || !h.Peers.Leased() {
		h.closeAt = 0
		return
	}
	retimed := h.Closings.Retimed()
	if added := h.addClosings(); !toAll && (h.closeAt == 0 || now < h.closeAt) && !retimed && !added {
		return
	}
	h.closeAt = 0
	h.Closings.Advance(liveness.Interval)
	for _, id := range h.Peers.Linked() {
		if h.Peers.Health(id) == liveness.Down {
			continue
		}
		if due := h.Closings.Due(id); toAll || due != 0 && due <= now {
			h.sendClosing(id, h.closingLane(id, toAll))
		}
		if due := h.Closings.Due(id); due != 0 && (h.closeAt == 0 || due < h.closeAt) {
			h.closeAt = due
		}
	}
}

// closingLane returns the lane for closings. Those that need a packet of their own take along any appends that are
// being held for one.
func (h *Heartbeater) closingLane(to plan.NodeID, withHeartbeat bool) wire.Lane {
	if !withHeartbeat && h.Out.HoldsAppends(to) && h.Out.Clear(to, wire.Log) {
		return wire.Log
	}
	return wire.Control
}

// addClosings adds closings to the packets that are leaving for peers whose reads may be waiting for them.
func (h *Heartbeater) addClosings() (added bool) {
	if !h.Closings.AnyEager() {
		return false
	}
	for id, lane := range h.Out.Leaving {
		if h.Closings.Rides(id, lane == wire.Log) && h.Out.Clear(id, lane) {
			h.Closings.Advance(liveness.Interval)
			h.sendClosing(id, lane)
			added = true
		}
	}
	return added
}

func (h *Heartbeater) sendClosing(to plan.NodeID, lane wire.Lane) {
	m := h.Closings.For(to)
	if h.Closings.Acknowledge(to, &m); m.Seq != 0 || m.AckNonce != 0 {
		h.Out.Send(to, lane, &m)
	}
}

// NextClosing returns when closings are next due, or zero if they can wait for the heartbeats.
func (h *Heartbeater) NextClosing() clock.Instant { return h.closeAt }

// HearClosings takes in a peer's closings, and its acknowledgement of this node's.
func (h *Heartbeater) HearClosings(from plan.NodeID, m *wire.Closings) {
	h.Closings.Acknowledged(from, m)
	h.Closings.Receive(from, m)
}
