// Package liveness decides from heartbeats which nodes are worth waiting for, and how far away they
// are. A wrong guess about that costs time, never safety. See also ailing.go.
//
// It also catches a node that comes back with an old disk, which does matter for safety: see marks.go.
//
// Two nodes exchange heartbeats only while one of them watches the other, so their number follows
// the peers that a node works with, and not the size of the cluster.
package liveness

import (
	"cmp"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// Interval is the time between heartbeats.
	Interval = 100 * time.Millisecond

	// Suspicion, an election and the end of the old leader's lease must fit into two seconds.
	suspectAfter = 375 * time.Millisecond
	// A voter helps depose a leader that it merely doubts, because voters suspect at different times.
	doubtAfter = 225 * time.Millisecond
	// The extra patience with a node that still sends heartbeats: if it does not hear ours, and if its
	// log has stopped syncing.
	deafFor, stuckFor = 25 * time.Millisecond, 325 * time.Millisecond
	// A site is cut off when it has not heard from a majority of sites for this long.
	cutOffAfter = 1200 * time.Millisecond

	watchFor = 10 * time.Second
	// A stranger gets time to be dialled and to answer before it is suspected.
	firstAnswerWithin = time.Second
	unknownDistance   = 150 * time.Millisecond
)

type peer struct {
	id   plan.NodeID
	site plan.Site

	since        clock.Instant // when heartbeats to it began, or zero while there are none
	watchedUntil clock.Instant // this node needs them until then,
	wantedUntil  clock.Instant // and the peer does until then

	heard    clock.Instant // its last heartbeat
	answered clock.Instant // about when it last heard this node, as its echoes tell
	synced   clock.Instant // the last rise of its mark
	asked    clock.Instant // the Sent of its last heartbeat, on its clock
	echo     clock.Instant
	rtt      time.Duration
	detoured bool // since that was last measured

	reroutedAt clock.Instant // what was sent to it before then went by a way that had failed

	nonce     uint32
	metAt     clock.Instant // when that boot was first heard from, unless it was before this node booted
	syncCount uint64
	confirmed bool // it has found nothing wrong with this boot of ours
	empty     bool // its machine has been found without a usable disk, since it was last heard from
	ready     bool
	leaving   bool

	sync        time.Duration // how long its syncs take, as it says
	slow        bool
	full        bool
	cramped     bool
	stranded    bool
	quarantine  quarantine
	fallen      bool // its rest begins when it is back
	quarantined bool

	alive        bool // as last reported by Changes
	aliveChanged clock.Instant
	fading       bool // as last found by Doubts
	news         bool // something else happened that Changes must report
}

// Peers is one node's view of the others.
type Peers struct {
	self      plan.NodeID
	boot      wire.Boot
	clock     *clock.Clock
	members   *membership.View
	sites     []plan.Site
	home      plan.Site
	witnesses [][]plan.NodeID // for each site, its nodes in the order in which to watch them

	byID     map[plan.NodeID]*peer
	all      []*peer // in order of ID
	distance map[plan.Site]time.Duration

	// Each is a ration.
	inquiries                  [mostInquiries]place
	awaitedNear, awaitedRemote [mostAwaited]place

	space        Space
	crampedUntil clock.Instant
	full         bool
	disk         disk
	usualSync    time.Duration
	jitter       time.Duration // the most by which a heartbeat has been late, fading

	started       clock.Instant
	lastIteration clock.Instant
	shakenAt      clock.Instant
	resumedAt     clock.Instant // see resume.go
	suspicion     kv.Revision   // see rumour.go
	rollbackCheck bool
	leaving       bool
	connected     bool
	deaf          bool
	stranded      bool // it has been connected in this boot, and is not now
}

// New returns the view of a node that has just booted, and is on probation.
func New(self plan.NodeID, boot wire.Boot, c *clock.Clock, remembered []SyncCount) *Peers {
	p := &Peers{
		self: self, boot: boot, clock: c, members: &membership.View{},
		byID:     make(map[plan.NodeID]*peer),
		distance: make(map[plan.Site]time.Duration),
		started:  c.Now(), lastIteration: c.Now(), rollbackCheck: true,
	}
	for _, m := range remembered {
		peer := p.peer(m.Node)
		peer.nonce, peer.syncCount = m.Nonce, m.Count
	}
	return p
}

