// Package heartbeat runs the protocol between one node and another, which belongs to no group.
//
// One heartbeat carries the state of four packages: liveness, lease, detour and clustertime. A Heartbeater sends and
// takes in the heartbeats for all four, and checks the header of every packet. It keeps two invariants:
//
//   - Nothing about any group leaves the node until its rollback check has passed and its log has been synced since.
//   - A peer is told that a lease session has ended only after the refusal of that session is durable.
package heartbeat

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/closing"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/clustertime"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/detour"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/effect"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/pledge"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/readlease"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// maxMembershipPushes bounds how many peers are sent the membership in a round of heartbeats. A large cluster's is longer
// and changes more often, so there the bound is for a longer time.
const maxMembershipPushes = 3

// ErrRolledBack means that the node's disk is older than one that its peers have heard from. It may
// have forgotten promises, so it must never take part under its present ID again.
var ErrRolledBack = errors.New("this node's disk is an older copy than the cluster has seen")

// A Log is the node's write-ahead log.
type Log interface {
	// SyncCount returns how often the log has ever been synced.
	SyncCount() uint64
	// Memo returns the last memo that was set, in this boot or an earlier one.
	Memo() []byte
	// SetMemo has the log synced with a new memo.
	SetMemo([]byte)
	// StageMemo has the next sync carry a memo, whenever that is.
	StageMemo([]byte)
	// AfterSync has the host call f once every change so far is durable.
	AfterSync(f func())
}

// Config is what a Heartbeater is made from.
type Config struct {
	Self    plan.NodeID
	Clock   *clock.Clock
	Rand    *rand.Rand
	Log     Log
	Network outbox.Network
	Links   outbox.Links
	Gate    *admission.Gate
	Threads effect.Threads // for the outbox
	// TickInterval is the longest time between two calls of Beat.
	TickInterval time.Duration
	// Stamper is the node's, which must not repeat the stamps of an earlier boot.
	Stamper *clock.Stamper
	// Warm says that the log matches its restart token.
	Warm    bool
	Pledges pledge.Config
}

// A Heartbeater belongs to one boot of a node.
type Heartbeater struct {
	Peers    *liveness.Peers
	Leases   *readlease.Table
	Closings Closings
	Time     *clustertime.Keeper
	Pledges  *pledge.Table
	// Out is the node's outbox, whose packets leave by way of the heartbeater.
	Out *outbox.Outbox
	// Expired is kept in the memo for the host: see upkeep.Collector.Expired. At first it is as the last boot left it.
	Expired kv.Revision

	config   Config
	detours  *detour.Map
	resigned bool // from its lease sessions, until it is fit to read again

	session     plan.Session  // the first of this boot; zero until the node has begun
	iterationAt clock.Instant // when the last iteration began
	wokeAt      clock.Instant // from a long pause; zero once the peers have had their chance to object
	confirmedAt clock.Instant // by then every peer had answered this boot
	consulted   plan.Nodes    // those peers

	rejoined, checkedInFull bool     // see Rejoined
	lacked, lackedBefore    keys.Set // see SetLacked
	// How many lineages had been forgotten at the last memo, and at the last that is durable.
	forgottenStaged, forgottenSaved int

	beatAt     clock.Instant
	pushes     int // of the membership, since pushesFrom
	pushesFrom clock.Instant
	sent       int

	farthest time.Duration // the longest round trip to a peer that is well
	closeAt  clock.Instant
}

// New returns the heartbeater of a node that has just booted.
func New(config Config) (*Heartbeater, error) {
	var remembered memo
	if data := config.Log.Memo(); data != nil {
		if err := codec.Unmarshal(data, &remembered); err != nil {
			return nil, fmt.Errorf("the log's record of other nodes: %w", err)
		}
	}
	boot := wire.Boot{Nonce: config.Rand.Uint32() | 1, Start: config.Log.SyncCount()}
	h := &Heartbeater{
		Peers:  liveness.New(config.Self, boot, config.Clock, remembered.SyncCounts),
		Leases: readlease.New(config.Self, config.Clock, remembered.Refusals),
		Time:   clustertime.New(config.Self, config.Clock, remembered.Reading),
		config: config, iterationAt: config.Clock.Now(),
	}
	h.Pledges = pledge.New(config.Pledges, config.Clock, h.Time)
	h.Expired = remembered.Expired
	h.Leases.Inherit(remembered.Ceiling)
	h.Leases.Doubt(boot.Nonce)
	h.takeLineage(remembered)
	config.Stamper.SetFloor(remembered.Ceiling)
	h.Closings = Closings{closing.NewPublisher(config.Clock, h.Leases, boot.Nonce), closing.NewTable(config.Clock)}
	h.detours = detour.New(config.Self, config.Clock, h.Peers, config.Network)
	h.Out = outbox.New(outbox.Config{
		Self: config.Self, Clock: config.Clock, Network: exit{h}, Links: config.Links, Gate: config.Gate, Threads: config.Threads,
		Buffered: h.Peers.Buffered, Header: h.header, FirstCall: config.Rand.Uint64N(1 << 40),
	})
	return h, nil
}

