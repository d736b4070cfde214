package wal

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/storage/durable"
)

// ErrDamaged reports that a batch which had been made durable cannot be read back.
var ErrDamaged = durable.ErrDamaged

const readBytes = 1 << 20

// recover replays the log, and leaves it ready to be written after its last whole batch.
func (l *Log) recover(least uint64, replay func([]byte) error) (err error) {
	if err := durable.ReadWitness(l.fs, l.path, &l.held); err != nil {
		return err
	}
	if err := l.list(); err != nil {
		return err
	}
	switch {
	case len(l.segments) > 0:
		err = l.resume(least, replay)
	case l.held != span{} || least > 0 || len(l.spares) > 0:
		err = fmt.Errorf("the log in %s %w: it has no file *%s", l.path, durable.ErrBehind, segmentSuffix)
	default:
		err = l.startSegment()
	}
	if err != nil {
		return err
	}
	l.held = span{First: l.segments[0].first, Last: l.next - 1}
	l.witness, err = durable.NewWitness(l.fs, l.path, &l.held)
	return err
}

// resume recovers a log that has segments. It changes nothing until it knows that no batch is missing.
func (l *Log) resume(least uint64, replay func([]byte) error) error {
	l.next = l.segments[0].first
	// A log that starts after all that the witness knows of has been written by a release that keeps none.
	if l.held != (span{}) && l.held.First < l.next && l.next <= l.held.Last+1 {
		return fmt.Errorf("the log in %s %w: the file that starts with batch %d is missing",
			l.path, durable.ErrBehind, l.held.First)
	}
	ends := make([]int64, len(l.segments))
	var lastBytes int64 // of the last frame
	for i, s := range l.segments {
		if s.first != l.next {
			return l.lacks(ErrDamaged, l.segments[i-1], ends[i-1])
		}
		var err error
		ends[i], err = l.replaySegment(s, func(batch []byte) error {
			lastBytes = headerBytes + int64(len(batch))
			return replay(batch)
		})
		if err != nil {
			return err
		}
	}
	// Segments are retired only behind a batch, so that much is known even with no witness.
	if first := l.segments[0].first; l.next <= max(l.held.Last, least) || first > 1 && l.next == first {
		return l.lacks(durable.ErrBehind, l.current(), ends[len(ends)-1])
	}
	// A rotation is part of its batch: if that was torn, the segment before is still current.
	if last := len(ends) - 1; last > 0 && ends[last] == 0 {
		if err := l.fs.Remove(l.pathOf(l.current().name())); err != nil {
			return err
		}
		l.segments = l.segments[:last]
	}
	if err := l.openCurrent(ends[len(l.segments)-1]); err != nil {
		return err
	}
	if err := l.rewrite(min(lastBytes, l.offset)); err != nil {
		return err
	}
	return l.dir.Sync()
}

// rewrite makes the last bytes of the log durable. If only the process died, they may have been read
// from the page cache. A sync alone will not do: once one has failed, Linux takes those pages for clean.
func (l *Log) rewrite(length int64) error {
	if length > 0 {
		frame := make([]byte, length)
		if n, err := l.file.ReadAt(frame, l.offset-length); n < len(frame) {
			return err
		}
		if _, err := l.file.WriteAt(frame, l.offset-length); err != nil {
			return err
		}
	}
	return l.file.SyncData()
}

// list opens the directory, and finds its segments and spares.
func (l *Log) list() error {
	if err := durable.MkdirAll(l.fs, l.path); err != nil {
		return err
	}
	dir, err := l.fs.OpenDir(l.path)
	if err != nil {
		return err
	}
	l.dir = dir
	names, err := l.fs.List(l.path)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		if s, ok := parseSegment(name); ok {
			l.segments = append(l.segments, s)
		} else if strings.HasSuffix(name, spareSuffix) {
			l.spares = append(l.spares, name)
		}
	}
	return nil
}

// replaySegment replays the whole batches of s, and returns where they end.
func (l *Log) replaySegment(s segment, replay func([]byte) error) (end int64, err error) {
	file, err := l.fs.Open(l.pathOf(s.name()))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	size := info.Size()
	in := bufio.NewReaderSize(io.NewSectionReader(file, 0, size), int(min(size, readBytes)))
	for {
		var id frameID
		batch, whole, err := readFrame(in, &id, size-end, s.salt, l.next)
		if err != nil {
			return 0, fmt.Errorf("reading %s: %w", l.pathOf(s.name()), err)
		}
		if !whole {
			break
		}
		if err := replay(batch); err != nil {
			return 0, fmt.Errorf("replaying %s at byte %d: %w", l.pathOf(s.name()), end, err)
		}
		end += headerBytes + int64(len(batch))
		l.next++
		l.noteFound(id)
	}
	if s != l.current() {
		return end, nil // the next segment's name tells whether any batch is missing
	}
	followed, err := hasFrameAfter(file, end, size, s.salt, l.next)
	if followed {
		return 0, l.lacks(ErrDamaged, s, end)
	}
	return end, err
}

// readFrame reads the batch of the given number, and its header into buf, if it lies whole within the next left bytes.
func readFrame(in io.Reader, buf *frameID, left int64, salt, number uint64) (batch []byte, whole bool, err error) {
	if left < headerBytes {
		return nil, false, nil
	}
	if _, err := io.ReadFull(in, buf[:]); err != nil {
		return nil, false, err
	}
	h, ok := parseHeader(buf[:], salt)
	if !ok || h.number != number || int64(h.length) > left-headerBytes {
		return nil, false, nil
	}
	batch = make([]byte, h.length)
	if _, err := io.ReadFull(in, batch); err != nil {
		return nil, false, err
	}
	return batch, checksum(batch) == h.checksum, nil
}

// hasFrameAfter searches file between two offsets for the header of a batch later than number.
func hasFrameAfter(file io.ReaderAt, from, to int64, salt, number uint64) (bool, error) {
	syncCount := binary.LittleEndian.AppendUint64(nil, salt)
	buf := make([]byte, min(to-from, readBytes+headerBytes)) // windows overlap by a header
	for ; from+headerBytes <= to; from += readBytes {
		window := buf[:min(int64(len(buf)), to-from)]
		if n, err := file.ReadAt(window, from); n < len(window) {
			return false, err
		}
		for i := bytes.Index(window, syncCount); i >= 0; i = bytes.Index(window, syncCount) {
			if h, ok := parseHeader(window[i:], salt); ok && h.number > number {
				return true, nil
			}
			window = window[i+1:]
		}
	}
	return false, nil
}

func (l *Log) lacks(kind error, s segment, offset int64) error {
	return fmt.Errorf("the log %w: batch %d had been synced, and is not after byte %d of %s",
		kind, l.next, offset, l.pathOf(s.name()))
}
