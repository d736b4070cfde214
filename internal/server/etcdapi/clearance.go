package etcdapi

import (
	"context"
	"errors"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
)

const (
	// A write whose leases keep gaining keys that must be checked has mostVettings attempts, besides those that meet another's
	// turn. None but the first begins after clearWithin.
	mostVettings, clearWithin = 8, 6 * time.Second
	// Whoever has waited longestTurn for a turn ends it, since its holder may have died. It first looks after turnPoll.
	longestTurn, turnPoll = 3 * time.Second, 20 * time.Millisecond
)

// writeCleared runs a write that needs a right to every key of some leases, again and again while it returns ttl.ErrUncleared.
// It then takes a turn, so that others' puts cannot starve it.
func (s *service) writeCleared(ctx context.Context, ids []int64, write func(ttl.Clearance, ttl.Turn) error) error {
	var mine ttl.Turn
	defer func() { _ = mine.End(s.leaseStore(context.WithoutCancel(ctx))) }() // or else a waiter does
	store := s.leaseStore(ctx)
	for began, attempts := time.Now(), 0; attempts < mostVettings && time.Since(began) < clearWithin; {
		cleared, err := s.vet(ctx, store, ids...)
		if err != nil {
			return err
		}
		if err := write(cleared, mine); !errors.Is(err, ttl.ErrUncleared) {
			return err
		}
		current, err := ttl.CurrentTurn(store, ids)
		if err == nil && current.Began > mine.Began {
			err = awaitEnd(store, current)
		} else if attempts++; err == nil && current.Began == 0 {
			mine, err = ttl.TakeTurn(store, ids)
		}
		if errors.Is(err, kv.ErrUnknown) {
			return kv.ErrUnavailable // the caller's own write was not applied
		} else if err != nil {
			return err
		}
	}
	return ttl.ErrUncleared
}

func awaitEnd(store ttl.Store, turn ttl.Turn) error {
	for began := time.Now(); time.Since(began) < longestTurn; {
		time.Sleep(turnPoll + time.Since(began)/4)
		if current, err := ttl.CurrentTurn(store, turn.Leases); err != nil || current.Began != turn.Began {
			return err
		}
	}
	return turn.End(store)
}
