package readpool

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

const (
	// prefetchTimeout is the longest that an entry waits behind the keys of others, from when it reached the log.
	prefetchTimeout = 250 * time.Millisecond
	// checkWorkers leaves most of the processors to others, however many groups have a costly entry.
	checkWorkers = 4
)

// Ready reports whether a replica's next stable entry can be applied to its state without holding up the loop. If not,
// the replica will be in the output's Resume when it is time to ask again. Only that replica waits meanwhile.
func (p *Pool[R]) Ready(r R, e *replica.Entry, state *group.State) bool {
	return p.hasKeys(r, e, state) && p.hasValues(r, e, state) && p.isChecked(r, e, state) && p.isStored(r, e, state)
}

// prefetches is the replicas whose next entry waits for its keys to be cached.
//
// A node that has fallen behind gets entries that are stable already. If it applied those at once, its loop would look
// up every key itself, just when it had the least time.
type prefetches[R comparable] struct {
	waiting  []R
	listed   map[R]bool
	fetching []R // those whose entry has a job of its own

	began     []clock.Instant // of the prefetches under way, in order
	fetchedTo clock.Instant   // when the last slow one began; older entries have had theirs
}

// Expect has the keys of entries that have just reached the log brought into the store's cache.
func (p *Pool[R]) Expect(entries ...*replica.Entry) {
	eachKey(entries, func(_ *replica.Entry, key string) { p.Store.Approach(key) })
	eachKey(entries, func(e *replica.Entry, key string) { e.Places = p.Store.Expect(key) })
}

// Preload is Expect for the entries that a node finds in its log as it boots. It returns once their keys are cached.
func (p *Pool[R]) Preload(entries []*replica.Entry) error {
	return p.Store.Preload(func(yield func(string) bool) {
		more := true
		eachKey(entries, func(_ *replica.Entry, key string) { more = more && yield(key) })
	})
}

func eachKey(entries []*replica.Entry, visit func(*replica.Entry, string)) {
	for _, e := range entries {
		if _, resolves := e.Command.(*group.Resolve); resolves {
			continue // its keys came with the prepare
		}
		for _, span := range e.Footprint.All {
			if span.IsPoint() {
				visit(e, span.Start)
			}
		}
	}
}

func (p *Pool[R]) startPrefetches() {
	for prefetch := p.Store.Prefetch(); prefetch != nil; prefetch = p.Store.Prefetch() {
		f, began := &p.prefetches, p.Clock.Now()
		f.began = append(f.began, began)
		p.start(prefetch.Run, func() {
			prefetch.Finish()
			// A strained loop makes any prefetch seem slow, and has no time to read keys itself.
			f.finish(began, p.Clock.Since(began) > prefetchTimeout && !p.Gate.Strained())
			p.releaseEntries()
		})
	}
}

func (f *prefetches[R]) finish(began clock.Instant, slow bool) {
	i := slices.Index(f.began, began)
	if f.began = slices.Delete(f.began, i, i+1); slow && (len(f.began) == 0 || f.began[0] > began) {
		f.fetchedTo = began
	}
}

// hasKeys reports whether an entry need not wait for a prefetch. While those are slow, it waits for none that a newer entry
// has asked for. The waits would add up, and the replica would fall ever further behind.
func (p *Pool[R]) hasKeys(r R, e *replica.Entry, state *group.State) bool {
	if !slices.ContainsFunc(e.Footprint.All, func(span keys.Span) bool { return p.Store.Fetching(span.Start) }) {
		return true
	}
	late := p.Clock.Since(e.At) > prefetchTimeout
	if late && (e.Fetched || e.At < p.prefetches.fetchedTo || !p.running) {
		return true
	}
	p.await(r, e, state, late)
	return false
}

func (p *Pool[R]) releaseEntries() {
	f := &p.prefetches
	p.out.Resume, f.waiting = append(p.out.Resume, f.waiting...), nil
	clear(f.listed)
}

