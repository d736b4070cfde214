package transport

import (
	"context"
	"slices"
	"sync"
	"time"
)

// A flusher makes the small writes of all of a node's links. An iteration of the event loop sends to many peers at once,
// and to wake a goroutine for each would wake as many threads, which costs more than the writes.
//
// It never waits for a peer. Whatever it cannot write at once, it leaves to the link's own goroutine.
type flusher struct {
	wake  chan struct{}
	timer *time.Timer

	mu      sync.Mutex
	waiting []*link       // those whose queues have ceased to be empty
	wakeAt  time.Duration // what timer is set for; zero if it is not
}

func newFlusher() *flusher {
	return &flusher{wake: make(chan struct{}, 1), timer: time.NewTimer(0)}
}

// add has a link's queue written as soon as the link has lingered.
func (f *flusher) add(l *link, now time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.waiting = append(f.waiting, l); !f.postpones(l, now) {
		signal(f.wake)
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

func (f *flusher) run(ctx context.Context) {
	defer f.timer.Stop()
	var due []*link
	for {
		select {
		case <-f.wake:
		case <-f.timer.C:
		case <-ctx.Done():
			return
		}
		f.mu.Lock()
		at := now()
		due, f.wakeAt = due[:0], 0
		f.timer.Stop()
		f.waiting = slices.DeleteFunc(f.waiting, func(l *link) bool {
			postponed := f.postpones(l, at)
			if !postponed {
				due = append(due, l)
			}
			return !postponed
		})
		f.mu.Unlock()
		for _, l := range due {
			if tx := l.transmitter.Load(); tx == nil || !tx.tryFlush() {
				l.rouse()
			}
		}
	}
}
