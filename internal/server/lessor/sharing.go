package lessor

// A renewal is a few small transactions of one lease. At a reader the commonest, the get of its timer, is answered from the
// cache. The others share transactions with the renewals of other leases, so that each does not cost a round of messages.

import (
	"context"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/monotonic"
)

const (
	// shareWithin is the longest that a step waits for others to share a transaction with.
	shareWithin = 20 * time.Millisecond
	// A read that has shared a transaction for aloneAfter is tried alone, since another lease's row may be locked.
	// It waits on while its whole group is slow, which more transactions would not help.
	aloneAfter = 600 * time.Millisecond
)

// A route is what the steps of a shared transaction have in common. So it takes no locks, unless its group has just split.
type route struct {
	group  string // its first key
	writes bool
	newest bool // as in kv.Txn
}

type step struct {
	txn  *kv.Txn
	done chan stepResult // has room for the result
}

type stepResult struct {
	result kv.Result
	err    error
}

// RenewalStore returns the store for the steps of renewals. They wait in no queue, so the caller must bound their number.
func (l *Lessor) RenewalStore() ttl.Store {
	return ttl.Renewing(sharingStore{l.Store(context.Background()), l})
}

type sharingStore struct {
	ttl.Store
	lessor *Lessor
}

func (s sharingStore) Do(t *kv.Txn) (kv.Result, error) {
	if result, answered := s.lessor.getHere(t); answered {
		return result, nil
	}
	used := t.Footprint()
	ofIndex := len(used.All) > 0 && ttl.Index.Covers(used.All.Bounds()) && len(t.Historic()) == 0
	if !ofIndex && !used.All.OnlyLeaseTimers() {
		return s.Store.Do(t)
	}
	row, writes, mine := used.All[0].Start, len(used.Writes) > 0, step{t, make(chan stepResult, 1)}
	s.lessor.steps.Add(route{s.lessor.groups.of(s.lessor.node, row), writes, t.Newest}, mine)
	for began := monotonic.Now(); ; {
		select {
		case shared := <-mine.done:
			if ttl.IsObstacle(shared.err) {
				return s.Store.Do(t)
			}
			return shared.result, shared.err
		case <-time.After(aloneAfter):
			if !writes && !s.lessor.keeper.Stalled(row, began) {
				return s.Store.Do(t)
			}
		}
	}
}

// getHere answers a get of one row without the event loop, if it can.
func (l *Lessor) getHere(t *kv.Txn) (result kv.Result, answered bool) {
	if l.GetHere == nil || len(t.If) > 0 || len(t.Then) != 1 {
		return result, false
	}
	op := &t.Then[0]
	if op.Kind != kv.OpRange || op.Query != nil || !op.Span.IsPoint() {
		return result, false
	}
	a, answered := l.GetHere(op.Span.Start)
	result = kv.Result{Revision: a.Revision, Succeeded: true, Ops: make([]kv.OpResult, 1)}
	if a.Found {
		a.Record.Key = op.Span.Start
		result.Ops[0].Answer = kv.Answer{Records: []kv.Record{a.Record}, Count: 1}
	}
	return result, answered
}

// runSteps runs some steps as one transaction.
func (l *Lessor) runSteps(r route, steps []step) {
	all := &kv.Txn{Then: make([]kv.Op, len(steps)), Newest: r.newest}
	for i, s := range steps {
		all.Then[i] = kv.Op{Kind: kv.OpTxn, Txn: &kv.Txn{If: s.txn.If, Then: s.txn.Then, Else: s.txn.Else}}
	}
	result, err := ttl.Renewing(l.Store(context.Background())).Do(all)
	for i, s := range steps {
		var own kv.Result
		if err == nil {
			own = *result.Ops[i].Txn
			own.Revision = result.Revision
		}
		s.done <- stepResult{own, err}
	}
}

// leaseGroups remembers the groups of leases' rows for a second, since to ask for them takes the event loop.
type leaseGroups struct {
	first sync.Once
	spans atomic.Pointer[[]keys.Span]
	stale atomic.Bool
}

// of returns the first key of the group that lately held a row. Only the first calls wait.
func (g *leaseGroups) of(node Node, row string) string {
	g.first.Do(func() { g.look(node) })
	if g.stale.CompareAndSwap(true, false) {
		go g.look(node)
	}
	spans := *g.spans.Load()
	if i := sort.Search(len(spans), func(i int) bool { return spans[i].Start > row }); i > 0 {
		return spans[i-1].Start
	}
	return ""
}

func (g *leaseGroups) look(node Node) {
	g.spans.Store(new(node.Groups(context.Background(), keys.Leases)))
	time.AfterFunc(time.Second, func() { g.stale.Store(true) })
}
