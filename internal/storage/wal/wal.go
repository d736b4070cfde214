// Package wal is the one log that all of a node's groups share: a sequence of opaque batches, each
// made durable by a single sync.
//
// Batches are numbered, and kept in segment files that are named after their first batch. Retired
// segments are written over rather than deleted, because a sync that does not grow its file leaves
// the file system's journal alone. Every segment has a random salt, in its name and in each of its
// frames, so nothing that a file held before can pass for a batch.
//
// A batch is written only after the one before it is synced. So only the very last can be torn, and
// a bad frame is damage, not a tear, when something follows it: a later frame of the same salt, or a
// segment that starts with a later number. A log that has lost its end has neither. So each batch is
// noted in a witness, after its sync and before Write returns, and a log that has less is damaged too.
package wal

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/storage/durable"
)

const (
	// maxSpares bounds the retired files kept for reuse. A steady log needs one.
	maxSpares = 2
	// A small batch that grows its file is followed by this many zeros, so that the next ones do not. That would double
	// what is written to a segment that is on loan, since few of those are reused.
	paddingBytes = 256 << 10
	// A batch up to this size is small: it is cheaper to copy it than to make two system calls.
	smallBytes = 64 << 10
)

var (
	errClosed = errors.New("the log is closed")
	padding   [paddingBytes]byte
)

// A Batch is what one sync makes durable: after a crash, all of Data is replayed or none of it.
type Batch struct {
	Data   []byte
	Rotate bool // start a new segment with this batch
	Retire bool // once this batch is durable, drop all the segments before the one that holds it
}

// A Log appends batches. It is for one goroutine at a time.
type Log struct {
	// MaxSpareBytes, if set, is the largest retired file that is kept for reuse. A file never shrinks, so
	// otherwise one burst of writes would keep its room for good.
	MaxSpareBytes int64
	// Replicated may be set, from any goroutine, while other nodes would notice that this log has lost its end.
	// That saves a second sync for each batch: the witness is still written, but a loss of power may set it back.
	Replicated atomic.Bool

	fs       vfs.FS
	path     string
	dir      vfs.File
	segments []segment // oldest first, with no batch missing between them; the last is current
	spares   []string  // names of retired files

	file   vfs.File // of the current segment
	offset int64    // where its next frame goes
	size   int64    // its length; offset <= size
	next   uint64   // the number of the next batch

	witness *durable.Witness
	held    span // as the witness was last told
	synced  atomic.Uint64
	scrub   atomic.Int32

	lender      lender
	currentPath string

	token Token
	last  frameID
	found [2]frameID // the last two at the opening

	buf []byte
	err error // once set, nothing more is written: after a failed sync, a good one proves nothing
}

// A span is the witness's note: the log has these batches, at least. The zero span claims nothing.
type span struct{ First, Last uint64 }

// Open opens or creates the log in dir, and first hands each of its batches to replay, oldest first.
// The slices are replay's to keep. Every batch replayed is durable by the time that Open returns.
// A log that is damaged is left as it is, and the error is durable.ErrDamaged.
func Open(fs vfs.FS, dir string, replay func(batch []byte) error) (*Log, error) {
	return OpenAtLeast(fs, dir, 0, replay)
}

// OpenAtLeast is Open for a log of which it is known that Synced has returned least, whatever its witness says.
func OpenAtLeast(fs vfs.FS, dir string, least uint64, replay func(batch []byte) error) (*Log, error) {
	l := &Log{fs: fs, path: dir, next: 1}
	if err := l.recover(least, replay); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	l.synced.Store(l.held.Last)
	return l, nil
}

// Synced returns the number of the last batch that is durable. It may be called from any goroutine.
func (l *Log) Synced() uint64 { return l.synced.Load() }

// Write appends a batch, and returns once it is durable. After an error, every later Write fails.
func (l *Log) Write(b Batch) error {
	if l.err != nil {
		return l.err
	}
	if err := l.write(b); err != nil {
		l.err = fmt.Errorf("writing the log in %s: %w", l.path, err)
	}
	return l.err
}

