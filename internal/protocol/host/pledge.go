package host

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// SetSynchronised tells the host whether its kernel says that the wall clock is kept right.
func (h *Host) SetSynchronised(is bool) { h.node.Heartbeater.Pledges.SetSynchronised(is) }

// Pledged returns the node's line and clock.Latest as of some readings of its clocks, for a simulation to check.
func (h *Host) Pledged(now clock.Instant, wall time.Time) (kv.Revision, clock.Instant) {
	later, _ := h.node.Clock.Later(now, wall)
	line := h.node.Heartbeater.Pledges.Promised()
	return line.At(later.Latest()), later.Latest()
}
