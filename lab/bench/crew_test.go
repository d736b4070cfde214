package bench

import (
	"sync/atomic"
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/workload"
)

// A heldWorker ends an operation at once, unless it is its first.
type heldWorker struct {
	crew    *crew
	used    bool
	started *atomic.Int64
}

func (w *heldWorker) start(workload.Arrival) {
	w.started.Add(1)
	if !w.used {
		w.used = true
		return
	}
	w.crew.release(w)
}

func TestOperationsBeyondTheWorkersWaitAndAreAllStarted(t *testing.T) {
	const waiting = 1000
	var (
		c       crew
		workers []*heldWorker
		started atomic.Int64
	)
	c.newWorker = func() worker {
		workers = append(workers, &heldWorker{crew: &c, started: &started})
		return workers[len(workers)-1]
	}
	for range maxWorkers + waiting {
		if !c.submit(workload.Arrival{}) {
			t.Fatal("an operation was refused")
		}
	}
	if started.Load() != maxWorkers {
		t.Fatalf("%d operations are in flight", started.Load())
	}
	go func() {
		for _, w := range workers {
			c.release(w)
		}
	}()
	c.finish()
	if started.Load() != maxWorkers+waiting {
		t.Errorf("it finished after %d operations", started.Load())
	}
}
