package liveness

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A peer is what this node knows of another from their heartbeats.
type peer struct {
	id   plan.NodeID
	site plan.Site
	detector
	quarantine quarantine
	probe      probe

	// Heartbeats go both ways for as long as either side wants them.
	watchedUntil clock.Instant // by this node
	wantedUntil  clock.Instant // by the peer

	sent       clock.Instant // its newest heartbeat, on its own clock
	echo       clock.Instant // the newest of this node's that it has answered
	reroutedAt clock.Instant // what was sent to it before then went by a way that had failed

	// What its newest heartbeat says.
	leaving, inMinority bool
	unleased, slowCPU   bool
	disk                DiskReport
	syncTime, lateWake  time.Duration
	mostCores           float64

	// What the last Tick found.
	health         Health
	wasAlive       bool
	aliveChangedAt clock.Instant
	wasFading      bool
	changed        bool // since then, in some way that its health may not show
}

func (p *peer) needsHeartbeats(now clock.Instant) bool {
	return now < max(p.watchedUntil, p.wantedUntil)
}

// Peers is one node's knowledge of the others. It implements View.
type Peers struct {
	Watchlist Watchlist
	OwnDisk   Disk
	OwnLoop   Loop
	Rollback  RollbackCheck
	Lease     MemberLease

	self    plan.NodeID
	clock   *clock.Clock
	members *membership.View
	sites   []plan.Site
	home    plan.Site

	newestHeard atomic.Int64 // the revision of a peer's membership

	byID map[plan.NodeID]*peer
	all  []*peer // in order of ID

	timing    timing
	cores     cores
	reach     reach
	leaving   bool
	ownHealth Health // as the last Tick found it

	failureAt clock.Instant
	suspicion kv.Revision // the last time, on the cluster's clock, at which any node found a peer Down

	wokeAt clock.Instant // from the last pause that was long enough for a peer to find this node Down

	queriedBoot clock.Instant // when it met the latest boot that has asked for a report on a log
}

// New returns the peers of a node that has just booted, and remembers those sync counters.
func New(self plan.NodeID, boot wire.Boot, c *clock.Clock, remembered []SyncCount) *Peers {
	p := &Peers{
		OwnDisk: Disk{clock: c}, Rollback: newRollbackCheck(boot, c, remembered),
		self: self, clock: c, members: &membership.View{}, byID: make(map[plan.NodeID]*peer),
		timing: newTiming(), ownHealth: Healthy,
	}
	p.Watchlist = Watchlist{peers: p, began: c.Now()}
	p.Lease = MemberLease{peers: p, answers: make(map[plan.NodeID]answer), unanswered: make(map[plan.NodeID]clock.Instant)}
	return p
}

func (p *Peers) now() moment { return moment{p.clock.Now(), stuckGrace + diskMargin*p.OwnDisk.usual} }

// peer returns the record of a node, which it adds if there is none.
func (p *Peers) peer(id plan.NodeID) *peer {
	if known := p.byID[id]; known != nil {
		return known
	}
	invariant.Check(id != p.self, "a node is not its own peer")
	added := &peer{id: id, site: p.members.SiteOf(id), health: Unknown}
	i, _ := slices.BinarySearchFunc(p.all, id, func(p *peer, id plan.NodeID) int { return cmp.Compare(p.id, id) })
	p.all = slices.Insert(p.all, i, added)
	p.byID[id] = added
	return added
}

// SetMembership says which nodes are in which sites.
func (p *Peers) SetMembership(members *membership.View) {
	before := p.members.Policies
	if !p.members.Fences(members.Fenced) { // only the lost nodes may have had it
		p.newestHeard.Store(0)
	}
	p.members, p.sites, p.home = members, members.Sites(), members.SiteOf(p.self)
	p.Watchlist.setMembership(members)
	p.clock.SetSize(len(p.sites), members.Size())
	for _, peer := range p.all {
		peer.site = members.SiteOf(peer.id)
	}
	// An operator who pins a leader to a site should not have to wait out a long quarantine there.
	for _, pin := range members.Policies {
		known := func(old policy.Policy) bool { return old.Prefix == pin.Prefix && old.PinLeader == pin.PinLeader }
		if pin.PinLeader != "" && !slices.ContainsFunc(before, known) {
			p.shortenQuarantines(pin.PinLeader)
		}
	}
}

func (p *Peers) shortenQuarantines(site plan.Site) {
	if site == p.home {
		p.OwnDisk.quarantine.shorten()
		p.OwnLoop.quarantine.shorten()
	}
	for _, peer := range p.all {
		if peer.site == site {
			peer.quarantine.shorten()
		}
	}
}