// SetMembership tells which nodes are in which sites.
func (p *Peers) SetMembership(r *membership.View) {
	before := p.members
	p.members, p.sites = r, r.Sites()
	p.home, p.witnesses = r.SiteOf(p.self), witnessesOf(p.self, r)
	for _, peer := range p.all {
		peer.site = r.SiteOf(peer.id)
	}
	p.pardonPinned(before.Policies, r.Policies)
}

// Membership returns the roster in use.
func (p *Peers) Membership() *membership.View { return p.members }

func (p *Peers) peer(id plan.NodeID) *peer {
	if known := p.byID[id]; known != nil {
		return known
	}
	added := &peer{id: id, site: p.members.SiteOf(id)}
	i, _ := slices.BinarySearchFunc(p.all, id, func(p *peer, id plan.NodeID) int { return cmp.Compare(p.id, id) })
	p.all = slices.Insert(p.all, i, added)
	p.byID[id] = added
	return added
}

// Watch keeps heartbeats going with a node for the next several seconds.
func (p *Peers) Watch(id plan.NodeID) {
	if id == p.self {
		return
	}
	peer := p.peer(id)
	peer.watchedUntil = p.clock.Now().Add(watchFor)
	if peer.since == 0 {
		peer.since = p.clock.Now()
	}
}

// Watched reports whether this node is asking another for heartbeats.
func (p *Peers) Watched(id plan.NodeID) bool { return p.clock.Now() < p.peer(id).watchedUntil }

// Advance must be called at the start of each turn. A node that has been paused has heard nothing
// for a while, and must not blame its peers for that.
func (p *Peers) Advance() {
	gap := p.clock.Since(p.lastIteration)
	p.lastIteration = p.clock.Now()
	p.disk.advance(gap, p.usualSync)
	p.fadeJitter(gap)
	p.noteGap(gap)
	if gap < Interval {
		return
	}
	for _, peer := range p.all {
		if peer.alive {
			gap := min(gap, p.clock.Since(max(peer.heard, peer.synced)))
			peer.heard, peer.answered, peer.synced = peer.heard.Add(gap), peer.answered.Add(gap), peer.synced.Add(gap)
		}
	}
}

// Linked returns the nodes that should be sent heartbeats.
func (p *Peers) Linked() plan.Nodes {
	var linked plan.Nodes
	for _, peer := range p.all {
		if p.clock.Now() < max(peer.watchedUntil, peer.wantedUntil) {
			linked = append(linked, peer.id)
		} else {
			peer.since = 0
		}
	}
	return linked
}

// Heartbeat returns a heartbeat for a node, short of its lease and whether this node is ready.
func (p *Peers) Heartbeat(to plan.NodeID) *wire.Heartbeat {
	peer, now := p.peer(to), p.clock.Now()
	return &wire.Heartbeat{
		Sent: now, Echo: peer.asked, EchoNonce: peer.nonce, Held: now.Sub(peer.heard),
		Wanted: now < peer.watchedUntil, Leaving: p.leaving, Membership: p.members.Revision,
		Sync: p.disk.lately.Truncate(time.Millisecond), Slow: p.disk.slow, Stranded: p.stranded,
		Full: p.full, Cramped: p.Cramped(p.self), Suspicion: p.rumour(),
	}
}

// Hear takes in a heartbeat from a packet that Admit has passed. It reports whether the heartbeat
// answers this boot of the node.
func (p *Peers) Hear(from plan.NodeID, h *wire.Heartbeat) bool {
	peer, now := p.peer(from), p.clock.Now()
	p.suspicion = max(p.suspicion, h.Suspicion)
	if h.Wanted {
		peer.wantedUntil = now.Add(time.Second)
		if peer.since == 0 {
			peer.since = now
		}
	}
	if h.Sent > peer.asked {
		if !peer.detoured {
			p.noteJitter(now.Sub(peer.heard) - Interval)
		}
		peer.news = peer.news || peer.leaving != h.Leaving || peer.slow != h.Slow || peer.stranded != h.Stranded
		peer.sync, peer.slow, peer.stranded = h.Sync, h.Slow, h.Stranded
		peer.full, peer.cramped = h.Full, h.Cramped
		peer.heard, peer.asked, peer.ready, peer.leaving = now, h.Sent, h.Ready, h.Leaving
	}
	if h.EchoNonce != p.boot.Nonce || h.Echo == 0 {
		return false
	}
	peer.confirmed = true
	if h.Echo > peer.echo {
		peer.echo, peer.answered = h.Echo, max(peer.answered, now.Add(-h.Held))
		p.measure(peer, now.Sub(h.Echo)-h.Held)
	}
	return true
}

