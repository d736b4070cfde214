package liveness

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A node keeps a reserve on its disk, since even deleting takes room: for the log, for flushes, and for
// the compactions that then free more. A node that is down to its reserve is full. Its heartbeats say so,
// and the leaders of its groups refuse the writes that would add to it.

// maxReserve covers the log's segments, the memtables and the largest compactions, all at once.
const maxReserve = 2 << 30

// crampedFor is how long a node that has had no room for a snapshot asks to be given no more.
const crampedFor = 10 * time.Second

// Space is the size of a node's disk, or its quota, and how much of that is free. The zero value is
// for a node that cannot tell, and is never full.
type Space struct{ Total, Free int64 }

// Reserve returns how much the node keeps free.
func (s Space) Reserve() int64 { return min(s.Total/4, maxReserve) }

// SetSpace reports whether this node has just become full, or ceased to be.
func (p *Peers) SetSpace(s Space) bool {
	was := p.full
	p.space = s
	p.full = s.Total > 0 && p.Room() < 0
	return p.full != was
}

// Space returns what SetSpace was last given.
func (p *Peers) Space() Space { return p.space }

// Room returns how many bytes this node can take before it is full. On a full node it is negative, by
// what must be freed. That is somewhat more than was lacking, or each flush could tip it back.
func (p *Peers) Room() int64 {
	room := p.space.Free - p.space.Reserve()
	if p.full {
		room -= p.space.Reserve() / 8
	}
	return room
}

// Exhausted reports whether this node has used up half of its reserve too.
func (p *Peers) Exhausted() bool { return p.full && p.space.Free < p.space.Reserve()/2 }

// Full reports whether a node says that its disk is nearly full.
func (p *Peers) Full(id plan.NodeID) bool {
	if id == p.self {
		return p.full
	}
	peer := p.byID[id]
	return peer != nil && peer.full && peer.since != 0
}

// NoRoom notes that this node has turned a snapshot down for its size.
func (p *Peers) NoRoom() { p.crampedUntil = p.clock.Now().Add(crampedFor) }

// Cramped reports whether a node says that it has no room for replicas: it is full, or nearly so.
func (p *Peers) Cramped(id plan.NodeID) bool {
	if id == p.self {
		return p.full || p.clock.Now() < p.crampedUntil
	}
	peer := p.byID[id]
	return peer != nil && peer.cramped && peer.since != 0
}
