package group

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
)

// A boxedEntry holds an entry with the fields that it points to, so that one allocation makes those of a whole list.
type boxedEntry struct {
	entry       raftpb.Entry
	term, index uint64
	kind        raftpb.EntryType
}

// CodeEntries codes consecutive Raft entries, for the log file and for appends.
// It takes two fields: that one, and the next.
func CodeEntries(c *codec.Coder, field codec.Number, entries *[]*raftpb.Entry) {
	var index uint64
	if len(*entries) > 0 {
		index = (*entries)[0].GetIndex()
	}
	codec.Uint(c, field, &index)
	var boxes []boxedEntry
	if c.Decoding() && index > 0 {
		boxes = make([]boxedEntry, codec.Count(c, field+1))
		*entries = make([]*raftpb.Entry, 0, len(boxes))
	}
	codec.Slice(c, field+1, entries, func(c *codec.Coder, e **raftpb.Entry) {
		term, kind, data := (*e).GetTerm(), uint8((*e).GetType()), (*e).GetData()
		codec.Uint(c, 1, &term)
		codec.Uint(c, 2, &kind)
		codec.Bytes(c, 3, &data)
		if c.Require(len(boxes) > 0); len(boxes) > 0 {
			box := &boxes[0]
			box.term, box.index, box.kind, boxes = term, index, raftpb.EntryType(kind), boxes[1:]
			*e = &box.entry
			(*e).Term, (*e).Index, (*e).Type, (*e).Data = &box.term, &box.index, &box.kind, data
			index++
		}
	})
}