func (l *Log) write(b Batch) error {
	if uint64(len(b.Data)) > math.MaxUint32 {
		return fmt.Errorf("a batch of %d bytes is too large", len(b.Data))
	}
	if b.Rotate && l.offset > 0 {
		if err := l.rotate(); err != nil {
			return err
		}
	}
	if err := l.appendFrame(b.Data); err != nil {
		return err
	}
	if err := l.file.SyncData(); err != nil {
		return err
	}
	if err := l.storeToken(l.last[:]); err != nil {
		return err
	}
	l.synced.Store(l.next)
	l.held.Last = l.next
	l.next++
	if b.Retire {
		l.held.First = l.current().first
	}
	if err := l.witness.Write(&l.held, b.Rotate || b.Retire || !l.Replicated.Load()); err != nil {
		return err
	}
	l.offer(b.Data)
	if b.Retire {
		return l.retire()
	}
	return nil
}

func (l *Log) appendFrame(data []byte) error {
	l.buf = appendHeader(l.buf[:0], l.current().salt, l.next, data)
	l.last = frameID(l.buf)
	end := l.offset + headerBytes + int64(len(data))
	if len(data) > smallBytes {
		if _, err := l.file.WriteAt(data, l.offset+headerBytes); err != nil {
			return err
		}
	} else {
		l.buf = append(l.buf, data...)
		if onDisk := l.file.Fd() != vfs.InvalidFd; onDisk && end > l.size && !l.lender.lent {
			l.buf = append(l.buf, padding[:]...)
		}
	}
	if _, err := l.file.WriteAt(l.buf, l.offset); err != nil {
		return err
	}
	l.size = max(l.size, end, l.offset+int64(len(l.buf)))
	l.offset = end
	return nil
}

func (l *Log) current() segment { return l.segments[len(l.segments)-1] }

func (l *Log) pathOf(name string) string { return l.fs.PathJoin(l.path, name) }

// startSegment makes a new, empty segment current.
func (l *Log) startSegment() error {
	fresh := segment{first: l.next, salt: rand.Uint64() | 1}
	if spare := l.takeSpare(); spare != "" {
		if err := l.fs.Rename(spare, l.pathOf(fresh.name())); err != nil {
			return err
		}
	}
	l.segments = append(l.segments, fresh)
	if err := l.openCurrent(0); err != nil {
		return err
	}
	return l.dir.Sync()
}

// openCurrent prepares to write the current segment from offset, and creates its file if need be.
func (l *Log) openCurrent(offset int64) error {
	if err := closeFile(&l.file); err != nil {
		return err
	}
	l.currentPath = l.pathOf(l.current().name())
	file, err := l.fs.OpenReadWrite(l.currentPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	l.file = file
	info, err := file.Stat()
	if err != nil {
		return err
	}
	l.offset, l.size = offset, info.Size()
	return nil
}

// retire drops all segments but the current one. Each is gone for good before the next is touched,
// so that a crash leaves no gap.
func (l *Log) retire() error {
	for ; len(l.segments) > 1; l.segments = l.segments[1:] {
		oldest := l.segments[0]
		onLoan := l.onLoan(oldest)
		// A crash in the middle of a rename may leave both names.
		reusable := !slices.Contains(l.spares, oldest.spareName()) && l.worthKeeping(oldest)
		var err error
		if reusable && !onLoan && len(l.spares) < maxSpares {
			l.spares = append(l.spares, oldest.spareName())
			err = l.fs.Rename(l.pathOf(oldest.name()), l.pathOf(oldest.spareName()))
		} else {
			err = l.fs.Remove(l.pathOf(oldest.name()))
		}
		if err != nil {
			return err
		}
		if err := l.dir.Sync(); err != nil {
			return err
		}
		if onLoan {
			l.lender.borrower.Retired(l.pathOf(oldest.name()), reusable)
		}
	}
	l.scrub.CompareAndSwap(awaitingRetire, notScrubbing)
	return nil
}

func (l *Log) worthKeeping(s segment) bool {
	info, err := l.fs.Stat(l.pathOf(s.name()))
	return err == nil && !l.Scrubbing() && (l.MaxSpareBytes == 0 || info.Size() <= l.MaxSpareBytes)
}

// Close releases the log's files. It writes nothing.
func (l *Log) Close() error {
	l.err = errClosed
	witness := l.witness
	l.witness = nil
	return errors.Join(closeFile(&l.file), closeFile(&l.dir), witness.Close())
}

func closeFile(file *vfs.File) error {
	if *file == nil {
		return nil
	}
	err := (*file).Close()
	*file = nil
	return err
}
