package liveness

import (
	"maps"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// RollbackCheckTime is how long a booting node waits for all its peers, before it settles for most.
const RollbackCheckTime = 1500 * time.Millisecond

// A SyncCount is what a node remembers of another's disk.
type SyncCount struct {
	Node    plan.NodeID
	Nonce   uint32
	Count   uint64
	Lineage wire.Lineage
	WholeIn uint64 // as in a wire.LineageRecord
}

// Code implements codec.Value.
func (m *SyncCount) Code(c *codec.Coder) {
	codec.Uint(c, 1, &m.Node)
	codec.Uint(c, 2, &m.Nonce)
	codec.Uint(c, 3, &m.Count)
	codec.Uint(c, 160, &m.Lineage)
	codec.Uint(c, 161, &m.WholeIn)
}

// A RollbackCheck catches a node that boots from an old copy of its disk.
//
// Such a node has forgotten votes, entries and refusals that others rely on, and nothing on that disk can tell it so.
// Its peers can. A node's sync counter rises with every sync of its log, at least once for each heartbeat, and travels
// in every packet. A boot that starts from a lower count than a peer remembers is on an old disk: that peer ignores it,
// and sends it a notice.
//
// A booting node takes no part in any group until its peers have confirmed it. A rollback is not detected if none of
// those that answer in time has witnessed the lost syncs, so replicas and leases do not rely on this check alone.
type RollbackCheck struct {
	clock    *clock.Clock
	boot     wire.Boot
	bootedAt clock.Instant
	passed   bool
	peers    map[plan.NodeID]*peerBoot

	// See lineage.go.
	lineage          wire.Lineage
	lineageConfirmed bool
	inherits         bool
	vouched          bool
	forgotten        int
}

// A peerBoot is the newest boot of a peer that has been admitted.
type peerBoot struct {
	nonce     uint32
	syncCount uint64        // never falls, even from one boot to the next
	metAt     clock.Instant // when it was first heard from; zero if that was before this node booted
	lineage   wire.Lineage  // zero if it is not known
	forgotten int           // RollbackCheck.forgotten, when that was last forgotten
	inherited bool          // this boot has that from its disk alone
	confirmed bool          // it has found nothing wrong with this node's boot
	empty     bool          // its machine has been found without a usable disk, since it was last heard from
	old       bool          // likewise, with a copy of its disk that is known to be old

	waivedUntil clock.Instant // see Waive

	// See hearsay.go.
	wholeIn      uint64       // as in a wire.LineageRecord
	heard        wire.Lineage // the last that this boot has heard from any boot of the peer
	heardSeveral bool
	// The peer's boot had heard this one's lineage before toldBy, and was still running after ranAt.
	toldBy, ranAt clock.Instant
}

func newRollbackCheck(boot wire.Boot, c *clock.Clock, remembered []SyncCount) RollbackCheck {
	r := RollbackCheck{clock: c, boot: boot, bootedAt: c.Now(), peers: make(map[plan.NodeID]*peerBoot)}
	r.lineage, r.lineageConfirmed = wire.Lineage(boot.Nonce), true
	for _, count := range remembered {
		r.peers[count.Node] = &peerBoot{nonce: count.Nonce, syncCount: count.Count}
	}
	return r
}

func (r *RollbackCheck) peer(id plan.NodeID) *peerBoot {
	peer := r.peers[id]
	if peer == nil {
		peer = new(peerBoot)
		r.peers[id] = peer
	}
	return peer
}

func (r *RollbackCheck) known(id plan.NodeID) peerBoot {
	if peer := r.peers[id]; peer != nil {
		return *peer
	}
	return peerBoot{}
}

// admit checks a packet's header. A notice may also be for a late packet from an earlier boot, which is then not there
// to receive it.
func (r *RollbackCheck) admit(from plan.NodeID, packet *wire.Packet) (rebooted, synced bool, _ *wire.RollbackNotice) {
	peer := r.peer(from)
	if rebooted = packet.Boot.Nonce != peer.nonce; rebooted {
		if packet.Boot.Start < peer.syncCount {
			return false, false, &wire.RollbackNotice{Nonce: packet.Boot.Nonce, SyncCount: peer.syncCount}
		}
		peer.nonce, peer.metAt = packet.Boot.Nonce, r.clock.Now()
		peer.toldBy, peer.ranAt = 0, 0
	}
	synced = packet.SyncCount > peer.syncCount
	peer.syncCount, peer.empty, peer.old = max(peer.syncCount, packet.SyncCount), false, false
	peer.waivedUntil = 0
	return rebooted, synced, nil
}

// RolledBack reports whether a notice is meant for this boot.
func (r *RollbackCheck) RolledBack(notice *wire.RollbackNotice) bool {
	return notice.Nonce == r.boot.Nonce && notice.SyncCount > r.boot.Start
}

// Passed reports whether enough peers have confirmed that this node's disk is not an old one.
func (r *RollbackCheck) Passed() bool { return r.passed }

// NoteEmpty records that a node's machine is running without a usable disk.
func (r *RollbackCheck) NoteEmpty(id plan.NodeID) { r.peer(id).empty = true }

// NoteOld records that no check is to wait for a node: its disk has been found old.
func (r *RollbackCheck) NoteOld(id plan.NodeID) { r.peer(id).old = true }

// Waive records an operator's word that no check need wait for a node. That says nothing of disks that are restored later,
// so it lasts only for a MemberLeaseTerm, or until the node is heard from.
func (r *RollbackCheck) Waive(id plan.NodeID) {
	r.peer(id).waivedUntil = r.clock.Now().Add(MemberLeaseTerm)
}

// SyncCounts returns what this node must remember of the others, with or without the lineages that it has only inherited.
func (r *RollbackCheck) SyncCounts(inherited bool) []SyncCount {
	counts := make([]SyncCount, 0, len(r.peers))
	for _, id := range slices.Sorted(maps.Keys(r.peers)) {
		if peer := r.peers[id]; peer.syncCount > 0 || peer.lineage != 0 {
			count := SyncCount{Node: id, Nonce: peer.nonce, Count: peer.syncCount}
			if inherited || !peer.inherited {
				count.Lineage, count.WholeIn = peer.lineage, peer.wholeIn
			}
			counts = append(counts, count)
		}
	}
	return counts
}

// Unconfirmed returns the members that this boot has watched, and that have yet to confirm it.
func (p *Peers) Unconfirmed() (nodes plan.Nodes) {
	for _, peer := range p.all {
		if peer.watchedUntil != 0 && !p.Confirmed(peer.id) && !p.members.Removed(peer.id) {
			nodes = append(nodes, peer.id)
		}
	}
	return nodes
}

// Consulted returns the peers that have answered a heartbeat which this boot sent at some time or later, and those
// that have been removed.
func (p *Peers) Consulted(since clock.Instant) (nodes plan.Nodes) {
	for _, peer := range p.all {
		if p.Confirmed(peer.id) && peer.echo >= since || p.members.Removed(peer.id) {
			nodes = nodes.With(peer.id)
		}
	}
	return nodes
}

// CheckRollback passes the check once every watched node has Confirmed this boot. After RollbackCheckTime it is enough
// that a majority of the sites do, if the caller has found that a majority of one of the node's groups does too.
// After a warm restart that is enough as soon as the rest are Down, and the group may be the system group as it now is.
func (p *Peers) CheckRollback(groupConfirmed bool) {
	r := &p.Rollback
	if r.passed {
		return
	}
	groupConfirmed = groupConfirmed || r.Warm() && plan.MajorityOf(p.Lease.system.Voters).Met(p.Lease.knowsLineage)
	mostConfirmed := groupConfirmed && p.mostSites(func(peer *peer) bool { return p.Confirmed(peer.id) })
	awaited := slices.DeleteFunc(p.Unconfirmed(), p.DiskLost)
	mayAnswer := func(id plan.NodeID) bool { return p.Health(id) != Down }
	waited := p.clock.Since(r.bootedAt) > RollbackCheckTime || r.Warm() && !slices.ContainsFunc(awaited, mayAnswer)
	r.passed = len(awaited) == 0 || waited && mostConfirmed
}
