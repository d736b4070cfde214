package txn

import (
	"errors"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// This file reports where the time of slow requests has gone. It names groups and never keys, since a log is kept for
// long, is read by others than admins, and may be in a site that is barred to those.

// slowInterval is the time between two reports. Each describes the slowest request since the last.
const slowInterval = time.Second

// A Labelled is a route.Caller that can say whose request it is. Only those are reported.
type Labelled interface{ Labels() (user, tag string) }

// timing is what an operation has waited for.
type timing struct {
	queued  time.Duration  // at this node, before it began
	lost    time.Duration  // in attempts that were refused, which is nearly always for others' locks
	replica group.LockWait // the longest at any, in this attempt
}

func (t *timing) hear(wait group.LockWait) { t.replica = max(t.replica, wait) }

type slowLog struct {
	count    int
	longest  time.Duration
	slowest  event.Event
	reportAt clock.Instant
}

// noteIfSlow takes in an operation that has ended. Batch work is meant to wait for admission, so that does not make it slow.
func (c *Coordinator) noteIfSlow(op *operation, err error) {
	t, ran := op.timing, c.Clock.Since(op.began)
	if op.first != nil {
		t.queued, ran = t.queued+ran, 0
	}
	counted := ran + t.queued
	if op.txn.Batch {
		counted = ran
	}
	if counted < c.Knobs.SlowRequest || c.Knobs.SlowRequest == 0 {
		return
	}
	caller, ok := op.caller.(Labelled)
	if !ok || op.footprint.All.Touches(keys.System) {
		return
	}
	if c.slow.count++; counted > c.slow.longest {
		c.slow.longest, c.slow.slowest = counted, c.describeSlow(op, caller, t, ran, err)
	}
}

func (c *Coordinator) describeSlow(op *operation, caller Labelled, t timing, ran time.Duration, err error) event.Event {
	locks := min(t.lost+t.replica.Duration(), ran)
	if errors.Is(err, kv.ErrContended) || errors.Is(err, kv.ErrLocked) { // a refusal does not say how long it was kept
		locks = ran
	}
	user, tag := caller.Labels()
	e := event.Event{Kind: event.SlowRequests, Details: []any{
		"took_ms", (t.queued + ran).Milliseconds(), "queues_ms", t.queued.Milliseconds(), "locks_ms", locks.Milliseconds(),
		"replication_ms", (ran - locks).Milliseconds(), "attempts", op.attempts + 1, "failed", err != nil,
		"writes", op.demand.Writes, "groups", op.demand.Groups, "bytes", op.size, "batch", op.txn.Batch, "user", user, "tag", tag,
	}}
	if first := c.Router.Groups(op.footprint.All, 1); len(first) > 0 {
		e.Group = first[0].Group
	}
	return e
}

// ReportSlow returns an event for the slow requests since the last report, unless that was only just now.
func (c *Coordinator) ReportSlow() []event.Event {
	if c.slow.count == 0 || c.Clock.Now() < c.slow.reportAt {
		return nil
	}
	e := c.slow.slowest
	e.Count = c.slow.count
	c.slow = slowLog{reportAt: c.Clock.Now().Add(slowInterval)}
	return []event.Event{e}
}
