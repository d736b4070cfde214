package watch

import (
	"context"
	"errors"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/feed"
)

// A Screen keeps watches from the stretches of history in which, after a recovery, a key had outlived its lease. Its methods are
// those of lessor.Lessor.
type Screen interface {
	ScreensPast(span keys.Span, from, to kv.Revision) bool
	ScreenBatch(ctx context.Context, span keys.Span, after kv.Revision, follows bool, b feed.Batch) (feed.Batch, error)
}

const (
	// A hub has at most maxScreenings under way, and pauses for screenAgainAfter when one has failed.
	maxScreenings    = 256
	screenAgainAfter = 500 * time.Millisecond
)

// arrive publishes a topic's batches in order, each once the screen has passed it. Only Run calls it.
func (h *Hub) arrive(ctx context.Context, a arrival) {
	t := a.topic
	switch last := len(t.held) - 1; {
	case a.screened:
		h.publish(t, &a.batch)
		t.held = t.held[1:]
	case last < 0 && !h.screens(t, &a.batch):
		h.publish(t, &a.batch)
		return
	case last < 0:
		t.held = append(t.held, a.batch)
	case last > 0 && len(t.held[last].Runs) == 0: // a feed gives any number without events, unasked
		t.held[last] = a.batch
		return
	default:
		t.held = append(t.held, a.batch)
		return
	}
	for ; len(t.held) > 0 && !h.screens(t, &t.held[0]); t.held = t.held[1:] {
		h.publish(t, &t.held[0])
	}
	if len(t.held) > 0 {
		go h.screenBatch(ctx, t, t.resolved, t.answered, t.held[0])
	}
}

// screens reports whether a topic's next batch must be screened. Only Run changes what it reads of the topic.
func (h *Hub) screens(t *topic, b *feed.Batch) bool {
	ends := b.Err != nil || t.err != nil
	return h.Screen != nil && !ends && h.Screen.ScreensPast(t.subject.span, t.resolved, b.Resolved)
}

// screenBatch tries until the screen has a verdict, or nobody wants it. Meanwhile the topic stands still, as in an outage.
func (h *Hub) screenBatch(ctx context.Context, t *topic, after kv.Revision, follows bool, b feed.Batch) {
	for h.watched(t) && h.screenings.Acquire(ctx, 1) == nil {
		passed, err := h.Screen.ScreenBatch(ctx, t.subject.span, after, follows, b)
		h.screenings.Release(1)
		if errors.Is(err, kv.ErrInDoubt) { // as the feed itself would end
			passed, err = feed.Batch{Err: err}, nil
		}
		if err == nil {
			h.deliver(arrival{topic: t, batch: passed, screened: true})
			return
		}
		select {
		case <-ctx.Done():
		case <-time.After(screenAgainAfter):
		}
	}
}

func (h *Hub) watched(t *topic) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(t.watches) > 0
}
