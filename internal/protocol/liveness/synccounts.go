package liveness

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A node with an old copy of its disk has forgotten votes, entries and refusals that others rely
// on, and nothing on that disk can tell it so. Its peers can. A node's mark rises with every sync
// of its log, at least once for each heartbeat, and travels in every packet. A boot that starts
// from a lower mark than a peer remembers is on an old disk: that peer ignores it and tells it so.
//
// A booting node is on probation, and takes no part in any group, until its peers have confirmed
// it. A rollback that none of those who answer in time has witnessed is not detected, so replicas and
// leases do not rely on this alone.

// RollbackCheckTime is how long a booting node waits for all its peers, before settling for most.
const RollbackCheckTime = 1500 * time.Millisecond

// A SyncCount is what a node remembers of another's disk.
type SyncCount struct {
	Node  plan.NodeID
	Nonce uint32
	Count uint64
}

// Code implements codec.Value.
func (m *SyncCount) Code(c *codec.Coder) {
	codec.Uint(c, 1, &m.Node)
	codec.Uint(c, 2, &m.Nonce)
	codec.Uint(c, 3, &m.Count)
}

// SyncCounts returns what this node must remember of others.
func (p *Peers) SyncCounts() []SyncCount {
	syncCounts := make([]SyncCount, 0, len(p.all))
	for _, peer := range p.all {
		if peer.syncCount > 0 {
			syncCounts = append(syncCounts, SyncCount{peer.id, peer.nonce, peer.syncCount})
		}
	}
	return syncCounts
}

// Admit checks a packet's header. If it returns a recall, the packet must be dropped and the recall
// sent. The packet may merely be a late one from an earlier boot, which is then not there to hear.
func (p *Peers) Admit(from plan.NodeID, packet *wire.Packet) (rebooted bool, notice *wire.RollbackNotice) {
	peer := p.peer(from)
	if packet.Boot.Nonce != peer.nonce {
		if packet.Boot.Start < peer.syncCount {
			return false, &wire.RollbackNotice{Nonce: packet.Boot.Nonce, SyncCount: peer.syncCount}
		}
		peer.nonce, peer.asked, peer.ready, peer.leaving = packet.Boot.Nonce, 0, false, false
		peer.news, peer.metAt, rebooted = true, p.clock.Now(), true
	}
	peer.empty = false
	if packet.SyncCount > peer.syncCount {
		peer.syncCount, peer.synced = packet.SyncCount, p.clock.Now()
	}
	return rebooted, nil
}

// RolledBack reports whether a recall is meant for this boot.
func (p *Peers) RolledBack(notice *wire.RollbackNotice) bool {
	return notice.Nonce == p.boot.Nonce && notice.SyncCount > p.boot.Start
}

// InRollbackCheck reports whether this node has yet to learn that its disk is not an old one.
func (p *Peers) InRollbackCheck() bool { return p.rollbackCheck }

// Confirmed reports whether a node has found nothing wrong with this boot.
func (p *Peers) Confirmed(id plan.NodeID) bool {
	return id == p.self || (p.byID[id] != nil && p.byID[id].confirmed)
}

// NoteEmpty records that a node's machine is running without a usable disk.
func (p *Peers) NoteEmpty(id plan.NodeID) { p.peer(id).empty = true }

// DiskLost reports whether there is no use in waiting to hear what a node's disk holds.
func (p *Peers) DiskLost(id plan.NodeID) bool {
	member, _ := p.members.Member(id)
	return member.Standing == membership.Removed || p.byID[id] != nil && p.byID[id].empty
}

// Acquit ends probation if every watched node has confirmed this boot. After a while it is enough
// that a majority of the sites have, and that quorate, which asks the same of some group, agrees.
func (p *Peers) Acquit(quorate func() bool) {
	sites := map[plan.Site]bool{p.members.SiteOf(p.self): true}
	for _, peer := range p.all {
		if peer.confirmed {
			sites[peer.site] = true
		}
	}
	if len(p.Unconfirmed()) == 0 || (p.clock.Since(p.started) > RollbackCheckTime && p.majorityOfSites(sites) && quorate()) {
		p.rollbackCheck = false
	}
}