func (h *Heartbeater) header() wire.Packet {
	c := h.config.Clock
	packet := wire.Packet{Boot: h.Peers.Boot(), SyncCount: h.config.Log.SyncCount(), Reading: c.Earliest()}
	h.Pledges.Sign(&packet)
	return packet
}

// Via returns the node through which packets for another go, or zero if they go directly.
func (h *Heartbeater) Via(to plan.NodeID) plan.NodeID { return h.detours.Via(to) }

// AskAround sends a message through a third node, which needs no heartbeats with its receiver.
func (h *Heartbeater) AskAround(to plan.NodeID, m wire.Message) {
	h.detours.SendAround(to, h.packetOf(m))
}

// AnswerBy sends a message back by the way that a packet has come.
func (h *Heartbeater) AnswerBy(came *wire.Detour, to plan.NodeID, m wire.Message) {
	h.detours.SendBack(to, came, h.packetOf(m))
}

func (h *Heartbeater) packetOf(m wire.Message) wire.Packet {
	packet := h.header()
	packet.Messages = []wire.Message{m}
	return packet
}

// Farthest returns the longest round trip to a peer that is well.
func (h *Heartbeater) Farthest() time.Duration { return h.farthest }

// Sent returns how many heartbeats this boot has sent.
func (h *Heartbeater) Sent() int { return h.sent }

// exit is the outbox's network. Until the node has begun, it lets out nothing about any group.
type exit struct{ *Heartbeater }

func (e exit) Send(to plan.NodeID, lane wire.Lane, packet *wire.Packet) {
	if !e.Begun() {
		packet.Messages = slices.DeleteFunc(slices.Clone(packet.Messages), func(m wire.Message) bool {
			switch m.(type) {
			case *wire.Heartbeat, *wire.Membership, *wire.MemberQuery:
				return false
			}
			return true
		})
	}
	if len(packet.Messages) > 0 {
		e.detours.Send(to, lane, packet)
	}
}

func (e exit) Queued(to plan.NodeID, lane wire.Lane) int { return e.detours.Queued(to, lane) }

// Admit checks a packet that has just come from the node last, and returns its sender. That is zero if the packet is
// not to be acted on: it was only to be passed on, or its sender is on an old disk. An error must stop the node.
func (h *Heartbeater) Admit(last plan.NodeID, packet *wire.Packet) (plan.NodeID, error) {
	from := h.detours.Receive(last, packet)
	h.noteReroutes()
	if from == 0 && h.Begun() {
		h.detours.Forward(packet)
	}
	if from == 0 || from == h.config.Self {
		return 0, nil
	}
	for _, message := range packet.Messages {
		if notice, ok := message.(*wire.RollbackNotice); ok && h.Peers.Rollback.RolledBack(notice) {
			return 0, fmt.Errorf("%w: it has had %d syncs, and node %d remembers %d",
				ErrRolledBack, h.Peers.Boot().Start, from, notice.SyncCount)
		}
	}
	rebooted, notice := h.Peers.Admit(from, packet)
	if notice != nil {
		// Its heartbeats are ignored, so any detour to it may be stale. The notice retraces the packet's path.
		h.AnswerBy(packet.Detour, from, notice)
		return 0, nil
	}
	if rebooted {
		h.Leases.Rebooted(from, packet.Boot.Start)
		h.Time.Rebooted(from)
	}
	h.config.Clock.Hear(packet.Reading)
	h.Pledges.Hear(from, packet)
	return from, nil
}

