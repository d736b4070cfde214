// Package host is the whole protocol of one node, as one state machine without goroutines or I/O.
//
// Its owner works in iterations: it collects inputs, reads the clocks and calls Advance, feeds the
// inputs in, and calls Flush. The network, the log file and background work are reached through an
// Env, so the same code runs in production and in a seeded simulation.
//
// The host itself only carries messages and ticks to its parts, and the parts to each other:
//
//   - The replica set has the node's replicas. A localReplica ties a replica and its handler to the node.
//   - Requests come from clients (client.go), operators (orders.go) and other nodes (dispatch.go, intake.go).
//   - Replicas come by snapshot (install.go, supply.go), go (discard.go, merge.go), and are told of (news.go).
//   - The heartbeater has the heartbeats; upkeep, the logKeeper and the garbage collector bound what is stored.
//   - Replicas compare checksums (consistency.go, hashing.go), and one that differs is rebuilt (divergence.go).
//
// Invariants:
//   - No two replicas in the replica set overlap, and none that another node counts on is given up.
//   - Nothing about any group goes in or out until the node's the rollback check is over.
//   - After Env.Fail, nothing more is sent or persisted.
package host

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/consistency"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/effect"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/heartbeat"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/raftlog"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/readpool"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/reconfig"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/election"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/rollback"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/snapshot"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/txn"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/upkeep"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
	"github.com/shapeshift-kv/shapeshift/internal/storage/wal"
)

// TickInterval is the longest that a host should go without an iteration.
const TickInterval = replica.Soon

// watchEvery is how often a host renews its heartbeats with the nodes that it shares groups with.
const watchEvery = 2 * time.Second

// maxRounds bounds how often one Flush goes back for work that its own work has made.
const maxRounds = 8

// Applying is the longest part of a busy iteration, and nothing that is ready beforehand depends on it. From
// this many entries, sending that first saves more waiting than a second round of packets costs.
const worthSendingEarly = 4

// ErrRolledBack is the error with which a node stops on finding that its disk is an old copy.
var ErrRolledBack = heartbeat.ErrRolledBack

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
	// Adopt reports a newer membership that the host has heard of, and is already using.
	Adopt(*membership.View)
	// Fail reports that the node must stop. The host does nothing more.
	Fail(error)
}

// Recovery takes in the log file's batches through Replay, before the host is made.
type Recovery = raftlog.Writer

// Config is what a host is made from.
type Config struct {
	Self       plan.NodeID
	Membership *membership.View
	Store      *mvcc.Store
	Recovery   *Recovery
	Env        Env
	Rand       *rand.Rand
	Logger     *slog.Logger
	// Retention is how long a version stays readable after it has been replaced.
	Retention time.Duration
	// CheckInterval is how often the replicas of each group are compared. Zero means only on request.
	CheckInterval time.Duration
	// Evidence keeps the contents of replicas that have been found to differ.
	Evidence consistency.EvidenceKeeper
	// SegmentBytes is how much log is written between checkpoints, and LogBytes how much is kept in
	// memory for replicas that lag. Zero gives the defaults; simulations make them small.
	SegmentBytes, LogBytes int
	Control                control.Settings
	// Knobs is nil for the values of production.
	Knobs *knobs.Knobs
	// AnyLayout lets goals have fewer voters than the policies need, so that simulations can try those.
	AnyLayout bool
	// Proposed, if set, is shown each change of plan or span as this node's leader proposes it.
	Proposed func(*group.State, group.Command)
	// Witness, if set, is shown each entry as it is applied, and the state that it leaves. It must
	// change neither. What a recovery does outside the log is shown as entries with no position.
	Witness func(*group.State, *replica.Entry)
}

