package node

import (
	"errors"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
)

// A node that takes over a name has that name's last ID removed. Each group in which that ID voted must then log as much,
// and until it has, a voter that restarts waits for the old disk. So the new node is not ready before then. And if it
// has seen that disk found old, which ends such a wait, it goes on saying so. It must stop once no group counts on that
// ID: the only voter to ask after that is one whose own disk is old.

// succeedEvery is the least pause between roll calls. It grows as the wait does.
const succeedEvery = 200 * time.Millisecond

var errSucceeding = errors.New("the node serves, but some groups have yet to log that its old ID is gone; stop no other node")

// succeed runs until no group counts on an earlier ID of the node's name, or for countPatience.
func (l *incarnation) succeed(running *loop.Loop) {
	defer l.succeeding.Store(false)
	defer l.foundOld.Store(0)
	var former plan.Nodes
	for _, m := range running.Membership().Members {
		if l.joined && m.Name == l.Name && m.Standing == membership.Removed {
			former = former.With(m.ID)
		}
	}
	if len(former) == 0 {
		return
	}
	ctx, began := untilHalted(running), time.Now()
	for time.Since(began) < countPatience {
		roll := l.census(running).RollCall(ctx)
		groups, stuck := roll.CountingOn(former)
		heard := slices.ContainsFunc(roll.Replicas, func(r wire.ReplicaStatus) bool { return r.Node != l.self.ID })
		if heard && len(groups) == 0 {
			l.succeeding.Store(false)
			if len(stuck) == 0 || l.foundOld.Load() == 0 {
				return
			}
		}
		select {
		case <-time.After(max(succeedEvery, time.Since(began)/10)):
		case <-ctx.Done():
			return
		}
	}
}
