package loop

import (
	"sync"
	"sync/atomic"
)

// threadsFor returns how many threads may run a node's replicas, given its cores. The other half of those is for
// connections, the log and compactions.
func threadsFor(cores int) int { return max(cores/2, 1) }

// helpers are the goroutines that share the long steps of an iteration with the loop.
//
// The loop starts on a step's tasks at once, and each helper takes from what is left when it wakes. So a helper that
// finds no free core delays nothing.
type helpers struct {
	wake    chan struct{}
	current atomic.Pointer[step]
}

type step struct {
	run        func(task int)
	tasks      int64
	taken      atomic.Int64
	unfinished sync.WaitGroup // counts tasks
}

func newHelpers(count int) *helpers { return &helpers{wake: make(chan struct{}, count)} }

// fork implements host.Env.
func (h *helpers) fork(threads, tasks int, run func(task int)) {
	s := &step{run: run, tasks: int64(tasks)}
	s.unfinished.Add(tasks)
	h.current.Store(s)
	for range min(threads-1, cap(h.wake)) - len(h.wake) {
		h.wake <- struct{}{}
	}
	s.work()
	h.current.Store(nil)
	s.unfinished.Wait()
}

func (s *step) work() {
	done := 0
	for task := s.taken.Add(1) - 1; task < s.tasks; task = s.taken.Add(1) - 1 {
		s.run(int(task))
		done++
	}
	if done > 0 {
		s.unfinished.Add(-done)
	}
}

func (h *helpers) run(stopped <-chan struct{}) {
	for {
		select {
		case <-h.wake:
			if s := h.current.Load(); s != nil {
				s.work()
			}
		case <-stopped:
			return
		}
	}
}
