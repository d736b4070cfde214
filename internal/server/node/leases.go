package node

import (
	"context"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/feed"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
	"github.com/shapeshift-kv/shapeshift/internal/server/lessor"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
)

func (p *process) lessor(running *loop.Loop) *lessor.Lessor {
	l := p.incarnation.Load()
	if l == nil { // the loop has stopped since the caller got it
		l = newIncarnation(p)
	}
	return lessor.New(leasing{l.clientLoop(running), l.services})
}

// leasing is the node as package lessor sees it.
type leasing struct {
	clientLoop
	services *services
}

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

// Serves is false while the node has no lease on the rules of Auth, without which it permits nobody anything.
func (n leasing) Serves() bool {
	return n.services.guard.Allows(auth.Caller{Operator: true}, auth.AsNamed)
}

// aboutLease is the topic of a keeperCall.
const aboutLease byte = 120

// A keeperCall is a call of lessor.Lessor.Quiet at another node, or its answer.
type keeperCall struct {
	cluster uint64
	leases  []int64
	quiet   []time.Duration
}

// Code implements codec.Value.
func (k *keeperCall) Code(c *codec.Coder) {
	codec.Uint(c, 1, &k.cluster)
	codec.Slice(c, 2, &k.leases, func(c *codec.Coder, id *int64) { codec.Int(c, 1, id) })
	codec.Slice(c, 3, &k.quiet, func(c *codec.Coder, d *time.Duration) { codec.Int(c, 1, d) })
}

func (n leasing) AskKeeper(ctx context.Context, keeper plan.NodeID, ids []int64) []time.Duration {
	members, s := n.Membership().Members, n.services
	i := slices.IndexFunc(members, func(m membership.Member) bool { return m.ID == keeper })
	if i < 0 {
		return nil
	}
	data, err := s.caller(aboutLease)(ctx, s.peers.Follow(members[i].Peer), codec.Marshal(&keeperCall{cluster: s.clusterID(), leases: ids}))
	var answer keeperCall
	if err != nil || codec.Unmarshal(data, &answer) != nil {
		return nil
	}
	return answer.quiet
}

func (s *services) answerAsKeeper(data []byte) ([]byte, error) {
	var call keeperCall
	if err := codec.Unmarshal(data, &call); err != nil {
		return nil, err
	}
	if s.loop.Load() == nil || call.cluster != s.clusterID() {
		return nil, errStarting
	}
	return codec.Marshal(&keeperCall{quiet: s.leases.Quiet(call.leases)}), nil
}

func (n leasing) UseFeeds(ctx context.Context, use func(*feed.Subscriber)) error {
	return n.Do(ctx, func(h *host.Host, done func(error)) {
		use(h.Feeds())
		done(nil)
	})
}

func (n leasing) UseLeases(ctx context.Context) error {
	return registry.Registry{Node: n.clientLoop}.UseLeases(ctx)
}
