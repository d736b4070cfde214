package etcdapi

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
)

// TimeLeft makes a caller txn.Timed.
func (c caller) TimeLeft() (time.Duration, bool) { return timeLeft(c.Deadline()) }

// TimeLeft makes a direct call txn.Timed.
func (d *directCall) TimeLeft() (time.Duration, bool) { return timeLeft(d.stream.Deadline()) }

func timeLeft(deadline time.Time, ok bool) (time.Duration, bool) { return time.Until(deadline), ok }

// A call's waits, for the rules, its rate, its turn and each of its transactions, have one timeout between them. That is lifted
// once the call turns out to be long by nature: its answer is large, or it goes through the keys of a lease. Each step then has
// only its own. The calls that a session answers by itself are one transaction, and need no timer.

// lastWord is the time that a transaction gets to say why it has failed, if it may have begun as its call arrived.
const lastWord = 250 * time.Millisecond

// timerKey is that of a call's *time.Timer, in its context.
type timerKey struct{}

// inTime runs the rest of a call that began at some time, and ends its context at the timeout.
func (o *Options) inTime(ctx context.Context, began time.Time, rest func(context.Context) (any, error)) (any, error) {
	left := knobs.DefaultTimeout - time.Since(began)
	if o.Auth.Holds(o.Auth.Version()) {
		left += lastWord
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(left, func() { cancel(kv.ErrUnknown) })
	defer timer.Stop()
	response, err := rest(context.WithValue(ctx, timerKey{}, timer))
	if err != nil && context.Cause(ctx) == kv.ErrUnknown { // the step that was cut short may have been a write
		err = rpctypes.ErrGRPCTimeout
	}
	return response, err
}

// liftTimeout lets a call go on for as long as its steps succeed.
func liftTimeout(ctx context.Context) {
	if timer, timed := ctx.Value(timerKey{}).(*time.Timer); timed {
		timer.Stop()
	}
}

// A progressingStore lifts its call's timeout once that has deleted some of a lease, or has more pages of one to read.
type progressingStore struct {
	ttl.Store
	ctx context.Context
}

func (s progressingStore) Do(t *kv.Txn) (kv.Result, error) {
	deletes := t.Has(kv.OpDelete)
	result, err := s.Store.Do(t)
	if err == nil && (deletes && result.Succeeded || hasMore(result)) {
		liftTimeout(s.ctx)
	}
	return result, err
}

// Sleep lets ttl.Finish wait for another that is at work on the lease.
func (s progressingStore) Sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-s.ctx.Done():
	}
	return s.ctx.Err() == nil
}

func hasMore(result kv.Result) bool {
	return slices.ContainsFunc(result.Ops, func(op kv.OpResult) bool { return op.More || op.Txn != nil && hasMore(*op.Txn) })
}
