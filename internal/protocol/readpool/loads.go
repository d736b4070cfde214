package readpool

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// loadWorkers leaves most of the processors, and of the disk's queue, to others.
const loadWorkers = 4

// loads is the entries of a restore whose records a worker puts in the store, just before they are applied. Nobody reads
// cordoned keys, so nobody can tell that it was early.
type loads[R comparable] struct {
	running int
	waiting []*load[R]
	listed  map[*replica.Entry]*load[R] // waiting or running; at most one for each replica
}

type load[R comparable] struct {
	replica R
	entry   *replica.Entry
	*mvcc.Load
}

// isStored reports whether an entry has no records that are worth a worker's time. The entry is stable and next, so
// whether its state takes them cannot change.
func (p *Pool[R]) isStored(r R, e *replica.Entry, state *group.State) bool {
	command, ok := e.Command.(*group.Load)
	if !ok || e.Stored || !p.running {
		return true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.loads.listed[e] != nil {
		return false
	}
	if e.Size < p.Knobs.IngestBytes || len(command.Records) == 0 || !state.Takes(command) {
		return true
	}
	l := &load[R]{r, e, p.Store.Load(command.Records)}
	p.loads.listed[e], p.loads.waiting = l, append(p.loads.waiting, l)
	p.startLoads()
	return false
}

func (p *Pool[R]) startLoads() {
	for ls := &p.loads; ls.running < loadWorkers && len(ls.waiting) > 0; ls.running++ {
		l := ls.waiting[0]
		ls.waiting = slices.Delete(ls.waiting, 0, 1)
		var stored bool
		var err error
		p.start(func() { stored, err = l.Run() }, func() {
			if err != nil {
				p.fail(err) // the entry stays listed, so it is never applied
				return
			}
			ls.running--
			l.entry.Stored = stored
			delete(ls.listed, l.entry)
			p.out.Resume = append(p.out.Resume, l.replica)
			p.startLoads()
		})
	}
}

// Overtake must come before an entry is applied that may not have been Ready, as in a merge or a recovery. A worker could
// otherwise put its records after later entries had deleted them.
func (p *Pool[R]) Overtake(e *replica.Entry) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l := p.loads.listed[e]; l != nil {
		l.Cancel()
	}
}
