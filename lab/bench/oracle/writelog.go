package oracle

import (
	"math/rand/v2"
	"sync"
)

// WriteID names one attempt at a write: 24 random bits for the process, and 40 of sequence.
// All the rows of a transaction share it, as they share a revision.
type WriteID uint64

const sequenceBits = 40

func (id WriteID) writer() uint64   { return uint64(id) >> sequenceBits }
func (id WriteID) sequence() uint64 { return uint64(id) & (1<<sequenceBits - 1) }

// A fate is a write's revision, or one of these.
const (
	undecided int64 = 0  // in flight, or its outcome is unknown
	refused   int64 = -1 // the store said that it was not applied
	unsent    int64 = -2
)

// blockWrites is how many fates are allocated at a time, so that the log grows without being copied.
const blockWrites = 1 << 16

// writeLog remembers the fate of every write of this process. None may be forgotten: a row of a write that got no
// answer can be read for the first time at any later moment, and a paused read can return any write that it overlapped.
type writeLog struct {
	writer uint64

	mu    sync.Mutex
	next  uint64                // the next sequence number
	fates []*[blockWrites]int64 // by sequence number
}

func newWriteLog() *writeLog { return &writeLog{writer: rand.Uint64() >> sequenceBits} }

func (l *writeLog) begin() WriteID {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.next%blockWrites == 0 {
		l.fates = append(l.fates, new([blockWrites]int64))
	}
	l.next++
	return WriteID(l.writer<<sequenceBits | (l.next - 1))
}

// decide gives a write a fate unless it has one, and returns the fate that it now has.
func (l *writeLog) decide(id WriteID, fate int64) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	sequence := id.sequence()
	if sequence >= l.next {
		return unsent
	}
	slot := &l.fates[sequence/blockWrites][sequence%blockWrites]
	if *slot == undecided {
		*slot = fate
	}
	return *slot
}
