package readpool

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

const (
	lookupWorkers = 16 // enough to keep a solid-state disk busy
	lookupsPerJob = 4  // waking a goroutine costs about as much as a read from the kernel's cache
)

// lookups is the reads of a few single keys that have missed the store's cache. Admission cannot know how large their
// values are, so clients take turns here again.
type lookups[R comparable] struct {
	running int                    // jobs
	waiting int                    // zero after a Flush, unless every worker is busy
	lines   map[client][]lookup[R] // none is empty
	turns   []client               // those that have lines, from the next to be served
}

// next removes the lookup whose turn it is.
func (l *lookups[R]) next() lookup[R] {
	c := l.turns[0]
	line := l.lines[c]
	first := line[0]
	line[0], l.turns, l.waiting = lookup[R]{}, l.turns[1:], l.waiting-1
	if len(line) == 1 {
		delete(l.lines, c)
	} else {
		l.lines[c], l.turns = line[1:], append(l.turns, c)
	}
	return first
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
	l, c := &p.lookups, clientOf(e.Request)
	line := l.lines[c]
	if p.Gate.ColdQueue(l.waiting, len(line)) == admission.Refuse {
		return false
	}
	if l.waiting++; len(line) == 0 {
		l.turns = append(l.turns, c)
	}
	result := Result[R]{Replica: replica, Evaluation: *e}
	l.lines[c] = append(line, lookup[R]{Result: result, view: p.Store.Lookup(e.Spans)})
	return true
}

func (p *Pool[R]) startLookups() {
	for l := &p.lookups; l.running < lookupWorkers && l.waiting > 0; l.running++ {
		batch := make([]lookup[R], min(l.waiting, lookupsPerJob))
		for i := range batch {
			batch[i] = l.next()
		}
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
