package etcdapi

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
)

const (
	// mostVettings bounds the attempts at a write whose leases keep gaining keys that must be checked.
	mostVettings = 8
	// Whoever has waited longestTurn for a turn ends it, since its holder may have died. It first looks after turnPoll.
	longestTurn, turnPoll = 3 * time.Second, 20 * time.Millisecond
)

// revoke ends a lease, if the caller may write all its keys. Once a put has overtaken that check, it takes a turn.
func (s *service) revoke(ctx context.Context, id int64) (kv.Revision, error) {
	var turn ttl.Turn
	defer func() { _ = turn.End(s.leaseStore(context.WithoutCancel(ctx))) }() // or else a put does
	store := s.leaseStore(ctx)
	for range mostVettings {
		cleared, err := s.vet(ctx, store, id)
		if err != nil {
			return 0, err
		}
		if rev, err := cleared.Revoke(store, id); !errors.Is(err, ttl.ErrUncleared) {
			return rev, err
		}
		if turn, err = ttl.TakeTurn(store, id); err != nil {
			return 0, unapplied(err)
		}
	}
	return 0, ttl.ErrUncleared
}

// unapplied returns the error of a step that comes before the caller's own write.
func unapplied(err error) error {
	if errors.Is(err, kv.ErrUnknown) {
		return kv.ErrUnavailable
	}
	return err
}

// writeAttaching is write for a transaction whose puts may name leases.
func (s *service) writeAttaching(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
	ids := ttl.Named(txn)
	if len(ids) == 0 {
		return s.write(ctx, txn)
	}
	for attempt := range mostVettings {
		switch result, err := s.attach(ctx, txn, ids, attempt > 0); {
		case errors.Is(err, kv.ErrUnrehearsed):
			if err := outwaitTurn(s.leaseStore(ctx), ids); err != nil {
				return result, unapplied(err)
			}
		case errors.Is(err, kv.ErrNoSuchLease):
			if ended, err := s.opts.Leases.Ended(named(ctx), ids); ended || err != nil {
				return result, cmp.Or(err, kv.ErrNoSuchLease)
			}
		default:
			return result, err
		}
	}
	return kv.Result{}, ttl.ErrUncleared
}

// attach fails with kv.ErrUnrehearsed during a turn, or if a lease has gained a key that must be checked.
func (s *service) attach(ctx context.Context, txn *kv.Txn, ids []int64, loosely bool) (result kv.Result, err error) {
	cleared, err := s.vet(ctx, s.leaseStore(ctx), ids...)
	if err != nil {
		return result, err
	}
	attaching, err := ttl.Attaching(s.leaseStore(ctx), txn)
	if err != nil {
		return result, err
	}
	if loosely {
		cleared = cleared.Loosened()
	}
	if !s.opts.Auth.Open() { // or else nobody takes turns
		cleared = cleared.OutsideTurns(ids)
	}
	cleared.Guard(attaching)
	if result, err = s.write(ctx, attaching); err == nil {
		ttl.Unwrap(txn, &result)
	}
	return result, err
}

func outwaitTurn(store ttl.Store, ids []int64) error {
	turn, err := ttl.CurrentTurn(store, ids...)
	if turn.Began == 0 {
		return err
	}
	for began := time.Now(); time.Since(began) < longestTurn; {
		time.Sleep(turnPoll + time.Since(began)/4)
		if current, err := ttl.CurrentTurn(store, turn.Lease); err != nil || current.Began != turn.Began {
			return err
		}
	}
	return turn.End(store)
}
