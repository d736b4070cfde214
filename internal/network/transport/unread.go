package transport

import "time"

// A node that reads a connection too slowly delays its packets just as a full link would. But a link leaves the socket
// empty, and a slow reader does not. See journal/false-limits.md.

// The kernel is asked once for every unreadSampled bytes, and a reader is behind while more than that are waiting.
const unreadSampled = 256 << 10

// An unreadWatch tells for how long the reader of one connection has been behind.
type unreadWatch struct {
	unread      func() int    // the bytes in the socket
	unsampled   int           // those that have been read since that was called
	behindSince time.Duration // zero while it keeps up
	behindAt    time.Duration // when it was last seen to be behind
}

// waited takes in a packet of some size, and returns how much of its delay the reader may have caused.
func (w *unreadWatch) waited(size int, now func() time.Duration) time.Duration {
	if w.unsampled += size; w.unsampled >= unreadSampled {
		w.unsampled, w.behindAt = 0, now()
		if w.unread() <= unreadSampled {
			w.behindSince = 0
		} else if w.behindSince == 0 {
			w.behindSince = w.behindAt
		}
	}
	if w.behindSince == 0 {
		return 0
	}
	return w.behindAt - w.behindSince
}
