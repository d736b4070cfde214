// Package lessor runs package ttl, which implements etcd's leases, on a node's goroutines. Renewals share transactions here.
package lessor

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/feed"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/permit"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/monotonic"
)

// A Node is the running node. Its methods are called concurrently, and return when ctx ends.
type Node interface {
	Self() plan.NodeID
	Membership() *membership.View
	Txn(ctx context.Context, t *kv.Txn) (kv.Result, error)
	// Groups returns, in order, the keys of the groups in a span that the node knows of.
	Groups(ctx context.Context, span keys.Span) []keys.Span
	// Failing is that of ttl.Node.
	Failing(ctx context.Context, id plan.NodeID) bool
	// Serves is that of ttl.Node.
	Serves() bool
	// AskKeeper calls Quiet at another node. It returns nil if that does not answer.
	AskKeeper(ctx context.Context, keeper plan.NodeID, ids []int64) []time.Duration
	// Reprieve calls Heed at another node, and reports whether that has answered.
	Reprieve(ctx context.Context, to plan.NodeID, some []ttl.Reprieve) bool
	// CutOff reports whether the node refuses clients for want of a majority.
	CutOff() bool
	// UseFeeds calls use on the goroutine that owns the feeds.
	UseFeeds(ctx context.Context, use func(*feed.Subscriber)) error
	// UseLeases sets membership.View.Leases.
	UseLeases(ctx context.Context) error
}

// A Lessor serves one node's part in leases. It is safe for concurrent use.
type Lessor struct {
	// GetHere, which may be set before any call, reads a row without the event loop, or reports that it cannot.
	GetHere func(key string) (permit.Answer, bool)

	node     Node
	firstUse singleflight.Group
	ages     atomic.Pointer[ttl.Ages] // once it runs

	keeper  *ttl.Keeper
	waiting atomic.Int64 // the renewals that have had no answer
	steps   Batcher[route, step]
	groups  leaseGroups
	alone   sync.Map // see placesAlone

	questions Batcher[plan.NodeID, question]

	finishes  singleflight.Group // by ID
	finishing atomic.Int64       // the renewals that wait for those

	screen    ttl.Screen
	refreshes singleflight.Group // of that
}

// New returns a lessor. No lease expires by its doing until it is run.
func New(node Node) *Lessor {
	l := &Lessor{node: node, keeper: ttl.NewKeeper(func() plan.NodeID { return node.Self() }, monotonic.Now)}
	l.steps.Patience, l.steps.Run = shareWithin, l.runSteps
	l.questions.Patience, l.questions.Run = askWithin/10, l.askTogether
	return l
}

// Store returns the store, for the functions of package ttl.
func (l *Lessor) Store(ctx context.Context) ttl.Store { return store{l.node, ctx} }

type store struct {
	Node
	ctx context.Context
}

func (s store) Do(t *kv.Txn) (kv.Result, error) { return s.Txn(s.ctx, t) }

func (s store) Group(key string) keys.Span {
	for _, span := range s.Groups(s.ctx, keys.Point(key)) {
		return span
	}
	return keys.Span{}
}

// Grant makes a lease, and chooses its ID if that is zero.
func (l *Lessor) Grant(ctx context.Context, asked ttl.Lease) (ttl.Lease, kv.Revision, error) {
	if err := l.Use(ctx); err != nil {
		return asked, 0, err
	}
	if asked.ID != 0 && l.Screens() {
		return ttl.Grant(ttl.Disowning(l.Store(ctx), asked.ID), asked)
	}
	for lease := asked; ; {
		if asked.ID == 0 {
			lease.ID = ttl.NewID(l.node.Membership(), l.node.Self(), rand.Uint64)
		}
		if granted, rev, err := ttl.Grant(l.Store(ctx), lease); asked.ID != 0 || !errors.Is(err, ttl.ErrExists) {
			return granted, rev, err
		}
	}
}

// Ages returns what ttl.TimeToLive needs.
func (l *Lessor) Ages() *ttl.Ages { return cmp.Or(l.ages.Load(), new(ttl.Ages)) }

// Use has every node start its reaper. It must come before a lease is made.
func (l *Lessor) Use(ctx context.Context) error {
	if l.node.Membership().Leases {
		return nil
	}
	if _, err, _ := l.firstUse.Do("", func() (any, error) { return nil, l.node.UseLeases(context.WithoutCancel(ctx)) }); err != nil {
		return kv.ErrUnavailable
	}
	return nil
}

// Run ends the leases that expire, until ctx ends. It sends nothing in a store that has never had a lease.
func (l *Lessor) Run(ctx context.Context, logger *slog.Logger) {
	r := &runner{store: store{l.node, ctx}}
	for !r.Membership().Leases {
		if !r.Sleep(200 * time.Millisecond) {
			return
		}
	}
	ttl.Settle(r, l.keeper, l.settler(ctx))
	ages := ttl.Reap(r, l.keeper)
	ages.AskKeeper = l.askKeeper
	l.ages.Store(ages)
	r.Go(func() { ttl.StartAbandoned(r) })
	r.Go(func() { l.keepScreenFresh(r) })
	r.Go(func() { r.logRepairs(logger) })
	r.Wait()
}

// logRepairs says when leases begin to wait for the repair after a recovery, and when they stop.
func (r *runner) logRepairs(logger *slog.Logger) {
	for waiting := false; r.Sleep(10 * time.Second); {
		switch err := ttl.CheckRepaired(r); {
		case errors.Is(err, ttl.ErrUnrepaired) && !waiting:
			waiting = true
			logger.Warn("no lease ends until every group has been scanned since the recovery; see `shapeshift groups` if this lasts")
		case err == nil && waiting:
			waiting = false
			logger.Info("the leases have been repaired")
		}
	}
}

// A runner is a ttl.Node.
type runner struct {
	store
	sync.WaitGroup
}

func (r *runner) Now() clock.Instant { return monotonic.Now() }

func (r *runner) Failing(id plan.NodeID) bool { return r.Node.Failing(r.ctx, id) }

// Sleep reports false if the store's caller has given up, or the node is stopping.
func (s store) Sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-s.ctx.Done():
	}
	return s.ctx.Err() == nil
}

func (r *runner) Follow(span keys.Span, after kv.Revision, each func([]kv.Event) bool) {
	batches := make(chan feed.Batch, 3) // one without events, one with, and the end
	deliver := func(b feed.Batch) {
		if len(b.Runs) > 0 || b.Err != nil || len(batches) == 0 {
			batches <- b
		}
	}
	var f *feed.Feed
	ctx := context.WithoutCancel(r.ctx)
	err := r.UseFeeds(ctx, func(s *feed.Subscriber) {
		f = s.Open(feed.Request{Span: span, After: min(after, s.Present())}, deliver)
	})
	if err != nil {
		return
	}
	defer r.UseFeeds(ctx, func(s *feed.Subscriber) { s.Close(f) })
	for err == nil {
		select {
		case b := <-batches:
			if b.Err != nil || !each(b.Events()) {
				return
			}
			if len(b.Runs) > 0 {
				err = r.UseFeeds(ctx, func(s *feed.Subscriber) { s.Ask(f) })
			}
		case <-r.ctx.Done():
			return
		}
	}
}
