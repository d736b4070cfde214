package transport

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// maxStrangers bounds the peers known only from their handshakes.
const maxStrangers = 2048

// A peer is another node. It costs no goroutine until there is traffic.
type peer struct {
	id       plan.NodeID
	member   atomic.Pointer[membership.Member] // where it was last said to be
	ctx      context.Context                   // ends when it is removed, or the transport closes
	cancel   context.CancelFunc
	removed  atomic.Bool
	partner  atomic.Bool  // it shares a group with this node
	pace     atomic.Int64 // the most bytes a second on Bulk; zero for no limit
	links    [wire.Lanes]*link
	received [wire.Lanes]atomic.Int64

	vouchedUntil atomic.Int64 // until when its address is passed on, though it is not connected

	mu        sync.Mutex // guards base, oneWay, narrowing, and each link's meter, window and flight
	base      baseline
	oneWay    oneWay
	narrowing narrowing
}

func newPeer(t *Transport, member membership.Member) *peer {
	p := &peer{id: member.ID}
	p.ctx, p.cancel = context.WithCancel(t.ctx)
	p.locate(member)
	for lane := range p.links {
		p.links[lane] = newLink(t, p, wire.Lane(lane))
	}
	return p
}

func (p *peer) locate(member membership.Member) { p.member.Store(&member) }

func (p *peer) remove() {
	p.removed.Store(true)
	p.cancel()
}

// learn notes where a dialler says that it is. It returns nil if there are too many strangers.
func (t *Transport) learn(member membership.Member) *peer {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p := t.peer(member.ID); p != nil {
		p.locate(member)
		return p
	}
	peers := maps.Clone(*t.peers.Load())
	if len(peers) >= len(t.members.Members)+maxStrangers {
		return nil
	}
	peers[member.ID] = newPeer(t, member)
	t.peers.Store(&peers)
	return peers[member.ID]
}
