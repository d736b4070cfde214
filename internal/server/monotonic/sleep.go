package monotonic

import (
	"context"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
)

// Sleep returns once d has passed by Now, or ctx has ended. It is for outlasting a lease: Go's timers are slewed, and so
// can fire early.
func Sleep(ctx context.Context, d time.Duration) error { return sleep(ctx, d, Now) }

func sleep(ctx context.Context, d time.Duration, now func() clock.Instant) error {
	for end := now().Add(d); d > 0 && ctx.Err() == nil; d = end.Sub(now()) {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
