package mvcc

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble 2.1.7 dereferences nil when it fails to finish a blob file. A blobGuard ends the process
// first, with the line that tells the operator what to do. It also has blob files paced.
type blobGuard struct {
	vfs.FS
	logger pebbleLogger
	pacer  *pacer
}

func (g blobGuard) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := g.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".blob") {
		return file, err
	}
	if paces(category) {
		file = g.pacer.pace(file)
	}
	return guardedBlob{file, g.logger}, nil
}

func (g blobGuard) Unwrap() vfs.FS { return g.FS }

type guardedBlob struct {
	vfs.File
	logger pebbleLogger
}

func (b guardedBlob) must(err error) error {
	if err != nil {
		b.logger.Fatalf("%w", err)
	}
	return nil
}

func (b guardedBlob) Write(data []byte) (int, error) {
	n, err := b.File.Write(data)
	return n, b.must(err)
}

func (b guardedBlob) SyncTo(length int64) (bool, error) {
	whole, err := b.File.SyncTo(length)
	return whole, b.must(err)
}

func (b guardedBlob) Sync() error     { return b.must(b.File.Sync()) }
func (b guardedBlob) SyncData() error { return b.must(b.File.SyncData()) }
func (b guardedBlob) Close() error    { return b.must(b.File.Close()) }
