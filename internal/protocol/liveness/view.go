// Package liveness decides from heartbeats how far each peer can be relied on. A wrong guess costs time, never safety.
//
// A peer is in one state of [Health]: the first line of this table that fits. Peers.assess decides it, except
// for the strangers of a large cluster, which are sent probes in place of heartbeats (probe.go).
//
//	state        when                                                     so it gets
//	Down         its heartbeats stop, or show that it no longer hears     nothing: its groups elect new leaders, and
//	             this node or syncs its log, for 375 ms                   its read leases are ended
//	Unknown      it is not watched, or has not had time to answer         requests, but is not counted on
//	Leaving      it says that it is shutting down                         no new requests
//	Degraded     its disk or its loop is slow, it reaches only a          requests only as a last resort; it votes,
//	             minority of the sites, it has no membership lease, or    but neither leads nor reads
//	             it is back from its second silence of late
//	Quarantined  it is back from one silence                              requests, but no new role
//	Healthy      otherwise                                                everything
//
//	                      first silence: 1 s
//	Unknown ──> Healthy <──────────────────── Quarantined <──┐
//	   │         │  │ ^   later ones: 3, 9, 27 s             ├── Down <── any state
//	   v         v  │ └────────────────────── Degraded <─────┘
//	 Down   Leaving └────── slow, minority ──────^
//
// Slowness and silences are judged relative to the cluster. Trouble that most nodes share is held against none of
// them, since there is nowhere better to move work to, and moving it would add to the trouble.
//
// [Peers] takes in the heartbeats, and replicas ask it through a [View]. It is made of:
//
//   - a detector for each peer, which measures its silence;
//   - a [Watchlist], which chooses the peers to exchange heartbeats with, so that their number does not grow with the
//     cluster;
//   - timing, which has the round trips and how late heartbeats are;
//   - a [Disk] and a [Loop], which judge this node's own;
//   - a [RollbackCheck], which catches a node that boots from an old disk. This one does bear on safety;
//   - a [MemberLease], which stops a node that a recovery may have given up. So does this.
package liveness

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A View is what may be asked about the nodes of the cluster, this one included. Asking changes nothing.
type View interface {
	// Membership returns the list of members in use.
	Membership() *membership.View

	// Leased reports whether this node holds a membership lease, without which it takes part only in the system group.
	Leased() bool

	// Health returns a node's state.
	Health(plan.NodeID) Health
	// DownFor returns how long a node has been Down, or zero if it is not.
	DownFor(plan.NodeID) time.Duration
	// MayBeQueueing reports whether a node that is Down may only be waiting for heartbeats that are in a deep queue.
	MayBeQueueing(plan.NodeID) bool
	// Lost reports whether there is no use in waiting for an answer to what was sent to a node at an instant.
	Lost(id plan.NodeID, sentAt clock.Instant) bool
	// RecentFailure reports whether some peer or link has only just failed. The requests that this has held up have
	// little time left and may need any group next, so no group should pause of its own accord.
	RecentFailure() bool
	// IsSlow reports whether this node's own disk or loop is far slower than the others'.
	IsSlow() bool
	// Disk returns what a node says of its disk.
	Disk(plan.NodeID) DiskReport

	// Contact gives early warning that a node may soon be Down.
	Contact(plan.NodeID) Contact
	// Fading reports whether a node is Silent, and will be Down within a time unless it is heard. It is false while
	// heartbeats at large are late, since silence then means too little to be acted on.
	Fading(id plan.NodeID, within time.Duration) bool
	// KeepsUp reports whether a node is not Silent, and has taken in all but the last moment's messages from this one.
	KeepsUp(plan.NodeID) bool
	// MayInquire reports whether Watchlist.Inquire would find out about a node.
	MayInquire(plan.NodeID) bool

	// RTT returns the round trip to a node, or failing that to another in its site.
	RTT(plan.NodeID) time.Duration
	// Lateness returns the most by which a recent heartbeat has been late. On a saturated node that is about the
	// length of an iteration, which any other message may have to wait too.
	Lateness() time.Duration
	// Paused reports whether this node has woken, within a time, from a pause in which others may have found it Down.
	Paused(within time.Duration) bool

	// Boot identifies this run of the node's own process.
	Boot() wire.Boot
	// Nonce tells a peer's boots apart. It is zero until the peer has been heard from.
	Nonce(plan.NodeID) uint32
	// Lineage returns the lineage that a node is known to be in, or zero. This node always knows its own.
	Lineage(plan.NodeID) wire.Lineage
	// Inherited reports whether a peer's lineage is known only from the disk, after a warm restart.
	Inherited(plan.NodeID) bool
	// Inherits reports whether the disk may still have such a lineage, or an assurance about ceilings from earlier boots.
	Inherits() bool
	// AnnouncedAt returns the first instant since another at which this boot's lineage had been announced to the system group's
	// voters, or else that other and false. Only their answers to queries sent since then may let the boot take part.
	AnnouncedAt(since clock.Instant, voters, outgoing, gone plan.Nodes) (clock.Instant, bool)
	// Rebooted reports whether a node has been heard to boot within a time.
	Rebooted(id plan.NodeID, within time.Duration) bool
	// AwaitsLease reports whether a peer has lately restarted, not warm, and has no membership lease. Until it has, its
	// replicas of data groups do not begin their rollback checks.
	AwaitsLease(plan.NodeID) bool
	// Echo returns the Sent of a node's newest heartbeat, and the boot that it came from. The first is never zero.
	Echo(plan.NodeID) (clock.Instant, uint32)
	// Predates reports whether a candidacy may have begun before this node's boot, or that of a node whose queries it has
	// answered. A request for a pre-vote has no echo, and passes.
	Predates(request *wire.Raft) bool
	// DiskLost reports whether there is no use in waiting to hear what a node's disk holds: it has been found old,
	// or a recovery has given it up.
	DiskLost(plan.NodeID) bool
	// DiskMissing reports whether a node cannot say what its disk holds, although that may matter: its machine is
	// empty, or it has been removed.
	DiskMissing(plan.NodeID) bool
	// Waived reports whether an operator has just said that nothing is to wait for a silent node. Its disk then counts as lost.
	Waived(plan.NodeID) bool

	// Stay returns the latest of a node's stays that this one has heard of.
	Stay(plan.NodeID) plan.Stay
	// HasReadStays reports whether Stay includes all that the system group had committed when this node booted.
	HasReadStays() bool
}

