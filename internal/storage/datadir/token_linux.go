package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// OpenToken opens or creates a token's file, and locks it.
func OpenToken(dir, name string) (*TokenFile, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	return openToken(filepath.Join(dir, name), 0)
}

func openToken(path string, flags int) (*TokenFile, error) {
	file, err := os.OpenFile(path, flags|os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	stamp, err := stampToken(int(file.Fd()))
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", file.Name(), err), file.Close())
	}
	return &TokenFile{file: file, stamp: stamp}, nil
}

func stampToken(fd int) ([]byte, error) {
	var info unix.Stat_t
	var system unix.Statfs_t
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err := errors.Join(err, unix.Fstat(fd, &info), unix.Fstatfs(fd, &system)); err != nil {
		return nil, err
	}
	switch {
	case system.Type != unix.TMPFS_MAGIC:
		return nil, errors.New("it is not on a tmpfs, so it could be restored with a disk")
	case int(info.Uid) != os.Geteuid() || info.Mode != unix.S_IFREG|0o600 || info.Nlink != 1:
		return nil, errors.New("it is not a private file of this user")
	case unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB) != nil:
		return nil, errors.New("another process has it")
	}
	// The page is allocated now, so that no later store finds the file system full.
	return fmt.Appendf(boot, "%d\n", info.Ino), allocatePage(fd, info.Size)
}

func allocatePage(fd int, size int64) (err error) {
	if size == 0 {
		_, err = unix.Pwrite(fd, []byte{0}, 0)
	}
	return err
}
