package lessor

// A renewal is a few small transactions of one lease. At a reader the commonest, the get of its timer, is answered from the
// cache. The others share transactions with the renewals of other leases, so that each does not cost a round of messages.
// None waits in the node's queues. So few may run alone at once, or a node that is slow would be given more to do.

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
	// A group has maxAlone places for steps that run alone. One that meets a lock leaves its place after keepsPlace.
	maxAlone, keepsPlace = maxBatch, aloneAfter / 2
)

// A route is what the steps of a shared transaction have in common. So it takes no locks, unless its group has just split.
type route struct {
	group  string // its first key
	writes bool
	newest bool // as in kv.Txn
	ended  bool // it reads the headers of leases that have no timers, and which their ends may have locked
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
	if len(used.All) == 0 {
		return s.Store.Do(t)
	}
	row, present := used.All[0].Start, len(t.Historic()) == 0
	way := route{group: s.lessor.groups.of(s.lessor.node, row), writes: len(used.Writes) > 0, newest: t.Newest}
	ofTimers, ofIndex := used.All.OnlyLeaseTimers(), present && ttl.Index.Covers(used.All.Bounds())
	way.ended = present && !ofTimers && !way.writes && keys.Prefix(keys.LeaseTable).Covers(used.All.Bounds())
	mine, alone := step{t, make(chan stepResult, 1)}, s.lessor.placesAlone(way.group)
	var turn chan<- struct{} // alone, once it has reason to run so
	if ofTimers || ofIndex || way.ended {
		s.lessor.steps.Add(way, mine)
	} else {
		turn = alone
	}
	for began := monotonic.Now(); ; {
		select {
		case turn <- struct{}{}:
			leave := sync.OnceFunc(func() { <-alone })
			defer time.AfterFunc(keepsPlace, leave).Stop()
			defer leave()
			return s.Store.Do(t)
		case shared := <-mine.done:
			if !ttl.IsObstacle(shared.err) {
				return shared.result, shared.err
			}
			turn = alone
		case <-s.patience(turn == nil && !way.writes):
			if !s.lessor.keeper.Stalled(row, began) {
				turn = alone
			}
		}
	}
}

func (sharingStore) patience(limited bool) <-chan time.Time {
	if limited {
		return time.After(aloneAfter)
	}
	return nil
}

// placesAlone returns a channel with room for each step of a group that may run alone.
func (l *Lessor) placesAlone(group string) chan struct{} {
	places, found := l.alone.Load(group)
	if !found {
		places, _ = l.alone.LoadOrStore(group, make(chan struct{}, maxAlone))
	}
	return places.(chan struct{})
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
