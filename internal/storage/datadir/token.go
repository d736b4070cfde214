package datadir

import (
	"bytes"
	"os"
)

// A TokenFile keeps a node's restart token (wal.Token) in a file system that is in memory.
type TokenFile struct {
	file *os.File
	// stamp comes before the token. It names the kernel's boot and the file's inode, so that a copy of the file is void.
	stamp, buf []byte
}

// Load implements wal.Token.
func (t *TokenFile) Load() []byte {
	var buf [256]byte
	n, _ := t.file.ReadAt(buf[:], 0) // whatever is not read whole matches no log
	if token, ours := bytes.CutPrefix(buf[:n], t.stamp); ours {
		return token
	}
	return nil
}

// Store implements wal.Token.
func (t *TokenFile) Store(token []byte) error {
	t.buf = append(append(t.buf[:0], t.stamp...), token...)
	_, err := t.file.WriteAt(t.buf, 0)
	return err
}

// Close releases the file, and leaves the token in it.
func (t *TokenFile) Close() error { return t.file.Close() }
