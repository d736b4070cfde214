package node

import (
	"log/slog"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
)

const (
	// waitLoggedAfter is longer than a failover or an ordinary restart, which are not worth a warning.
	waitLoggedAfter = 2 * time.Second
	// A wait is logged again soon if what it is for has changed, and otherwise only as a reminder.
	waitChangeEvery, waitReminderEvery = 5 * time.Second, time.Minute
)

// A waitLog tells the operator what the node's replicas are waiting for. It writes one line for each
// reason, however many groups share it.
type waitLog struct {
	logger *slog.Logger
	waits  map[plan.BlockerKind]*wait
}

type wait struct {
	since, loggedAt time.Time
	logged          plan.Blocker
}

// logWaits runs until the loop stops.
func (p *process) logWaits(running *loop.Loop) {
	log := waitLog{logger: p.Logger, waits: map[plan.BlockerKind]*wait{}}
	for now := range ticks(taskInterval, running.Stopped()) {
		log.update(now, running.Status().Blocked, running.Membership())
	}
}

func (g waitLog) update(now time.Time, blocked []host.Blocked, r *membership.View) {
	for _, kind := range plan.BlockerKinds() {
		sum, w := sumBlocked(blocked, kind), g.waits[kind]
		switch {
		case sum.Kind == 0:
			if w != nil && !w.loggedAt.IsZero() {
				g.logger.Info("no longer waiting", "reason", kind.String(), "after", now.Sub(w.since).Round(time.Second))
			}
			delete(g.waits, kind)
		case w == nil:
			g.waits[kind] = &wait{since: now}
		case w.due(now, sum.Blocker):
			w.loggedAt, w.logged = now, sum.Blocker
			g.logger.Warn("waiting: "+r.Explain(sum.Blocker), "reason", kind.String(),
				"groups", sum.Groups, "first_group", sum.First, "for", now.Sub(w.since).Round(time.Second))
		}
	}
}

func (w *wait) due(now time.Time, b plan.Blocker) bool {
	every := waitReminderEvery
	if !b.Equal(w.logged) {
		every = waitChangeEvery
	}
	return now.Sub(w.since) >= waitLoggedAfter && now.Sub(w.loggedAt) >= every
}

// sumBlocked adds up the replicas that wait for one reason. It returns the zero value if none does.
func sumBlocked(blocked []host.Blocked, kind plan.BlockerKind) (sum host.Blocked) {
	for _, b := range blocked {
		if b.Kind != kind {
			continue
		}
		if sum.Kind == 0 {
			sum.Kind, sum.First = kind, b.First
		}
		sum.Groups += b.Groups
		sum.Nodes = plan.NewNodes(slices.Concat(sum.Nodes, b.Nodes)...)
		sum.Sites = slices.Compact(slices.Sorted(slices.Values(slices.Concat(sum.Sites, b.Sites))))
	}
	return sum
}
