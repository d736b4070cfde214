package host

import (
	"log/slog"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/capacity"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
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
	known model.Link // as it was last announced
}

func pathOf(peer plan.NodeID, lane wire.Lane) capacity.Path {
	return capacity.Path{Peer: peer, Lane: uint8(lane), Background: lane == wire.Bulk}
}

// Send implements outbox.Network.
func (m *meteredNetwork) Send(to plan.NodeID, lane wire.Lane, packet *wire.Packet) {
	packet.Hop = wire.Hop{Lane: lane, Sent: time.Duration(m.clock.Now()).Milliseconds()}
	if lane == wire.Bulk && !m.paced.Has(to) {
		m.paced = m.paced.With(to)
		m.Pace(to, m.paceTo(to))
	}
	m.Network.Send(to, lane, packet)
	m.meter.Sent(pathOf(to, lane), packet.Hop.Size)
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

// repace passes on the paces that are now in force.
func (m *meteredNetwork) repace() {
	m.paced = slices.DeleteFunc(m.paced, func(to plan.NodeID) bool {
		m.Pace(to, m.paceTo(to))
		return m.Queued(to, wire.Bulk) == 0
	})
}

// announce logs that a limit on the link of the node's site has been found, or forgotten.
func (m *meteredNetwork) announce(logger *slog.Logger, link model.Link) {
	tell := func(direction string, was, is model.Pipe) {
		switch {
		case is.Known() && !was.Known():
			logger.Info("this site's link has been full, so plans will be kept within it",
				"direction", direction, "mbit", int(is.Capacity*8/1e6+0.5))
		case was.Known() && !is.Known():
			logger.Info("this site's link no longer seems to have a limit", "direction", direction)
		}
	}
	tell("in", m.known.In, link.In)
	tell("out", m.known.Out, link.Out)
	m.known = link
}

// Measure implements control.Env.
func (e controlEnv) Measure() capacity.Report {
	m, members := &e.network, e.node.Peers.Membership()
	queued := func(p capacity.Path) int { return m.Queued(p.Peer, wire.Lane(p.Lane)) }
	return m.meter.Read(m.clock.Now(), members.SiteOf(e.node.Self), members.SiteOf, queued)
}