// A Host is used from one goroutine.
type Host struct {
	node    replica.Node // the clock, peers, leases, logs and outbox
	env     Env
	network meteredNetwork
	store   *mvcc.Store
	witness func(*group.State, *replica.Entry)
	events  *event.Recorder

	heartbeater   *heartbeat.Heartbeater
	replicas      *replicaSet
	gc            *upkeep.Collector
	logKeeper     upkeep.LogKeeper
	visited       int // the index of the replica that upkeep last looked after
	router        *route.Router
	coordinator   *txn.Coordinator
	answers       []txn.Answer // a spare buffer for the coordinator
	controller    *control.Controller
	supplier      *reconfig.Supplier
	receiver      snapshot.Receiver
	installing    map[*snapshot.Incoming]installation
	admission     admissionQueues
	serving       serve.Node
	reads         *readpool.Pool[*localReplica]
	handedBack    []*serve.Request // by handlers, to be dispatched again
	resolved      []resolved
	early         reconfig.EarlyMessages
	announcer     reconfig.Announcer
	auditor       reconfig.Audit
	checker       *consistency.Checker
	readRedirects readRedirects
	absent        *election.Absent

	partners    plan.Nodes // the nodes that it shared groups with at the last watch; never modified
	watchAt     clock.Instant
	tickAt      clock.Instant
	persistedAt clock.Instant // when the last batch was given to Env.Persist
	boot        rollback.Boot
	failed      bool
}

// Found gives an empty store the first groups of a new cluster, durably.
func Found(store *mvcc.Store, self plan.NodeID) error {
	states := map[plan.GroupID][]byte{
		plan.SystemGroup: codec.Marshal(group.New(plan.SystemGroup, keys.System, plan.Quorum, self)),
		plan.FirstGroup:  codec.Marshal(group.New(plan.FirstGroup, keys.Users, plan.Rowaa, self)),
	}
	if err := store.Save(mvcc.Change{States: states}); err != nil {
		return err
	}
	return store.Flush()
}

// New returns the host of a node that has just booted, with all that its log says is stable applied.
func New(config Config, now clock.Instant, wall time.Time) (*Host, error) {
	h := &Host{env: config.Env, store: config.Store, witness: config.Witness, readRedirects: make(readRedirects)}
	h.node = replica.Node{
		Self: config.Self, Clock: new(clock.Clock), Logs: config.Recovery, Store: config.Store,
		Knobs: cmp.Or(config.Knobs, new(knobs.Default())),
		Rand:  config.Rand, Logger: config.Logger, Fail: h.fail,
	}
	h.events = event.NewRecorder(config.Logger)
	n := &h.node
	n.Clock.Advance(now, wall)
	n.Admission = admission.New(n.Clock, n.Knobs)
	h.network = meteredNetwork{Network: config.Env, clock: n.Clock}
	var err error
	h.heartbeater, err = heartbeat.New(heartbeat.Config{
		Self: n.Self, Clock: n.Clock, Rand: n.Rand, Log: n.Logs, Network: &h.network, Links: links{h},
		Gate: n.Admission.Gate(), TickInterval: TickInterval,
	})
	if err != nil {
		return nil, err
	}
	n.Peers, n.Leases, n.Out = h.heartbeater.Peers, h.heartbeater.Leases, h.heartbeater.Out
	n.Peers.SetMembership(config.Membership)
	h.absent = election.NewAbsent(&n.View)
	h.controller = newController(h, config)
	n.LinkFull, n.ThinUplink, n.Distance = h.linkFull, h.thinUplink, h.controller.View().Distance
	n.Capacity, h.network.paceTo = h.controller.View().Capacity, h.controller.View().Pace
	n.Need, n.Proposed = h.needs(config), config.Proposed
	n.View = env.Node{
		Self: n.Self, Knobs: n.Knobs, Clock: n.Clock, Peers: n.Peers, Leases: n.Leases, Lanes: n.Out, Links: links{h},
		Load: n.Admission, Need: n.Need,
	}
	h.reads = readpool.New[*localReplica](readpool.Config{
		Self: n.Self, Knobs: n.Knobs, Store: h.store, Gate: n.Admission.Gate(), Clock: n.Clock, Lanes: n.Out,
	})
	h.gc = upkeep.NewCollector(&n.View, h.store, config.Retention, h.controller.Meter().Busy)
	h.serving = serve.Node{
		Node: &n.View, Admission: n.Admission, Store: h.store, Outbox: n.Out, Costs: h.reads, Retains: h.gc.Retains,
	}
	h.router = route.New(route.Config{
		Self: n.Self, Clock: n.Clock, Peers: n.Peers, Watchlist: &n.Peers.Watchlist,
		Out: n.Out, Admission: n.Admission, Knobs: n.Knobs,
	})
	h.replicas = &replicaSet{Set: reconfig.NewSet[*localReplica](n.Self, n.Logs, &h.router.Directory), clock: n.Clock}
	h.announcer = reconfig.Announcer{Self: n.Self, Peers: n.Peers, Out: n.Out, Directory: &h.router.Directory}
	h.coordinator = txn.New(h.router, n.Rand)
	h.receiver.Config = snapshot.Config{Node: &n.View, Out: n.Out, Store: h.store}
	h.installing = make(map[*snapshot.Incoming]installation)
	h.supplier = reconfig.NewSupplier(snapshot.NewSender(h.receiver.Config, n.Rand.Uint64N(1<<40)), h.gc)
	h.logKeeper = upkeep.LogKeeper{
		Node: &n.View, Logs: n.Logs, Store: h.store, Snapshots: h.supplier,
		SegmentBytes: config.SegmentBytes, LogBytes: config.LogBytes,
	}
	h.checker = consistency.New(consistency.Config{
		Node: &n.View, Out: n.Out, Store: h.store, Evidence: config.Evidence, Busy: h.controller.Meter().Busy,
	})
	h.SetCheckInterval(config.CheckInterval)
	if err := h.recover(); err != nil {
		return nil, err
	}
	h.boot = rollback.NewBoot(h.replicas.Keys())
	h.watch()
	return h, nil
}

