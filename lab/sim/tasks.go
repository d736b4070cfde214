package sim

import (
	"iter"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/feed"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
)

// tasks runs code that blocks, as coroutines on virtual time.
type tasks struct {
	current *task
	all     map[*task]bool
}

type task struct {
	next  func() (struct{}, bool)
	stop  func()
	yield func(struct{}) bool
}

func (ts *tasks) start(run func()) {
	t := new(task)
	t.next, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		t.yield = yield
		run()
		delete(ts.all, t)
	})
	ts.all[t] = true
	ts.resume(t)
}

func (ts *tasks) resume(t *task) {
	outer := ts.current
	ts.current = t
	t.next()
	ts.current = outer
}

// wait suspends the current task until wake is first called, which begin must not do itself. It reports false if the run is over.
func (ts *tasks) wait(begin func(wake func())) bool {
	t, woken := ts.current, false
	begin(func() {
		if !woken {
			woken = true
			ts.resume(t)
		}
	})
	return t.yield(struct{}{})
}

func (ts *tasks) stop() {
	for t := range ts.all {
		ts.current = t
		t.stop()
	}
}

// A taskNode is a process as its tasks see it: a ttl.Node. They run only in its iterations, so they pause with it.
type taskNode struct {
	*tasks
	p       *process
	stopped *bool
}

// onLoop waits for something that the host does, or for the process to die.
func (n taskNode) onLoop(begin func(done func())) bool {
	return !n.p.dead && n.wait(func(wake func()) {
		n.p.onDeath = append(n.p.onDeath, func() { n.p.after(0, wake) })
		n.p.input(func() { begin(func() { n.p.input(wake) }) })
	}) && !n.p.dead && !*n.stopped
}

func (n taskNode) Do(t *kv.Txn) (result kv.Result, err error) {
	err = kv.ErrUnknown
	n.onLoop(func(done func()) {
		n.p.host.Submit(nil, t, func(r kv.Result, e error) {
			result, err = r, e
			done()
		})
	})
	return result, err
}

func (n taskNode) Self() plan.NodeID            { return n.p.id }
func (n taskNode) Membership() *membership.View { return n.p.host.Membership() }
func (n taskNode) Go(run func())                { n.p.input(func() { n.start(run) }) }

func (n taskNode) Failing(id plan.NodeID) (failing bool) {
	n.onLoop(func(done func()) {
		failing = n.p.host.Failing(id)
		done()
	})
	return failing
}

func (n taskNode) Sleep(d time.Duration) bool {
	return n.onLoop(func(done func()) { n.p.after(d, done) })
}

func (n taskNode) Now() clock.Instant {
	now, _ := n.p.clocks()
	return now
}

func (n taskNode) Group(key string) (span keys.Span) {
	for _, group := range n.p.host.Directory(keys.Point(key)) {
		span = group.Span
	}
	return span
}

func (n taskNode) Follow(span keys.Span, after kv.Revision, each func([]kv.Event) bool) {
	n.onLoop(func(done func()) {
		feeds := n.p.host.Feeds()
		var f *feed.Feed
		f = feeds.Open(feed.Request{Span: span, After: min(after, feeds.Present())}, func(b feed.Batch) {
			if b.Err != nil || *n.stopped || !each(b.Events()) {
				feeds.Close(f)
				done()
			} else if len(b.Runs) > 0 {
				n.p.input(func() { feeds.Ask(f) })
			}
		})
	})
}

func (n taskNode) Serves() bool { return true }

func (n taskNode) keeper() *ttl.Keeper {
	if n.p.keeper == nil {
		n.p.keeper = ttl.NewKeeper(n.Self, n.Now)
	}
	return n.p.keeper
}

func (n taskNode) reap() { ttl.Reap(n, n.keeper()) }

func (n taskNode) renew(id int64) (ttl.Renewal, error) { return n.keeper().Renew(n, id) }
