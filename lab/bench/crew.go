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

	// When CPU is short, operations wait in the backlog, not as runnable goroutines. Thousands of those
	// pile up behind any lock whose holder is preempted, and the generator never catches up.
	maxWaking = 32
)

// crew runs one site's operations. It keeps its goroutines, because growing a new stack to the depth
// of a call is costly, and wakes the one that worked last, whose stack is still in the cache.
type crew struct {
	newWorker func() func(workload.Arrival)
	running   sync.WaitGroup

	mu      sync.Mutex
	workers int
	waking  int // workers that have been given an operation, and have not run since
	idle    []chan workload.Arrival
	backlog []workload.Arrival // empty unless maxWorkers or maxWaking is reached
	closed  bool
}

// submit queues an operation without blocking, or reports that there is no room for it.
func (c *crew) submit(a workload.Arrival) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.backlog) == 0 && c.start(a) {
		return true
	}
	if len(c.backlog) >= maxBacklog {
		return false
	}
	c.backlog = append(c.backlog, a)
	return true
}

// start gives an operation to a worker, if the limits allow. It needs c.mu.
func (c *crew) start(a workload.Arrival) bool {
	switch last := len(c.idle) - 1; {
	case c.waking >= maxWaking:
		return false
	case last >= 0:
		c.idle[last] <- a
		c.idle = c.idle[:last]
	case c.workers < maxWorkers:
		c.workers++
		c.running.Go(func() { c.work(a) })
	default:
		return false
	}
	c.waking++
	return true
}

// startBacklog needs c.mu.
func (c *crew) startBacklog() {
	for len(c.backlog) > 0 && c.start(c.backlog[0]) {
		c.backlog = c.backlog[1:]
	}
}

func (c *crew) work(a workload.Arrival) {
	perform, inbox := c.newWorker(), make(chan workload.Arrival, 1)
	for ok := true; ok; a, ok = <-inbox {
		c.awake()
		perform(a)
		c.rest(inbox)
	}
}

func (c *crew) awake() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waking--
	c.startBacklog()
}

func (c *crew) rest(inbox chan workload.Arrival) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed || len(c.idle) >= maxIdle {
		c.workers--
		close(inbox)
	} else {
		c.idle = append(c.idle, inbox)
	}
	c.startBacklog()
}

// finish returns when every operation has ended. None may be submitted after it is called.
func (c *crew) finish() {
	c.mu.Lock()
	c.closed = true
	for _, inbox := range c.idle {
		close(inbox)
	}
	c.workers -= len(c.idle)
	c.idle = nil
	c.mu.Unlock()
	c.running.Wait()
}
