package readpool

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

const (
	lookupWorkers = 16 // enough to keep a solid-state disk busy
	lookupsPerJob = 4  // waking a goroutine costs about as much as a read from the kernel's cache
)

// lookups is the reads of a few single keys that have missed the store's cache.
type lookups[R comparable] struct {
	running int         // jobs
	waiting []lookup[R] // empty after a Flush, unless every worker is busy
}

type lookup[R comparable] struct {
	Result[R]
	view *mvcc.Lookup
	err  error
}

// addLookup queues an evaluation, and reports false if it is refused.
func (p *Pool[R]) addLookup(replica R, e *serve.Evaluation) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := &p.lookups
	if p.Gate.ColdQueue(len(l.waiting)) == admission.Refuse {
		return false
	}
	result := Result[R]{Replica: replica, Evaluation: *e}
	l.waiting = append(l.waiting, lookup[R]{Result: result, view: p.Store.Lookup(e.Spans)})
	return true
}

func (p *Pool[R]) startLookups() {
	for l := &p.lookups; l.running < lookupWorkers && len(l.waiting) > 0; l.running++ {
		n := min(len(l.waiting), lookupsPerJob)
		batch := slices.Clone(l.waiting[:n])
		clear(l.waiting[:n])
		l.waiting = l.waiting[n:]
		p.start(func() {
			for i := range batch {
				b := &batch[i]
				b.Reply, b.err = b.Evaluation.Work(b.view)
				b.view.Close()
			}
		}, func() { p.finishLookups(batch) })
	}
}

func (p *Pool[R]) finishLookups(batch []lookup[R]) {
	p.lookups.running--
	invariant.Check(p.lookups.running >= 0, "a job is done once")
	for i := range batch {
		b := &batch[i]
		if b.err != nil {
			p.fail(b.err)
			return
		}
		b.view.Finish()
		p.out.Results = append(p.out.Results, b.Result)
	}
}
