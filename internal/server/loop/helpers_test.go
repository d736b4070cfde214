package loop

import (
	"math"
	"sync"
	"testing"
	"time"
)

// busyHelpers returns the helpers of a saturated loop. Only so many of them ever run.
func busyHelpers(t *testing.T, cores, running int) *helpers {
	h, stopped := newHelpers(cores), make(chan struct{})
	var all sync.WaitGroup
	for range running {
		all.Go(func() { h.run(stopped) })
	}
	t.Cleanup(func() {
		close(stopped)
		all.Wait()
	})
	for range 10 {
		h.review(time.Second, 0, time.Second)
	}
	return h
}

func TestAForkRunsEachTaskOnceHoweverManyHelpersWake(t *testing.T) {
	for running := range 4 {
		h := busyHelpers(t, 5, running)
		for i := range 2000 {
			runs := make([]int, 4+i%30)
			h.fork(1+i%4, len(runs), func(task int) { runs[task]++ })
			for task, n := range runs {
				if n != 1 {
					t.Fatalf("with %d helpers, task %d of %d ran %d times", running, task, len(runs), n)
				}
			}
		}
	}
}

// The later tasks can end only if they all run at once.
func TestALongStepGetsEveryThread(t *testing.T) {
	h := busyHelpers(t, 5, 3)
	var begun sync.WaitGroup
	begun.Add(4)
	h.fork(1, 5, func(task int) {
		if task == 0 {
			time.Sleep(2 * longStep)
			return
		}
		begun.Done()
		begun.Wait()
	})
	if share := h.review(time.Second, 0, time.Second); share != 1 {
		t.Errorf("a loop that has used every thread reports %v of its capacity", share)
	}
}

// The first task can end only once the fourth has begun, and so only with four threads.
func TestAStepGetsTwiceItsThreadsWhileInputsQueue(t *testing.T) {
	h := busyHelpers(t, 5, 3)
	h.review(time.Second, longQueue, time.Second)
	var begun sync.WaitGroup
	begun.Add(4)
	h.fork(2, 4, func(int) {
		begun.Done()
		begun.Wait()
	})
}

func TestALoopDoesNotExpectMoreThreadsToShortenOneTask(t *testing.T) {
	h := busyHelpers(t, 5, 0)
	began := time.Now()
	var long time.Duration
	h.fork(1, 4, func(task int) {
		if task == 3 {
			start := time.Now()
			for long < longStep/2 { // which is too short to call for more threads
				long = time.Since(start)
			}
		}
	})
	if rest := time.Since(began) - long; h.avoidable > rest {
		t.Errorf("it would save %v, though all but its longest task took %v", h.avoidable, rest)
	}
}

func TestOnlyABusyLoopTakesHelpers(t *testing.T) {
	h := newHelpers(64)
	for _, c := range []struct {
		busy    float64
		threads int
	}{{0.1, 1}, {0.6, 1}, {0.9, maxThreads}, {0.6, maxThreads}, {0.4, 1}} {
		var share float64
		for range 10 {
			share = h.review(time.Duration(c.busy*float64(time.Second)), 0, time.Second)
		}
		if h.threads != c.threads || math.Abs(share-c.busy) > 1e-6 {
			t.Errorf("at %v busy: %d threads and a share of %v, want %d", c.busy, h.threads, share, c.threads)
		}
	}
}