// measure follows a falling round trip at once and a rising one slowly, so that one late heartbeat
// does not make a node look far away.
func (p *Peers) measure(peer *peer, sample time.Duration) {
	// No route is longer than this. One sample that is must have waited out a pause, and taken at its
	// word it would put off this node's elections for twice as long as the pause lasted.
	const longestRoute = time.Second
	switch sample = max(sample, time.Microsecond); {
	case sample < peer.rtt:
		peer.rtt, peer.detoured = sample, false
	case peer.rtt == 0 || peer.detoured:
		peer.rtt, peer.detoured = min(sample, max(peer.rtt, longestRoute)), false
	default:
		peer.rtt += min(sample-peer.rtt, peer.rtt+time.Millisecond) / 32
	}
	p.distance[peer.site] = peer.rtt
}

// Detoured notes that a node's heartbeats come through a third, so that a longer round trip is no accident.
func (p *Peers) Detoured(id plan.NodeID) { p.peer(id).detoured = true }

// Reroute notes that packets for a node now go another way, because the last had failed.
func (p *Peers) Reroute(id plan.NodeID) {
	peer := p.peer(id)
	peer.reroutedAt, peer.news = p.clock.Now(), true
	p.shake()
}

// Lost reports whether there is no use in waiting for an answer to what was sent to a node at an instant.
// A detour is often found before the node is suspected, and nothing else would then tell of the loss.
func (p *Peers) Lost(id plan.NodeID, sentAt clock.Instant) bool {
	peer := p.byID[id]
	return peer != nil && sentAt < peer.reroutedAt || p.Suspect(id)
}

func (p *Peers) silentFor(peer *peer) time.Duration {
	stuck := p.clock.Since(peer.synced) - stuckFor - diskMargin*p.usualSync
	return max(p.outOfTouchFor(peer), stuck)
}

// outOfTouchFor is silentFor, leaving out the peer's disk.
func (p *Peers) outOfTouchFor(peer *peer) time.Duration {
	silent := p.clock.Since(peer.heard)
	deaf := p.clock.Since(peer.answered) - min(silent, Interval) - deafFor // its next heartbeat may say otherwise
	return max(silent, deaf)
}

func (p *Peers) within(id plan.NodeID, timeout time.Duration) bool {
	if id == p.self {
		return true
	}
	peer := p.byID[id]
	return peer != nil && peer.ready && peer.answered != 0 && p.silentFor(peer) < timeout
}

// Alive reports whether a node is known to be working.
func (p *Peers) Alive(id plan.NodeID) bool { return p.within(id, suspectAfter) }

// Fresh reports whether a node is alive beyond doubt.
func (p *Peers) Fresh(id plan.NodeID) bool { return p.within(id, doubtAfter) }

// Fading reports whether a node is in doubt, and will be suspected within a time unless it is heard.
// Where heartbeats are often late, that means too little to be acted on.
func (p *Peers) Fading(id plan.NodeID, within time.Duration) bool {
	return p.jitter < punctual && p.Alive(id) && p.OutOfTouch(id) &&
		p.outOfTouchFor(p.byID[id]) >= suspectAfter-within
}

// OutOfTouch reports whether a node is in doubt because it is not heard, or does not hear.
func (p *Peers) OutOfTouch(id plan.NodeID) bool {
	peer := p.byID[id]
	return id != p.self && peer != nil && p.outOfTouchFor(peer) >= doubtAfter
}

// Doubts returns the nodes that have begun to fade since the last call.
func (p *Peers) Doubts() (doubted plan.Nodes) {
	for _, peer := range p.all {
		fading := peer.alive && p.Fading(peer.id, suspectAfter)
		if fading && !peer.fading {
			doubted = append(doubted, peer.id)
		}
		peer.fading = fading
	}
	return doubted
}

// Suspect reports whether a node is not alive, although it has had the time to show it.
func (p *Peers) Suspect(id plan.NodeID) bool {
	if p.Alive(id) {
		return false
	}
	peer := p.byID[id]
	if peer == nil || peer.since == 0 {
		return false
	}
	return peer.answered > peer.since || p.clock.Since(peer.since) > firstAnswerWithin
}

// Usable reports whether requests can be sent to a node.
func (p *Peers) Usable(id plan.NodeID) bool { return !p.Suspect(id) && !p.Leaving(id) }

