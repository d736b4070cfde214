package node

import (
	"context"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
)

// A transaction from before a policy leaves the names of confined keys in its other groups: in a prepare record, and once
// that is forgotten, in a tie.

// namesAtOnce bounds the replicas that one iteration of the loop searches for those.
const namesAtOnce = 64

// hideNames takes confined keys' names out of the states of a few replicas. It returns where to go on from, or zero.
func hideNames(ctx context.Context, running *loop.Loop, nth int) (next int) {
	if running.Membership().Policies.Confines() {
		next, _ = loop.Read(ctx, running, func(h *host.Host) int { return h.HideNames(nth, namesAtOnce) })
	}
	return next
}

// leasesName reports whether the index of leases names some keys, in any version that the store still has.
func (c *cleaner) leasesName(barred keys.Set) bool {
	if len(barred) == 0 {
		return false
	}
	found, err := c.store.HasVersion(ttl.Index, func(row string, value []byte) bool { return ttl.Names(row, value, barred) })
	return found || err != nil
}

// shedRecords has the node's replicas forget the transactions that may name some keys, which a membership had barred by a
// revision. It reports whether it found any.
func (c *cleaner) shedRecords(ctx context.Context, running *loop.Loop, barred keys.Set, by kv.Revision) bool {
	by += clock.Revisions(liveness.MemberLeaseTerm) // a coordinator may hear of the policy late
	groups := make(map[plan.NodeID][]string)
	found := func(coordinator plan.NodeID, start string) {
		if starts := groups[coordinator]; len(starts) == 0 || starts[len(starts)-1] != start {
			groups[coordinator] = append(starts, start)
		}
	}
	for nth, more := 0, len(barred) > 0; more; more = nth != 0 {
		next, err := loop.Read(ctx, running, func(h *host.Host) int { return h.FindNames(nth, namesAtOnce, barred, by, found) })
		if err != nil {
			return true // the node is stopping
		}
		nth = next
	}
	c.census(running).Touch(ctx, groups)
	return len(groups) > 0
}
