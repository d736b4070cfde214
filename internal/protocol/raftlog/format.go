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
	CodeEntries(c, 8, &r.Entries) // and 9
}

// size is a generous guess at the length of the record's encoding.
func (r *record) size() int {
	size := 48
	for _, e := range r.Entries {
		size += len(e.Data) + 16
	}
	return size
}

// A boxedEntry holds an entry with the fields that it points to, so that one allocation makes all.
type boxedEntry struct {
	entry       raftpb.Entry
	term, index uint64
	kind        raftpb.EntryType
}

// CodeEntries codes consecutive entries.
// It takes two fields: that one, and the next.
func CodeEntries(c *codec.Coder, field codec.Number, entries *[]*raftpb.Entry) {
	var index uint64
	if len(*entries) > 0 {
		index = (*entries)[0].GetIndex()
	}
	codec.Uint(c, field, &index)
	codec.Slice(c, field+1, entries, func(c *codec.Coder, e **raftpb.Entry) {
		term, kind, data := (*e).GetTerm(), uint8((*e).GetType()), (*e).GetData()
		codec.Uint(c, 1, &term)
		codec.Uint(c, 2, &kind)
		codec.Bytes(c, 3, &data)
		if c.Decoding() {
			c.Require(index > 0)
			box := &boxedEntry{term: term, index: index, kind: raftpb.EntryType(kind)}
			*e = &box.entry
			(*e).Term, (*e).Index, (*e).Type, (*e).Data = &box.term, &box.index, &box.kind, data
			index++
		}
	})
}
