package lessor

import (
	"context"
	"errors"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/monotonic"
)

// A read of the system group goes on in a cut, but whoever waits for one looks every cutOffCheck, and is then refused.
const cutOffCheck = 200 * time.Millisecond

// Screens reports whether a client's transaction needs Screen. That is so only between a recovery and the end of its repair.
// The lessor may be nil.
func (l *Lessor) Screens() bool { return l != nil && !l.screen.Clear(l.node.Membership()) }

// ScreensKey is Screens for a transaction of one client's key.
func (l *Lessor) ScreensKey(key []byte) bool {
	if !l.Screens() {
		return false
	}
	suspects, known := l.screen.Suspects(l.node.Membership(), monotonic.Now())
	return !known || suspects.Contains(keys.User(string(key)))
}

// Screen deletes those of a transaction's keys that have outlived their leases. None of its errors means that the caller's
// own write may have been applied.
func (l *Lessor) Screen(ctx context.Context, t *kv.Txn) error {
	if len(t.If) == 0 && len(t.Then) == 1 && t.Then[0].Query != nil && t.Then[0].Query.Revision > 0 {
		return nil // no deletion changes the past
	}
	suspects, err := l.suspects(ctx)
	used := t.Footprint().All
	if among := used.Without(used.Without(suspects)); len(among) > 0 {
		err = l.screen.DeleteOrphans(l.Store(ctx), among)
	}
	if errors.Is(err, kv.ErrUnknown) {
		return kv.ErrUnavailable
	}
	return err
}

func (l *Lessor) suspects(ctx context.Context) (keys.Set, error) {
	for arrived := monotonic.Now(); ; {
		if suspects, known := l.screen.Suspects(l.node.Membership(), arrived); known {
			return suspects, nil
		}
		if err := l.refreshScreen(ctx); err != nil {
			return nil, err
		}
	}
}

// refreshScreen shares one read among all who ask at once.
func (l *Lessor) refreshScreen(ctx context.Context) error {
	refresh := func() (any, error) { return nil, l.screen.Refresh(l.Store(context.Background()), monotonic.Now()) }
	for done := l.refreshes.DoChan("", refresh); !l.node.CutOff(); {
		select {
		case result := <-done:
			return result.Err
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(cutOffCheck):
		}
	}
	return kv.ErrUnavailable
}

// keepScreenFresh saves requests from waiting for that read, and finds when the repair is complete.
func (l *Lessor) keepScreenFresh(r *runner) {
	for ok := true; ok; ok = r.Sleep(ttl.SuspectsTerm / 4) {
		if l.Screens() {
			_ = l.refreshScreen(r.ctx)
		}
	}
}