// links implements env.Links.
type links struct{ host *Host }

func (l links) Full(to plan.NodeID) bool                { return l.host.node.LinkFull(to) }
func (l links) RTT(to plan.NodeID) time.Duration        { return l.host.node.Peers.RTT(to) }
func (l links) Capacity(to plan.NodeID) float64         { return l.host.node.Capacity(to) }
func (l links) ThinUplink(id plan.NodeID) bool          { return l.host.node.ThinUplink(id) }
func (l links) Distance(a, b plan.NodeID) time.Duration { return l.host.node.Distance(a, b) }

func (h *Host) assumedThin(id plan.NodeID) bool { return h.node.Knobs.AssumeThin>>(id%64)&1 != 0 }

func (h *Host) thinUplink(id plan.NodeID) bool {
	return h.assumedThin(id) || h.controller.View().ThinUplink(id)
}

func (h *Host) linkFull(to plan.NodeID) bool {
	if self, members := h.node.Self, h.node.Peers.Membership(); h.assumedThin(self) || h.assumedThin(to) {
		return members.SiteOf(self) != members.SiteOf(to)
	}
	return h.controller.View().LinkFull(to)
}

func (h *Host) fail(err error) {
	if !h.failed {
		h.failed = true
		h.env.Fail(err)
	}
}

func (h *Host) background(work, done func()) {
	h.env.Go(work, func() {
		if !h.failed {
			done()
		}
	})
}

// record counts and logs events.
func (h *Host) record(events ...event.Event) {
	for _, e := range events {
		h.events.Record(e, h.node.Peers.Membership())
	}
}

// perform drains the queue of one of the host's parts.
func (h *Host) perform(q *effect.Queue) {
	if q.Err != nil {
		h.fail(q.Err)
	}
	h.record(q.Events...)
	for _, task := range q.Tasks {
		var err error
		h.background(func() { err = task.Work() }, func() {
			if err != nil {
				h.fail(err)
			} else {
				task.Done()
			}
		})
	}
	q.Reset()
}

// Advance starts an iteration. The clocks must have been read after the iteration's inputs were collected.
func (h *Host) Advance(now clock.Instant, wall time.Time) {
	h.node.Clock.Advance(now, wall)
	h.heartbeater.Advance()
	h.reads.BeginIteration()
}

// Persisted reports that the batch last given to Env.Persist is durable.
func (h *Host) Persisted() {
	h.node.Logs.Synced()
	h.node.Peers.OwnDisk.SyncEnded()
	h.controller.Meter().Synced(h.node.Clock.Since(h.persistedAt))
	hadBegun := h.heartbeater.Begun()
	if !h.heartbeater.Synced() {
		return
	}
	if !hadBegun {
		h.coordinator.Begin(rollback.Incarnation(h.heartbeater.Session(), h.node.Clock.Reading()))
	}
	h.replicas.wakeAll() // those that lead must name their own readers afresh
}

