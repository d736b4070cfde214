package node

import (
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/capacity"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A meteredNetwork measures each packet, so that the controller can learn the capacity of links. It is below
// the detours, and so sees the links that packets really cross.
type meteredNetwork struct {
	Network
	paceTo func(plan.NodeID) float64
	paced  plan.Nodes // those that have been sent background traffic since the lane was last empty

	clock *clock.Clock
	meter capacity.Meter

	sending sync.Mutex // held by Send while it changes the rest
}

func pathOf(peer plan.NodeID, lane wire.Lane) capacity.Path {
	return capacity.Path{Peer: peer, Lane: uint8(lane), Background: lane == wire.Bulk}
}

// Send implements outbox.Network.
func (m *meteredNetwork) Send(to plan.NodeID, lane wire.Lane, packet *wire.Packet) {
	packet.Hop = wire.Hop{Lane: lane, Sent: time.Duration(m.clock.Now()).Milliseconds()}
	if lane == wire.Bulk {
		m.startPacing(to)
	}
	m.Network.Send(to, lane, packet)
	m.sending.Lock()
	defer m.sending.Unlock()
	m.meter.Sent(pathOf(to, lane), packet.Hop.Size)
}

func (m *meteredNetwork) startPacing(to plan.NodeID) {
	m.sending.Lock()
	defer m.sending.Unlock()
	if !m.paced.Has(to) {
		m.paced = m.paced.With(to)
		m.Pace(to, m.paceTo(to))
	}
}

func (m *meteredNetwork) received(from plan.NodeID, packet *wire.Packet) {
	hop := packet.Hop
	if packet.Detour != nil && packet.Detour.From != from {
		m.meter.Passed(pathOf(from, hop.Lane), hop.Size) // it does not say which boot of from's clock stamped it
		return
	}
	sent := clock.Instant(time.Duration(hop.Sent) * time.Millisecond)
	excused := time.Duration(hop.Excused) * time.Millisecond
	m.meter.Received(pathOf(from, hop.Lane), hop.Size, packet.Boot.Nonce, sent, m.clock.Now(), excused)
}

// Repace passes on the paces that are now in force.
func (n *Node) Repace() {
	m := &n.network
	m.paced = slices.DeleteFunc(m.paced, func(to plan.NodeID) bool {
		m.Pace(to, m.paceTo(to))
		return m.Queued(to, wire.Bulk) == 0
	})
}

// Unsent implements control.Lanes.
func (m *meteredNetwork) Unsent(p capacity.Path) int { return m.Queued(p.Peer, wire.Lane(p.Lane)) }

// links implements env.Links, from what the controller has measured. The simulation can also have links taken for thin.
type links struct{ node *Node }

func (l links) RTT(to plan.NodeID) time.Duration { return l.node.Peers.RTT(to) }
func (l links) Capacity(to plan.NodeID) float64  { return l.node.Controller.View().Capacity(to) }
func (l links) Distance(a, b plan.NodeID) time.Duration {
	return l.node.Controller.View().Distance(a, b)
}

func (l links) assumedThin(id plan.NodeID) bool { return l.node.Knobs.AssumeThin>>(id%64)&1 != 0 }

func (l links) ThinUplink(id plan.NodeID) bool {
	return l.assumedThin(id) || l.node.Controller.View().ThinUplink(id)
}

func (l links) Full(to plan.NodeID) bool {
	if n := l.node; l.assumedThin(n.Self) || l.assumedThin(to) {
		return n.Peers.Membership().SiteOf(n.Self) != n.Peers.Membership().SiteOf(to)
	}
	return l.node.Controller.View().LinkFull(to)
}
