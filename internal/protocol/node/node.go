package node

import (
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/effect"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/heartbeat"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/pledge"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/raftlog"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/readlease"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
	"github.com/shapeshift-kv/shapeshift/internal/storage/wal"
)

// A Network carries a host's packets.
type Network interface {
	outbox.Network
	// Pace limits the bytes a second that are written to a node on the Bulk lane. Zero lifts the limit.
	Pace(to plan.NodeID, bytesPerSecond float64)
}

// Env is the world outside a host.
type Env interface {
	Network
	// Persist writes and syncs a batch. Host.Persisted must follow in a later iteration.
	Persist(wal.Batch)
	// Go runs work on another goroutine, and then done in a later iteration.
	Go(work, done func())
	// Fork calls run once for each task from zero up, on several goroutines at once, and returns when all have ended.
	// threads is how many seem worth it. Of the Env, the tasks may call only the Network.
	Fork(threads, tasks int, run func(task int))
	// Adopt reports a newer membership that the host has heard of, and is already using.
	Adopt(*membership.View)
	// Fail reports that the node must stop. The host does nothing more.
	Fail(error)
}

// Config is what a node is made from. host.Config describes the fields.
type Config struct {
	Self         plan.NodeID
	Membership   *membership.View
	Store        *mvcc.Store
	Logs         *raftlog.Writer
	Env          Env
	Rand         *rand.Rand
	Logger       *slog.Logger
	Knobs        *knobs.Knobs
	Control      control.Settings
	AnyLayout    bool
	Warm         bool
	Pledges      pledge.Config
	TickInterval time.Duration
}

// A Node is used from one goroutine.
type Node struct {
	// View is the read-only face of the rest, for the packages that must not change it.
	View env.Node

	Self       plan.NodeID
	Clock      *clock.Clock
	Stamper    clock.Stamper
	Knobs      *knobs.Knobs
	Store      *mvcc.Store
	Logs       *raftlog.Writer
	Admission  *admission.Controller
	Controller *control.Controller
	Threads    Threads

	Heartbeater *heartbeat.Heartbeater
	// These three are the Heartbeater's.
	Out    *outbox.Outbox
	Peers  *liveness.Peers
	Leases *readlease.Table

	env          Env
	network      meteredNetwork
	events       *event.Recorder
	failed       bool
	tickInterval time.Duration

	fencedAt        clock.Instant  // when it booted, or last learned of a node that a recovery has given up
	persistedAt     clock.Instant  // when the batch that is being written was given to Env.Persist, or else zero
	lastPersistAt   clock.Instant  // likewise, but it stays when the batch is durable
	systemConsulted group.Position // how far the system group had been applied at the last consultSystem
	rulesApplied    kv.Revision    // of the record at keys.Rules, then
	rulesCaughtUp   bool           // this boot has at some time applied every change of that in its log
}

// New returns a node that has just booted.
func New(config Config, now clock.Instant, wall time.Time) (*Node, error) {
	n := &Node{
		Self: config.Self, Clock: new(clock.Clock), Knobs: config.Knobs, Store: config.Store, Logs: config.Logs,
		env: config.Env, events: event.NewRecorder(config.Logger), tickInterval: config.TickInterval, fencedAt: now,
	}
	n.Clock.Advance(now, wall)
	n.Threads = Threads{node: n, usable: 1}
	n.Admission = admission.New(n.Clock, n.Knobs)
	n.network = meteredNetwork{Network: config.Env, clock: n.Clock}
	var err error
	n.Heartbeater, err = heartbeat.New(heartbeat.Config{
		Self: n.Self, Clock: n.Clock, Rand: config.Rand, Log: n.Logs, Network: &n.network, Links: links{n},
		Gate: n.Admission.Gate(), TickInterval: config.TickInterval, Stamper: &n.Stamper, Threads: &n.Threads, Warm: config.Warm,
		Pledges: config.Pledges,
	})
	if err != nil {
		return nil, err
	}
	n.Peers, n.Leases, n.Out = n.Heartbeater.Peers, n.Heartbeater.Leases, n.Heartbeater.Out
	n.Peers.SetMembership(config.Membership)
	n.takeSlot()
	n.View = env.Node{
		Self: n.Self, Knobs: n.Knobs, Clock: n.Clock, Peers: n.Peers, Leases: n.Leases, Lanes: n.Out, Links: links{n},
		Closings: n.Heartbeater.Closings, Load: n.Admission, Need: n.needs(config.AnyLayout), Pledges: n.Heartbeater.Pledges,
	}
	n.Controller = control.New(control.Config{
		Self: n.Self, Membership: config.Membership, Clock: n.Clock, Rand: config.Rand,
		Peers: n.Peers, Lanes: &n.network, Traffic: &n.network.meter, Settings: config.Control, RangeBytes: n.Knobs.RangeBytes,
	})
	n.network.paceTo = n.Controller.View().Pace
	return n, nil
}

