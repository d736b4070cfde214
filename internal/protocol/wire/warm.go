package wire

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// This file is the parts of messages that serve a warm restart. Package rollback has the rules.

// A Lineage names a cold boot of a node and the warm restarts that have followed it. It is that boot's nonce.
type Lineage uint32

// A LineageRecord is the lineage that one node knows another to be in.
type LineageRecord struct {
	Node    plan.NodeID
	Lineage Lineage
	// WholeIn is a generation of the system group. No earlier one has let a copy of the node's disk take part unnoticed, or ever will.
	WholeIn uint64
}

// Code implements codec.Value.
func (r *LineageRecord) Code(c *codec.Coder) {
	codec.Uint(c, 1, &r.Node)
	codec.Uint(c, 2, &r.Lineage)
	codec.Uint(c, 3, &r.WholeIn)
}

// A Roll is the voters of one generation of the system group.
type Roll struct {
	Generation uint64
	Voters     plan.Nodes
}

// Code implements codec.Value.
func (r *Roll) Code(c *codec.Coder) {
	codec.Uint(c, 1, &r.Generation)
	codec.Struct(c, 2, &r.Voters)
}

// A Witness is what a LogReport adds for a replica that has restarted warm.
type Witness struct {
	Lineage Lineage   // the sender's
	Knows   []Lineage // those that it has on record for the group's replicas, itself included
	// The newest plan in its log has this Generation, which has these voters.
	Generation uint64
	Voters     plan.Nodes
	// CountedIn is the generation in which it last counted, if it is not Trusted.
	CountedIn uint64
}

// Code implements codec.Value.
func (w *Witness) Code(c *codec.Coder) {
	codec.Uint(c, 1, &w.Lineage)
	codec.Uints(c, 2, &w.Knows)
	codec.Uint(c, 3, &w.Generation)
	codec.Struct(c, 4, &w.Voters)
	codec.Uint(c, 5, &w.CountedIn)
}

// A Rejoin says how a replica came to count again. It is left out where the leader has no use for it.
type Rejoin uint8

// The ways to rejoin.
const (
	Checked Rejoin = iota + 1 // by the full rollback check
	Resumed                   // by a warm restart
)

// An Assurance lists the boots, of any node, to which a node is sure that it has forgotten no grant of a ceiling.
type Assurance struct {
	All   bool
	Boots []uint32
}

// Covers reports whether it includes the boot with that nonce.
func (a *Assurance) Covers(boot uint32) bool {
	return a != nil && (a.All || slices.Contains(a.Boots, boot))
}

// Code implements codec.Value.
func (a *Assurance) Code(c *codec.Coder) {
	codec.Bool(c, 1, &a.All)
	codec.Uints(c, 2, &a.Boots)
}
