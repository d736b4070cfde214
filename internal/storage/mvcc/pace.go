package mvcc

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A paced file is written at this many bytes a second, plus paceFactor times the rate at which the
	// memtable is filling. So a flush always ends before the next memtable is half full.
	leastPace  = 16 << 20
	paceFactor = 2
	paceStep   = 5 * time.Millisecond
	// Rewrites go faster by the excess of garbage in each excessTime, up to mostExcessPace.
	excessTime, mostExcessPace = 8 * time.Second, 96 << 20
	// With more than this unflushed, the disk itself is the limit, and pacing would only lead to a stall.
	mostUnflushed = memtableBytes * 3 / 2

	rowOverhead = 64 // about what a memtable spends on a row besides its bytes
)

// A pacer spreads out the writing of values. Pebble would write a memtable's as fast as the disk takes
// them, and the log's syncs, which clients wait for, would queue behind them.
type pacer struct {
	most int64 // if set, a lower limit than mostUnflushed: the log grows until the flush ends, and a small disk cannot wait

	filled   atomic.Int64 // bytes given to memtables
	flushing atomic.Int64 // filled, when the last flush began
	flushed  atomic.Int64 // the same, for the last that ended
	excess   atomic.Int64 // the garbage in blob files beyond their slack
	hurries  atomic.Int32 // those who are waiting for a flush; there is no pacing while there are any
}

// paces reports whether a kind of writing keeps step with new writes. A compaction need not: it may be
// working off a snapshot, and reads are slower until it ends.
func paces(category vfs.DiskWriteCategory) bool {
	return category == "pebble-memtable-flush" || category == rewriting
}

const rewriting vfs.DiskWriteCategory = "pebble-blob-file-rewrite"

// note must be told of a batch before it is committed.
func (p *pacer) note(b *pebble.Batch) { p.filled.Add(int64(b.Len()) + rowOverhead*int64(b.Count())) }

func (p *pacer) flushBegan(pebble.FlushInfo) { p.flushing.Store(p.filled.Load()) }
func (p *pacer) flushEnded(pebble.FlushInfo) { p.flushed.Store(p.flushing.Load()) }

func (p *pacer) hurried() bool {
	return p.hurries.Load() > 0 || p.filled.Load()-p.flushed.Load() > min(cmp.Or(p.most, mostUnflushed), mostUnflushed)
}

// hurry ends all pacing until done is called.
func (p *pacer) hurry() (done func()) {
	p.hurries.Add(1)
	return func() { p.hurries.Add(-1) }
}

// A pacedFile is for one goroutine.
type pacedFile struct {
	vfs.File
	pacer   *pacer
	rate    float64 // bytes a second, while nothing is written
	began   time.Time
	filled  int64 // the pacer's count then
	written int64
}

func (p *pacer) pace(file vfs.File) vfs.File {
	return p.paceAt(file, leastPace)
}

// paceRewrite is pace for a blob file that replaces one with garbage.
func (p *pacer) paceRewrite(file vfs.File) vfs.File {
	return p.paceAt(file, leastPace+min(float64(p.excess.Load())/excessTime.Seconds(), mostExcessPace))
}

func (p *pacer) paceAt(file vfs.File, rate float64) vfs.File {
	return &pacedFile{File: file, pacer: p, rate: rate, began: time.Now(), filled: p.filled.Load()}
}

func (f *pacedFile) Write(data []byte) (int, error) {
	for f.written > f.allowed() && !f.pacer.hurried() {
		time.Sleep(paceStep)
	}
	f.written += int64(len(data))
	return f.File.Write(data)
}

func (f *pacedFile) allowed() int64 {
	return int64(f.rate*time.Since(f.began).Seconds()) + paceFactor*(f.pacer.filled.Load()-f.filled)
}
