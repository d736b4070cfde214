package wire

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
)

// The messages by which a node of a large cluster asks after one that it has no heartbeats with. They need version.Release4.
type (
	// A HealthProbe asks whether its receiver is working.
	HealthProbe struct {
		Around bool // it is sent through a third node, since a direct one has had no answer
	}
	// A HealthReport goes back by the way that the probe came.
	HealthReport struct {
		Health  uint8         // a liveness.Health,
		Reason  string        // and its liveness.Reason
		Pause   time.Duration // before the receiver may probe again
		Around  bool          // as in the probe
		Invited bool          // the receiver may start heartbeats, to find a detour
	}
)

// Code implements codec.Value.
func (m *HealthProbe) Code(c *codec.Coder) { codec.Bool(c, 1, &m.Around) }

// Code implements codec.Value.
func (m *HealthReport) Code(c *codec.Coder) {
	codec.Uint(c, 1, &m.Health)
	codec.String(c, 2, &m.Reason)
	codec.Int(c, 3, &m.Pause)
	codec.Bool(c, 4, &m.Around)
	codec.Bool(c, 5, &m.Invited)
}
