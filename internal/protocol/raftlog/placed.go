package raftlog

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/storage/heap"
	"github.com/shapeshift-kv/shapeshift/internal/storage/wal"
)

// A pointer stands in a record for the data of one of its entries.
type pointer struct {
	Entry uint32 // its position in the record
	heap.Place
}

func (p *pointer) Code(c *codec.Coder) {
	codec.Uint(c, &p.Entry)
	p.Place.Code(c)
}

// A placement is where an entry of a log in memory lies in the heap.
type placement struct {
	heap.Place
	batch uint64 // it is durable once this many have been synced
}

// UseHeap has large entries kept in h. It must come before Replay.
func (w *Writer) UseHeap(h *heap.Heap) {
	w.heap, w.placed = h, make(map[*raftpb.Entry]placement)
}

// hollow replaces a record's large entries with pointers, and adds those not yet in the heap to items.
func (w *Writer) hollow(r *record, items []heap.Item) []heap.Item {
	l := w.logs[r.Group]
	for i, e := range r.Entries {
		if w.heap == nil || len(e.Data) < heap.MinBytes || l.entry(e.GetIndex()) != e {
			continue
		}
		p, known := w.placed[e]
		if !known {
			p = placement{w.heap.Reserve(e.Data), w.syncs + 1}
			w.placed[e], items = p, append(items, heap.Item{Place: p.Place, Data: e.Data})
			w.segment += len(e.Data)
		}
		r.Pointers = append(r.Pointers, pointer{uint32(i), p.Place})
		r.Entries[i] = &raftpb.Entry{Term: e.Term, Index: e.Index, Type: e.Type}
	}
	return items
}

// fill reads a batch's large entries back. They were synced beside it, so it may be whole without them.
func (w *Writer) fill(b *batch) error {
	for _, r := range b.Records {
		for _, p := range r.Pointers {
			data, err := w.heap.Read(p.Place)
			if errors.Is(err, heap.ErrMismatch) {
				return errors.Join(wal.ErrTorn, err)
			} else if err != nil {
				return err
			}
			r.Entries[p.Entry].Data = data
		}
	}
	return nil
}

func (l *Log) entry(index uint64) *raftpb.Entry {
	if index <= l.base.Index || index > l.base.Index+uint64(len(l.entries)) {
		return nil
	}
	return l.entries[index-l.base.Index-1]
}

// InHeap returns an entry's data and place, if it is durable there.
func (l *Log) InHeap(index uint64) (heap.Item, bool) {
	e := l.entry(index)
	if len(e.GetData()) < heap.MinBytes {
		return heap.Item{}, false
	}
	p, known := l.writer.placed[e]
	return heap.Item{Place: p.Place, Data: e.Data}, known && p.batch <= l.writer.syncs
}

// Unlogged returns the heap's blocks that hold no entry in memory. Nothing new can come to point to them.
func (w *Writer) Unlogged() heap.Blocks {
	if w.heap == nil {
		return nil
	}
	blocks := w.heap.Used()
	for _, p := range w.placed {
		blocks.Spare(p.Place)
	}
	return blocks
}
