package mvcc

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble 2.1.7 dereferences nil when it fails to finish a blob file. A blobFS ends the process
// first, with the line that tells the operator what to do. It also has files buffered and paced, and
// finds damage before Pebble can: see checkedFile.
type blobFS struct {
	vfs.FS
	logger pebbleLogger
	pacer  *pacer
}

func (g blobFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := g.FS.Create(name, category)
	switch {
	case err == nil && strings.HasSuffix(name, ".sst"):
		return buffered(file), nil
	case err != nil || !strings.HasSuffix(name, ".blob"):
		return file, err
	case category == rewriting:
		file = g.pacer.paceRewrite(file)
	case paces(category):
		file = g.pacer.pace(file)
	}
	return blobFile{buffered(file), g.logger}, nil
}

func (g blobFS) Unwrap() vfs.FS { return g.FS }

type blobFile struct {
	vfs.File
	logger pebbleLogger
}

func (b blobFile) must(err error) error {
	if err != nil {
		b.logger.Fatalf("%w", err)
	}
	return nil
}

func (b blobFile) Write(data []byte) (int, error) {
	n, err := b.File.Write(data)
	return n, b.must(err)
}

func (b blobFile) SyncTo(length int64) (bool, error) {
	whole, err := b.File.SyncTo(length)
	return whole, b.must(err)
}

func (b blobFile) Sync() error     { return b.must(b.File.Sync()) }
func (b blobFile) SyncData() error { return b.must(b.File.SyncData()) }
func (b blobFile) Close() error    { return b.must(b.File.Close()) }

const (
	blobFooterBytes = 38 // the first four are the checksum of the rest
	// Pebble's search of a damaged block of this size takes about half a second.
	largeBlockBytes = 32 << 10
)

// A checkedFile reports damage in words that Pebble 2.1.7 does not take for its own. Where it finds damage itself:
//
//   - It panics, perhaps on a goroutine of its own, if that is in opening or rewriting a blob file.
//   - It first hashes the block up to 327,680 times, to see if one bit has flipped, and so does each reader in
//     turn. For a large value that takes minutes.
//
// Pebble reads a blob file by whole blocks and its footer, and nothing large of a table but a whole block.
type checkedFile struct {
	vfs.File
	name string
	blob bool
}

func (g blobFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := g.FS.Open(name, options...)
	blob := strings.HasSuffix(name, ".blob")
	switch {
	case blob && errors.Is(err, fs.ErrNotExist):
		return nil, damagef("%s is missing", g.PathBase(name))
	case err != nil || !blob && !strings.HasSuffix(name, ".sst"):
		return file, err
	case blob:
		info, err := file.Stat()
		if err == nil && info.Size() < blobFooterBytes {
			err = damagef("%s is cut short", g.PathBase(name))
		}
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return checkedFile{file, g.PathBase(name), blob}, nil
}

func (f checkedFile) ReadAt(data []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(data, offset)
	switch {
	case n < len(data) && errors.Is(err, io.EOF):
		return n, damagef("%s is cut short", f.name)
	case n < len(data) || !f.blob && n < largeBlockBytes:
		return n, err
	case n > crc32.Size && sumsTo(data[:n-crc32.Size], data[n-crc32.Size:]):
		return n, err
	case n == blobFooterBytes && sumsTo(data[crc32.Size:], data[:crc32.Size]):
		return n, err
	}
	return 0, damagef("the %d bytes at %d of %s fail their checksum", n, offset, f.name)
}

// sumsTo reports whether data has a checksum, in the masked form that Pebble stores.
func sumsTo(data, stored []byte) bool {
	sum := crc32.Checksum(data, castagnoli)
	return binary.LittleEndian.Uint32(stored) == (sum>>15|sum<<17)+0xa282ead8
}
