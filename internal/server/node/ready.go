package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/server/census"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
)

// A node that reaches a majority of the sites may yet be unready, for two reasons.
//
// Every group may be down. The node asks about that only while all its own replicas are stuck, so one group that is
// down, or one peer, makes no node unready.
//
// Or it has just started, and its replicas do not count as voters yet. It serves its clients meanwhile, but its groups
// would stop if another node did. That ends once in each incarnation, and never waits for a node that is down.

const (
	// stuckAfter is how long a wait for a node that is down must last to be believed. At a start, any node may seem down.
	stuckAfter = 2 * time.Second
	// outageEvery is the pause between censuses while all the node's replicas are stuck.
	outageEvery = 3 * time.Second
	// countPatience bounds the wait for replicas of which none finishes its check, while no snapshot arrives.
	countPatience = time.Minute
)

// readiness keeps track of those two reasons, and of the one in predecessor.go.
type readiness struct {
	*localMember
	outage     atomic.Pointer[error] // why no key can be served, while that is known
	uncounted  atomic.Pointer[error] // why the node cannot yet stand in for another; nil from when it can
	succeeding atomic.Bool           // groups that are up have yet to replace an earlier ID of its name
}

// begin is called as the loop starts.
func (r *readiness) begin() {
	r.outage.Store(&errStarting) // until one of its replicas works, or a census finds a group that does
	r.uncounted.Store(&errStarting)
	r.succeeding.Store(r.joined)
}

// watch runs until the loop stops.
func (r *readiness) watch(running *loop.Loop) {
	ctx := untilHalted(running)
	var counting countWait
	var askAt time.Time // zero unless the node is stranded
	for ; ctx.Err() == nil; time.Sleep(taskInterval / 2) {
		status := running.Status()
		switch {
		case !status.Serving:
			askAt = time.Time{}
		case !status.Stranded:
			askAt = time.Time{}
			r.outage.Store(nil)
		case askAt.IsZero():
			askAt = time.Now().Add(stuckAfter)
		case time.Now().After(askAt):
			r.lookForOutage(ctx, running)
			askAt = time.Now().Add(outageEvery)
		}
		if status.Serving && r.outage.Load() == nil && r.uncounted.Load() != nil {
			r.lookAtChecks(ctx, running, &counting)
		}
	}
}

// whyNotServing explains a host that takes no clients, given what it says that it is waiting for.
func whyNotServing(waiting plan.Blocker, members *membership.View) error {
	const unheard = "the node has not heard from a majority of the sites"
	switch waiting.Kind {
	case plan.DiskCheck: // of the system group, which grants no lease meanwhile
		return everyGroupDown(waiting, members)
	case plan.NoLease:
		return errors.New(members.Explain(waiting))
	case plan.NodeCheck:
		return errors.New(unheard + ": " + members.Explain(waiting))
	}
	return errors.New(unheard)
}

func everyGroupDown(why plan.Blocker, members *membership.View) error {
	return errors.New("every group is down: " + members.Explain(why))
}

func untilHalted(running *loop.Loop) context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		<-running.Halted()
		cancel()
	}()
	return ctx
}

func (r *readiness) lookForOutage(ctx context.Context, running *loop.Loop) {
	groups, err := r.census(running).Groups(ctx, keys.Users)
	switch {
	case err != nil:
	case slices.ContainsFunc(groups, func(g census.Group) bool { return !g.Down }):
		r.outage.Store(nil)
	default:
		r.outage.Store(new(everyGroupDown(groups[0].Blocker, running.Membership())))
	}
}

func (r *readiness) lookAtChecks(ctx context.Context, running *loop.Loop, w *countWait) {
	u, err := loop.Read(ctx, running, (*host.Host).Uncounted)
	if err != nil {
		return
	}
	if !w.over(u, time.Now()) {
		r.uncounted.Store(new(fmt.Errorf("the node serves, but does not yet count as a voter in %d groups; stop no other node",
			u.Groups+u.Stuck)))
		return
	}
	if u.Groups+u.Stuck > 0 {
		r.Logger.Warn("ready, though some replicas do not count as voters; see `shapeshift groups` before stopping another node",
			"groups", u.Groups+u.Stuck)
	}
	r.uncounted.Store(nil)
}

// A countWait is the wait of a node that has started for its replicas to count as voters.
type countWait struct {
	fewest             int       // groups that only needed time, at any one look
	progressAt, leftAt time.Time // leftAt is since when only stuck ones have been left
}

// over reports whether there is nothing more to wait for.
func (w *countWait) over(u host.Uncounted, now time.Time) bool {
	if w.progressAt.IsZero() || u.Groups < w.fewest || u.Receiving {
		w.fewest, w.progressAt = u.Groups, now
	}
	if u.Groups > 0 {
		w.leftAt = time.Time{}
		return now.Sub(w.progressAt) >= countPatience
	}
	if w.leftAt.IsZero() {
		w.leftAt = now
	}
	return u.Stuck == 0 || now.Sub(w.leftAt) >= stuckAfter
}
