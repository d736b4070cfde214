// Package inflight bounds the requests that a bulk loader has in flight. No fixed number suits both a thin link and an
// ocean. So, as in TCP's slow start, the window grows for as long as its requests are answered promptly.
package inflight

import (
	"sync"
	"time"
)

// Bounds configures a Window.
type Bounds struct {
	Least, Most int // requests
	Bytes       int // no request starts while so many are in flight
	// The window grows by one for each request that takes less than Prompt, and shrinks for each that takes twice as long.
	Prompt time.Duration
}

// A Window has one goroutine that calls Enter, and any number that call Leave.
type Window struct {
	bounds                Bounds
	room                  sync.Cond
	size, requests, bytes int
}

// New returns a window of the least size.
func New(b Bounds) *Window {
	return &Window{bounds: b, room: sync.Cond{L: new(sync.Mutex)}, size: b.Least}
}

// Enter waits until there is room for a request of some size.
func (w *Window) Enter(bytes int) {
	w.room.L.Lock()
	defer w.room.L.Unlock()
	for w.requests >= w.size || w.bytes >= w.bounds.Bytes {
		w.room.Wait()
	}
	w.requests, w.bytes = w.requests+1, w.bytes+bytes
}

// Leave takes in the end of a request that began at some time.
func (w *Window) Leave(bytes int, began time.Time) {
	w.room.L.Lock()
	defer w.room.L.Unlock()
	switch took := time.Since(began); {
	case took < w.bounds.Prompt:
		w.size = min(w.size+1, w.bounds.Most)
	case took > 2*w.bounds.Prompt:
		w.size = max(min(w.size, w.requests)-1, w.bounds.Least)
	}
	w.requests, w.bytes = w.requests-1, w.bytes-bytes
	w.room.Signal()
}
