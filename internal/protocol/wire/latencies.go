package wire

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
)

// Latencies is the controller's summary of a group.
type Latencies struct {
	Predicted, Measured float64       // recent means in milliseconds; zero without traffic
	Rate                float64       // of the operations that those are the means of, each second
	IdleFor             time.Duration // zero while it has traffic
}

// Code implements codec.Value.
func (w *Latencies) Code(c *codec.Coder) {
	codec.Float(c, 1, &w.Predicted)
	codec.Float(c, 2, &w.Measured)
	codec.Float(c, 3, &w.Rate)
	codec.Int(c, 4, &w.IdleFor)
}