// AnyDown reports whether any of the nodes is Down.
func AnyDown(v View, nodes plan.Nodes) bool {
	return slices.ContainsFunc(nodes, func(id plan.NodeID) bool { return v.Health(id) == Down })
}

// Nearest returns the nearest of the nodes that pass ok, or zero.
func Nearest(v View, nodes plan.Nodes, ok func(plan.NodeID) bool) plan.NodeID {
	var nearest plan.NodeID
	var least time.Duration
	for _, id := range nodes {
		if rtt := v.RTT(id); (nearest == 0 || rtt < least) && ok(id) {
			nearest, least = id, rtt
		}
	}
	return nearest
}

// Membership implements View.
func (p *Peers) Membership() *membership.View { return p.members }

// Health implements View.
func (p *Peers) Health(id plan.NodeID) Health {
	health, _ := p.Diagnose(id)
	return health
}

// DownFor implements View.
func (p *Peers) DownFor(id plan.NodeID) time.Duration {
	if p.Health(id) != Down {
		return 0
	}
	peer := p.byID[id]
	if !peer.linked() {
		return p.overdueBy(peer)
	}
	if peer.wasAlive {
		return time.Nanosecond // the next Tick will notice
	}
	return p.clock.Since(max(peer.aliveChangedAt, peer.linkedAt))
}

// Lost implements View. A detour is often found before the node is Down, and nothing else would then tell of the loss.
func (p *Peers) Lost(id plan.NodeID, sentAt clock.Instant) bool {
	peer := p.byID[id]
	return peer != nil && (sentAt < peer.reroutedAt || peer.suspected(p.now()) || p.overdueBy(peer) > 0)
}

// RecentFailure implements View.
func (p *Peers) RecentFailure() bool {
	return p.failureAt != 0 && p.clock.Since(p.failureAt) < failureRecentFor
}

// Disk implements View.
func (p *Peers) Disk(id plan.NodeID) DiskReport {
	if id == p.self {
		return p.OwnDisk.report()
	}
	if peer := p.byID[id]; peer != nil && peer.linked() {
		return peer.disk
	}
	return DiskReport{}
}

// Contact implements View.
func (p *Peers) Contact(id plan.NodeID) Contact {
	if id == p.self {
		return Fresh
	}
	if peer := p.byID[id]; peer != nil {
		return peer.contact(p.now())
	}
	return Stalled
}

// Fading implements View.
func (p *Peers) Fading(id plan.NodeID, within time.Duration) bool {
	peer := p.byID[id]
	return peer != nil && p.timing.punctual() && peer.fading(p.now(), within)
}

// MayInquire implements View.
func (p *Peers) MayInquire(id plan.NodeID) bool { return p.Watchlist.mayInquire(id) }

// RTT implements View.
func (p *Peers) RTT(id plan.NodeID) time.Duration {
	if id == p.self {
		return 0
	}
	if rtt := p.timing.toNode[id].rtt; rtt > 0 {
		return rtt
	}
	site := p.members.SiteOf(id)
	return p.timing.guess(site, site == p.home)
}

// Paused implements View.
func (p *Peers) Paused(within time.Duration) bool {
	return p.wokeAt != 0 && p.clock.Since(p.wokeAt) <= within
}

// Lateness implements View.
func (p *Peers) Lateness() time.Duration { return p.timing.jitter }

// Boot implements View.
func (p *Peers) Boot() wire.Boot { return p.Rollback.boot }

// Nonce implements View.
func (p *Peers) Nonce(id plan.NodeID) uint32 { return p.Rollback.known(id).nonce }

// Rebooted implements View.
func (p *Peers) Rebooted(id plan.NodeID, within time.Duration) bool {
	if id == p.self {
		return p.clock.Since(p.Rollback.bootedAt) < within
	}
	metAt := p.Rollback.known(id).metAt
	return metAt != 0 && p.clock.Since(metAt) < within
}

// AwaitsLease implements View.
func (p *Peers) AwaitsLease(id plan.NodeID) bool {
	peer := p.byID[id]
	return peer != nil && peer.unleased && p.Lineage(id) == wire.Lineage(p.Nonce(id)) && p.Rebooted(id, MemberLeaseTerm)
}

// Confirmed reports whether a node has found nothing wrong with the disk that this one booted from.
func (p *Peers) Confirmed(id plan.NodeID) bool { return id == p.self || p.Rollback.known(id).confirmed }

// DiskLost implements View.
func (p *Peers) DiskLost(id plan.NodeID) bool {
	return p.members.Fenced.Has(id) || p.Rollback.known(id).old || p.Waived(id)
}

// Waived implements View.
func (p *Peers) Waived(id plan.NodeID) bool { return p.clock.Now() < p.Rollback.known(id).waivedUntil }

// DiskMissing implements View.
func (p *Peers) DiskMissing(id plan.NodeID) bool {
	return p.members.Removed(id) || p.Rollback.known(id).empty
}
