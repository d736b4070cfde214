package liveness

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/roster"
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

// ProbationFor is how long a booting node waits for all its peers, before settling for most.
const ProbationFor = 1500 * time.Millisecond

// A Mark is what a node remembers of another's disk.
type Mark struct {
	Node  plan.NodeID
	Nonce uint32
	Mark  uint64
}

// Code implements codec.Value.
func (m *Mark) Code(c *codec.Coder) {
	codec.Uint(c, &m.Node)
	codec.Uint(c, &m.Nonce)
	codec.Uint(c, &m.Mark)
}

// Marks returns what this node must remember of others.
func (p *Peers) Marks() []Mark {
	marks := make([]Mark, 0, len(p.all))
	for _, peer := range p.all {
		if peer.mark > 0 {
			marks = append(marks, Mark{peer.id, peer.nonce, peer.mark})
		}
	}
	return marks
}

// Admit checks a packet's header. If it returns a recall, the packet must be dropped and the recall
// sent. The packet may merely be a late one from an earlier boot, which is then not there to hear.
func (p *Peers) Admit(from plan.NodeID, packet *wire.Packet) (rebooted bool, recall *wire.Recall) {
	peer := p.peer(from)
	if packet.Boot.Nonce != peer.nonce {
		if packet.Boot.Start < peer.mark {
			return false, &wire.Recall{Nonce: packet.Boot.Nonce, Mark: peer.mark}
		}
		peer.nonce, peer.asked, peer.ready, peer.leaving = packet.Boot.Nonce, 0, false, false
		peer.news, peer.metAt, rebooted = true, p.clock.Now(), true
	}
	peer.empty = false
	if packet.Mark > peer.mark {
		peer.mark, peer.synced = packet.Mark, p.clock.Now()
	}
	return rebooted, nil
}

// Recalled reports whether a recall is meant for this boot.
func (p *Peers) Recalled(recall *wire.Recall) bool {
	return recall.Nonce == p.boot.Nonce && recall.Mark > p.boot.Start
}

// OnProbation reports whether this node has yet to learn that its disk is not an old one.
func (p *Peers) OnProbation() bool { return p.probation }

// Confirmed reports whether a node has found nothing wrong with this boot.
func (p *Peers) Confirmed(id plan.NodeID) bool {
	return id == p.self || (p.byID[id] != nil && p.byID[id].confirmed)
}

// NoteEmpty records that a node's machine is running without a usable disk.
func (p *Peers) NoteEmpty(id plan.NodeID) { p.peer(id).empty = true }

// DiskLost reports whether there is no use in waiting to hear what a node's disk holds.
func (p *Peers) DiskLost(id plan.NodeID) bool {
	member, _ := p.roster.Member(id)
	return member.Standing == roster.Removed || p.byID[id] != nil && p.byID[id].empty
}

// Acquit ends probation if every watched node has confirmed this boot. After a while it is enough
// that a majority of the sites have, and that quorate, which asks the same of some group, agrees.
func (p *Peers) Acquit(quorate func() bool) {
	sites := map[plan.Site]bool{p.roster.SiteOf(p.self): true}
	for _, peer := range p.all {
		if peer.confirmed {
			sites[peer.site] = true
		}
	}
	if len(p.Unconfirmed()) == 0 || (p.clock.Since(p.started) > ProbationFor && p.majorityOfSites(sites) && quorate()) {
		p.probation = false
	}
}
