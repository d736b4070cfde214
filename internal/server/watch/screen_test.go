package watch

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/feed"
)

// A slowScreen takes a second over each batch, and refuses one revision.
type slowScreen struct {
	t       *testing.T
	down    atomic.Bool
	refused kv.Revision
	passed  atomic.Int64
}

func (*slowScreen) ScreensPast(keys.Span, kv.Revision, kv.Revision) bool { return true }

func (s *slowScreen) ScreenBatch(_ context.Context, _ keys.Span, after kv.Revision, follows bool, b feed.Batch) (feed.Batch, error) {
	time.Sleep(time.Second)
	switch {
	case follows && after != kv.Revision(s.passed.Load()):
		s.t.Errorf("a batch after %d follows one up to %d", after, s.passed.Load())
	case s.down.Load():
		return b, kv.ErrUnavailable
	case after < s.refused && s.refused <= b.Resolved:
		return feed.Batch{Err: kv.ErrCompacted, Compacted: b.Resolved + 1}, nil
	}
	s.passed.Store(int64(b.Resolved))
	return b, nil
}

func TestAWatchGetsOnlyWhatTheScreenHasPassed(t *testing.T) {
	test(t, 1<<30, func(s *store, h *Hub, connect func() *client) {
		screen := &slowScreen{t: t, refused: 125}
		h.Screen = screen
		c := connect()
		if err := c.watch(Request{ID: 1, Span: keys.Point("a"), Start: 101}); err != nil {
			t.Fatal(err)
		}
		wait := func() (last Response) {
			for range 10 {
				time.Sleep(time.Second)
				if c.read(); len(c.responses) > 0 {
					last = c.responses[len(c.responses)-1]
				}
			}
			return last
		}
		screen.down.Store(true)
		for range 20 {
			s.put("other", nil)
		}
		s.put("a", nil)
		s.put("a", nil)
		if wait(); c.events[1] != 0 {
			t.Errorf("%d events have passed a screen that is down", c.events[1])
		}
		screen.down.Store(false)
		if wait(); c.events[1] != 2 {
			t.Errorf("%d events have passed, want 2", c.events[1])
		}
		for range 5 {
			s.put("other", nil)
		}
		s.put("a", nil)
		if last := wait(); c.events[1] != 2 || !errors.Is(last.Err, kv.ErrCompacted) {
			t.Errorf("beyond the refused revision, it has had %d events, and last %+v", c.events[1], last)
		}
	})
}
