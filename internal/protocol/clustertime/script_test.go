package clustertime_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/clustertime"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env/envtest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// The scripts run a cluster in steps of a millisecond. A heartbeat takes one step inside a site, and 40 between sites.
// Nodes are numbered from 1, site by site. Each is shown by how far its cluster time is from the true time.
//
//	cluster NODES-IN-SITE...      boots them all, with good clocks
//	run DURATION                  prints the events, and then every node
//	wall NODES ERROR              steps wall clocks
//	slew NODES DURATION           has wall clocks gain so much every second
//	rate NODES PERCENT            sets the speed of monotonic clocks
//	delay NODES NODES DURATION    sets the time that heartbeats take from the first to the second
//	pause NODES DURATION
//	stop NODES, boot NODES, remove NODES
//	status NODE
func TestScripts(t *testing.T) {
	envtest.Walk(t, func() func(envtest.Command) { return (&cluster{t: t}).run })
}

var start = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

type cluster struct {
	t       testing.TB
	now     time.Duration
	members *membership.View
	nodes   []*node
	delays  map[[2]plan.NodeID]time.Duration
	// linked, if it is set, gives the only nodes to which one sends heartbeats.
	linked func(*node) []*node
}

type node struct {
	membership.Member
	keeper *clustertime.Keeper // nil while it is stopped
	clock  *clock.Clock
	boots  uint32
	saved  kv.Revision

	uptime, wallError, slew, pausedUntil time.Duration
	rate                                 int
	inbox                                []letter
	echoes                               map[plan.NodeID]letter
}

type letter struct {
	due       time.Duration
	from      plan.NodeID
	boot      uint32
	reading   kv.Revision
	heartbeat wire.Heartbeat
}

func (c *cluster) found(sites ...int) {
	c.members, c.delays = new(membership.View), make(map[[2]plan.NodeID]time.Duration)
	for site, size := range sites {
		for range size {
			m := membership.Member{ID: plan.NodeID(len(c.nodes) + 1), Site: plan.Site(rune('A' + site))}
			c.members.Members, c.nodes = append(c.members.Members, m), append(c.nodes, &node{Member: m, rate: 100})
		}
	}
	for _, n := range c.nodes {
		c.boot(n)
	}
}

func (c *cluster) boot(n *node) {
	n.clock, n.boots, n.uptime, n.inbox, n.echoes = new(clock.Clock), n.boots+1, time.Hour, nil, make(map[plan.NodeID]letter)
	n.clock.Advance(clock.Instant(n.uptime), start.Add(c.now+n.wallError))
	n.clock.SetSize(len(c.members.Sites()), c.members.Size())
	n.keeper = clustertime.New(n.ID, n.clock, n.saved)
}

func (c *cluster) step() {
	c.now += time.Millisecond
	for _, n := range c.nodes {
		n.uptime, n.wallError = n.uptime+time.Millisecond*time.Duration(n.rate)/100, n.wallError+n.slew/1000
		if n.keeper == nil || c.now < n.pausedUntil {
			continue
		}
		before := n.clock.Reading()
		n.clock.Advance(clock.Instant(n.uptime), start.Add(c.now+n.wallError))
		n.keeper.Advance(c.members)
		if n.clock.Reading() < before {
			c.t.Fatalf("the cluster time of node %d has gone back", n.ID)
		}
		n.inbox = slices.DeleteFunc(n.inbox, func(l letter) bool { return l.due <= c.now && n.receive(l) })
		if (c.now/time.Millisecond+7*time.Duration(n.ID))%100 == 0 {
			c.beat(n)
		}
	}
}

func (n *node) receive(l letter) bool {
	last := n.echoes[l.from]
	if l.boot != last.boot {
		n.keeper.Rebooted(l.from)
	}
	if l.boot != last.boot || l.heartbeat.Sent > last.heartbeat.Sent {
		n.echoes[l.from] = l
	}
	n.clock.Hear(l.reading)
	n.keeper.Hear(l.from, &l.heartbeat, l.heartbeat.EchoNonce == n.boots)
	return true
}

func (c *cluster) beat(n *node) {
	n.saved = n.clock.Reading()
	peers := c.nodes
	if c.linked != nil {
		peers = c.linked(n)
	}
	for _, to := range peers {
		delay, set := c.delays[[2]plan.NodeID{n.ID, to.ID}]
		if !set && to.Site == n.Site {
			delay = time.Millisecond
		} else if !set {
			delay = 40 * time.Millisecond
		}
		if echo := n.echoes[to.ID]; to != n && to.keeper != nil {
			to.inbox = append(to.inbox, letter{c.now + delay, n.ID, n.boots, n.clock.Earliest(), wire.Heartbeat{
				Sent: n.clock.Now(), Echo: echo.heartbeat.Sent, EchoNonce: echo.boot, Clock: n.keeper.Sample(to.ID),
			}})
		}
	}
}

