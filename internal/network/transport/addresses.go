package transport

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A peer's address comes from the membership, from its own handshake, or from a hint. A wrong one costs only time, since
// every handshake checks the cluster and the ID of the node that answers.

// firsthandFor is how long a hint that a peer gave of itself is passed on. It covers the longest pause between two.
const firsthandFor = 30 * time.Second

func (p *peer) reached() bool { return p.links[wire.Control].connected.Load() }

// Reach returns the peers to which heartbeats have a connection, and those that they are dialling.
func (t *Transport) Reach() (reached, dialling plan.Nodes) {
	for id, p := range *t.peers.Load() {
		if p.reached() {
			reached = reached.With(id)
		} else if p.links[wire.Control].running.Load() && !p.removed.Load() {
			dialling = dialling.With(id)
		}
	}
	return reached, dialling
}

// Hint gives the address of a peer, on its own word if firsthand. It is ignored while the peer is connected.
func (t *Transport) Hint(id plan.NodeID, address string, firsthand bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.peer(id)
	if p == nil || p.reached() {
		return
	}
	moved := *p.member.Load()
	moved.Peer = address
	p.locate(moved)
	if firsthand {
		p.vouchedUntil.Store(int64(now() + firsthandFor))
	}
}

// Whereabouts returns the address of a peer that is connected, or has lately given it. Otherwise it returns "".
func (t *Transport) Whereabouts(id plan.NodeID) string {
	if p := t.peer(id); p != nil && (p.reached() || int64(now()) < p.vouchedUntil.Load()) {
		return p.member.Load().Peer
	}
	return ""
}

// Follow returns where to call the member that the membership lists at an address. A move is listed only once a
// majority is up.
func (t *Transport) Follow(listed string) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	address := listed
	for _, m := range t.members.Members {
		if m.Peer == listed && m.Standing != membership.Removed {
			if address = t.peer(m.ID).member.Load().Peer; address == listed {
				break // it has taken over the address of another
			}
		}
	}
	return address
}
