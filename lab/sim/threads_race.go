//go:build race

package sim

import (
	"runtime"
	"sync"
)

// runUnordered runs the tasks one after another, as without the race detector, but hides that order from it. So it
// reports any memory that two of them share without a lock, and the seed still replays exactly.
func runUnordered(tasks []int, run func(task int)) {
	var all sync.WaitGroup
	t := new(turns)
	for turn, task := range tasks {
		all.Go(func() {
			t.await(turn)
			run(task)
			t.end()
		})
	}
	all.Wait()
}

// turns counts the tasks that have ended. The detector would see an atomic or a channel as synchronization. It does
// not see the scheduler's own lock, which Gosched takes, and which orders the memory on either side of the count.
type turns struct{ ended int }

//go:norace
func (t *turns) await(turn int) {
	for t.ended != turn {
		runtime.Gosched()
	}
	runtime.Gosched()
}

//go:norace
func (t *turns) end() {
	runtime.Gosched()
	t.ended++
}
