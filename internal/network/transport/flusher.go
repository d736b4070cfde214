package transport

import (
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/network/errand"
	"github.com/shapeshift-kv/shapeshift/internal/network/socket"
)

// A flusher makes the small writes of all of a node's links, as one errand. An iteration of the event loop sends to many
// peers at once, and to wake a goroutine for each would wake as many threads, which costs more than the writes.
//
// It never waits for a peer. Whatever it cannot write at once, it leaves to the link's own goroutine.
type flusher struct {
	errands *errand.List
	errand  func() // run, which would be allocated each time that it was named
	timer   socket.Timer
	due     []*link // belongs to run

	mu      sync.Mutex
	waiting []*link       // those whose queues have ceased to be empty
	wakeAt  time.Duration // what timer is set for; zero if it is not
	running bool          // run is yet to look at waiting
}

func newFlusher(errands *errand.List) *flusher {
	f := &flusher{errands: errands}
	f.errand, f.timer = f.run, socket.Peers.NewTimer(f.expire)
	return f
}

// add has a link's queue written as soon as the link has lingered.
func (f *flusher) add(l *link, now time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.waiting = append(f.waiting, l); !f.running && !f.postpones(l, now) {
		f.running = true
		f.errands.Go(f.errand)
	}
}

// postpones reports whether a link is lingering, and if so sets the timer. The caller has the lock.
func (f *flusher) postpones(l *link, now time.Duration) bool {
	due := time.Duration(l.lingersUntil.Load())
	if due > now && (f.wakeAt == 0 || due < f.wakeAt) {
		f.wakeAt = due
		f.timer.Reset(due - now)
	}
	return due > now
}

func (f *flusher) expire() {
	f.mu.Lock()
	idle := !f.running
	f.running, f.wakeAt = true, 0
	if f.mu.Unlock(); idle {
		f.run()
	}
}

// run writes what is due. It leaves to another goroutine whatever comes meanwhile, which may never end.
func (f *flusher) run() {
	if f.takeDue() && f.write() {
		go func() {
			for f.write() {
			}
		}()
	}
}

func (f *flusher) write() (more bool) {
	for _, l := range f.due {
		if tx := l.transmitter.Load(); tx == nil || !tx.tryFlush() {
			l.rouse()
		}
	}
	return f.takeDue()
}

func (f *flusher) takeDue() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	at := now()
	f.due = f.due[:0]
	f.waiting = slices.DeleteFunc(f.waiting, func(l *link) bool {
		postponed := f.postpones(l, at)
		if !postponed {
			f.due = append(f.due, l)
		}
		return !postponed
	})
	if len(f.waiting) == 0 && f.wakeAt != 0 {
		f.wakeAt = 0
		f.timer.Stop()
	}
	f.running = len(f.due) > 0
	return f.running
}
