// Package env is the boundary between a replica and the node that hosts it.
//
// A replica reads its node through a [Node], and asks for changes to it in an [Output]. It calls nothing else outside
// itself, except to apply entries to its own span of the store. So replicas share no mutable state, nothing calls
// back into a replica while it runs, and a test can stand in for the whole node with a few plain values.
package env

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/closing"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/pledge"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/readlease"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A Node is all that a replica may ask of its node. Nothing in it can change the node, or may so much as fill a cache,
// since replicas on several threads ask at once.
type Node struct {
	Self     plan.NodeID
	Knobs    *knobs.Knobs
	Clock    Clock
	Peers    Peers
	Leases   readlease.View
	Closings closing.View
	Pledges  pledge.View
	Lanes    Lanes
	Links    Links
	Load     admission.Load
	// Need returns what the policies ask of the voters of a span.
	Need func(keys.Span) plan.Need
	// Extend, if not nil, reports whether a write that some rules permit may have a stamp above its wire.Propose.Until. That is
	// so if the node's own lease on those lasts. It is safe for concurrent use.
	Extend func(rules uint64, stamp kv.Revision) bool
}

// Clock is the read-only part of a clock.Clock. It stands still during an iteration.
type Clock interface {
	Now() clock.Instant
	Latest() clock.Instant
	Since(clock.Instant) time.Duration
	Reading() kv.Revision
	Age(kv.Revision) time.Duration
	Epsilon() time.Duration
	// Wall may be wrong by any amount, so no answer may depend on it.
	Wall() kv.Revision
}

// Lanes is the read-only part of an outbox.Outbox. It knows nothing of what is still in an Output.
type Lanes interface {
	Room(plan.NodeID, wire.Lane) int
	Queued(plan.NodeID, wire.Lane) int
	Share(plan.NodeID, wire.Lane) int
	Slow(plan.NodeID, wire.Lane) bool
	Stuck(plan.NodeID, wire.Lane) bool
	AckLane(plan.NodeID) wire.Lane
}

// Links is what the node has learned about the network. A wrong answer costs only time.
type Links interface {
	// Full reports whether traffic to a node is queueing on the way.
	Full(plan.NodeID) bool
	// Capacity returns the most bytes a second that can reach a node, or zero if no limit is known.
	Capacity(plan.NodeID) float64
	// ThinUplink reports whether a node's site is known to have little bandwidth towards other sites.
	ThinUplink(plan.NodeID) bool
	// Distance returns the round trip between any two nodes.
	Distance(a, b plan.NodeID) time.Duration
}

// Patience returns how long to wait for an answer before asking again, given the usual time. On a saturated node the
// answer is most likely queueing, and if every group asked again it would queue for ever.
func (n *Node) Patience(usual time.Duration) time.Duration {
	if n.Load.Saturated() {
		return 4 * usual
	}
	return usual
}

// Peers is what a node knows of the others.
type Peers interface {
	liveness.View
	liveness.News
}
