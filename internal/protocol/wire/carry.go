package wire

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// Carry asks the leader of the group that holds a Resolve's keys to put it in its next entry. The transaction has committed.
// It is not forwarded or sent again: its sender falls back on a Request. It needs version.RowChecksums.
type Carry struct {
	Number  uint64
	Resolve group.Resolve
}

// Carried answers a Carry.
type Carried struct {
	Number uint64
	// Applied says that the transaction has no lock on those keys any more. Otherwise nothing is known.
	Applied bool
}

// Code implements codec.Value.
func (m *Carry) Code(c *codec.Coder) {
	codec.Fixed(c, 1, &m.Number)
	codec.Struct(c, 2, &m.Resolve)
	c.Require(m.Resolve.Revision > 0 && len(m.Resolve.Keys) > 0)
}

// Make implements codec.Maker.
func (*Carry) Make() codec.Value {
	box := new(struct {
		carry Carry
		key   [1]keys.Span
	})
	box.carry.Resolve.Keys = box.key[:0]
	return &box.carry
}

// Code implements codec.Value.
func (m *Carried) Code(c *codec.Coder) {
	codec.Fixed(c, 1, &m.Number)
	codec.Bool(c, 2, &m.Applied)
}
