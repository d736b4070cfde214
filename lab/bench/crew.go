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

// A worker starts an operation without blocking. When that has ended, it gives itself to its crew's release.
type worker interface{ start(workload.Arrival) }

// crew runs one site's operations. It keeps its workers for their buffers, and uses the one that worked last, whose
// memory is still in the cache.
type crew struct {
	newWorker func() worker

	mu      sync.Mutex
	busy    int
	idle    []worker
	backlog []workload.Arrival // empty unless all maxWorkers are busy
	rested  chan struct{}      // if set, it is closed once no worker is busy
}

// submit starts an operation without blocking, or reports that there is no room for it.
func (c *crew) submit(a workload.Arrival) bool {
	c.mu.Lock()
	if c.busy == maxWorkers {
		defer c.mu.Unlock()
		fits := len(c.backlog) < maxBacklog
		if fits {
			c.backlog = append(c.backlog, a)
		}
		return fits
	}
	c.busy++
	var w worker
	if last := len(c.idle) - 1; last >= 0 {
		w, c.idle = c.idle[last], c.idle[:last]
	} else {
		w = c.newWorker()
	}
	c.mu.Unlock()
	w.start(a)
	return true
}

// release takes back a worker whose operation has ended.
func (c *crew) release(w worker) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.backlog) > 0 {
		go w.start(c.backlog[0]) // not on this stack, since each of a million may end at once
		c.backlog = c.backlog[1:]
		return
	}
	if len(c.idle) < maxIdle {
		c.idle = append(c.idle, w)
	}
	c.busy--
	if c.busy == 0 && c.rested != nil {
		close(c.rested)
	}
}

// finish returns when every operation has ended. None may be submitted after it is called.
func (c *crew) finish() {
	c.mu.Lock()
	busy := c.busy > 0
	c.rested = make(chan struct{})
	c.mu.Unlock()
	if busy {
		<-c.rested
	}
}
