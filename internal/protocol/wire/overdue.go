package wire

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
)

// A Marker follows requests down their lane, and is returned at once behind the replies that have been made.
type Marker struct {
	Lane     Lane
	Sent     clock.Instant // by the clock of the node that first sent it
	Returned bool
}

// Pending says that a request has arrived, and that sending it again would not have it answered sooner.
type Pending struct{ Call uint64 }

// Code implements codec.Value.
func (m *Marker) Code(c *codec.Coder) {
	codec.Uint(c, &m.Lane)
	codec.Int(c, &m.Sent)
	codec.Bool(c, &m.Returned)
	c.Require(m.Lane < Lanes)
}

// Code implements codec.Value.
func (m *Pending) Code(c *codec.Coder) { codec.Uint(c, &m.Call) }
