package node

import (
	"context"
	"errors"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
)

// aboutAuth is the topic of a confirmCall.
const aboutAuth byte = 100

// guarded is the node as package auth sees it.
type guarded struct{ clientLoop }

// Txn goes round the queue of clients' requests, which sheds what finds it full. The host exempts the cluster's own
// records from its other limits, so an overload does not end the node's lease on the rules.
func (g guarded) Txn(ctx context.Context, t *kv.Txn) (kv.Result, error) {
	return askAsClient(ctx, g.clientLoop, func(h *host.Host, done func(kv.Result, error)) { h.Submit(ctx, t, done) })
}

func (g guarded) CutOff() bool { return g.Status().CutOff }

func (g guarded) MemberKey() string { return registry.MemberKey(g.Self()) }

func (g guarded) CurrentMembership(ctx context.Context) (*membership.View, error) {
	return registry.Registry{Node: g.Loop}.Refresh(ctx)
}

func (g guarded) Save(data []byte) error { return g.incarnation.dir.SaveAuth(data) }

func (g guarded) Confirm(ctx context.Context, m membership.Member) error {
	_, err := g.incarnation.caller(aboutAuth)(ctx, m.Peer, codec.Marshal(&confirmCall{g.incarnation.clusterID(), m.ID}))
	return err
}

// A confirmCall has a node read the users and roles. It names the node, since another may have its address by now.
type confirmCall struct {
	Cluster uint64
	To      plan.NodeID
}

// Code implements codec.Value.
func (r *confirmCall) Code(c *codec.Coder) {
	codec.Uint(c, 1, &r.Cluster)
	codec.Uint(c, 2, &r.To)
}

func (l *incarnation) answerAuth(ctx context.Context, data []byte) ([]byte, error) {
	var call confirmCall
	if err := codec.Unmarshal(data, &call); err != nil {
		return nil, err
	}
	running, err := l.running()
	if err != nil {
		return nil, err
	}
	if call != (confirmCall{l.clusterID(), running.Self()}) {
		return nil, errors.New("another node has that address")
	}
	return nil, l.guard.Confirm(ctx)
}

func (l *incarnation) runGuard(running *loop.Loop) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		<-running.Stopped()
		cancel()
	}()
	l.guard.Run(ctx)
}

// loadRules has the admin port go by the rules on the disk, until the node has a loop.
func (p *process) loadRules() { p.adminGuard.Store(auth.NewIdleGuard(p.dir.Auth(), p.Logger)) }
