package wal

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A pageCache is a file system whose writes reach a disk when they are synced. As in Linux, those of
// a sync that fails can still be read, but no later sync writes them.
type pageCache struct {
	vfs.FS
	disk    vfs.FS
	failing bool
}

type cachedFile struct {
	vfs.File
	cache  *pageCache
	onDisk vfs.File
	dirty  map[int64][]byte
}

func (c *pageCache) OpenReadWrite(name string, kind vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.OpenReadWrite(name, kind)
	if err != nil {
		return nil, err
	}
	onDisk, err := c.disk.OpenReadWrite(name, kind)
	return &cachedFile{file, c, onDisk, make(map[int64][]byte)}, err
}

func (f *cachedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.dirty[offset] = bytes.Clone(data)
	return f.File.WriteAt(data, offset)
}

func (f *cachedFile) SyncData() error {
	defer clear(f.dirty)
	if f.cache.failing {
		return syscall.EIO
	}
	for offset, data := range f.dirty {
		if _, err := f.onDisk.WriteAt(data, offset); err != nil {
			return err
		}
	}
	return nil
}

func TestABatchReplayedAfterAFailedSyncIsOnTheDisk(t *testing.T) {
	cache := &pageCache{FS: vfs.NewMem(), disk: vfs.NewMem()}
	must(t, cache.disk.MkdirAll(dir, 0o700))
	want := [][]byte{[]byte("before"), []byte("failed"), []byte("after")}
	l, _, err := open(cache, dir)
	must(t, err)
	must(t, l.Write(Batch{Data: want[0]}))
	cache.failing = true
	if l.Write(Batch{Data: want[1]}) == nil {
		t.Fatal("the sync did not fail")
	}
	must(t, l.Close())

	cache.failing = false
	l, _, err = open(cache, dir)
	must(t, err)
	must(t, l.Write(Batch{Data: want[2]}))
	must(t, l.Close())

	_, got, err := open(cache.disk, dir) // after a loss of power
	if err != nil || !equal(got, want) {
		t.Fatalf("got %q, %v", got, err)
	}
}
