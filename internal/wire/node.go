package wire

import "github.com/shapeshift-kv/shapeshift/internal/codec"

// A Recall tells a node that its disk is older than one that the sender has heard from.
type Recall struct {
	Nonce uint32 // the boot that is meant
	Mark  uint64 // the mark that the sender remembers
}

// Code implements codec.Value.
func (m *Recall) Code(c *codec.Coder) {
	codec.Uint(c, &m.Nonce)
	codec.Uint(c, &m.Mark)
}