// Well reports whether they should be.
func (p *Peers) Well(id plan.NodeID) bool { return p.Usable(id) && !p.Degraded(id) }

// DownFor returns how long a node has been suspected, or zero if it is not.
func (p *Peers) DownFor(id plan.NodeID) time.Duration {
	if !p.Suspect(id) {
		return 0
	}
	peer := p.byID[id]
	if peer.alive {
		return time.Nanosecond
	}
	return p.clock.Since(max(peer.aliveChanged, peer.since))
}

// Leave has this node's heartbeats say that it is shutting down.
func (p *Peers) Leave() { p.leaving = true }

// Leaving reports whether a node has said that it is shutting down.
func (p *Peers) Leaving(id plan.NodeID) bool {
	if id == p.self {
		return p.leaving
	}
	peer := p.byID[id]
	return peer != nil && peer.leaving
}

// Rebooted reports whether a node has been heard to boot within a time.
func (p *Peers) Rebooted(id plan.NodeID, within time.Duration) bool {
	if id == p.self {
		return p.clock.Since(p.started) < within
	}
	peer := p.byID[id]
	return peer != nil && peer.metAt != 0 && p.clock.Since(peer.metAt) < within
}

// Boot returns this run of the node's own process.
func (p *Peers) Boot() wire.Boot { return p.boot }

// Nonce tells a node's boots apart. It is zero until the node has been heard from.
func (p *Peers) Nonce(id plan.NodeID) uint32 {
	if peer := p.byID[id]; peer != nil {
		return peer.nonce
	}
	return 0
}

// RTT returns the round trip to a node, or failing that to another in its site.
func (p *Peers) RTT(id plan.NodeID) time.Duration {
	if id == p.self {
		return 0
	}
	if peer := p.byID[id]; peer != nil && peer.rtt > 0 {
		return peer.rtt
	}
	site := p.members.SiteOf(id)
	if site == p.members.SiteOf(p.self) {
		return time.Millisecond
	}
	return cmp.Or(p.distance[site], unknownDistance)
}

// Nearest returns the nearest of the nodes that pass ok, or zero.
func (p *Peers) Nearest(nodes plan.Nodes, ok func(plan.NodeID) bool) plan.NodeID {
	var nearest plan.NodeID
	var least time.Duration
	for _, id := range nodes {
		if rtt := p.RTT(id); (nearest == 0 || rtt < least) && ok(id) {
			nearest, least = id, rtt
		}
	}
	return nearest
}

// Changes returns the nodes that have died, come alive, restarted, begun to leave, or begun or
// ceased to rest since the last call, and brings Connected up to date.
func (p *Peers) Changes() plan.Nodes {
	var changed plan.Nodes
	for _, peer := range p.all {
		alive := p.Alive(peer.id)
		if !alive && p.clock.Now() < peer.watchedUntil && p.Suspect(peer.id) {
			p.suspicion = p.clock.Reading()
		}
		if alive != peer.alive {
			peer.alive, peer.aliveChanged, peer.news = alive, p.clock.Now(), true
			if !alive {
				p.noteFall(peer)
			}
		}
	}
	p.tendRests()
	for _, peer := range p.all {
		if peer.news {
			peer.news = false
			changed = append(changed, peer.id)
		}
	}
	hears := p.hearsMostSites(suspectAfter)
	p.deaf = !hears && (p.deaf || p.connected && p.jitter < punctual)
	if connected := hears || p.hearsMostSites(cutOffAfter); connected != p.connected {
		p.connected, p.stranded = connected, !connected
		changed = append(changed, p.self)
	}
	return changed
}

func (p *Peers) hearsMostSites(within time.Duration) bool {
	reached := map[plan.Site]bool{p.members.SiteOf(p.self): true}
	for _, peer := range p.all {
		if p.within(peer.id, within) {
			reached[peer.site] = true
		}
	}
	return p.majorityOfSites(reached)
}

func (p *Peers) majorityOfSites(among map[plan.Site]bool) bool {
	count := 0
	for _, site := range p.sites {
		if among[site] {
			count++
		}
	}
	return count > len(p.sites)/2 || len(p.sites) == 0
}

// Deaf reports whether this node has suddenly stopped hearing most sites, and still does not.
func (p *Peers) Deaf() bool { return p.deaf }

// Connected reports whether this node reaches a majority of the sites.
func (p *Peers) Connected() bool { return p.connected }
