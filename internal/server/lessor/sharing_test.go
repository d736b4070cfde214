package lessor

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/feed"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
)

// A lockingNode has one group. As in the store, a request waits until a lock is 8 s old, and for 1 s at least.
type lockingNode struct {
	Node
	data     *kvtest.Store
	delay    time.Duration
	locked   keys.Set
	lockedAt time.Time
	calls    atomic.Int64
}

func (n *lockingNode) Membership() *membership.View { return &membership.View{Leases: true} }
func (n *lockingNode) Self() plan.NodeID            { return 1 }
func (n *lockingNode) Serves() bool                 { return true }

func (n *lockingNode) UseFeeds(context.Context, func(*feed.Subscriber)) error {
	return kv.ErrUnavailable
}

func (n *lockingNode) Groups(context.Context, keys.Span) []keys.Span { return []keys.Span{keys.Users} }

func (n *lockingNode) Txn(ctx context.Context, t *kv.Txn) (kv.Result, error) {
	if t.Waives(kv.SkipsQueues) && !t.Waives(kv.PassesLocks) {
		n.calls.Add(1)
	}
	if slices.ContainsFunc(t.Footprint().All, n.locked.Touches) {
		time.Sleep(max(8*time.Second-time.Since(n.lockedAt), time.Second))
		return kv.Result{}, kv.ErrLocked
	}
	time.Sleep(n.delay)
	return n.data.Do(ctx, t)
}

// newLockingNode grants leases of 10 s, whose IDs count from 1.
func newLockingNode(t *testing.T, leases int64) (*lockingNode, *Lessor) {
	node := &lockingNode{data: kvtest.NewStore(1), lockedAt: time.Now()}
	l := New(node)
	for id := range leases {
		if _, _, err := ttl.Grant(l.Store(t.Context()), ttl.Lease{ID: id + 1, TTL: 10}); err != nil {
			t.Fatal(err)
		}
	}
	node.delay = roundTrip
	node.calls.Store(0)
	return node, l
}

// keepRenewing renews every lease twice a second.
func keepRenewing(t *testing.T, l *Lessor, leases int64, rounds int, check func(Renewed, time.Duration)) {
	var answers sync.WaitGroup
	for range rounds {
		began := time.Now()
		for id := range leases {
			answers.Add(1)
			if err := l.Renew(l.Receive(id+1, ttl.Sender{Trusted: true}), func(r Renewed) { check(r, time.Since(began)); answers.Done() }); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(time.Second / 2)
	}
	answers.Wait()
	time.Sleep(time.Minute) // for the attempts that were given up
}

func TestALockedRowHoldsUpNoOtherLeasesRenewal(t *testing.T) {
	const leases = 80
	for name, c := range map[string]struct {
		locked int64 // the leases up to this
		sealed bool
		within time.Duration
	}{
		"headers":            {3, true, 5 * roundTrip},
		"timers":             {3, false, 2 * time.Second},
		"all timers but one": {leases - 1, false, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				node, l := newLockingNode(t, leases)
				var rows []keys.Span
				for id := range c.locked {
					row := ttl.TimerKey(id + 1)
					if stem := row[:len(row)-1]; c.sealed {
						seal := []kv.Op{{Kind: kv.OpDelete, Span: keys.Point(row)}, {Kind: kv.OpDelete, Span: keys.Point(stem + "g")}}
						if _, err := node.data.Do(t.Context(), &kv.Txn{Then: seal}); err != nil {
							t.Fatal(err)
						}
						row = stem + "h"
					}
					rows = append(rows, keys.Point(row))
				}
				node.locked = keys.NewSet(rows...)
				keepRenewing(t, l, leases, 24, func(r Renewed, took time.Duration) {
					if free := r.ID > c.locked; !t.Failed() && (free != (r.Err == nil) || free && (r.TTL != 10 || took > c.within)) {
						t.Errorf("%+v after %v", r, took)
					}
				})
			})
		})
	}
}

func TestRenewalsStillShareTransactionsInASlowGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const leases, rounds = 80, 10
		node, l := newLockingNode(t, leases)
		node.delay = 2 * time.Second
		running, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute)
		defer stop()
		go l.Run(running, slog.New(slog.DiscardHandler))
		keepRenewing(t, l, leases, rounds, func(r Renewed, _ time.Duration) {
			if r.Err != nil || r.TTL != 10 {
				t.Errorf("%+v", r)
			}
		})
		if calls := node.calls.Load(); calls > rounds*leases/4 {
			t.Errorf("%d rounds took %d transactions", rounds, calls)
		}
	})
}

// A crowdedNode knows the most transactions that it has had open at once.
type crowdedNode struct {
	*lockingNode
	mu         sync.Mutex
	open, most int
}

func (n *crowdedNode) Txn(ctx context.Context, t *kv.Txn) (kv.Result, error) {
	count := func(step int) {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.open += step
		n.most = max(n.most, n.open)
	}
	count(1)
	defer count(-1)
	return n.lockingNode.Txn(ctx, t)
}

func TestAFloodOfRenewalsOfEndedLeasesOpensFewTransactions(t *testing.T) {
	const leases = 4000
	for delay, limit := range map[time.Duration]int{roundTrip: 2 * leases / maxBatch, 2 * aloneAfter: 5*maxAlone + 4*leases/maxBatch} {
		synctest.Test(t, func(t *testing.T) {
			node := &crowdedNode{lockingNode: &lockingNode{data: kvtest.NewStore(1), delay: delay}}
			keepRenewing(t, New(node), leases, 1, func(r Renewed, took time.Duration) {
				if r.Err != nil || r.TTL != 0 || took > 4*delay {
					t.Errorf("after %v: %+v", took, r)
				}
			})
			if node.most > limit {
				t.Errorf("if each takes %v, %d transactions are open at once", delay, node.most)
			}
		})
	}
}
