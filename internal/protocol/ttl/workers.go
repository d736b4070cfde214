package ttl

import (
	"container/heap"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

const (
	// pollEvery is how often a reaper looks for leases that are due.
	pollEvery = 100 * time.Millisecond
	// turn is how long each of a lease's reapers has before the next tries too, and the pause after a failure.
	turn = time.Second
	// A reaper has at most maxWorkers for each of its queues. Each takes one lease, so that one whose keys are in a group that
	// is down fails no other. Only the last, which starts when there is a backlog, takes up to maxBatch.
	maxWorkers, maxBatch = 64, 64
)

// A queue is a heap of leases by when they are due.
type queue struct {
	leases  []*watched
	workers int
}

func (q *queue) Len() int           { return len(q.leases) }
func (q *queue) Less(i, j int) bool { return q.leases[i].due < q.leases[j].due }

func (q *queue) Swap(i, j int) {
	q.leases[i], q.leases[j] = q.leases[j], q.leases[i]
	q.leases[i].place, q.leases[j].place = i, j
}

func (q *queue) Push(lease any) {
	w := lease.(*watched)
	w.queue, w.place, q.leases = q, len(q.leases), append(q.leases, w)
}

func (q *queue) Pop() any {
	last := len(q.leases) - 1
	w := q.leases[last]
	w.queue, q.leases[last], q.leases = nil, nil, q.leases[:last]
	return w
}

// dispatch starts workers for the leases that are due.
func (c *crew) dispatch() {
	for c.Sleep(pollEvery) {
		for _, r := range c.all() {
			r.busy.review(r)
			r.staff(&r.toSeal)
			r.staff(&r.toFinish)
			r.staff(&r.toRetry)
		}
	}
}

// A job is a lease that is due, with the timer that has run out, or none if it is sealed.
type job struct {
	lease *watched
	timer kv.Revision
	lapse kv.Op // if it has one
}

func (r *reaper) staff(q *queue) {
	for {
		jobs := r.take(q)
		if len(jobs) == 0 {
			return
		}
		r.Go(func() {
			release := sync.OnceFunc(func() { r.release(q, jobs) })
			err := work(waryStore{r.Node, &r.busy, release}, jobs, r.pollers.Load() > 0)
			if release(); err == nil || err == errPassedOver {
				r.staff(q)
			}
		})
	}
}

// work takes each of some leases one step towards its end. While polling it takes both steps, since news of a seal would be
// slow to come. Finishing does nothing to a lease that was renewed, and so not sealed.
func work(s Store, jobs []job, polling bool) error {
	var seals []kv.Op
	var sealed []int64
	for _, j := range jobs {
		if j.timer != 0 {
			seals = append(seals, j.lapse)
		}
		if j.timer == 0 || polling {
			sealed = append(sealed, j.lease.id)
		}
	}
	err := doAll(Ending(s), seals)
	if len(sealed) > 1 && err == nil {
		sealed, err = finishSmall(s, sealed)
	}
	for i := 0; i < len(sealed) && err == nil; i++ {
		_, err = Finish(s, sealed[i])
	}
	return err
}

// take returns the jobs for another worker, if there may be one.
func (r *reaper) take(q *queue) (jobs []job) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended.Load() || q.workers == maxWorkers {
		return nil
	}
	most := 1
	if q.workers == maxWorkers-1 && q != &r.toRetry {
		most = maxBatch
	}
	for len(jobs) < most && q.Len() > 0 && q.leases[0].due <= r.Now() {
		w := heap.Pop(q).(*watched)
		if w.timer == 0 || r.ripe(w) {
			jobs = append(jobs, job{w, w.timer, w.lapse()})
		}
	}
	if len(jobs) > 0 {
		q.workers++
	}
	return jobs
}

// release ends a worker's attempt. Whatever came of it, it is repeated until the feed shows that the lease has changed.
func (r *reaper) release(q *queue, jobs []job) {
	r.mu.Lock()
	defer r.mu.Unlock()
	q.workers--
	for _, j := range jobs {
		if w := j.lease; r.leases[w.id] == w && w.queue == nil && w.timer == j.timer {
			w.attempts = min(w.attempts+1, 8)
			w.due = r.Now().Add(time.Duration(w.attempts) * turn)
			heap.Push(&r.toRetry, w)
		}
	}
}