// ShortenQuarantine cuts a long quarantine short, because the node's silences may have been a queue on its link.
func (p *Peers) ShortenQuarantine(id plan.NodeID) {
	if peer := p.byID[id]; peer != nil {
		peer.quarantine.shorten()
	}
}

// Leave has this node's heartbeats say that it is shutting down.
func (p *Peers) Leave() { p.leaving = true }

// Watched reports whether this node is asking another for heartbeats.
func (p *Peers) Watched(id plan.NodeID) bool {
	peer := p.byID[id]
	return peer != nil && p.clock.Now() < peer.watchedUntil
}

// Linked returns the nodes that should be sent heartbeats: those that it watches, and those that watch it.
func (p *Peers) Linked() (linked plan.Nodes) {
	for _, peer := range p.all {
		if peer.needsHeartbeats(p.clock.Now()) {
			linked = append(linked, peer.id)
		}
	}
	return linked
}

// AllAnswered reports whether every linked member has answered a heartbeat that was sent since an instant.
func (p *Peers) AllAnswered(since clock.Instant) bool {
	return !slices.ContainsFunc(p.all, func(peer *peer) bool {
		return peer.linked() && peer.echo < since && !p.members.Removed(peer.id)
	})
}

// Advance must be called at the start of each iteration, with the time since the start of the last.
func (p *Peers) Advance(gap time.Duration) {
	invariant.Check(gap >= 0, "the monotonic clock does not go back")
	p.OwnDisk.advance(gap)
	p.timing.advance(gap)
	p.Lease.advance()
	if gap < Interval {
		return
	}
	if gap > downAfter-Interval {
		p.wokeAt = p.clock.Now()
	}
	for _, peer := range p.all {
		if peer.wasAlive {
			peer.discountPause(p.clock.Now(), gap)
		} else if pr := &peer.probe; pr.askedAt != 0 && p.overdueBy(peer) <= gap {
			pr.askedAt = min(pr.askedAt.Add(gap), p.clock.Now())
		}
	}
}

// Admit checks a packet's header. If it returns a notice, the packet must be dropped and the notice sent back.
func (p *Peers) Admit(from plan.NodeID, packet *wire.Packet) (rebooted bool, notice *wire.RollbackNotice) {
	rebooted, synced, notice := p.Rollback.admit(from, packet)
	if rebooted {
		peer := p.peer(from)
		peer.sent, peer.ready, peer.leaving, peer.changed = 0, false, false, true
	}
	if synced {
		p.peer(from).syncedAt = p.clock.Now()
	}
	return rebooted, notice
}

// Heartbeat returns a heartbeat for a node. The caller adds the lease, and whether this node is ready.
func (p *Peers) Heartbeat(to plan.NodeID) *wire.Heartbeat {
	peer, now, disk := p.peer(to), p.clock.Now(), p.OwnDisk.report()
	return &wire.Heartbeat{
		Sent: now, Echo: peer.sent, EchoNonce: p.Nonce(to), Held: now.Sub(peer.heardAt),
		Wanted: p.Watched(to), Leaving: p.leaving, Unleased: !p.Leased(), Membership: p.members.Revision,
		Sync: p.OwnDisk.recent.Truncate(time.Millisecond), Slow: p.IsSlow(), Full: disk.Full, LowSpace: disk.LowSpace,
		InMinority: p.reach.inMinority, Suspicion: p.recentSuspicion(), DiskShortBy: disk.ShortBy, StoreBehind: disk.StoreBehind,
		ApplyBehind: disk.ApplyBehind, SlowCPU: p.OwnLoop.slow && !disk.Slow,
		LateWake: p.cores.late.Truncate(time.Millisecond), CentiCores: uint32(100 * p.cores.most),
		Lineage: p.Rollback.lineage, Unconfirmed: !p.Rollback.lineageConfirmed,
	}
}