func (c *cluster) errorOf(n *node) time.Duration {
	return clock.Time(n.clock.Reading()).Sub(start.Add(c.now)).Round(time.Millisecond)
}

func (c *cluster) run(cmd envtest.Command) {
	switch cmd.Name {
	case "cluster":
		var sites []int
		for i := 0; cmd.Arg(i).Text != ""; i++ {
			sites = append(sites, cmd.Arg(i).Int())
		}
		c.found(sites...)
	case "run":
		c.runFor(cmd, cmd.Arg(0).Duration())
	case "status":
		s := c.nodes[cmd.Arg(0).Node()-1].keeper.Status()
		cmd.Printf("offset %v, lead %v, skew %v, epsilon %v",
			s.Offset.Round(time.Millisecond), s.Lead.Round(time.Millisecond), s.Skew.Round(time.Millisecond), s.Epsilon)
	default:
		for _, id := range cmd.Arg(0).Nodes() {
			c.change(cmd, c.nodes[id-1])
		}
	}
}

func (c *cluster) change(cmd envtest.Command, n *node) {
	switch cmd.Name {
	case "wall":
		n.wallError = cmd.Arg(1).Duration()
	case "slew":
		n.slew = cmd.Arg(1).Duration()
	case "rate":
		n.rate = cmd.Arg(1).Int()
	case "pause":
		n.pausedUntil = c.now + cmd.Arg(1).Duration()
	case "delay":
		for _, to := range cmd.Arg(1).Nodes() {
			c.delays[[2]plan.NodeID{n.ID, to}] = cmd.Arg(2).Duration()
		}
	case "stop":
		n.keeper = nil
	case "boot":
		c.boot(n)
	case "remove":
		c.members = c.members.Fence(plan.Nodes{n.ID})
	default:
		cmd.Unknown()
	}
}

func (c *cluster) runFor(cmd envtest.Command, d time.Duration) {
	running := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.keeper == nil })
	for range d / time.Millisecond {
		c.step()
		for _, n := range running {
			for _, e := range n.keeper.Report() {
				cmd.Printf("n%d %s", n.ID, map[event.Kind]string{event.ClockOutvoted: "is outvoted", event.ClockAgrees: "agrees"}[e.Kind])
			}
		}
	}
	var all []string
	for _, n := range running {
		all = append(all, fmt.Sprintf("n%d %v", n.ID, c.errorOf(n)))
	}
	cmd.Printf("%s", strings.Join(all, ", "))
}

// In a large cluster a node hears only a few of each site.
func TestAThousandNodes(t *testing.T) {
	for _, sites := range [][]int{{1000}, {200, 200, 200, 200, 200}} {
		c := &cluster{t: t}
		c.found(sites...)
		c.linked = func(n *node) (peers []*node) {
			for site, size := range sites {
				rank := int(n.ID-1) % size
				peers = append(peers, c.nodes[site*size+(rank+1)%size], c.nodes[site*size+(rank+size-1)%size])
			}
			return peers
		}
		for i := 0; i < len(c.nodes); i += 37 {
			c.nodes[i].wallError = time.Duration(i%2*2-1) * time.Hour
			c.boot(c.nodes[i])
		}
		for range 600 {
			c.step()
		}
		for _, n := range c.nodes {
			if off := c.errorOf(n); off != 0 || n.keeper.Status().Outvoted != (n.wallError != 0) {
				t.Fatalf("%v: node %d is off by %v, with %+v", sites, n.ID, off, n.keeper.Status())
			}
		}
	}
}

// BenchmarkRound is one node's work in 100 ms with 100 peers: a heartbeat from each, one to each, and a vote.
func BenchmarkRound(b *testing.B) {
	c := &cluster{t: b}
	c.found(21, 20, 20, 20, 20)
	n := c.nodes[0]
	for b.Loop() {
		c.now += 100 * time.Millisecond
		n.clock.Advance(clock.Instant(n.uptime+c.now), start.Add(c.now))
		n.keeper.Advance(c.members)
		for _, peer := range c.nodes[1:] {
			sample := n.keeper.Sample(peer.ID)
			sample.Transit = 1000 + kv.Revision(peer.ID)*7919%100
			n.keeper.Hear(peer.ID, &wire.Heartbeat{Sent: n.clock.Now(), Echo: n.clock.Now(), Clock: sample}, true)
		}
	}
}
