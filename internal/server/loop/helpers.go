package loop

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxThreads is past the point at which the part of an iteration that is not forked sets the pace.
	maxThreads = 8
	// The loop takes helpers once it works for spreadFrom of the time, until that is below spreadUntil. They cost CPU,
	// in wake-ups and in cache misses, and a loop with time to spare gains nothing by them.
	spreadFrom, spreadUntil = 0.7, 0.55
	// A step that lasts for longStep has more work than the host has guessed, such as large values, and gets every thread.
	longStep = time.Millisecond
)

// helpers are the goroutines that share the long steps of an iteration with the loop.
//
// The loop starts on a step's tasks at once, and each helper takes from what is left when it wakes. So a helper that
// finds no free core delays nothing.
type helpers struct {
	wake    chan struct{}
	current atomic.Pointer[step]

	// Owned by whoever has the turn.
	threads   int           // that a step may have, the loop's own included
	busy      float64       // the share of time for which the loop works, smoothed
	avoidable time.Duration // of its work since the last review, had every step had all the threads
}

type step struct {
	run        func(task int)
	tasks      int64
	taken      atomic.Int64
	unfinished sync.WaitGroup // counts tasks
}

// newHelpers leaves one core to connections, the log and compactions, which have the others too between steps.
func newHelpers(cores int) *helpers {
	return &helpers{threads: 1, wake: make(chan struct{}, max(min(cores-1, maxThreads)-1, 0))}
}

func (h *helpers) count() int { return cap(h.wake) }

// review sets the threads by how long the loop has worked in a period, and returns the share of its capacity that was.
//
// A step gets only as many threads as its length is worth, so a loop that has helpers is nearly always working. It is
// saturated only once its steps have all the threads that they can use.
func (h *helpers) review(worked, period time.Duration) (share float64) {
	h.busy += (min(worked.Seconds()/period.Seconds(), 1) - h.busy) / 2
	switch {
	case h.busy >= spreadFrom:
		h.threads = 1 + h.count()
	case h.busy < spreadUntil:
		h.threads = 1
	}
	share, h.avoidable = (worked-h.avoidable).Seconds()/period.Seconds(), 0
	return min(max(share, 0), 1)
}

// fork implements host.Env.
func (h *helpers) fork(threads, tasks int, run func(task int)) {
	began, possible := time.Now(), min(h.threads, tasks)
	s := &step{run: run, tasks: int64(tasks)}
	s.unfinished.Add(tasks)
	h.current.Store(s)
	h.rouse(threads - 1)
	for s.runNext() {
		if threads < possible && time.Since(began) > longStep {
			h.rouse(possible - threads)
			threads = possible
		}
	}
	h.current.Store(nil)
	s.unfinished.Wait()
	h.avoidable += time.Since(began) * time.Duration(possible-threads) / time.Duration(possible)
}

// rouse wakes some helpers, counting those that are yet to wake for an earlier step.
func (h *helpers) rouse(count int) {
	for range count - len(h.wake) {
		h.wake <- struct{}{}
	}
}

// runNext runs a task, and reports whether there was one left.
func (s *step) runNext() bool {
	task := s.taken.Add(1) - 1
	if task >= s.tasks {
		return false
	}
	s.run(int(task))
	s.unfinished.Done()
	return true
}

func (h *helpers) run(stopped <-chan struct{}) {
	for {
		select {
		case <-h.wake:
			for s := h.current.Load(); s != nil && s.runNext(); {
			}
		case <-stopped:
			return
		}
	}
}
