package datadir

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"sync"
)

// A TokenFile keeps a node's restart token (wal.Token) in a file system that is in memory.
type TokenFile struct {
	mu   sync.Mutex
	file *os.File
	// stamp comes before the token. It names the kernel's boot and the file's inode, so that a copy of the file is void.
	stamp, buf []byte
}

// Load implements wal.Token.
func (t *TokenFile) Load() []byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.load()
}

func (t *TokenFile) load() []byte {
	var buf [256]byte
	n, _ := t.file.ReadAt(buf[:], 0) // whatever is not read whole matches no log
	if token, ours := bytes.CutPrefix(buf[:n], t.stamp); ours {
		return token
	}
	return nil
}

// Store implements wal.Token.
func (t *TokenFile) Store(token []byte) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.buf = append(append(t.buf[:0], t.stamp...), token...)
	_, err := t.file.WriteAt(t.buf, 0)
	return err
}

// Renew makes the file again if it has been deleted, as logind does in /dev/shm at a user's last logout. It must not be
// called during Close, or after it.
func (t *TokenFile) Renew() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, err := os.Lstat(t.file.Name()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	next, err := openToken(t.file.Name(), os.O_EXCL)
	if err != nil {
		return err
	}
	err = errors.Join(next.Store(t.load()), t.file.Close())
	t.file, t.stamp = next.file, next.stamp
	return err
}

// Close releases the file, and leaves the token in it.
func (t *TokenFile) Close() error { return t.file.Close() }
