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
	forgotten int64 = -2 // decided so long ago that no read in flight can have overlapped it
	unsent    int64 = -3
)

// recentWrites must exceed the writes that can start during one read: 10 s at 400,000 a second.
const recentWrites = 1 << 22

// writeLog remembers the fate of this process's writes.
type writeLog struct {
	writer uint64

	mu     sync.Mutex
	next   uint64           // the next sequence number
	recent []int64          // fates of the last len(recent) writes, by sequence modulo that
	doubts map[uint64]int64 // older writes that were still undecided; these may land at any time
}

func newWriteLog(size int) *writeLog {
	return &writeLog{
		writer: rand.Uint64() >> sequenceBits,
		recent: make([]int64, size),
		doubts: map[uint64]int64{},
	}
}

func (l *writeLog) begin() WriteID {
	l.mu.Lock()
	defer l.mu.Unlock()
	size := uint64(len(l.recent))
	slot := &l.recent[l.next%size]
	if l.next >= size && *slot == undecided {
		l.doubts[l.next-size] = undecided
	}
	*slot = undecided
	l.next++
	return WriteID(l.writer<<sequenceBits | (l.next - 1))
}

// decide gives a write a fate unless it has one, and returns the fate that it now has.
func (l *writeLog) decide(id WriteID, fate int64) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	sequence, size := id.sequence(), uint64(len(l.recent))
	if sequence >= l.next {
		return unsent
	}
	if l.next-sequence <= size {
		slot := &l.recent[sequence%size]
		if *slot == undecided {
			*slot = fate
		}
		return *slot
	}
	known, ok := l.doubts[sequence]
	if !ok {
		return forgotten
	}
	if known == undecided {
		l.doubts[sequence] = fate
	}
	return l.doubts[sequence]
}
