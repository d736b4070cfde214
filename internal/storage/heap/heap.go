// Package heap is one file of blocks that holds large log entries. The log and the stored versions
// both point into it, so a large value reaches the disk once. It is never moved, and its blocks are
// written over once nothing points to them, which keeps a sync out of the file system's journal.
//
// Which blocks are in use is not saved. At a start all are taken to be, until the first collection.
package heap

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
)

const (
	// MinBytes is the least that is worth its own blocks.
	MinBytes = 16 << 10
	// PointerBytes is the length of a pointer: the file's salt, and a place.
	PointerBytes = saltBytes + 16

	blockBytes = 4 << 10
	saltBytes  = 16 // at the start of the first block; no client knows it, so no value can pass for a pointer
)

// ErrMismatch means that a place does not hold what was put there.
var ErrMismatch = errors.New("a value in the heap is damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Place is where some bytes lie. The zero place is none.
type Place struct {
	Offset           uint64
	Length, Checksum uint32
}

// Code implements codec.Value.
func (p *Place) Code(c *codec.Coder) {
	codec.Uint(c, &p.Offset)
	codec.Uint(c, &p.Length)
	codec.Uint(c, &p.Checksum)
}

// Within returns the place of a part of data, which lies at p.
func (p Place) Within(data, part []byte) (Place, bool) {
	at := bytes.Index(data, part)
	return Place{p.Offset + uint64(at), uint32(len(part)), crc32.Checksum(part, castagnoli)}, at >= 0
}

func (p Place) blocks() (first, end int) {
	return int(p.Offset / blockBytes), int((p.Offset + uint64(p.Length) + blockBytes - 1) / blockBytes)
}

// Blocks says something of each block.
type Blocks []bool

// Spare takes a place out of a set of blocks that may be garbage.
func (b Blocks) Spare(p Place) {
	first, end := p.blocks()
	clear(b[min(first, len(b)):min(end, len(b))])
}

// A Heap is the loop's, except that Write has a goroutine of its own and anybody may read.
type Heap struct {
	file vfs.File
	salt [saltBytes]byte
	used Blocks
	next int    // where the search for room goes on
	buf  []byte // Write's
}

// Open opens or creates a heap. The caller must sync its directory.
func Open(fs vfs.FS, path string) (*Heap, error) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	h := &Heap{file: file}
	if _, err = file.ReadAt(h.salt[:], 0); errors.Is(err, io.EOF) {
		_, _ = rand.Read(h.salt[:])
		_, err = file.WriteAt(slices.Clone(h.salt[:]), 0)
	}
	info, statErr := file.Stat()
	if err = errors.Join(err, statErr, file.SyncData()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	h.used = slices.Repeat(Blocks{true}, int((info.Size()+blockBytes-1)/blockBytes))
	return h, nil
}

// Close releases the file.
func (h *Heap) Close() error { return h.file.Close() }

// Reserve finds room for data: the next gap that is long enough, or else the end of the file.
func (h *Heap) Reserve(data []byte) Place {
	need, run := (len(data)+blockBytes-1)/blockBytes, 0
	for ; run < need; h.next++ {
		if h.next == len(h.used) {
			h.used = append(h.used, false)
		}
		if run++; h.used[h.next] {
			run = 0
		}
	}
	first := h.next - need
	for i := range need {
		h.used[first+i] = true
	}
	return Place{uint64(first) * blockBytes, uint32(len(data)), crc32.Checksum(data, castagnoli)}
}

// Used returns the blocks that are in use.
func (h *Heap) Used() Blocks {
	used := slices.Clone(h.used)
	used[0] = false
	return used
}

// Free lets blocks be written over.
func (h *Heap) Free(garbage Blocks) {
	for i, free := range garbage {
		h.used[i] = h.used[i] && !free
	}
	h.next = 0
}

// An Item is some bytes, and the place reserved for them.
type Item struct {
	Place
	Data []byte
}

// Write returns once the items are durable.
func (h *Heap) Write(items []Item) error {
	for _, item := range items {
		// Whole blocks, or the kernel would first read the last one.
		h.buf = append(append(h.buf[:0], item.Data...), make([]byte, -len(item.Data)&(blockBytes-1))...)
		if _, err := h.file.WriteAt(h.buf, int64(item.Offset)); err != nil {
			return err
		}
	}
	return h.file.SyncData()
}

// Read returns what lies at a place.
func (h *Heap) Read(p Place) ([]byte, error) {
	data := make([]byte, p.Length)
	n, err := h.file.ReadAt(data, int64(p.Offset))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if n < len(data) || crc32.Checksum(data, castagnoli) != p.Checksum {
		return nil, fmt.Errorf("%w, at byte %d", ErrMismatch, p.Offset)
	}
	return data, nil
}

// Pointer returns what is stored in place of the value at p.
func (h *Heap) Pointer(p Place) []byte {
	le := binary.LittleEndian
	return le.AppendUint32(le.AppendUint32(le.AppendUint64(slices.Clone(h.salt[:]), p.Offset), p.Length), p.Checksum)
}

// Follow returns the place that a stored value points to, if it is a pointer.
func (h *Heap) Follow(stored []byte) (Place, bool) {
	if h == nil || len(stored) != PointerBytes || !bytes.HasPrefix(stored, h.salt[:]) {
		return Place{}, false
	}
	le, rest := binary.LittleEndian, stored[saltBytes:]
	return Place{le.Uint64(rest), le.Uint32(rest[8:]), le.Uint32(rest[12:])}, true
}
