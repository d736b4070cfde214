package ttl

// This file shares out the leases that a reaper is to end now.
//
// A lease normally has a worker to itself, so that one whose keys are in a group that is down fails no other. But a crowd,
// which is many leases of one TTL that come due at once, goes in batches, by a few workers of its own. So it costs far less,
// and no other lease waits behind it.

import (
	"container/heap"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

const (
	// pollEvery is how often a reaper looks for leases that are due.
	pollEvery = 100 * time.Millisecond
	// More than fewLeases of one TTL at one look are a crowd.
	fewLeases = 8
	// A queue has at most maxWorkers, of one lease each. That of crowds has crowdWorkers, of up to maxBatch.
	maxWorkers, crowdWorkers, maxBatch = 64, 4, 512
	// Between two attempts at a lease, a reaper pauses for one more headStart each time, up to mostHeadStarts.
	mostHeadStarts = 8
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

// next removes a lease that is due, or returns nil.
func (r *reaper) next(q *queue) *watched {
	if q.Len() == 0 || q.leases[0].due > r.Now() {
		return nil
	}
	return heap.Pop(q).(*watched)
}

// dispatch starts workers for the leases that are due.
func (c *crew) dispatch() {
	for c.Sleep(pollEvery) {
		c.traffic.attempts.review(c)
		for _, r := range c.all() {
			r.sort()
			r.staff(&r.alone)
			r.staff(&r.crowd)
			r.staff(&r.toRetry)
		}
	}
}

// sort passes the leases that this reaper is to end now to the workers' queues.
func (r *reaper) sort() {
	r.mu.Lock()
	defer r.mu.Unlock()
	var due []*watched
	byTTL := make(map[int64]int)
	for w := r.next(&r.waiting); w != nil; w = r.next(&r.waiting) {
		if r.ripe(w) && r.hasTurn(w) {
			due = append(due, w)
			byTTL[w.value.ttl]++
		}
	}
	for _, w := range due {
		if byTTL[w.value.ttl] <= fewLeases && r.alone.Len() < maxWorkers {
			heap.Push(&r.alone, w)
		} else {
			heap.Push(&r.crowd, w)
		}
	}
}

// A job is a lease that a worker has taken.
type job struct {
	lease     *watched
	lapse     *kv.Op // nil if it is sealed
	dismisses bool   // that write seals nothing
}

func (r *reaper) staff(q *queue) {
	for jobs := r.take(q); len(jobs) > 0; jobs = r.take(q) {
		r.Go(func() {
			var once sync.Once
			release := func(large []int64, err error) { once.Do(func() { r.release(q, jobs, large, err) }) }
			s := pacedStore{waryStore{r.Node, &r.traffic.attempts, func() { release(nil, kv.ErrUnavailable) }}, &r.traffic.pacer}
			large, err := work(s, jobs)
			release(large, err)
			if err == nil || errors.Is(err, errPassedOver) {
				r.staff(q)
			}
		})
	}
}

// take returns the jobs for another worker, if there may be one.
func (r *reaper) take(q *queue) (jobs []job) {
	r.mu.Lock()
	defer r.mu.Unlock()
	workers, most := maxWorkers, 1
	if q == &r.crowd {
		workers, most = crowdWorkers, maxBatch
	}
	if r.ended.Load() || q.workers == workers {
		return nil
	}
	for len(jobs) < most {
		w := r.next(q)
		if w == nil {
			break
		}
		if q == &r.toRetry && w.passedOver && !r.traffic.attempts.anyStuck() { // nothing is known against this lease
			heap.Push(&r.crowd, w)
			continue
		}
		if !r.ripe(w) { // there has been an outage since
			continue
		}
		j := job{lease: w, dismisses: w.dismisses}
		if w.timer != 0 {
			j.lapse = new(w.lapse())
		}
		w.working++
		jobs = append(jobs, j)
	}
	if len(jobs) > 0 {
		q.workers++
	}
	return jobs
}

// work seals some leases and finishes them. Of a batch, it returns those that are too large to finish with the others.
func work(s Store, jobs []job) (large []int64, err error) {
	sealed, err := sealAll(s, jobs)
	if err != nil || len(sealed) == 0 {
		return nil, err
	}
	large, err = finishSmall(s, sealed)
	if len(jobs) == 1 && len(large) == 1 {
		return nil, tryFinish(s, large[0])
	}
	return large, err
}

// sealAll returns the leases that were sealed already, and those that it has sealed. Any other is renewed, or somebody else's.
func sealAll(s Store, jobs []job) (sealed []int64, err error) {
	var due []job
	write := new(kv.Txn)
	for _, j := range jobs {
		if j.lapse == nil {
			sealed = append(sealed, j.lease.id)
		} else {
			due, write.Then = append(due, j), append(write.Then, *j.lapse)
		}
	}
	if len(due) == 0 {
		return sealed, nil
	}
	result, err := Ending(s).Do(write)
	if err != nil {
		return nil, err
	}
	for i, j := range due {
		if result.Ops[i].Txn.Succeeded && !j.dismisses {
			sealed = append(sealed, j.lease.id)
		}
	}
	return sealed, nil
}

// release ends a worker's attempt. Whatever came of it, it is repeated until the feed shows that the lease has changed.
func (r *reaper) release(q *queue, jobs []job, large []int64, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	q.workers--
	now := r.Now()
	for _, j := range jobs {
		w := j.lease
		w.working--
		if r.leases[w.id] != w || w.queue != nil {
			continue
		}
		headStarts, sealedSince := 0, j.lapse != nil && w.timer == 0
		switch {
		case slices.Contains(large, w.id): // it is tried alone, at once
		case errors.Is(err, errOvertaken), err == nil && sealedSince:
			r.schedule(w, now) // if it is still there, somebody else is at work on it
			continue
		case err == nil:
			headStarts = mostHeadStarts
		case len(jobs) > 1: // likewise, since the failure may have been another's
		default:
			w.attempts = min(w.attempts+1, mostHeadStarts)
			headStarts = w.attempts
		}
		w.due, w.passedOver = now.Add(time.Duration(headStarts)*headStart), errors.Is(err, errPassedOver)
		heap.Push(&r.toRetry, w)
	}
}
