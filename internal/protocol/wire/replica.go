package wire

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// A ReplicaStatus is a group as one replica has it, whether or not the group has a leader. The replica
// may be behind, and on a node that has yet to pass its rollback check it may come from an old disk.
type ReplicaStatus struct {
	GroupStatus // as applied; Leader is the one that this replica knows of, or zero
	Node        plan.NodeID
	Leads       bool
	Term        uint64
	Last        group.Position // in its log
	Committed   uint64
	Applied     group.Position
	Overdue     []OverdueLock // at a leader, the locks that have been held for unusually long
}

// An OverdueLock is a prepared transaction's hold on some of a group's keys.
type OverdueLock struct {
	Writes     keys.Set // in this group
	Everywhere keys.Set // at least all the transaction's keys, whose groups decide its outcome
}

// Code implements codec.Value.
func (s *ReplicaStatus) Code(c *codec.Coder) {
	codec.Struct(c, 1, &s.GroupStatus)
	codec.Uint(c, 2, &s.Node)
	codec.Bool(c, 3, &s.Leads)
	codec.Uint(c, 4, &s.Term)
	codec.Struct(c, 5, &s.Last)
	codec.Uint(c, 6, &s.Committed)
	codec.Struct(c, 7, &s.Applied)
	codec.Values(c, 8, &s.Overdue)
}

// Code implements codec.Value.
func (l *OverdueLock) Code(c *codec.Coder) {
	codec.Struct(c, 1, &l.Writes)
	codec.Struct(c, 2, &l.Everywhere)
}
