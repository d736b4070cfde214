package liveness

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// Health is how far a node can be relied on. The package comment says when each state holds.
type Health uint8

// The states, in order of how readily requests are sent to the node.
const (
	Down Health = iota
	Leaving
	Degraded
	Quarantined
	Unknown
	Healthy
)

func (h Health) String() string {
	return [...]string{"down", "leaving", "degraded", "quarantined", "unknown", "healthy"}[h]
}

// Alive reports whether the node is known to be working.
func (h Health) Alive() bool { return h != Down && h != Unknown }

// Usable reports whether requests can be sent to the node.
func (h Health) Usable() bool { return h >= Degraded }

// Well reports whether they should be.
func (h Health) Well() bool { return h > Degraded }

// Impaired reports whether the node is staying up, but should be given no new role for now.
func (h Health) Impaired() bool { return h == Degraded || h == Quarantined }

// A Reason tells an operator why a node is in its state.
type Reason string

// The reasons. Unknown and Healthy have none.
const (
	NotHeard     Reason = "not_heard"   // Down
	NotHearing   Reason = "not_hearing" // Down: it does not get this node's heartbeats
	NotReady     Reason = "not_ready"   // Down: it is checking its disk, or has just woken from a pause
	NotSyncing   Reason = "not_syncing" // Down: its disk is stuck
	ShuttingDown Reason = "shutting_down"
	SlowDisk     Reason = "slow_disk"   // Degraded
	SlowCPU      Reason = "slow_cpu"    // Degraded
	InMinority   Reason = "in_minority" // Degraded: it has lost touch with most sites
	NoLease      Reason = "no_lease"    // Degraded: it has no membership lease
	Flapping     Reason = "flapping"    // Degraded
	Crowded      Reason = "crowded"     // Degraded: it is a stranger with a long queue, or very many nodes wait for it
	JustBack     Reason = "just_back"   // Quarantined
)

// Diagnose returns a node's health, and the reason for it.
func (p *Peers) Diagnose(id plan.NodeID) (Health, Reason) {
	if id == p.self {
		return assessAlive(p.leaving, p.Lease.ended(), slowPart(p.OwnDisk.slow, p.OwnLoop.slow), p.reach.inMinority, &quarantine{})
	}
	peer := p.byID[id]
	if peer == nil {
		return Unknown, ""
	}
	health, reason := p.assess(peer)
	if health == Unknown && !peer.linked() {
		return p.assessStranger(peer)
	}
	return health, reason
}

func (p *Peers) assess(peer *peer) (Health, Reason) {
	switch now := p.now(); {
	case peer.alive(now):
		return assessAlive(peer.leaving, peer.unleased, slowPart(peer.disk.Slow, peer.slowCPU), peer.inMinority, &peer.quarantine)
	case peer.suspected(now):
		return Down, peer.symptom(now)
	}
	return Unknown, ""
}

func assessAlive(leaving, unleased bool, slow Reason, inMinority bool, q *quarantine) (Health, Reason) {
	switch {
	case leaving:
		return Leaving, ShuttingDown
	case unleased:
		return Degraded, NoLease
	case slow != "":
		return Degraded, slow
	case inMinority: // the few nodes that still hear it would otherwise go on following it
		return Degraded, InMinority
	case q.inForce && q.length > firstQuarantine:
		return Degraded, Flapping
	case q.inForce:
		return Quarantined, JustBack
	}
	return Healthy, ""
}

const (
	// A node that has fallen silent is quarantined when it is back. If it does so again within forgetAfter of the end
	// of that, it is flapping, and each quarantine is longer than the last.
	firstQuarantine, longestQuarantine = time.Second, 27 * time.Second
	quarantineGrowth                   = 3
	forgetAfter                        = 30 * time.Second
	// shortQuarantine is what a slow disk or loop starts with, and what a longer quarantine can be cut down to.
	shortQuarantine = quarantineGrowth * firstQuarantine
)

// A quarantine is the time for which a node must be well before it is relied on again.
type quarantine struct {
	length time.Duration
	waived time.Duration // of that length
	until  clock.Instant

	pending bool // the peer is still silent, so the time has not started to run
	inForce bool
}

func (q *quarantine) begin(now clock.Instant, least time.Duration) {
	if now.Sub(q.until) > forgetAfter {
		q.length = 0
	}
	q.length, q.waived = min(max(quarantineGrowth*q.length, least), longestQuarantine), 0
	q.restart(now)
}

func (q *quarantine) restart(now clock.Instant) { q.until = now.Add(q.length - q.waived) }

// shorten cuts this quarantine down to shortQuarantine. The next is as long as it would have been.
func (q *quarantine) shorten() {
	waived := max(q.length-shortQuarantine, 0)
	q.until, q.waived = q.until.Add(q.waived-waived), waived
}
