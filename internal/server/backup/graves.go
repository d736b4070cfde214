package backup

import (
	"bytes"
	"context"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
)

// This file gives package ttl the history by which it judges graves. If they are not tended in time, a restore that resumes
// leaves their keys out, and fails.

const (
	tendEvery = 5 * time.Second // well within the shortest retention
	// tendWithin is how long a Compact waits for that.
	tendWithin = 3 * time.Second
)

// burials is an inquiry about the graves of some keys, since a revision.
type burials struct {
	First, Last []byte
	After       int64
}

func (n local) graves(ctx context.Context, of burials) (ttl.Graves, error) {
	if bytes.Compare(of.First, of.Last) > 0 {
		return nil, errBadRange
	}
	return ttl.FindGraves(pastStore{n.store, ctx, n.loop}, pointOf(of.First).Start, pointOf(of.Last).Start, kv.Revision(of.After))
}

func (c *cluster) graves(ctx context.Context, of burials) (ttl.Graves, error) {
	var o outcome
	err := c.call(ctx, func(ctx context.Context, n node) (err error) {
		o, err = n.inquire(ctx, task{Burials: &of})
		return err
	})
	return o.Graves, err
}

// BeforeCompact tends the graves, if it can.
func BeforeCompact(ctx context.Context, l *loop.Loop, store func(context.Context) ttl.Store) {
	ctx, cancel := context.WithTimeout(ctx, tendWithin)
	defer cancel()
	if l.Membership().Leases {
		_ = ttl.TendGraves(pastStore{store(ctx), ctx, l})
	}
}

// KeepTending tends the graves whenever no earlier member seems able to, until ctx ends.
func KeepTending(ctx context.Context, l *loop.Loop, store ttl.Store) {
	isFirst := func(h *host.Host) bool {
		for _, m := range l.Membership().Members {
			if m.ID == l.Self() || m.Standing != membership.Removed && !h.Failing(m.ID) {
				return m.ID == l.Self()
			}
		}
		return false
	}
	for {
		select {
		case <-time.After(tendEvery):
		case <-ctx.Done():
			return
		}
		if !l.Membership().Leases {
			continue
		}
		if first, _ := loop.Read(ctx, l, isFirst); first {
			_ = ttl.TendGraves(pastStore{store, ctx, l}) // whatever fails waits for the next time
		}
	}
}

// A pastStore is a ttl.History.
type pastStore struct {
	ttl.Store
	ctx  context.Context
	loop *loop.Loop
}

func (s pastStore) Deletions(span keys.Span, after, until kv.Revision, visit func(string, kv.Revision)) (unseen kv.Revision, err error) {
	return local{s.loop, s.Store}.remainingEvents(s.ctx, span, after, until, func(event *kv.Event) {
		if event.Deleted() {
			visit(event.Key, event.Modified)
		}
	})
}
