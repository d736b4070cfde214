package monotonic

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
)

func TestASleepLastsItsTimeThoughGosClockIsSlewedForward(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		now := func() clock.Instant { return clock.Instant(time.Since(began) * 10 / 11) }
		if err := sleep(t.Context(), 30*time.Second, now); err != nil || now().Sub(0) != 30*time.Second {
			t.Errorf("a sleep of 30 s gave %v after %v", err, now().Sub(0))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := sleep(ctx, time.Hour, now); err == nil || now().Sub(0) > 31*time.Second {
			t.Errorf("one that was cut short gave %v at %v", err, now().Sub(0))
		}
	})
}
