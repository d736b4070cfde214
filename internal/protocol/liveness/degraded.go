package liveness

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
)

// A node can be alive and still not worth waiting for: its disk is slow, it keeps falling silent, or
// it hears only a minority. Such a node is ailing. It goes on voting, granting and acknowledging, so no
// majority is lost by it, but it neither leads nor reads, and requests go round it while they can.
//
// The first two verdicts are relative. Trouble that most nodes share is nobody's, as there is nowhere better
// to go, and moving would add to it.

const (
	// A sync is slow once it has taken this long, and diskMargin times what is usual in the cluster.
	slowSync   = 100 * time.Millisecond
	diskMargin = 3
	// A disk is slow once its syncs have overrun by this much in all, which one hiccup does not.
	slowAfter = 400 * time.Millisecond
	// No turn counts for more than this against the disk: the rest is a pause, or the processor's doing.
	longestIteration = 40 * time.Millisecond
	// A long sync is remembered for about this long, and for less once one has been quick.
	syncMemory, briefMemory = time.Second, 150 * time.Millisecond

	// A node that has fallen silent rests when it is back. One that does so again within forgiveAfter
	// of the end of its rest is flapping, and rests for longer each time.
	firstQuarantine, longestQuarantine = time.Second, 27 * time.Second
	quarantineGrowth                   = 3
	forgiveAfter                       = 30 * time.Second
	// An operator who pins a leader to its site has it back after this, until it fails again.
	pardonedQuarantine = quarantineGrowth * firstQuarantine

	// The requests that a failure holds up get this long after it is suspected, before any group stops of
	// its own accord. However many nodes fall, there is then a spell in which groups may.
	shakenFor, steadyFor = 1600 * time.Millisecond, 600 * time.Millisecond
)

// A quarantine is the time for which a node must be well before it is relied on again.
type quarantine struct {
	length   time.Duration
	remitted time.Duration // of that length
	until    clock.Instant
}

func (r *quarantine) begin(now clock.Instant, least time.Duration) {
	if now.Sub(r.until) > forgiveAfter {
		r.length = 0
	}
	r.length, r.remitted = min(max(quarantineGrowth*r.length, least), longestQuarantine), 0
	r.restart(now)
}

func (r *quarantine) restart(now clock.Instant) { r.until = now.Add(r.length - r.remitted) }

// pardon shortens this rest, but not the next.
func (r *quarantine) pardon() {
	remitted := max(r.length-pardonedQuarantine, 0)
	r.until, r.remitted = r.until.Add(r.remitted-remitted), remitted
}

// Pardon shortens a node's rest, because its silences may have been a queue on its site's link.
func (p *Peers) Pardon(id plan.NodeID) {
	if peer := p.byID[id]; peer != nil {
		peer.quarantine.pardon()
	}
}

// pardonPinned shortens the rests in each site that a new pin names as a leader's.
func (p *Peers) pardonPinned(before, after policy.Table) {
	for _, pin := range after {
		known := func(old policy.Policy) bool { return old.Prefix == pin.Prefix && old.PinLeader == pin.PinLeader }
		if pin.PinLeader == "" || slices.ContainsFunc(before, known) {
			continue
		}
		if pin.PinLeader == p.home {
			p.disk.quarantine.pardon()
		}
		for _, peer := range p.all {
			if peer.site == pin.PinLeader {
				peer.quarantine.pardon()
			}
		}
	}
}

// A disk is what a node knows of its own.
type disk struct {
	syncing bool
	waited  time.Duration // for the sync under way
	last    time.Duration // for the one before
	lately  time.Duration // the longest of late, fading
	overrun time.Duration // at most slowAfter

	slow       bool
	quarantine quarantine
}

func (d *disk) advance(gap, usual time.Duration) {
	step, limit := min(gap, longestIteration), slowSync+diskMargin*usual
	if d.syncing {
		d.waited = min(d.waited+step, time.Minute)
	}
	memory := syncMemory
	if d.last < slowSync/2 {
		memory = briefMemory
	}
	d.lately = max(d.lately-d.lately*step/memory, d.waited)
	switch {
	case d.waited > limit:
		d.overrun = min(d.overrun+step, slowAfter)
	case d.last <= limit:
		d.overrun = max(d.overrun-step/2, 0)
	}
}

// judge reports whether the disk has just become slow, or well.
func (d *disk) judge(now clock.Instant) bool {
	was := d.slow
	switch {
	case !d.slow && d.overrun == slowAfter:
		d.slow = true
		d.quarantine.begin(now, quarantineGrowth*firstQuarantine)
	case d.slow && d.overrun > slowAfter/2:
		d.quarantine.restart(now)
	case now >= d.quarantine.until:
		d.slow = false
	}
	return d.slow != was
}

// SyncBegan and SyncEnded must frame each sync of this node's log.
func (p *Peers) SyncBegan() { p.disk.syncing = true }

// SyncEnded follows SyncBegan.
func (p *Peers) SyncEnded() { p.disk.syncing, p.disk.last, p.disk.waited = false, p.disk.waited, 0 }

// SyncTimes returns about how long a sync has taken of late: here, and on most nodes.
func (p *Peers) SyncTimes() (own, usual time.Duration) { return p.disk.lately, p.usualSync }

