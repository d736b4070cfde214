package bench

import (
	"sync"

	"github.com/shapeshift-kv/shapeshift/lab/workload"
)

// A site has at most maxWorkers operations in flight, which bounds the generator's memory. More wait
// in the backlog with their clocks running, and past maxBacklog they fail unsent.
const (
	maxWorkers = 1 << 15
	maxBacklog = 1 << 21

	// More idle workers than this are left over from a stall, and only slow the garbage collector.
	maxIdle = 1 << 11
)

// crew runs one site's operations. It keeps its goroutines, because growing a new stack to the depth
// of a call is costly, and wakes the one that worked last, whose stack is still in the cache.
type crew struct {
	newWorker func() func(workload.Arrival)
	running   sync.WaitGroup

	mu      sync.Mutex
	workers int
	idle    []chan workload.Arrival
	backlog []workload.Arrival // empty unless all maxWorkers are busy
	closed  bool
}

// submit starts an operation without blocking, or reports that there is no room for it.
func (c *crew) submit(a workload.Arrival) bool {
	c.mu.Lock()
	if last := len(c.idle) - 1; last >= 0 {
		inbox := c.idle[last]
		c.idle = c.idle[:last]
		c.mu.Unlock()
		inbox <- a
		return true
	}
	defer c.mu.Unlock()
	switch {
	case c.workers < maxWorkers:
		c.workers++
		c.running.Go(func() { c.work(a) })
	case len(c.backlog) < maxBacklog:
		c.backlog = append(c.backlog, a)
	default:
		return false
	}
	return true
}

func (c *crew) work(a workload.Arrival) {
	perform, inbox := c.newWorker(), make(chan workload.Arrival, 1)
	for ok := true; ok; a, ok = c.next(inbox) {
		perform(a)
	}
}

func (c *crew) next(inbox chan workload.Arrival) (a workload.Arrival, ok bool) {
	c.mu.Lock()
	switch {
	case len(c.backlog) > 0:
		a, c.backlog = c.backlog[0], c.backlog[1:]
		inbox <- a
	case c.closed || len(c.idle) >= maxIdle:
		c.workers--
		close(inbox)
	default:
		c.idle = append(c.idle, inbox)
	}
	c.mu.Unlock()
	a, ok = <-inbox
	return a, ok
}

// finish returns when every operation has ended. None may be submitted after it is called.
func (c *crew) finish() {
	c.mu.Lock()
	c.closed = true
	for _, inbox := range c.idle {
		close(inbox)
	}
	c.idle = nil
	c.mu.Unlock()
	c.running.Wait()
}
