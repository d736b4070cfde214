package census

import (
	"context"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
)

const membershipPoll = 10 * time.Millisecond

// Uninformed gives the members a moment to hear of this node's membership, and so of its policies. It returns those that
// may still be acting on an earlier one.
func (n Node) Uninformed(ctx context.Context) plan.Nodes {
	own, uninformed := n.Loop.Membership(), n.downPeers()
	for _, id := range n.roll(ctx, question{Membership: own.Revision}, uninformed).Silent {
		uninformed = uninformed.With(id)
	}
	return n.withEarlierReleases(ctx, own, uninformed)
}

// withEarlierReleases adds the members that lack a membership, among those that answer a roll call without waiting for it.
func (n Node) withEarlierReleases(ctx context.Context, own *membership.View, uninformed plan.Nodes) plan.Nodes {
	ctx, cancel := context.WithTimeout(ctx, rollTimeout)
	defer cancel()
	var calls sync.WaitGroup
	lacks := make([]bool, len(own.Members))
	for i, m := range own.Members {
		if m.Standing != membership.Removed && m.Versions.Latest < version.Safeguards && !uninformed.Has(m.ID) {
			calls.Go(func() {
				theirs := n.MembershipAt(ctx, m.Peer)
				lacks[i] = theirs == nil || theirs.Revision < own.Revision
			})
		}
	}
	calls.Wait()
	for i, m := range own.Members {
		if lacks[i] {
			uninformed = uninformed.With(m.ID)
		}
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
