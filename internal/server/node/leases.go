package node

import (
	"context"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/feed"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/server/lessor"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
)

func (p *process) lessor(running *loop.Loop) *lessor.Lessor {
	return lessor.New(leasing{clientLoop{running, p.incarnation.Load()}})
}

// leasing is the node as package lessor sees it.
type leasing struct{ clientLoop }

func (n leasing) Groups(ctx context.Context, span keys.Span) []keys.Span {
	spans, _ := loop.Read(ctx, n.Loop, func(h *host.Host) (spans []keys.Span) {
		for _, group := range h.Directory(span) {
			spans = append(spans, group.Span)
		}
		return spans
	})
	return spans
}

func (n leasing) Failing(ctx context.Context, id plan.NodeID) bool {
	failing, _ := loop.Read(ctx, n.Loop, func(h *host.Host) bool { return h.Failing(id) })
	return failing
}

func (n leasing) Lead() time.Duration { return n.Status().Time.Lead }

func (n leasing) UseFeeds(ctx context.Context, use func(*feed.Subscriber)) error {
	return n.Do(ctx, func(h *host.Host, done func(error)) {
		use(h.Feeds())
		done(nil)
	})
}

func (n leasing) UseLeases(ctx context.Context) error {
	return registry.Registry{Node: n.clientLoop}.UseLeases(ctx)
}