// JudgeDisk must be called at each tick. It reports whether Slow has changed for this node.
func (p *Peers) JudgeDisk() bool {
	p.usualSync = p.findUsualSync()
	return p.disk.judge(p.clock.Now())
}

// findUsualSync returns the median of the sites' medians, so that one large site cannot set it.
func (p *Peers) findUsualSync() time.Duration {
	const negligible = slowSync / 10
	heard := func(peer *peer) bool { return peer.heard != 0 && p.clock.Since(peer.heard) < suspectAfter }
	notable := func(peer *peer) bool { return peer.sync > negligible && heard(peer) }
	if p.disk.lately <= negligible && !slices.ContainsFunc(p.all, notable) {
		return 0
	}
	bySite := map[plan.Site][]time.Duration{p.members.SiteOf(p.self): {p.disk.lately}}
	for _, peer := range p.all {
		if heard(peer) {
			bySite[peer.site] = append(bySite[peer.site], peer.sync)
		}
	}
	var medians []time.Duration
	for _, times := range bySite {
		medians = append(medians, median(times))
	}
	return median(medians)
}

// median returns the higher of the middle two, if there are two.
func median(times []time.Duration) time.Duration {
	slices.Sort(times)
	return times[len(times)/2]
}

// noteFall counts it against a peer that it has fallen silent, unless it has said why, or it is this
// node that has lost touch.
func (p *Peers) noteFall(fallen *peer) {
	if fallen.leaving || p.clock.Now() >= fallen.watchedUntil {
		return
	}
	p.shake()
	if !fallen.slow && p.few(func(peer *peer) bool { return !p.Fresh(peer.id) && peer.alive || peer == fallen }) {
		fallen.fallen = true
		fallen.quarantine.begin(p.clock.Now(), firstQuarantine)
	}
}

func (p *Peers) shake() {
	if p.shakenAt == 0 || p.clock.Since(p.shakenAt) > shakenFor+steadyFor {
		p.shakenAt = p.clock.Now()
	}
}

// Shaken reports whether some peer or link has only just failed. Requests that it has held up have little time
// left, and may need any group next.
func (p *Peers) Shaken() bool { return p.shakenAt != 0 && p.clock.Since(p.shakenAt) < shakenFor }

// tendRests brings up to date which peers rest.
func (p *Peers) tendRests() {
	now := p.clock.Now()
	for _, peer := range p.all {
		peer.fallen = peer.fallen && !peer.alive && peer.since != 0
		if peer.fallen {
			peer.quarantine.restart(now)
		}
	}
	due := func(peer *peer) bool {
		// A rest does not end while the peer is in doubt: it may be falling silent again.
		return peer.alive && (now < peer.quarantine.until || peer.quarantined && !p.Fresh(peer.id))
	}
	few := p.few(due)
	for _, peer := range p.all {
		if quarantined := few && due(peer); quarantined != peer.quarantined {
			peer.quarantined, peer.news = quarantined, true
		}
	}
}

// few reports whether the cluster can well do without the peers that match: they are one node, one
// site of several, or a small share.
func (p *Peers) few(match func(*peer) bool) bool {
	var count, linked int
	var site plan.Site
	oneSite := len(p.sites) > 2
	for _, peer := range p.all {
		if peer.since != 0 {
			linked++
		}
		if match(peer) {
			oneSite = oneSite && (count == 0 || peer.site == site)
			count, site = count+1, peer.site
		}
	}
	return count <= max(1, linked/8) || oneSite
}

// Slow reports whether a node says that its disk is much slower than most.
func (p *Peers) Slow(id plan.NodeID) bool {
	if id == p.self {
		return p.disk.slow
	}
	peer := p.byID[id]
	return peer != nil && peer.slow && peer.since != 0
}

// StillSlow reports whether a node is Slow, and not just resting its disk: its last syncs were long.
func (p *Peers) StillSlow(id plan.NodeID) bool {
	if id == p.self {
		return p.disk.slow && p.disk.lately >= slowSync/2
	}
	return p.Slow(id) && p.byID[id].sync >= slowSync/2
}

// Flapping reports whether a node is back from falling silent, and not for the first time of late.
func (p *Peers) Flapping(id plan.NodeID) bool {
	peer := p.byID[id]
	return peer != nil && peer.quarantined && peer.quarantine.length > firstQuarantine
}

// isStranded reports whether a node says that it has lost touch with most sites. The few nodes that it
// still hears cannot tell that otherwise, and would go on following it and sending it requests.
func (p *Peers) isStranded(id plan.NodeID) bool {
	if id == p.self {
		return p.stranded
	}
	peer := p.byID[id]
	return peer != nil && peer.stranded && peer.since != 0
}

// Degraded reports whether a node is slow, flapping or stranded.
func (p *Peers) Degraded(id plan.NodeID) bool {
	return p.Slow(id) || p.Flapping(id) || p.isStranded(id)
}

// Quarantined reports whether a node should be given no new role: it is ailing, or only just back.
func (p *Peers) Quarantined(id plan.NodeID) bool {
	peer := p.byID[id]
	return p.Slow(id) || p.isStranded(id) || (peer != nil && peer.quarantined)
}
