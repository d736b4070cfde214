// Package errand lets a goroutine that is about to sleep do the short jobs that it would otherwise wake a thread for.
//
// Whenever a goroutine becomes ready, Go wakes an idle thread to look for it. That costs more than a write to a socket.
package errand

import "sync"

// A List gathers errands, which are short functions that never wait for the network or the disk. A nil list gathers none.
type List struct {
	mu        sync.Mutex
	gathering bool
	errands   []func()
}

// Go runs an errand soon: on a new goroutine, unless somebody is gathering.
func (l *List) Go(errand func()) {
	if l != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.gathering {
			l.errands = append(l.errands, errand)
			return
		}
	}
	go errand()
}

// Gather keeps errands until Take, which must follow soon. It is for one goroutine at a time.
func (l *List) Gather() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.gathering = true
}

// Take ends the gathering, and appends the errands to a slice. The caller must see that each is run.
func (l *List) Take(errands []func()) []func() {
	l.mu.Lock()
	defer l.mu.Unlock()
	errands = append(errands, l.errands...)
	l.gathering, l.errands = false, l.errands[:0]
	return errands
}
