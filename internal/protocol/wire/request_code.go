package wire

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// Code implements codec.Value.
func (m *Request) Code(c *codec.Coder) {
	codec.Uint(c, 1, &m.ID)
	codec.Uint(c, 2, &m.Origin)
	codec.Uint(c, 3, &m.Width)
	codec.Uint(c, 4, &m.Hops)
	codec.Uint(c, 5, &m.Epoch)
	codec.String(c, 6, &m.Partner)
	known := bodies.Code(c, 7, &m.Body)
	codec.Uint(c, 225, &m.Connection)
	if txn := m.Txn(); txn != nil {
		codec.Uint(c, 290, &txn.Waivers)
	}
	codec.Uint(c, 420, &m.Waited)
	c.Require(m.Body != nil || !known) // the packet drops a request of a later release
}

// Code implements codec.Value.
func (m *Withdraw) Code(c *codec.Coder) {
	codec.Uint(c, 1, &m.ID)
	codec.String(c, 2, &m.Key)
}

// Code implements codec.Value.
func (m *Reply) Code(c *codec.Coder) {
	codec.Uint(c, 1, &m.ID)
	codec.Uint(c, 2, &m.Disposition)
	codec.Uint(c, 3, &m.Failure)
	codec.Struct(c, 4, &m.Outcome)
	codec.Int(c, 5, &m.Reveals)
	codec.Uint(c, 9, &m.Leader)
	codec.Struct(c, 11, &m.Answers)
	codec.Struct(c, 12, &m.Newest)
	codec.Struct(c, 13, &m.Applied)
	codec.Values(c, 14, &m.Groups)
	codec.Optional(c, 16, &m.Status)
	codec.Struct(c, 150, &m.Everywhere)
	codec.Uint(c, 160, &m.Outranked)
	codec.Uint(c, 165, &m.Reader)
	codec.Uint(c, 271, &m.Waited)
	codec.Bool(c, 310, &m.Stray)
}

// Code implements codec.Value.
func (s *GroupStatus) Code(c *codec.Coder) {
	codec.Struct(c, 1, &s.Descriptor)
	codec.Struct(c, 2, &s.Plan)
	codec.Optional(c, 3, &s.Pending)
	codec.Uint(c, 4, &s.Leader)
	codec.Struct(c, 5, &s.Live)
	codec.Bool(c, 6, &s.Switching)
	codec.Bool(c, 7, &s.InForce)
	codec.Int(c, 8, &s.Usage.LiveBytes)
	codec.Int(c, 9, &s.Usage.LiveKeys)
	codec.Int(c, 10, &s.Usage.TotalBytes)
	codec.Struct(c, 11, &s.Latencies)
	codec.Struct(c, 12, &s.Comparison)
	codec.Struct(c, 13, &s.Blocker)
	codec.Struct(c, 16, &s.Heard)
	codec.Optional(c, 17, &s.Decided)
	codec.Bytes(c, 18, &s.Explanation)
	codec.Bytes(c, 19, &s.Partner)
	codec.Bytes(c, 60, &s.Profile)
	codec.Struct(c, 70, &s.Held)
	codec.Optional(c, 71, &s.Withheld)
	codec.Values(c, 80, &s.Cordons)
	codec.Optional(c, 81, &s.AllCordons)
	codec.Struct(c, 180, &s.Unappliable)
	codec.Optional(c, 186, &s.Outline)
	codec.Struct(c, 215, &s.Roomless)
	codec.Struct(c, 400, &s.Behind)
	codec.Struct(c, 401, &s.Background)
}

// Code implements codec.Value.
func (b *Propose) Code(c *codec.Coder) {
	var command group.Command = b.Request
	group.Commands.Code(c, 1, &command)
	if c.Decoding() {
		b.Request, _ = command.(group.Request)
		c.Require(b.Request != nil)
	}
	codec.Int(c, 150, &b.Until)
	codec.Uint(c, 151, &b.Rules)
}

// Code implements codec.Value.
func (b *Read) Code(c *codec.Coder) {
	codec.Required(c, 1, &b.Txn)
	codec.Int(c, 2, &b.At)
	codec.Uint(c, 3, &b.Mode)
	codec.Bool(c, 70, &b.Salvage)
	c.Require(b.Mode <= Past)
}

// Code implements codec.Value.
func (b *Ping) Code(c *codec.Coder) { codec.Struct(c, 1, &b.Keys) }

// Code implements codec.Value.
func (b *StatusQuery) Code(c *codec.Coder) {
	codec.Struct(c, 1, &b.Request)
	codec.Struct(c, 2, &b.Keys)
	codec.Int(c, 3, &b.At)
	codec.Bool(c, 4, &b.Latest)
	codec.Bool(c, 150, &b.Whole)
}

// Code implements codec.Value.
func (b *Await) Code(c *codec.Coder) {
	codec.Struct(c, 1, &b.Request)
	codec.Struct(c, 2, &b.Keys)
}

// Code implements codec.Value.
func (b *Replay) Code(c *codec.Coder) {
	codec.Required(c, 1, &b.Txn)
	codec.Struct(c, 2, &b.Request)
	codec.Struct(c, 3, &b.Outcome)
	codec.Bool(c, 150, &b.Changed)
}

// Code implements codec.Value.
func (b *Probe) Code(c *codec.Coder) {
	codec.Uint(c, 1, &b.Group)
	codec.Struct(c, 2, &b.Keys)
	codec.Bool(c, 290, &b.Ahead)
}

// Code implements codec.Value.
func (b *Inspect) Code(c *codec.Coder) {
	codec.String(c, 1, &b.Key)
	codec.Bool(c, 2, &b.Explain)
	codec.Bool(c, 3, &b.Partner)
	codec.Struct(c, 4, &b.Check)
	codec.Bool(c, 5, &b.Stay)
	codec.Bool(c, 60, &b.Profile)
	codec.Int(c, 70, &b.Withheld)
	codec.String(c, 71, &b.End)
	codec.Int(c, 72, &b.Outline)
	codec.Bool(c, 80, &b.Cordons)
}

// Code implements codec.Value.
func (b *Split) Code(c *codec.Coder) {
	codec.String(c, 1, &b.Key)
	codec.Bool(c, 240, &b.Scatter)
	codec.Uint(c, 241, &b.Turn)
	codec.String(c, 242, &b.Home)
	codec.Bool(c, 243, &b.Placing)
	codec.String(c, 244, &b.Lead)
	codec.Bool(c, 245, &b.AnySize)
}

// Code implements codec.Value.
func (b *Merge) Code(c *codec.Coder) { codec.String(c, 1, &b.Key) }

// Code implements codec.Value.
func (b *Absorb) Code(c *codec.Coder) {
	codec.String(c, 1, &b.Key)
	codec.Struct(c, 2, &b.Right)
	codec.Struct(c, 3, &b.Voters)
	codec.Struct(c, 4, &b.FrozenAt)
	codec.Int(c, 5, &b.Closed)
	codec.Uints(c, 50, &b.Gaps) // 6 is retired
}
