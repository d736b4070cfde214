package host

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/pledge"
)

// SetClockEstimate tells the host what its kernel has just said of the wall clock.
func (h *Host) SetClockEstimate(e pledge.Estimate) { h.node.Heartbeater.Pledges.SetEstimate(e) }

// Pledged returns the node's line and clock.Latest as of some readings of its clocks, for a simulation to check.
func (h *Host) Pledged(now clock.Instant, wall time.Time) (kv.Revision, clock.Instant) {
	later, _ := h.node.Clock.Later(now, wall)
	line := h.node.Heartbeater.Pledges.Promised()
	return line.At(later.Latest()), later.Latest()
}
