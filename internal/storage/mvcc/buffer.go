package mvcc

import (
	"bufio"
	"cmp"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble writes each block of 8 KB by itself, at an odd offset. The kernel takes large, aligned writes for much less.
const writeBytes = 256 << 10

var writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBytes) }}

// A bufferedFile is a table or a blob file that is being written. Pebble writes those in order, and reads them only
// after it has synced and closed them.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer // nil once it is closed
}

func buffered(file vfs.File) vfs.File {
	f := &bufferedFile{file, writeBuffers.Get().(*bufio.Writer)}
	f.buffer.Reset(file)
	return f
}

func (f *bufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }
func (f *bufferedFile) Sync() error                    { return cmp.Or(f.buffer.Flush(), f.File.Sync()) }
func (f *bufferedFile) SyncData() error                { return cmp.Or(f.buffer.Flush(), f.File.SyncData()) }

// SyncTo never reports a full sync, since that would not have covered the buffer.
func (f *bufferedFile) SyncTo(length int64) (bool, error) {
	_, err := f.File.SyncTo(length)
	return false, err
}

func (f *bufferedFile) Close() (err error) {
	if f.buffer != nil {
		err = f.buffer.Flush()
		f.buffer.Reset(nil)
		writeBuffers.Put(f.buffer)
		f.buffer = nil
	}
	return cmp.Or(err, f.File.Close())
}
