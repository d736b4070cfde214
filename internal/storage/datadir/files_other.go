//go:build !linux

package datadir

import (
	"crypto/rand"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func (f file) SyncData() error { return f.Sync() }

func (f file) SyncTo(int64) (whole bool, err error) {
	err = f.Sync()
	return err == nil, err
}

func (file) Preallocate(_, _ int64) error { return nil }
func (file) Prefetch(_, _ int64) error    { return nil }

// takeRoom fills a new file, since nothing is preallocated here. A file system could compress zeros.
func takeRoom(f vfs.File, size int64) error {
	_, err := io.CopyN(f, rand.Reader, size)
	return err
}

// These two go by path, as they differ from system to system. Neither can harm a file that has anything in it.

func (*files) GetDiskUsage(path string) (vfs.DiskUsage, error) { return vfs.Default.GetDiskUsage(path) }
func (*files) Lock(path string) (io.Closer, error)             { return vfs.Default.Lock(path) }