// Receive takes in a packet from another node, which may have passed it on for a third.
func (h *Host) Receive(last plan.NodeID, packet *wire.Packet) {
	if known := h.node.Peers.Membership(); known.Ignores(last) || packet.Detour != nil && known.Ignores(packet.Detour.From) {
		return
	}
	h.network.received(last, packet)
	if h.failed {
		return
	}
	from, err := h.heartbeater.Admit(last, packet)
	if err != nil {
		h.fail(err)
	}
	if from == 0 {
		return
	}
	late := h.lateness(from, packet)
	for _, message := range packet.Messages {
		switch m := message.(type) {
		case *wire.Heartbeat:
			if h.heartbeater.Hear(from, m, packet.Detour) {
				h.replicas.wakeSharedWith(from)
			}
		case *wire.Membership:
			if h.setMembership(&m.View) {
				h.env.Adopt(&m.View)
			}
		default:
			if h.heartbeater.Active() && !h.failed {
				h.deliver(from, message, late)
			}
		}
	}
}

// lateness returns how much longer a packet has taken than its distance explains.
func (h *Host) lateness(from plan.NodeID, packet *wire.Packet) time.Duration {
	took := h.node.Clock.Age(packet.Reading)
	return max(took-h.node.Peers.RTT(from)/2, 0)
}

func (h *Host) deliver(from plan.NodeID, message wire.Message, late time.Duration) {
	switch m := message.(type) {
	case *wire.Request:
		h.receiveRequest(from, m, late)
	case *wire.Withdraw:
		h.withdraw(from, m)
	case *wire.Reply:
		h.deliverReply(h.node.Out.Receive(from, m), m)
	case *wire.Pending, *wire.Marker:
		h.node.Out.Receive(from, m)
	case *wire.Relayed:
		h.receiveRelayed(m)
	case wire.ToGroup:
		h.receiveForGroup(from, m)
	case *wire.Locate:
		h.announcer.Answer(from, m, h.node.Knobs.MaxDescriptors)
	case *wire.Located:
		h.learn(m.Groups)
	case *wire.DelegateSnapshot:
		h.receiveDelegation(from, m)
	case *wire.Checksum:
		h.checker.Receive(from, m)
	case *wire.Offer:
		h.receiveOffer(from, m)
	case *wire.Chunk:
		h.receiver.Chunk(from, m)
	case *wire.TransferQuery:
		h.receiver.Query(from, m)
	case *wire.Receipt:
		h.supplier.Receive(from, m)
	default:
		h.controller.Receive(from, message)
		h.drainController()
	}
}

// deliverReply gives a reply to the owner of its call, if that is still waiting.
func (h *Host) deliverReply(owner any, reply *wire.Reply) {
	switch owner := owner.(type) {
	case nil:
	case *serve.Call:
		h.replied(owner, reply)
	case func(*wire.Reply):
		owner(reply)
	default:
		invariant.Failf("a call was made by a %T", owner)
	}
}

// Flush ends an iteration. It reports whether work is left, so that another should follow at once.
func (h *Host) Flush() bool {
	h.resumeSenders()
	h.replicas.scheduleGathered()
	if h.node.Clock.Now() >= h.tickAt && !h.failed {
		// Ticks fall on a grid, so that an owner's timer of the same period misses none.
		h.tickAt = max(h.tickAt, h.node.Clock.Now().Add(-TickInterval/2)).Add(TickInterval)
		h.tick()
	}
	if !h.failed {
		h.installSnapshots()
	}
	h.advance(&h.admission.reads)
	h.advance(&h.admission.writes)
	more := true
	for round := 0; more && round < maxRounds && !h.failed; round++ {
		more = h.work()
	}
	if h.failed {
		return false
	}
	h.heartbeater.Beat(h.coordinator.Open() == 0)
	h.emit()
	waiting := h.admission.endTurn()
	return h.replicas.resume() || waiting || more
}

