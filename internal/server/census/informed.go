package census

import (
	"context"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

const membershipPoll = 10 * time.Millisecond

// Uninformed gives the members a moment to hear of this node's membership, and so of its policies. It returns those that
// may still be acting on an earlier one.
func (n Node) Uninformed(ctx context.Context) plan.Nodes {
	own, uninformed := n.Loop.Membership(), n.downPeers()
	for _, id := range n.roll(ctx, question{Membership: own.Revision}, uninformed).Silent {
		uninformed = uninformed.With(id)
	}
	return uninformed
}

func (q *question) awaitMembership(ctx context.Context, own func() *membership.View) error {
	ctx, cancel := context.WithTimeout(ctx, rollTimeout)
	defer cancel()
	for own().Revision < q.Membership {
		select {
		case <-time.After(membershipPoll):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
