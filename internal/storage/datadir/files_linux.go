package datadir

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// The system calls here are those that vfs.Default makes. It cannot be given a file that is open already.

func (f file) SyncData() error { return unix.Fdatasync(int(f.Fd())) }

// SyncTo only starts the writing, on the one kind of file system where that is known to work.
func (f file) SyncTo(length int64) (whole bool, err error) {
	var system unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &system) == nil && system.Type == unix.EXT4_SUPER_MAGIC {
		err := unix.SyncFileRange(int(f.Fd()), 0, length, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
		if !errors.Is(err, unix.ENOSYS) {
			return false, err
		}
	}
	err = f.SyncData()
	return err == nil, err
}

func (f file) Preallocate(offset, length int64) error {
	return unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

// takeRoom makes a new file hold so much of the disk.
func takeRoom(f vfs.File, size int64) error { return f.Preallocate(0, size) }

func (f file) Prefetch(offset, length int64) error {
	if _, _, errno := unix.Syscall(unix.SYS_READAHEAD, f.Fd(), uintptr(offset), uintptr(length)); errno != 0 {
		return errno
	}
	return nil
}

func (f *files) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	opened, err := f.openFile(path, os.O_RDONLY, 0)
	if err != nil {
		return vfs.DiskUsage{}, err
	}
	defer opened.Close()
	var system unix.Statfs_t
	if err := unix.Fstatfs(int(opened.Fd()), &system); err != nil {
		return vfs.DiskUsage{}, err
	}
	block := uint64(system.Frsize)
	return vfs.DiskUsage{
		AvailBytes: block * system.Bavail, TotalBytes: block * system.Blocks, UsedBytes: block * (system.Blocks - system.Bfree),
	}, nil
}

// locks lists those of this process. The system would grant it one twice, and release it when any descriptor of the
// file was closed.
var locks struct {
	sync.Mutex
	held []*lock
}

type lock struct {
	file *os.File
	info fs.FileInfo
}

func (f *files) Lock(path string) (io.Closer, error) {
	locks.Lock()
	defer locks.Unlock()
	info, err := f.stat(path)
	if err == nil && slices.ContainsFunc(locks.held, func(l *lock) bool { return os.SameFile(l.info, info) }) {
		return nil, errors.New("this process has the lock already")
	}
	l := new(lock)
	if l.file, err = f.openFile(path, os.O_RDWR|os.O_CREATE, 0o666); err != nil {
		return nil, err
	}
	if l.info, err = l.file.Stat(); err == nil {
		err = unix.FcntlFlock(l.file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	}
	if err != nil {
		l.file.Close()
		return nil, err
	}
	locks.held = append(locks.held, l)
	return l, nil
}

func (l *lock) Close() error {
	locks.Lock()
	defer locks.Unlock()
	locks.held = slices.DeleteFunc(locks.held, func(other *lock) bool { return other == l })
	return l.file.Close()
}
