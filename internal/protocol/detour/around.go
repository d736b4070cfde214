package detour

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A roundabout is what a node knows of the relays to one that it sends packets around to.
type roundabout struct {
	via   plan.NodeID // it has brought an answer since the last packet, or else zero
	tries int
}

// SendAround sends a packet through a relay, unless a detour already takes all that node's packets. It keeps to a relay
// that brings answers, and otherwise tries each site in turn.
func (m *Map) SendAround(to plan.NodeID, packet wire.Packet) {
	if m.Via(to) != 0 {
		return
	}
	r := m.around[to]
	if r == nil {
		r = &roundabout{tries: int(to)}
		m.around[to] = r
	}
	via := r.via
	if via == 0 {
		via = m.relayInTurn(r.tries)
		r.tries++
	}
	r.via = 0
	if via != 0 && via != to {
		m.sendBy(wire.Detour{From: m.self, Via: via, To: to, Lane: wire.Control, Searching: true}, packet)
	}
}

// relayInTurn returns a node to which the link is intact, or zero. Successive turns go through the sites, and then through
// each site's nodes.
func (m *Map) relayInTurn(turn int) plan.NodeID {
	sites := m.intactBySite()
	if len(sites) == 0 {
		return 0
	}
	links := sites[turn%len(sites)]
	return links[turn/len(sites)%len(links)].id
}

// StartCut is for a node with which heartbeats are about to begin, and which has answered only through a relay.
func (m *Map) StartCut(id, relay plan.NodeID) {
	l := m.link(id)
	l.dueAt = 0
	m.follow(l, relay)
}
