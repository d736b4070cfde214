package sketch

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/advice"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/capacity"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/cut"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/reserve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

// A sketch is a cluster with real controllers and nothing else. A group is one shared record that
// takes a step of plan.Next now and then, and a request waits what the distances say.
type sketch struct {
	t        testing.TB
	topology *topology.Topology
	clock    clock.Clock
	random   *rand.Rand
	members  *membership.View
	nodes    []*sketchNode  // by ID, from 1
	groups   []*sketchGroup // in key order
	mail     []letter
	sent     map[string]int // by type of message
	snapshot int            // how many replicas have been added
	merged   int            // how many merges have been made
	switched int            // how many switches have been ordered
}

const (
	sketchTick     = 25 * time.Millisecond
	sketchStep     = 150 * time.Millisecond // for an entry to be stable
	sketchSnapshot = 700 * time.Millisecond
)

var seed = flag.Uint64("seed", 1, "the source of all chance")

type letter struct {
	due      clock.Instant
	from, to plan.NodeID
	packet   []byte
	do       func() // in place of a packet
}

type sketchNode struct {
	*sketch
	*control.Controller
	held    map[plan.GroupID]sketchReplica
	expects clock.Instant // when it was last told of CPU load that is on its way to it
	id      plan.NodeID
	site    int
	trips   []time.Duration // to each site
	lagging bool
	died    clock.Instant
	watched map[plan.NodeID]clock.Instant
}

type sketchGroup struct {
	id         plan.GroupID
	span       keys.Span
	plan       *plan.Plan
	leader     plan.NodeID
	cuts       []string
	background plan.Nodes
	added      map[plan.NodeID]clock.Instant
	applied    uint64
	unwritten  time.Duration
	bytes      int64
	next       clock.Instant // when it may take another step
	stalled    clock.Instant // until when its writes are held
	linked     clock.Instant // when its nodes last watched each other
}

func newSketch(t testing.TB, top *topology.Topology, nodesPerSite int, policies ...policy.Policy) *sketch {
	s := &sketch{t: t, topology: top, random: rand.New(rand.NewPCG(*seed, 2)), members: &membership.View{}}
	s.members.Version = version.At(version.Latest)
	s.sent = make(map[string]int)
	s.clock.Advance(1, time.Unix(1e9, 0))
	s.setPolicies(policies...)
	for site := range top.Sites {
		for range nodesPerSite {
			s.addNode(site)
		}
	}
	one := plan.Nodes{1}
	first := &plan.Plan{Epoch: 1, Replicas: one, Voters: one}
	first.Goal = plan.Layout{Protocol: plan.Rowaa, Leader: 1, Replicas: one, Voters: one, Readers: one}
	s.addGroup(&sketchGroup{id: plan.FirstGroup, span: keys.Users, plan: first, leader: 1})
	s.run(5*time.Second, nil)
	return s
}

func (s *sketch) edit(change func(*membership.View)) {
	next := *s.members
	next.Members = slices.Clone(next.Members)
	change(&next)
	s.members = &next
	for _, n := range s.nodes {
		n.SetMembership(s.members)
	}
}

func (s *sketch) setPolicies(policies ...policy.Policy) {
	s.edit(func(r *membership.View) {
		for _, p := range policies {
			r.Policies = r.Policies.With(p)
		}
	})
}

func (s *sketch) addNode(site int) plan.NodeID {
	id, name := plan.NodeID(len(s.nodes)+1), s.topology.Sites[site]
	s.edit(func(r *membership.View) {
		r.Members = append(r.Members, membership.Member{ID: id, Name: fmt.Sprint(name, "-", id), Site: plan.Site(name)})
	})
	n := &sketchNode{sketch: s, id: id, site: site, watched: make(map[plan.NodeID]clock.Instant)}
	for _, other := range s.topology.Sites {
		n.trips = append(n.trips, s.topology.RTT(name, other))
	}
	n.held = make(map[plan.GroupID]sketchReplica)
	n.boot(control.Settings{})
	s.nodes = append(s.nodes, n)
	return id
}

