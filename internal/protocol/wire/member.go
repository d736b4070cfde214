package wire

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// The messages of the membership lease. See liveness.MemberLease.
type (
	// A MemberQuery asks what the system group has committed about the membership.
	MemberQuery struct {
		Nonce uint32        // the sender's boot
		Sent  clock.Instant // by its monotonic clock,
		Wall  kv.Revision   // and its wall clock

		// These four are as in a Heartbeat, but echo the receiver's last MemberReport.
		Lineage     Lineage
		Unconfirmed bool
		Echo        clock.Instant
		EchoNonce   uint32
		RollsFrom   uint64     // the first generation whose voters the sender wants to be told
		WholeIn     uint64     // as in a LineageRecord, of the sender
		About       plan.Nodes // those whose lineages it wants to be told
	}
	// A MemberReport answers a MemberQuery. Any node may send one, to say where the system group is.
	MemberReport struct {
		Query MemberQuery
		System
		// Current says that System has every plan and fence in the log of the sender's replica, and that this has passed its
		// rollback check. Only such a report counts towards a lease.
		Current bool
		Awaits  plan.Nodes // the voters that are down, if its rollback check is waiting for them

		Sent  clock.Instant
		Knows bool // the query's lineage: the sender has heard of no other since it learned that
		Rolls []Roll

		WholeIn uint64          // as in a LineageRecord, of the lineage that it Knows
		Records []LineageRecord // those that it has of the query's About, in order
	}
	// System is a committed plan of the system group, and fences that it has committed, including all before that plan.
	System struct {
		Epoch            plan.Epoch
		Voters, Outgoing plan.Nodes
		Fenced           plan.Nodes
		Generation       uint64
	}
)

// Code implements codec.Value.
func (m *MemberQuery) Code(c *codec.Coder) {
	codec.Uint(c, 1, &m.Nonce)
	codec.Int(c, 2, &m.Sent)
	codec.Int(c, 3, &m.Wall)
	codec.Uint(c, 4, &m.Lineage)
	codec.Bool(c, 5, &m.Unconfirmed)
	codec.Int(c, 6, &m.Echo)
	codec.Uint(c, 7, &m.EchoNonce)
	codec.Uint(c, 8, &m.RollsFrom)
	codec.Uint(c, 9, &m.WholeIn)
	codec.Struct(c, 10, &m.About)
}

// Code implements codec.Value.
func (m *MemberReport) Code(c *codec.Coder) {
	codec.Struct(c, 1, &m.Query)
	codec.Uint(c, 2, &m.Epoch)
	codec.Struct(c, 3, &m.Voters)
	codec.Struct(c, 4, &m.Outgoing)
	codec.Struct(c, 5, &m.Fenced)
	codec.Bool(c, 6, &m.Current)
	codec.Struct(c, 7, &m.Awaits)
	codec.Uint(c, 8, &m.Generation)
	codec.Int(c, 9, &m.Sent)
	codec.Bool(c, 10, &m.Knows)
	codec.Values(c, 11, &m.Rolls)
	codec.Uint(c, 12, &m.WholeIn)
	codec.Values(c, 13, &m.Records)
}
