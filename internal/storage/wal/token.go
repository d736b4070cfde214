package wal

import (
	"bytes"
	"fmt"
)

// A Token is a restart token: a few bytes that outlive a process, but not its machine's uptime, and that are in no copy
// of a disk. It names the last batch that the log has synced. So a log that has that batch at its end has lost nothing
// since it was last written on this machine, and its node restarts warm.
type Token interface {
	// Load returns what was last stored, or nothing.
	Load() []byte
	// Store replaces it. It must not keep the slice.
	Store([]byte) error
}

// A frameID is a frame's header, which has its segment's random salt, its number and its batch's checksum.
type frameID [headerBytes]byte

// KeepToken reports whether the log matched a token when it was opened, and from then on stores each batch there before
// Write returns. The process may have died between a sync and that store, so the token may be one batch behind. A token
// that does not match is cleared, so that the log which it was for no longer matches either.
func (l *Log) KeepToken(token Token) (warm bool, err error) {
	stored := token.Load()
	var now frameID
	if !bytes.Equal(stored, now[:]) && (bytes.Equal(stored, l.found[0][:]) || bytes.Equal(stored, l.found[1][:])) {
		now, warm = l.last, true
	}
	l.token = token
	return warm, l.storeToken(now[:])
}

// noteFound takes note of a frame that the log had when it was opened.
func (l *Log) noteFound(id frameID) { l.found, l.last = [2]frameID{l.last, id}, id }

func (l *Log) storeToken(id []byte) error {
	if l.token == nil {
		return nil
	}
	if err := l.token.Store(id); err != nil {
		return fmt.Errorf("its restart token: %w", err)
	}
	return nil
}