// boot gives the node a new controller.
func (n *sketchNode) boot(settings control.Settings) {
	n.Controller = control.New(control.Config{
		Self: n.id, Membership: n.members, Clock: &n.clock, Rand: n.random,
		Peers: n, Lanes: n, Traffic: new(capacity.Meter), Settings: settings,
	})
	for _, g := range n.groups {
		if g.plan.Replicas.Has(n.id) {
			n.add(g)
		}
	}
}

func (n *sketchNode) add(g *sketchGroup) {
	r := sketchReplica{n: n, g: g}
	r.counter = n.Add(r)
	n.held[g.id] = r
}

func (n *sketchNode) remove(g *sketchGroup) {
	n.Remove(g.id)
	delete(n.held, g.id)
	n.drain()
}

// leading returns how many groups the node leads.
func (n *sketchNode) leading() (count int) {
	for _, g := range n.groups {
		if g.leader == n.id {
			count++
		}
	}
	return count
}

func (s *sketch) node(id plan.NodeID) *sketchNode { return s.nodes[id-1] }

func (s *sketch) addGroup(g *sketchGroup) {
	g.added = make(map[plan.NodeID]clock.Instant)
	s.groups = append(s.groups, g)
	slices.SortFunc(s.groups, func(a, b *sketchGroup) int { return cmp.Compare(a.span.Start, b.span.Start) })
	for _, id := range g.plan.Replicas {
		s.node(id).add(g)
	}
}

func (s *sketch) groupOf(key string) *sketchGroup {
	return s.groups[sort.Search(len(s.groups), func(i int) bool { return s.groups[i].span.End > key })]
}

// run lets time pass, calling each for every tick.
func (s *sketch) run(d time.Duration, each func()) {
	for range d / sketchTick {
		s.clock.Advance(s.clock.Now().Add(sketchTick), time.Time{})
		mail := s.mail
		s.mail = nil
		for _, l := range mail {
			s.deliver(l)
		}
		if each != nil {
			each()
		}
		for _, g := range slices.Clone(s.groups) {
			s.step(g)
		}
		for _, n := range s.nodes {
			if n.died == 0 {
				n.Tick()
				n.drain()
			}
		}
	}
}

func (s *sketch) deliver(l letter) {
	if l.due > s.clock.Now() {
		s.mail = append(s.mail, l)
		return
	}
	if l.do != nil {
		l.do()
		return
	}
	var p wire.Packet
	if err := codec.Unmarshal(l.packet, &p); err != nil {
		s.t.Fatal(err)
	}
	if to := s.node(l.to); to.died == 0 {
		to.Receive(l.from, p.Messages[0])
		to.drain()
		taken := func(r reserve.Request) bool { return r.Taken && r.Amount.CPU > 0 }
		if m, ok := p.Messages[0].(*advice.Reserve); ok && slices.ContainsFunc(m.Requests, taken) {
			to.expects = s.clock.Now()
		}
	}
}

func (s *sketch) condition(g *sketchGroup, id plan.NodeID) plan.Condition {
	alive := s.node(id).died == 0
	caughtUp := alive && g.plan.Replicas.Has(id) && s.clock.Since(g.added[id]) > sketchSnapshot
	caughtUp = caughtUp && !s.node(id).lagging
	return plan.Condition{Site: s.members.SiteOf(id), Alive: alive, CaughtUp: caughtUp, Session: 1, Dropped: !alive}
}

func (s *sketch) step(g *sketchGroup) {
	now := s.clock.Now()
	if now < g.next {
		return
	}
	g.next = now.Add(sketchStep)
	if s.node(g.leader).died != 0 {
		if i := slices.IndexFunc(g.plan.Voters, func(id plan.NodeID) bool { return s.node(id).died == 0 }); i >= 0 {
			g.leader = g.plan.Voters[i]
		}
		return
	}
	for _, id := range g.plan.Goal.Replicas {
		s.node(g.leader).Watch(id)
	}
	if g.linked == 0 || now.Sub(g.linked) > 3*time.Second { // all the nodes of a group exchange heartbeats, and so know their distances
		g.linked = now
		for i, id := range g.plan.Replicas {
			for _, other := range g.plan.Replicas[:i] {
				s.node(id).Watch(other)
			}
		}
	}
	need := s.members.Policies.Need(g.span, s.members.Census())
	step := plan.Next(g.plan, g.leader, need, func(id plan.NodeID) plan.Condition { return s.condition(g, id) })
	switch {
	case step.Plan != nil:
		s.replan(g, step.Plan)
	case len(g.cuts) > 0:
		s.split(g, slices.Max(g.cuts))
	case step.Handover != 0:
		g.stalled = now.Add(2 * s.rtt(g.leader, step.Handover))
		g.leader = step.Handover
	}
}