// checks is the entries whose comparisons are made on a worker.
//
// kv.CheckEntry bounds the records that an entry may visit, but not the tombstones between them, nor the entries in an
// iteration. So the loop tries each check with a small allowance, and if that runs out, a worker makes it. The
// verdicts are the same either way.
type checks[R comparable] struct {
	running int
	waiting []check[R]
	listed  map[*replica.Entry]bool // waiting or running; at most one for each replica
}

type check[R comparable] struct {
	replica R
	entry   *replica.Entry
	state   *group.State
}

// Cheap implements serve.Costs.
func (p *Pool[R]) Cheap(txn *kv.Txn, at kv.Revision) (cheap, tried bool) {
	tried = p.stepsLeft.Load() >= 0
	verdicts, _ := p.tryCheck(txn, at)
	return verdicts != nil, tried
}

// ValueLength implements serve.Costs.
func (p *Pool[R]) ValueLength(key string, at kv.Revision) int {
	length, err := p.Store.ValueLength(key, at)
	if err != nil {
		p.fail(err)
	}
	return length
}

// tryCheck checks a transaction on the loop. It returns nil if that is not cheap.
func (p *Pool[R]) tryCheck(txn *kv.Txn, at kv.Revision) (_ kv.Verdicts, spent int) {
	if p.stepsLeft.Load() < 0 {
		return nil, 0
	}
	steps, weight := p.Knobs.CheckSteps, txn.KeyWeight()
	brief := p.Store.Brief(steps / weight)
	verdicts, err := kv.CheckEntry(brief, txn, at)
	spent = steps - weight*brief.Left()
	p.spend(spent)
	if err != nil && !errors.Is(err, mvcc.ErrCutShort) {
		p.fail(err)
	}
	return verdicts, spent
}

func (p *Pool[R]) isChecked(r R, e *replica.Entry, state *group.State) bool {
	txn, c := group.ChecksOf(e.Command), &p.checks
	if txn == nil || e.Checked != nil || !p.running || !txn.MayBeCostly() {
		return true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if c.listed[e] {
		return false
	}
	invariant.Check(e.Index == state.Applied.Index+1, "an entry is checked in the state just before it")
	var steps int
	if e.Checked, steps = p.tryCheck(txn, state.Closed); e.Checked != nil {
		p.work.steps.Add(int64(steps))
		return true
	}
	c.listed[e], c.waiting = true, append(c.waiting, check[R]{r, e, state})
	p.startChecks()
	return false
}

func (p *Pool[R]) startChecks() {
	c := &p.checks
	for c.running < checkWorkers && len(c.waiting) > 0 {
		next := c.waiting[0]
		c.waiting = slices.Delete(c.waiting, 0, 1)
		if next.state.Applied.Index < next.entry.Index {
			p.startCheck(next)
		} else {
			delete(c.listed, next.entry) // a merge or a recovery has had it applied
		}
	}
	invariant.Check(len(c.listed) == c.running+len(c.waiting), "each listed entry has one check, waiting or running")
}

// startCheck relies on the entry being stable and next, so that the state cannot change but by applying it.
func (p *Pool[R]) startCheck(c check[R]) {
	view, txn, at := p.Store.View(), group.ChecksOf(c.entry.Command), c.state.Closed
	var verdicts kv.Verdicts
	var err error
	p.checks.running++
	p.start(func() {
		defer view.Close()
		view.Allow(math.MaxInt)
		verdicts, err = kv.CheckEntry(view, txn, at)
		p.work.steps.Add(int64((math.MaxInt - view.Left()) * txn.KeyWeight()))
	}, func() {
		if err != nil {
			p.fail(err) // the entry stays listed, so it is never applied
			return
		}
		p.checks.running--
		c.entry.Checked = verdicts
		delete(p.checks.listed, c.entry)
		p.out.Resume = append(p.out.Resume, c.replica)
		p.startChecks()
	})
}
