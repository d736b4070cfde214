package wire

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// Code implements codec.Value.
func (m *Request) Code(c *codec.Coder) {
	codec.Uint(c, &m.ID)
	codec.Uint(c, &m.Origin)
	codec.Uint(c, &m.Width)
	codec.Uint(c, &m.Hops)
	codec.Uint(c, &m.Epoch)
	codec.String(c, &m.Partner)
	bodies.Code(c, &m.Body)
	c.Require(m.Body != nil)
}

// Code implements codec.Value.
func (m *Withdraw) Code(c *codec.Coder) {
	codec.Uint(c, &m.ID)
	codec.String(c, &m.Key)
}

// Code implements codec.Value.
func (m *Reply) Code(c *codec.Coder) {
	codec.Uint(c, &m.ID)
	codec.Uint(c, &m.Disposition)
	codec.Uint(c, &m.Failure)
	m.Outcome.Code(c)
	codec.Int(c, &m.Closed)
	codec.Values(c, &m.Locks)
	codec.Values(c, &m.Commits)
	codec.Values(c, &m.Coming)
	codec.Uint(c, &m.Leader)
	codec.Optional(c, &m.Unproven)
	m.Answers.Code(c)
	m.Newest.Code(c)
	m.Applied.Code(c)
	codec.Values(c, &m.Groups)
	codec.Optional(c, &m.Result)
	codec.Optional(c, &m.Status)
}

// Code implements codec.Value.
func (s *GroupStatus) Code(c *codec.Coder) {
	s.Descriptor.Code(c)
	s.Plan.Code(c)
	codec.Optional(c, &s.Pending)
	codec.Uint(c, &s.Leader)
	s.Live.Code(c)
	codec.Bool(c, &s.Switching)
	codec.Bool(c, &s.InForce)
	codec.Int(c, &s.Usage.LiveBytes)
	codec.Int(c, &s.Usage.LiveKeys)
	codec.Int(c, &s.Usage.TotalBytes)
	s.Latencies.Code(c)
	s.Comparison.Code(c)
	s.Blocker.Code(c)
	codec.Optional(c, &s.Explanation)
	codec.Optional(c, &s.Partner)
}

// Code implements codec.Value.
func (b *Propose) Code(c *codec.Coder) {
	var command group.Command = b.Request
	group.Commands.Code(c, &command)
	if c.Decoding() {
		b.Request, _ = command.(group.Request)
		c.Require(b.Request != nil)
	}
}

// Code implements codec.Value.
func (b *Read) Code(c *codec.Coder) {
	codec.Required(c, &b.Txn)
	codec.Bool(c, &b.Firsthand)
}

// Code implements codec.Value.
func (b *Ping) Code(c *codec.Coder) { b.Keys.Code(c) }

// Code implements codec.Value.
func (b *Confirm) Code(c *codec.Coder) {
	b.Keys.Code(c)
	codec.Values(c, &b.Seen)
	codec.Bool(c, &b.Firsthand)
}

// Code implements codec.Value.
func (p *Piece) Code(c *codec.Coder) {
	p.Span.Code(c)
	codec.Int(c, &p.At)
}

// Code implements codec.Value.
func (l *Lock) Code(c *codec.Coder) {
	l.Request.Code(c)
	codec.Int(c, &l.Revision)
	l.Keys.Code(c)
	l.Writes.Code(c)
	l.Everywhere.Code(c)
}

// Code implements codec.Value.
func (m *Commit) Code(c *codec.Coder) {
	m.Request.Code(c)
	codec.Int(c, &m.Revision)
}

// Code implements codec.Value.
func (b *StatusQuery) Code(c *codec.Coder) {
	b.Request.Code(c)
	b.Keys.Code(c)
	codec.Bool(c, &b.Firsthand)
}

// Code implements codec.Value.
func (b *Await) Code(c *codec.Coder) {
	b.Request.Code(c)
	b.Keys.Code(c)
}

// Code implements codec.Value.
func (b *Vouch) Code(c *codec.Coder) { b.Proof.Code(c) }

// Code implements codec.Value.
func (p *Proof) Code(c *codec.Coder) {
	codec.Uint(c, &p.Group)
	codec.String(c, &p.Start)
	p.Entry.Code(c)
}

// Code implements codec.Value.
func (b *Truce) Code(c *codec.Coder) {
	b.Reader.Code(c)
	b.Keys.Code(c)
	codec.Int(c, &b.From)
	codec.Bool(c, &b.Alone)
	codec.Bool(c, &b.Starved)
}

// Code implements codec.Value.
func (b *Recount) Code(c *codec.Coder) {
	codec.Required(c, &b.Txn)
	codec.Int(c, &b.At)
}

// Code implements codec.Value.
func (b *Replay) Code(c *codec.Coder) {
	codec.Required(c, &b.Txn)
	b.Request.Code(c)
	b.Outcome.Code(c)
}

// Code implements codec.Value.
func (b *Delegate) Code(c *codec.Coder) {
	b.Age.Code(c)
	codec.Required(c, &b.Txn)
	codec.Bool(c, &b.Firsthand)
}

// Code implements codec.Value.
func (b *Probe) Code(c *codec.Coder) {
	codec.Uint(c, &b.Group)
	b.Keys.Code(c)
}

// Code implements codec.Value.
func (b *Inspect) Code(c *codec.Coder) {
	codec.String(c, &b.Key)
	codec.Bool(c, &b.Explain)
	codec.Bool(c, &b.Partner)
	b.Check.Code(c)
}

// Code implements codec.Value.
func (b *Split) Code(c *codec.Coder) { codec.String(c, &b.Key) }

// Code implements codec.Value.
func (b *Merge) Code(c *codec.Coder) { codec.String(c, &b.Key) }

// Code implements codec.Value.
func (b *Absorb) Code(c *codec.Coder) {
	codec.String(c, &b.Key)
	b.Right.Code(c)
	b.Voters.Code(c)
	b.FrozenAt.Code(c)
}
