package socket

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
)

// maxBacklog is far more than a writer leaves that drains after each write. TLS also writes by itself, when its peer asks.
const maxBacklog = 512 << 10

var errBacklog = errors.New("too much has been written that the other side does not read")

// A Backlog keeps the bytes that a socket had no room for. It lies beneath TLS, whose writes cannot be cut short.
type Backlog struct {
	writeSome, writeAll func([]byte) (int, error) // only the second waits

	mu     sync.Mutex
	rest   []byte
	length atomic.Int64 // of rest
}

// NeverBlock makes the writes to a connection return at once, and leave to the Backlog what its socket does not take. It must
// be called while nothing uses c. It returns nil, and changes nothing, unless c is Quiet or leads to such a connection by
// methods named NetConn.
func NeverBlock(c net.Conn) *Backlog {
	if c, ok := innermost(c).(interface{ neverBlock() *Backlog }); ok {
		return c.neverBlock()
	}
	return nil
}

func (b *Backlog) write(p []byte) (n int, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.rest) == 0 {
		if n, err = b.writeSome(p); err != nil || n == len(p) {
			return n, err
		}
	} else if len(b.rest) > maxBacklog {
		return 0, errBacklog
	}
	b.rest = append(b.rest, p[n:]...)
	b.length.Store(int64(len(b.rest)))
	return len(p), nil
}

// Len returns the bytes that are left. They are not sent until Drain is called.
func (b *Backlog) Len() int { return int(b.length.Load()) }

// Drain waits until the socket has taken everything. It is for one goroutine at a time.
func (b *Backlog) Drain() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.rest) > 0 {
		rest := b.rest
		b.mu.Unlock()
		_, err := b.writeAll(rest)
		if b.mu.Lock(); err != nil {
			return err
		}
		b.rest = b.rest[len(rest):]
	}
	b.rest = nil
	b.length.Store(0)
	return nil
}
