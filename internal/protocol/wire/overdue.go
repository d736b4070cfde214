package wire

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// A Marker follows requests down their lane, and is returned at once behind the replies that have been made.
type Marker struct {
	Lane     Lane
	Sent     clock.Instant // by the clock of the node that first sent it
	Behind   int           // how many requests that node then had in flight
	Returned bool
}

// Pending says that a request has arrived, and that sending it again would not have it answered sooner.
type Pending struct{ ID uint64 }

// OpensWork reports whether a request starts a client's work, rather than finish some or keep the cluster going.
func (m *Request) OpensWork() bool {
	switch body := m.Body.(type) {
	case *Read:
	case *Propose:
		switch body.Request.(type) {
		case *group.Write, *group.Prepare, *group.Load:
		default:
			return false
		}
	default:
		return false
	}
	return !m.SkipsQueues() && !m.Body.Footprint().All.Touches(keys.System)
}

// SkipsQueues reports whether a request is a step of a transaction with that waiver.
func (m *Request) SkipsQueues() bool {
	if probe, ok := m.Body.(*Probe); ok {
		return probe.Ahead
	}
	return m.Txn().Waives(kv.SkipsQueues)
}

// Txn returns the transaction that a request reads or writes with, or nil.
func (m *Request) Txn() *kv.Txn {
	if propose, ok := m.Body.(*Propose); ok {
		return group.TxnOf(propose.Request)
	}
	return m.Reads()
}

// Code implements codec.Value.
func (m *Marker) Code(c *codec.Coder) {
	codec.Uint(c, 1, &m.Lane)
	codec.Int(c, 2, &m.Sent)
	codec.Int(c, 3, &m.Behind)
	codec.Bool(c, 4, &m.Returned)
	c.Require(m.Lane < Lanes)
}

// Code implements codec.Value.
func (m *Pending) Code(c *codec.Coder) { codec.Uint(c, 1, &m.ID) }
