package envtest

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// GrantLease renews a node's membership lease, in a test that has no system group.
func GrantLease(peers *liveness.Peers, c *clock.Clock) {
	query := wire.MemberQuery{Nonce: peers.Boot().Nonce, Sent: c.Now(), Wall: c.Wall()}
	peers.Lease.Hear(1, &wire.MemberReport{Query: query, System: wire.System{Epoch: 1, Voters: plan.Nodes{1}}, Current: true})
}
