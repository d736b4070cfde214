package raftlog

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// A batch is what one sync makes durable, all or nothing.
type batch struct {
	SyncCount uint64
	Memo      []byte
	Records   []*record
}

// A record is one log's changes in a batch.
type record struct {
	Group   plan.GroupID
	Header  Header
	Restart group.Position // if set, the log was emptied to go on from here, before Entries were added
	Entries []*raftpb.Entry
	Counted *Counted // nil if it has not changed
}

func (b *batch) Code(c *codec.Coder) {
	codec.Uint(c, 1, &b.SyncCount)
	codec.Bytes(c, 2, &b.Memo)
	codec.Pointers(c, 3, &b.Records)
}

func (r *record) Code(c *codec.Coder) {
	codec.Uint(c, 1, &r.Group)
	codec.Uint(c, 2, &r.Header.Term)
	codec.Uint(c, 3, &r.Header.Vote)
	codec.Uint(c, 4, &r.Header.Commit)
	codec.Uint(c, 5, &r.Header.Stable)
	codec.Uint(c, 6, &r.Header.Removed)
	codec.Struct(c, 7, &r.Restart)
	group.CodeEntries(c, 8, &r.Entries) // and 9
	codec.Optional(c, 160, &r.Counted)
}

// size is a generous guess at the length of the record's encoding.
func (r *record) size() int {
	size := 48
	for _, e := range r.Entries {
		size += len(e.Data) + 16
	}
	return size
}