func (s *sketch) replan(g *sketchGroup, next *plan.Plan) {
	before := g.plan.Replicas
	g.plan, g.linked = next, 0
	for _, id := range next.Replicas {
		if !before.Has(id) {
			g.added[id] = s.clock.Now()
			s.snapshot++
			s.node(id).add(g)
		}
	}
	for _, id := range before {
		if !next.Replicas.Has(id) {
			s.node(id).remove(g)
		}
	}
}

func (s *sketch) split(g *sketchGroup, key string) {
	next := *g.plan
	next.Epoch++
	right := &sketchGroup{id: plan.GroupID(s.random.Uint64N(1 << 48)), span: keys.Span{Start: key, End: g.span.End}}
	right.plan, right.leader = &next, g.leader
	g.plan, g.span.End, g.bytes = &next, key, g.bytes/2
	g.cuts = slices.DeleteFunc(g.cuts, func(other string) bool { return other >= key })
	s.addGroup(right)
}

func (s *sketch) rtt(a, b plan.NodeID) time.Duration {
	return s.node(a).trips[s.node(b).site]
}

// The controller's Peers, Lanes and Output.

func (n *sketchNode) Watch(id plan.NodeID) {
	n.watched[id], n.node(id).watched[n.id] = n.clock.Now(), n.clock.Now()
}

func (n *sketchNode) Linked() plan.Nodes {
	var linked []plan.NodeID
	for id, at := range n.watched {
		if id != n.id && n.clock.Since(at) < 10*time.Second {
			linked = append(linked, id)
		}
	}
	return plan.NewNodes(linked...)
}

func (n *sketchNode) Health(id plan.NodeID) liveness.Health {
	if n.node(id).died != 0 {
		return liveness.Down
	}
	return liveness.Healthy
}

func (n *sketchNode) Disk(plan.NodeID) liveness.DiskReport { return liveness.DiskReport{} }

func (n *sketchNode) RTT(id plan.NodeID) time.Duration {
	return n.rtt(n.id, id) + time.Duration(200+n.random.IntN(400))*time.Microsecond
}

func (n *sketchNode) DownFor(id plan.NodeID) time.Duration {
	if n.node(id).died == 0 {
		return 0
	}
	return n.clock.Since(n.node(id).died)
}

func (n *sketchNode) Unsent(capacity.Path) int { return 0 }

// drain carries out what the controller has asked for.
func (n *sketchNode) drain() {
	out := n.Output()
	for _, id := range out.Watch {
		n.Watch(id)
	}
	for _, m := range out.Messages {
		n.send(m.To, m.Message)
	}
	for _, q := range out.Queries {
		n.query(q)
	}
	for _, c := range out.Commands {
		switch r := n.held[c.Group]; c.Kind {
		case control.SetGoal, control.Switch:
			r.aim(c.Goal, c.Kind == control.Switch)
		case control.Split:
			r.g.cuts = append(r.g.cuts, c.Key)
		case control.Deal:
			n.after(0, func() { n.deal(&wire.Split{Key: c.Key, Scatter: true, Turn: c.Turn, AnySize: true}, n.clock.Now()) })
		case control.Merge:
			n.after(0, func() { n.merge(c.Key) })
		case control.SetBackground:
			r.g.background = c.Nodes
		}
	}
	out.Reset()
}

func (n *sketchNode) send(to plan.NodeID, m wire.Message) {
	n.sent[fmt.Sprintf("%T", m)]++
	packet := codec.Marshal(&wire.Packet{Messages: []wire.Message{m}})
	n.mail = append(n.mail, letter{n.clock.Now().Add(n.rtt(n.id, to) / 2), n.id, to, packet, nil})
}