// SetMembership has the node use a membership and pass it on, if it is newer than its own. It reports whether it is.
func (n *Node) SetMembership(r *membership.View) bool {
	if !r.Supersedes(n.Peers.Membership()) {
		return false
	}
	if !n.Peers.Membership().Fences(r.Fenced) {
		n.fencedAt = n.Clock.Now()
	}
	n.Peers.SetMembership(r)
	n.takeSlot()
	n.Controller.SetMembership(r)
	n.Peers.Watchlist.WatchSites()
	return true
}

// Adopt is SetMembership for a membership that the node's owner has yet to hear of.
func (n *Node) Adopt(r *membership.View) {
	if n.SetMembership(r) {
		n.env.Adopt(r)
	}
}

// FencedFor returns the time since the node booted, or last learned of a node that a recovery has given up.
func (n *Node) FencedFor() time.Duration { return n.Clock.Since(n.fencedAt) }

// takeSlot has the node stamp with the share of the revisions that the membership gives it.
func (n *Node) takeSlot() {
	if self, known := n.Peers.Membership().Member(n.Self); known {
		n.Stamper.SetSlot(self.Slot)
	}
}

// Fail stops the node. Nothing more is sent or persisted.
func (n *Node) Fail(err error) {
	if !n.failed {
		n.failed = true
		n.env.Fail(err)
	}
}

// Failed reports whether the node has stopped.
func (n *Node) Failed() bool { return n.failed }

// Go runs work off the loop, and then done in a later iteration unless the node has stopped.
func (n *Node) Go(work, done func()) {
	n.env.Go(work, func() {
		if !n.failed {
			done()
		}
	})
}

// Record counts and logs events.
func (n *Node) Record(events ...event.Event) {
	for _, e := range events {
		n.events.Record(e, n.Peers.Membership())
	}
}

// Perform drains the queue of one of the host's parts.
func (n *Node) Perform(q *effect.Queue) {
	if q.Err != nil {
		n.Fail(q.Err)
	}
	n.Record(q.Events...)
	for _, task := range q.Tasks {
		var err error
		n.Go(func() { err = task.Work() }, func() {
			if err != nil {
				n.Fail(err)
			} else {
				task.Done()
			}
		})
	}
	q.Reset()
}

// needs returns a function that says what the newest membership's policies ask of the voters of a span.
// Every leader asks that often, so the members are counted only once for each membership.
func (n *Node) needs(anyLayout bool) func(keys.Span) plan.Need {
	if anyLayout {
		return func(keys.Span) plan.Need { return plan.Need{} }
	}
	var mu sync.Mutex
	var counted *membership.View
	var nodes map[plan.Site]int
	return func(span keys.Span) plan.Need {
		mu.Lock()
		defer mu.Unlock()
		if r := n.Peers.Membership(); r != counted {
			counted, nodes = r, r.Census()
		}
		return counted.Policies.Need(span, nodes)
	}
}

// RecallStamp moves the clock up to a stamp on disk, if that is further ahead than any leader stamps. The cluster time is
// saved only with the heartbeats, so it may have jumped since. The group's requests would wait for as long as the jump.
// In any case it uses no stamp again. After a recovery they may be above the ceiling on disk, which covers the others.
func (n *Node) RecallStamp(stamp kv.Revision) {
	n.Stamper.SetFloor(stamp)
	const furthestAhead = 8 * clock.MaxLead // a recovery stamps half as far
	if stamp > n.Clock.Reading()+clock.Revisions(furthestAhead) {
		n.Clock.Hear(stamp)
	}
}
