package raftlog

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// Counted records that a replica has counted towards its group's majorities with this log. A warm restart may rely on
// that: see package rollback. The zero value records nothing.
type Counted struct {
	Lineage uint32 // the node's wire.Lineage at the time
	// Generation and Voters are those of the last plan that it knew to be committed. Incoming is the voters of the
	// next generation, if its log had begun to change to them.
	Generation       uint64
	Voters, Incoming plan.Nodes
}

// Code implements codec.Value.
func (r *Counted) Code(c *codec.Coder) {
	codec.Uint(c, 1, &r.Lineage)
	codec.Uint(c, 2, &r.Generation)
	codec.Struct(c, 3, &r.Voters)
	codec.Struct(c, 4, &r.Incoming)
}

// Counted returns the log's record. The Writer drops it if the log is closed, or is opened without a committed entry.
func (l *Log) Counted() Counted { return l.record }

// SetCounted changes the record. That alone does not call for a sync.
func (l *Log) SetCounted(r Counted) {
	if old := &l.record; r.Lineage != old.Lineage || r.Generation != old.Generation ||
		!slices.Equal(r.Voters, old.Voters) || !slices.Equal(r.Incoming, old.Incoming) {
		l.record, l.recordChanged, l.changed = r, true, true
	}
}