func (n *sketchNode) query(q control.Query) {
	g := n.groupOf(q.Key)
	if q.Kind == control.LeftNeighbour {
		if i := slices.Index(n.groups, g); i > 0 {
			left := n.groups[i-1]
			leader := n.node(left.leader)
			status := wire.GroupStatus{
				Descriptor: plan.Descriptor{Group: left.id, Span: left.span}, Plan: *left.plan, Switching: leader.held[left.id].Switching(),
				Usage: leader.held[left.id].Usage(), Latencies: leader.Latencies(left.id), Profile: leader.Profile(left.id),
			}
			n.after(n.rtt(n.id, left.leader), func() { n.Answer(q, status) })
		}
		return
	}
	way := n.rtt(n.id, g.leader) / 2
	n.after(way, func() {
		status := wire.GroupStatus{Partner: n.node(g.leader).Partner(g.id)}
		n.after(way, func() { n.Answer(q, status) })
	})
}

func (s *sketch) after(d time.Duration, do func()) {
	s.mail = append(s.mail, letter{due: s.clock.Now().Add(d), do: do})
}

// deal repeats an order until its group has been split off, and is on the nodes whose turn it is.
func (s *sketch) deal(order *wire.Split, given clock.Instant) {
	g := s.groupOf(order.Key)
	leader := s.node(g.leader)
	done := g.span.Start == order.Key && leader.Scatter(g.id, order)
	if leader.drain(); !done && s.clock.Since(given) < 30*time.Second {
		s.after(sketchStep, func() { s.deal(order, given) })
	}
}

func (n *sketchNode) merge(key string) {
	i := slices.Index(n.groups, n.groupOf(key))
	right := n.groups[i]
	if right.span.Start != key {
		return
	}
	n.groups[i-1].span.End = right.span.End
	n.groups[i-1].bytes += right.bytes
	n.merged++
	n.groups = slices.Delete(n.groups, i, i+1)
	for _, id := range right.plan.Replicas {
		n.node(id).remove(right)
	}
}

// A sketchReplica is one node's view of a group.
type sketchReplica struct {
	n       *sketchNode
	g       *sketchGroup
	counter *control.Counter
}

func (c sketchReplica) Group() plan.GroupID      { return c.g.id }
func (c sketchReplica) Span() keys.Span          { return c.g.span }
func (c sketchReplica) Plan() *plan.Plan         { return c.g.plan }
func (c sketchReplica) Epoch() plan.Epoch        { return c.g.plan.Epoch }
func (c sketchReplica) Leader() plan.NodeID      { return c.g.leader }
func (c sketchReplica) Unwritten() time.Duration { return c.g.unwritten }

func (c sketchReplica) Applied() uint64 { return c.g.applied + 1 }
func (c sketchReplica) Usage() wire.Usage {
	return wire.Usage{LiveBytes: c.g.bytes, TotalBytes: c.g.bytes}
}
func (c sketchReplica) Large() bool    { return c.g.bytes > 2*largestGroup }
func (c sketchReplica) Middle() string { return c.g.span.Start + "m" }

func (c sketchReplica) Growth() cut.Growth { return cut.Growth{} }

func (c sketchReplica) LoadRate() float64 { return 0 }
func (sketchReplica) Measured() bool      { return true }

func (c sketchReplica) Steerable() bool { return c.g.leader == c.n.id }
func (c sketchReplica) Switching() bool { return !c.g.plan.Reached(c.g.leader) || len(c.g.cuts) > 0 }

func (c sketchReplica) Lag(id plan.NodeID) (time.Duration, bool) {
	return c.n.rtt(c.n.id, id), c.n.condition(c.g, id).CaughtUp
}

func (c sketchReplica) BetterLean(plan.NodeID) bool { return false }
func (c sketchReplica) HasData(plan.NodeID) bool    { return true }

func (c sketchReplica) Owed(plan.NodeID) int64 { return 0 }

func (c sketchReplica) aim(goal plan.Layout, isSwitch bool) {
	if !goal.Valid() {
		c.n.t.Fatalf("invalid goal %+v", goal)
	}
	if isSwitch {
		c.n.switched++
	}
	c.g.plan = c.g.plan.Aim(goal, isSwitch)
	c.g.plan.Epoch++
	c.g.next = max(c.g.next, c.n.clock.Now().Add(sketchStep))
}