// Hear takes in a heartbeat from a packet that Admit has passed, and whether it came through a third node. It reports
// whether the heartbeat answers one from this boot.
func (p *Peers) Hear(from plan.NodeID, h *wire.Heartbeat, detoured bool) bool {
	peer, now := p.peer(from), p.clock.Now()
	p.suspicion = max(p.suspicion, h.Suspicion)
	p.HearOfMembership(h.Membership)
	if detoured {
		p.timing.noteDetour(from)
		p.Watchlist.renew(from, p.Watchlist.awaited(peer)) // the detour would end with the heartbeats
	}
	if h.Wanted {
		peer.wantedUntil, peer.linkedAt = now.Add(time.Second), cmp.Or(peer.linkedAt, now)
	}
	if h.Sent > peer.sent {
		p.timing.noteArrival(from, now.Sub(peer.heardAt))
		peer.heardAt, peer.sent, peer.ready = now, h.Sent, h.Ready
		peer.leaving, peer.inMinority, peer.syncTime = h.Leaving, h.InMinority, h.Sync
		slowDisk := h.Slow && !h.SlowCPU
		peer.disk = DiskReport{Slow: slowDisk, StillSlow: stillSlow(slowDisk, h.Sync), Full: h.Full, LowSpace: h.LowSpace, Sync: h.Sync}
		peer.disk.ShortBy, peer.disk.StoreBehind, peer.unleased = h.DiskShortBy, h.StoreBehind, h.Unleased
		peer.disk.ApplyBehind, peer.slowCPU = h.ApplyBehind, h.SlowCPU
		peer.lateWake, peer.mostCores = h.LateWake, float64(h.CentiCores)/100
	}
	p.Rollback.hearLineage(from, h.Lineage, !h.Unconfirmed, h.Echo, h.EchoNonce)
	if h.EchoNonce != p.Rollback.boot.Nonce || h.Echo == 0 {
		return false
	}
	p.Rollback.peer(from).confirmed = true
	p.NoteAnswer(from, h.Echo)
	if !h.Unconfirmed && h.Echo > p.Lease.votersKnownBy { // it has run in this generation
		p.Rollback.noteWhole(wire.LineageRecord{Node: from, Lineage: h.Lineage, WholeIn: p.Lease.system.Generation})
	}
	if h.Echo > peer.echo {
		peer.echo = h.Echo
		if rtt := now.Sub(h.Echo) - h.Held; peer.wasAlive || peer.revivedBy(h.Echo, rtt) {
			peer.answeredAt, peer.staleAt = max(peer.answeredAt, now.Add(-h.Held)), 0
			p.timing.measure(from, peer.site, rtt)
		} else {
			peer.staleAt = cmp.Or(peer.staleAt, now)
		}
	}
	return true
}

// Echo implements View.
func (p *Peers) Echo(id plan.NodeID) (clock.Instant, uint32) {
	if peer := p.byID[id]; peer != nil && peer.sent != 0 {
		return peer.sent, p.Nonce(id)
	}
	return 1, 0
}

// NoteLogQuery must be told of each query from a node that has restarted, before it is answered.
func (p *Peers) NoteLogQuery(from plan.NodeID, lineage wire.Lineage) {
	p.Rollback.noteLineage(from, lineage)
	p.queriedBoot = max(p.queriedBoot, p.Rollback.known(from).metAt)
}

// Predates implements View.
func (p *Peers) Predates(request *wire.Raft) bool {
	return request.Echo != 0 && (request.EchoNonce != p.Rollback.boot.Nonce || request.Echo < p.queriedBoot)
}

// Reroute notes that packets for a node now go another way, because the last one had failed.
func (p *Peers) Reroute(id plan.NodeID) {
	peer := p.peer(id)
	peer.reroutedAt, peer.changed = p.clock.Now(), true
	p.noteFailure()
}

// LeaseTerm returns for how long a peer's lease should be renewed. That is zero once the peer begins to fail although
// its heartbeats still come. Its lease would otherwise have most of its term to run when it is evicted.
func (p *Peers) LeaseTerm(id plan.NodeID) time.Duration {
	const failingAfter = 150 * time.Millisecond
	if peer := p.byID[id]; peer == nil || peer.silentFor(p.now()) > failingAfter {
		return 0
	}
	return p.timing.leaseTerm(p.RTT(id))
}

// Overdue returns how long after one heartbeat the next is later than any has been of late.
func (p *Peers) Overdue() time.Duration {
	return min(Interval+punctualWithin+p.timing.jitter, downAfter)
}

// AnySuspected reports whether any node of the cluster has lately found one that it watches to be Down. Every node is
// watched by a few others, and heartbeats pass on when that last happened, so the news crosses the cluster in a few hops.
func (p *Peers) AnySuspected() bool { return p.recentSuspicion() != 0 }

func (p *Peers) recentSuspicion() kv.Revision {
	const lasts = 2 * time.Second // longer than the news takes to cross the largest cluster
	if p.clock.Age(p.suspicion) > lasts {
		return 0
	}
	return p.suspicion
}
