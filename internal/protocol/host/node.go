package host

import (
	"log/slog"
	"math/rand/v2"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/effect"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/lease"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/raftlog"
)

// A node is what all of a host's parts share.
type node struct {
	// View is the read-only face of the rest, for the packages that must not change it.
	View env.Node

	Self      plan.NodeID
	Clock     *clock.Clock
	Stamper   clock.Stamper
	Knobs     *knobs.Knobs
	Rand      *rand.Rand
	Logger    *slog.Logger
	Out       *outbox.Outbox
	Peers     *liveness.Peers
	Leases    *lease.Table
	Logs      *raftlog.Writer
	Admission *admission.Controller

	env    Env
	events *event.Recorder
	failed bool

	// These are counted over all its replicas.
	applied      int
	closingWaits clock.Waits
}

// takeSlot has the node stamp with the share of the revisions that the membership gives it.
func (n *node) takeSlot() {
	if self, known := n.Peers.Membership().Member(n.Self); known {
		n.Stamper.SetSlot(self.Slot)
	}
}

// fail stops the node. Nothing more is sent or persisted.
func (n *node) fail(err error) {
	if !n.failed {
		n.failed = true
		n.env.Fail(err)
	}
}

// background runs work off the loop, and then done in a later iteration unless the node has stopped.
func (n *node) background(work, done func()) {
	n.env.Go(work, func() {
		if !n.failed {
			done()
		}
	})
}

// record counts and logs events.
func (n *node) record(events ...event.Event) {
	for _, e := range events {
		n.events.Record(e, n.Peers.Membership())
	}
}

// perform drains the queue of one of the host's parts.
func (n *node) perform(q *effect.Queue) {
	if q.Err != nil {
		n.fail(q.Err)
	}
	n.record(q.Events...)
	for _, task := range q.Tasks {
		var err error
		n.background(func() { err = task.Work() }, func() {
			if err != nil {
				n.fail(err)
			} else {
				task.Done()
			}
		})
	}
	q.Reset()
}

// needs returns a function that says what the newest membership's policies ask of the voters of a span.
// Every leader asks that often, so the members are counted only once for each membership.
func (n *node) needs(anyLayout bool) func(keys.Span) plan.Need {
	if anyLayout {
		return func(keys.Span) plan.Need { return plan.Need{} }
	}
	var counted *membership.View
	var nodes map[plan.Site]int
	return func(span keys.Span) plan.Need {
		if r := n.Peers.Membership(); r != counted {
			counted, nodes = r, r.Census()
		}
		return counted.Policies.Need(span, nodes)
	}
}
