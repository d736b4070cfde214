// Package raftlog keeps each group's log in memory, and makes all of a node's logs durable together.
//
// The file on disk is only ever read at start-up. While the node runs, a replica that needs entries
// which memory no longer holds gets a snapshot instead.
package raftlog

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// entryOverhead is about what an entry takes in memory besides its data.
const entryOverhead = 160

// Header is the part of a log that is rewritten whole.
type Header struct {
	Term   uint64
	Vote   plan.NodeID
	Commit uint64
	Stable uint64 // may pass Commit, and even the last entry: it is a fact about the group
	// Removed is the epoch as of which this node last gave up its replica. A snapshot from before then
	// would bring back a voter that has forgotten its entries, or a reader that nobody waits for.
	Removed plan.Epoch
}

// A Log is one replica's log. Changes show at once, and are durable after the Writer's next batch.
type Log struct {
	id      plan.GroupID
	writer  *Writer
	header  Header
	base    group.Position  // the entry before the first one held
	entries []*raftpb.Entry // entries[i] has index base.Index+1+i
	bytes   int

	saved   uint64  // the index of the state last given to the store; only later entries need the file
	pending *record // this log's changes in the next batch, if any
}

// Header returns the log's header.
func (l *Log) Header() Header { return l.header }

// SetHeader changes the header. That alone does not call for a sync.
func (l *Log) SetHeader(h Header) {
	l.header = h
	l.writer.recordOf(l)
}

// Append adds entries, replacing any that it holds from the first one's index on.
func (l *Log) Append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	l.splice(entries)
	r := l.writer.recordOf(l)
	if len(r.Entries) > 0 {
		kept := int64(entries[0].GetIndex()) - int64(r.Entries[0].GetIndex())
		r.Entries = r.Entries[:max(kept, 0)]
	}
	r.Entries = append(r.Entries, entries...)
	l.writer.wanted = true
}

func (l *Log) splice(entries []*raftpb.Entry) {
	kept := entries[0].GetIndex() - l.base.Index - 1
	l.account(l.entries[kept:], -1)
	l.entries = append(l.entries[:kept], entries...)
	l.account(entries, 1)
}

func (l *Log) account(entries []*raftpb.Entry, sign int) {
	for _, e := range entries {
		size := sign * (len(e.Data) + entryOverhead)
		l.bytes += size
		l.writer.bytes += size
	}
}

// restart empties the log, so that it goes on from base.
func (l *Log) restart(base group.Position) {
	l.account(l.entries, -1)
	l.base, l.entries = base, nil
}

// Trim lets go of the entries up to index, which must have been applied.
func (l *Log) Trim(index uint64) {
	if index <= l.base.Index {
		return
	}
	base, n := l.At(index), index-l.base.Index
	l.account(l.entries[:n], -1)
	clear(l.entries[:n])
	l.base, l.entries = base, l.entries[n:]
}

// Saved notes that the store has been given the group's state as of index.
func (l *Log) Saved(index uint64) { l.saved = index }

// Bytes returns about how much memory the entries take.
func (l *Log) Bytes() int { return l.bytes }

// Base returns the entry before the first one held.
func (l *Log) Base() group.Position { return l.base }

// Last returns the last entry.
func (l *Log) Last() group.Position { return l.At(l.base.Index + uint64(len(l.entries))) }

// At returns the position of the entry at index. Its term is zero if the log does not reach it.
func (l *Log) At(index uint64) group.Position {
	term, _ := l.Term(index)
	return group.Position{Term: term, Index: index}
}

// After returns the entries after index, which must not be below the base.
func (l *Log) After(index uint64) []*raftpb.Entry {
	return slices.Clone(l.entries[index-l.base.Index:])
}

// Entries implements part of raft.Storage.
func (l *Log) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if lo <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	if hi > l.Last().Index+1 {
		return nil, raft.ErrUnavailable
	}
	entries := l.entries[lo-l.base.Index-1 : hi-l.base.Index-1]
	var size uint64
	for i, e := range entries {
		size += uint64(len(e.Data))
		if size > maxSize && i > 0 {
			entries = entries[:i]
			break
		}
	}
	return slices.Clone(entries), nil
}

// Term implements part of raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index == l.base.Index:
		return l.base.Term, nil
	case index > l.base.Index+uint64(len(l.entries)):
		return 0, raft.ErrUnavailable
	}
	return l.entries[index-l.base.Index-1].GetTerm(), nil
}

// FirstIndex implements part of raft.Storage.
func (l *Log) FirstIndex() (uint64, error) { return l.base.Index + 1, nil }

// LastIndex implements part of raft.Storage.
func (l *Log) LastIndex() (uint64, error) { return l.base.Index + uint64(len(l.entries)), nil }

// Snapshot implements part of raft.Storage. Snapshots travel outside Raft.
func (l *Log) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}
