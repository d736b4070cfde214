package lessor

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
)

// maxFinishing bounds the renewals that wait for their leases' keys to be deleted.
const maxFinishing = 4096

// AwaitRepair is ttl.CheckRepaired, but gives a repair as long as a request would wait for a leader.
func (l *Lessor) AwaitRepair(ctx context.Context, id int64) error {
	const patience, pollEvery = 7 * time.Second, 200 * time.Millisecond
	for began := time.Now(); ; time.Sleep(pollEvery) {
		if err := ttl.CheckRepaired(l.Store(ctx), id); !errors.Is(err, ttl.ErrUnrepaired) || time.Since(began) > patience {
			return err
		}
	}
}

// Ended reports whether any of some leases has ended. It returns only once the keys of those are gone, and their IDs free.
// None of its errors means that the caller's own write may have been applied.
func (l *Lessor) Ended(ctx context.Context, ids []int64) (bool, error) {
	mayBeLost := l.Screens()
	closed, err := ttl.Closed(l.Store(ctx), ids)
	for i := 0; i < len(closed) && err == nil; i++ {
		_, err = l.confirmEnd(ctx, closed[i], mayBeLost)
	}
	if errors.Is(err, kv.ErrUnknown) {
		err = kv.ErrUnavailable
	}
	return len(closed) > 0, err
}

// confirmEnd must come before a client is told that a lease has ended. mayBeLost is what Screens gave before that was found.
func (l *Lessor) confirmEnd(ctx context.Context, id int64, mayBeLost bool) (kv.Revision, error) {
	rev, err := l.finish(ctx, id)
	if err == nil && mayBeLost {
		err = ttl.ConfirmGone(l.Store(ctx), id)
	}
	return rev, err
}

// finish is ttl.Finish, whose work is shared by all who ask at once.
func (l *Lessor) finish(ctx context.Context, id int64) (kv.Revision, error) {
	mine := false
	rev, err, _ := l.finishes.Do(strconv.FormatInt(id, 16), func() (any, error) {
		mine = true
		return ttl.Finish(l.Store(ctx), id)
	})
	if mine || err != nil && !errors.Is(err, context.Canceled) && !errors.Is(err, context.DeadlineExceeded) {
		return rev.(kv.Revision), err
	}
	return ttl.Finish(l.Store(ctx), id) // the other's may have been of an earlier lease with this ID
}