// resumeSenders gives the room that lanes have to the replicas and snapshots which are waiting for it.
func (h *Host) resumeSenders() {
	for grant := range h.node.Out.Resume {
		switch w := grant.Waiter.(type) {
		case *localReplica:
			if !w.gone {
				w.replica.Resume(env.Lane{To: grant.To, Lane: grant.Lane})
				w.drain()
			}
		case snapshot.Waiter:
			h.supplier.Resume(w)
		}
	}
}

// emit sets going all that is ready for the disk, the workers and the network.
func (h *Host) emit() {
	if batch, ok := h.node.Logs.Next(!h.node.Peers.Rollback.Passed()); ok {
		h.persistedAt = h.node.Clock.Now()
		h.node.Peers.OwnDisk.SyncBegan()
		h.env.Persist(batch)
	}
	h.perform(&h.supplier.Effects)
	h.perform(&h.receiver.Effects)
	h.perform(&h.gc.Effects)
	h.perform(&h.logKeeper.Effects)
	h.perform(&h.checker.Effects)
	h.reads.Flush()
	h.startReads()
	h.node.Out.Flush()
}

// work does one round of what is queued, and reports whether it found any.
func (h *Host) work() bool {
	h.continueTransactions()
	local := h.node.Out.TakeLocal()
	for _, message := range local {
		if h.heartbeater.Begun() {
			h.deliver(h.node.Self, message, 0)
		}
	}
	fed := h.feedHandlers()
	h.continueTransactions()
	if h.replicas.sendEarly() >= worthSendingEarly && !h.failed {
		h.emit()
	}
	flushed, err := h.replicas.flush()
	if err != nil {
		h.fail(err)
	}
	return flushed || fed || len(local) > 0
}

func (h *Host) tick() {
	if err := h.store.Err(); err != nil {
		h.fail(err)
		return
	}
	if now := h.node.Clock.Now(); now >= h.watchAt {
		h.watchAt = now.Add(watchEvery)
		h.watch()
	}
	h.heartbeater.SeekDetours()
	h.checkDisk()
	h.record(h.node.Admission.Report()...)
	h.notePeers(h.node.Peers.Tick())
	if !h.heartbeater.Begun() {
		return
	}
	if h.heartbeater.CheckFitness() {
		h.replicas.wakeAll()
	}
	h.reads.Tick()
	h.drainReads()
	h.router.Tick()
	h.coordinator.Tick()
	h.replicas.tick()
	h.supplier.Tick()
	h.receiver.Tick()
	h.tickUpkeep()
	h.audit()
	h.tickChecker()
	h.controller.Tick()
	h.drainController()
	h.network.repace()
	h.events.Tick(h.node.Clock.Now())
	h.early.Expire(h.node.Clock.Now())
	h.readRedirects.tick(h.node.Clock.Now())
	h.absent.Expire()
}

// notePeers wakes the replicas that a change in some node's health may concern.
func (h *Host) notePeers(changes liveness.Changes) {
	h.record(changes.Events...)
	for _, id := range changes.Nodes {
		h.replicas.wakeSharedWith(id)
		if id != h.node.Self && h.node.Peers.Health(id).Alive() {
			h.announcer.Introduce(id, h.announcements)
		}
	}
	for _, id := range changes.Fading {
		h.replicas.wakeLedBy(id)
	}
}

// watch keeps heartbeats going with the nodes that this one shares groups with.
func (h *Host) watch() {
	h.node.Peers.Watchlist.WatchSites()
	var partners plan.Nodes
	for _, rep := range h.replicas.All() {
		rep.watchPeers()
		for _, id := range rep.state().Plan.Replicas {
			if !partners.Has(id) {
				partners = partners.With(id)
			}
		}
	}
	h.partners = partners
}

// SetMembership gives the host a membership, which it uses and passes on if it is newer than its own.
func (h *Host) SetMembership(r *membership.View) { h.setMembership(r) }

func (h *Host) setMembership(r *membership.View) bool {
	if !r.Supersedes(h.node.Peers.Membership()) {
		return false
	}
	h.node.Peers.SetMembership(r)
	h.controller.SetMembership(r)
	h.node.Peers.Watchlist.WatchSites()
	return true
}
