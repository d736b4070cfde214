package detour_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/detour"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env/envtest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// TestScripts runs the maps of a few nodes, which all exchange heartbeats. A packet takes one tick of 25 ms from one
// node to the next. Nodes are dealt to sites in turn.
//
//	start COUNT [sites=COUNT]          and run for a second
//	run DURATION [searches]            print each change of route, and perhaps count the packets of searches
//	cut NODES NODES [one-way] | mend
//	stop NODE | wake NODE              pause a node, and lose what is sent to it
//	send FROM TO                       send a packet, and print its path when it arrives
func TestScripts(t *testing.T) {
	envtest.Walk(t, func() func(envtest.Command) { return (&cluster{cuts: make(map[hop]bool)}).run })
}

const tick = 25 * time.Millisecond

type hop struct{ from, to plan.NodeID }

type delivery struct {
	hop
	packet wire.Packet
}

type cluster struct {
	clock    clock.Clock
	members  membership.View
	nodes    []*node // from ID 1
	cuts     map[hop]bool
	inFlight []delivery
	ticks    int
	searches int
}

type node struct {
	*cluster
	id      plan.NodeID
	routes  *detour.Map
	stopped bool
	vias    map[plan.NodeID]plan.NodeID // as last printed
}

func (n *node) Membership() *membership.View      { return &n.members }
func (n *node) Watched(plan.NodeID) bool          { return true }
func (n *node) Overdue() time.Duration            { return 175 * time.Millisecond }
func (n *node) Queued(plan.NodeID, wire.Lane) int { return 0 }

func (n *node) Send(to plan.NodeID, _ wire.Lane, packet *wire.Packet) {
	if d := packet.Detour; d != nil && d.Searching {
		n.searches++
	}
	if h := (hop{n.id, to}); !n.cuts[h] {
		n.inFlight = append(n.inFlight, delivery{h, *packet})
	}
}

func (cl *cluster) run(c envtest.Command) {
	switch c.Name {
	case "start":
		cl.start(c.Arg(0).Int(), c.Option("sites", c.Arg(0).Text).Int())
		cl.runFor(c, time.Second)
	case "run":
		cl.searches = 0
		if cl.runFor(c, c.Arg(0).Duration()); c.Has("searches") {
			c.Printf("%d packets of searches", cl.searches)
		}
	case "cut":
		for _, from := range c.Arg(0).Nodes() {
			for _, to := range c.Arg(1).Nodes() {
				cl.cuts[hop{from, to}], cl.cuts[hop{to, from}] = true, !c.Has("one-way")
			}
		}
	case "mend":
		clear(cl.cuts)
	case "stop", "wake":
		cl.nodes[c.Arg(0).Node()-1].stopped = c.Name == "stop"
	case "send":
		cl.nodes[c.Arg(0).Node()-1].routes.Send(c.Arg(1).Node(), wire.Client, new(wire.Packet))
	default:
		c.Unknown()
	}
}

func (cl *cluster) start(count, sites int) {
	cl.clock.Advance(clock.Instant(time.Hour), time.Time{})
	for i := range count {
		n := &node{cluster: cl, id: plan.NodeID(i + 1), vias: make(map[plan.NodeID]plan.NodeID)}
		n.routes = detour.New(n.id, &cl.clock, n, n)
		cl.members.Members = append(cl.members.Members, membership.Member{ID: n.id, Site: plan.Site(strconv.Itoa(i % sites))})
		cl.nodes = append(cl.nodes, n)
	}
}

func (cl *cluster) runFor(c envtest.Command, d time.Duration) {
	for elapsed := tick; elapsed <= d; elapsed += tick {
		cl.clock.Advance(cl.clock.Now().Add(tick), time.Time{})
		arrived := cl.inFlight
		cl.inFlight, cl.ticks = nil, cl.ticks+1
		for _, n := range cl.nodes {
			if !n.stopped {
				n.iterate(arrived, func(text string) { c.Printf("%v: %s", elapsed, text) })
			}
		}
	}
}

func (n *node) iterate(arrived []delivery, note func(string)) {
	for _, d := range arrived {
		if d.to != n.id {
			continue
		}
		switch from := n.routes.Receive(d.from, &d.packet); {
		case from == 0:
			n.routes.Forward(&d.packet)
		case len(d.packet.Messages) > 0:
			n.routes.Hear(from, d.packet.Messages[0].(*wire.Heartbeat), d.packet.Detour)
		default:
			note(fmt.Sprintf("%d gets a packet of %d from %d", n.id, from, d.from))
		}
	}
	n.sendHeartbeats()
	rerouted := plan.NewNodes(n.routes.TakeRerouted()...)
	for _, other := range n.nodes {
		switch via := n.routes.Via(other.id); {
		case rerouted.Has(other.id):
			note(fmt.Sprintf("%d reaches %d through %d", n.id, other.id, via))
			n.vias[other.id] = via
		case via == 0 && n.vias[other.id] != 0:
			note(fmt.Sprintf("%d reaches %d directly", n.id, other.id))
			n.vias[other.id] = 0
		}
	}
}

func (n *node) sendHeartbeats() {
	var due plan.Nodes
	if n.ticks%4 == 0 {
		n.routes.Beat()
		for _, other := range n.nodes {
			due = due.With(other.id)
		}
	} else {
		due = n.routes.Urgent()
	}
	for _, to := range due {
		if heartbeat := (&wire.Heartbeat{Wanted: true}); to != n.id {
			n.routes.RouteHeartbeat(to, heartbeat, wire.Packet{})
			n.routes.Send(to, wire.Control, &wire.Packet{Messages: []wire.Message{heartbeat}})
		}
	}
}
