package loop

import (
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
)

// A sentinel sleeps again and again, to see how late the process's threads wake. The loop cannot tell that from its own work.
type sentinel struct {
	mu    sync.Mutex
	late  time.Duration // in all, since the last take
	wakes int

	// Used only by the host's owner.
	last liveness.Run
	used time.Duration // by the process until the last take
}

func (s *sentinel) run(stopped <-chan struct{}) {
	const shortest, spread = 10 * time.Millisecond, 20 * time.Millisecond // a fixed time could keep step with a quota's
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		nap := shortest + rand.N(spread)
		due := time.Now().Add(nap)
		timer.Reset(nap)
		select {
		case <-timer.C:
			s.woke(time.Since(due))
		case <-stopped:
			return
		}
	}
}

func (s *sentinel) woke(late time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.late, s.wakes = s.late+late, s.wakes+1
}

// take returns how the process has been run in the time since the last call, given all the CPU that it has used. If the
// sentinel has not woken in that time, its last figure stands.
func (s *sentinel) take(lasted, used time.Duration) liveness.Run {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.wakes > 0 {
		s.last.Late = s.late / time.Duration(s.wakes)
	}
	s.last.Lasted, s.last.Used = lasted, used-s.used
	s.late, s.wakes, s.used = 0, 0, used
	return s.last
}

// usedCPU returns the processor time that the process has used.
func usedCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