// Hear takes in a heartbeat from an admitted packet, and the detour by which that came, if any. It reports whether
// the sender's lease sessions have changed.
func (h *Heartbeater) Hear(from plan.NodeID, heartbeat *wire.Heartbeat, way *wire.Detour) bool {
	h.detours.Hear(from, heartbeat, way)
	h.noteReroutes()
	answers := h.Peers.Hear(from, heartbeat, way != nil)
	h.Time.Hear(from, heartbeat, answers)
	h.Pledges.HearSample(from, &heartbeat.Clock)
	h.config.Gate.HearStrain(heartbeat.Strained)
	h.config.Gate.HearBacklog(heartbeat.Backlogged)
	h.config.Gate.HearDelay(from, heartbeat.Delay)
	h.config.Gate.HearPacing(heartbeat.Pacing)
	h.Leases.HearHighest(from, h.Peers.Nonce(from), &heartbeat.Lease, answers)
	if members := h.Peers.Membership(); heartbeat.Membership < members.Revision && h.pushes < maxMembershipPushes {
		h.pushes++
		h.Out.Send(from, wire.Client, &wire.Membership{View: *members})
	}
	if !h.Active() {
		// It neither grants nor holds leases yet. But this heartbeat, or the answer to it, may confirm a boot.
		h.Leases.HearRefusals(from, heartbeat, answers)
		return false
	}
	return h.Leases.Hear(from, heartbeat, answers, h.Peers.LeaseTerm(from))
}

func (h *Heartbeater) noteReroutes() {
	for _, id := range h.detours.TakeRerouted() {
		h.Peers.Reroute(id)
	}
}

// CheckFitness ends this node's lease sessions when writes would have to wait for it, and starts another when it is fit
// again. It reports whether it did either. It must be called at each tick once the node has begun.
func (h *Heartbeater) CheckFitness() bool {
	invariant.Check(h.Begun(), "a node has lease sessions only once it has begun")
	unfit := !h.Peers.FitToRead()
	if unfit == h.resigned {
		return false
	}
	if h.resigned = unfit; unfit {
		h.Leases.Resign()
	} else {
		h.Leases.Resume()
	}
	return true
}

// BeatSoon has the next Beat send heartbeats, because they have news that should not wait.
func (h *Heartbeater) BeatSoon() { h.beatAt = 0 }

// Beat must be called in each iteration, and sends heartbeats when they are due. With each round it has the log synced.
// That saves what the node must remember, and raises its sync counter, by which peers know that its disk still works.
func (h *Heartbeater) Beat() {
	now := h.config.Clock.Now()
	if urgent := h.Leases.TakeUrgent(); !urgent && now < h.beatAt {
		h.sendClosings(false)
		return
	}
	h.beatAt = now.Add(liveness.Interval - h.config.TickInterval/2)
	if h.pushes == 0 || now.Sub(h.pushesFrom) >= h.Peers.Membership().Spaced(liveness.Interval)-liveness.Interval {
		h.pushes, h.pushesFrom = 0, now
	}
	h.detours.Beat()
	h.noteReroutes()
	h.measureFarthest()
	h.reviewDoubt()
	for _, id := range h.Peers.Linked() {
		h.send(id)
	}
	h.sendClosings(true)
	if h.Peers.Rollback.Passed() {
		h.saveMemo()
	}
}

// SeekDetours must be called at each tick. It sends the heartbeats that look for a detour, or confirm one, and cannot
// wait for the next round.
func (h *Heartbeater) SeekDetours() {
	if h.config.Clock.Now() >= h.beatAt {
		return
	}
	for _, id := range h.detours.Urgent() {
		h.send(id)
	}
}

func (h *Heartbeater) send(to plan.NodeID) {
	heartbeat := h.Peers.Heartbeat(to)
	heartbeat.Ready, heartbeat.Lease = h.Active(), h.Leases.HeartbeatFor(to)
	heartbeat.Clock = h.Time.Sample(to)
	h.Pledges.Describe(&heartbeat.Clock)
	heartbeat.Strained, heartbeat.Backlogged = h.config.Gate.Strained(), h.config.Gate.Backlogged()
	heartbeat.Pacing, heartbeat.Delay = h.config.Gate.Pacing(), h.config.Gate.Delay()
	h.Leases.Want(to, &heartbeat.Lease, h.wantedCeiling(h.Peers.RTT(to)))
	h.detours.RouteHeartbeat(to, heartbeat, h.header())
	h.Out.Send(to, wire.Control, heartbeat)
	h.sent++
}
