package heartbeat_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env/envtest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/heartbeat"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// TestScripts runs the heartbeaters of a few nodes, which all watch each other, as their hosts would. A packet takes one
// tick of 25 ms, and so does a sync. Nodes are dealt to sites in turn.
//
//	start COUNT [sites=COUNT]
//	run DURATION                       print what happens, and when
//	stop NODES | wake NODES            pause those nodes, and lose what is sent to them
//	backup NODE | boot NODE [backup]   copy a node's disk; restart it, perhaps from that copy
//	stick NODE | unstick NODE          keep its syncs from ending
//	cut NODE NODES | mend              lose packets from the one to the others, or no more at all
//	send FROM TO                       send a message about some group
//	evict BY NODE | membership NODE
//	health NODE | lease NODE
func TestScripts(t *testing.T) {
	envtest.Walk(t, func() func(envtest.Command) {
		return (&cluster{cuts: make(map[[2]plan.NodeID]bool), random: rand.New(rand.NewPCG(1, 1))}).run
	})
}

func TestALargeMembershipThatKeepsChangingIsSentSeldom(t *testing.T) {
	const self, seconds = 1, 10
	cl := &cluster{random: rand.New(rand.NewPCG(1, 1)), note: func(string, ...any) {}}
	cl.start(4, 4)
	for id := plan.NodeID(5); id <= 380; id++ {
		cl.members.Members = append(cl.members.Members, membership.Member{ID: id, Site: "0"})
	}
	sent := 0
	for range seconds * time.Second / tick {
		cl.members.Revision++
		cl.nodes[self].Peers.SetMembership(new(cl.members))
		cl.tick()
		for _, d := range cl.inFlight {
			for _, m := range d.packet.Messages {
				if _, is := m.(*wire.Membership); is && d.from == self {
					sent++
				}
			}
		}
	}
	if sent < seconds || sent > 4*seconds {
		t.Errorf("it was sent %d times in %d s", sent, seconds)
	}
}

const tick = 25 * time.Millisecond

type cluster struct {
	now      clock.Instant
	random   *rand.Rand
	members  membership.View
	ids      plan.Nodes
	nodes    []*node // by ID
	inFlight []delivery
	cuts     map[[2]plan.NodeID]bool
	note     func(format string, args ...any)
}

type delivery struct {
	from, to plan.NodeID
	packet   wire.Packet
}

type disk struct {
	syncCount uint64
	memo      []byte
}

// A node is a heartbeater's host, log and network.
type node struct {
	*heartbeat.Heartbeater
	cluster        *cluster
	id             plan.NodeID
	clock          clock.Clock
	disk, backup   disk
	stopped, stuck bool
	wasActive      bool
	vias           map[plan.NodeID]plan.NodeID

	nextMemo  []byte // nil unless a sync is under way
	afterSync []func()
}

func (n *node) SyncCount() uint64                 { return n.disk.syncCount }
func (n *node) Memo() []byte                      { return n.disk.memo }
func (n *node) StageMemo([]byte)                  {}
func (n *node) SetMemo(memo []byte)               { n.nextMemo = append([]byte{}, memo...) }
func (n *node) AfterSync(f func())                { n.afterSync = append(n.afterSync, f) }
func (n *node) Queued(plan.NodeID, wire.Lane) int { return 0 }
func (n *node) Full(plan.NodeID) bool             { return false }
func (n *node) Capacity(plan.NodeID) float64      { return 0 }
func (n *node) RTT(plan.NodeID) time.Duration     { return 2 * tick }

func (n *node) Send(to plan.NodeID, _ wire.Lane, packet *wire.Packet) {
	if d := (delivery{n.id, to, *packet}); !n.cluster.cuts[[2]plan.NodeID{n.id, to}] {
		d.packet.Messages = slices.Clone(packet.Messages)
		n.cluster.inFlight = append(n.cluster.inFlight, d)
	}
}

func (cl *cluster) run(c envtest.Command) {
	switch c.Name {
	case "start":
		cl.start(c.Arg(0).Int(), c.Option("sites", c.Arg(0).Text).Int())
	case "run":
		for elapsed := tick; elapsed <= c.Arg(0).Duration(); elapsed += tick {
			cl.note = func(format string, args ...any) { c.Printf("%v: %s", elapsed, fmt.Sprintf(format, args...)) }
			cl.tick()
		}
	case "mend":
		clear(cl.cuts)
	case "stop", "wake":
		for _, id := range c.Arg(0).Nodes() {
			cl.nodes[id].stopped = c.Name == "stop"
		}
	default:
		cl.nodes[c.Arg(0).Node()].run(c)
	}
}

func (n *node) run(c envtest.Command) {
	switch cl := n.cluster; c.Name {
	case "backup":
		n.backup = n.disk
	case "boot":
		if c.Has("backup") {
			n.disk = n.backup
		}
		n.boot()
	case "stick", "unstick":
		n.stuck = c.Name == "stick"
	case "cut":
		for _, to := range c.Arg(1).Nodes() {
			cl.cuts[[2]plan.NodeID{n.id, to}] = true
		}
	case "send":
		n.Out.Send(c.Arg(1).Node(), wire.Client, &wire.Locate{})
	case "evict":
		n.Leases.Evict(c.Arg(1).Node(), n.Leases.Session(c.Arg(1).Node()))
	case "membership":
		cl.members.Revision++
		n.Peers.SetMembership(new(cl.members))
	case "health":
		for _, id := range cl.ids.Without(n.id) {
			if health, reason := cl.nodes[id].Peers.Diagnose(n.id); !cl.nodes[id].stopped {
				c.Printf("%s", strings.TrimSpace(fmt.Sprintf("at %d: %v %s", id, health, reason)))
			}
		}
	case "lease": // of the first session of its boot
		ended := slices.DeleteFunc(slices.Clone(cl.ids), func(id plan.NodeID) bool {
			return !cl.nodes[id].Leases.Ended(n.id, n.Session(), cl.ids)
		})
		c.Printf("holds=%v, known to have ended at %v", n.Leases.Holds(n.Session(), cl.ids), ended)
	default:
		c.Unknown()
	}
}

func (cl *cluster) start(count, sites int) {
	cl.now, cl.nodes = clock.Instant(time.Hour), []*node{nil}
	for i := range count {
		id := plan.NodeID(i + 1)
		cl.members.Members = append(cl.members.Members, membership.Member{ID: id, Site: plan.Site(strconv.Itoa(i % sites))})
		cl.ids, cl.nodes = cl.ids.With(id), append(cl.nodes, &node{cluster: cl, id: id})
	}
	for _, n := range cl.nodes[1:] {
		n.boot()
	}
}

func (n *node) boot() {
	cl := n.cluster
	*n = node{cluster: cl, id: n.id, disk: n.disk, backup: n.backup, vias: make(map[plan.NodeID]plan.NodeID)}
	n.clock.Advance(cl.now, time.Time{})
	var err error
	n.Heartbeater, err = heartbeat.New(heartbeat.Config{
		Self: n.id, Clock: &n.clock, Rand: cl.random, Log: n, Network: n, Links: n, TickInterval: tick,
		Stamper: new(clock.Stamper), Gate: admission.New(&n.clock, nil).Gate(),
	})
	if err != nil {
		panic(err)
	}
	n.Peers.SetMembership(new(cl.members))
}

func (cl *cluster) tick() {
	cl.now = cl.now.Add(tick)
	arrived := cl.inFlight
	cl.inFlight = nil
	for _, n := range cl.nodes[1:] {
		if n.clock.Advance(cl.now, time.Time{}); !n.stopped { // a clock runs on through a pause
			n.iterate(arrived)
		}
	}
}

func (n *node) iterate(arrived []delivery) {
	n.Advance()
	envtest.GrantLease(n.Peers, &n.clock)
	n.finishSync()
	for _, d := range arrived {
		if d.to == n.id && !n.stopped {
			n.receive(d.from, &d.packet)
		}
	}
	if n.stopped {
		return
	}
	n.tick()
	n.Beat()
	n.Out.Flush()
	if n.Active() != n.wasActive {
		n.wasActive = n.Active()
		n.cluster.note("%d is active: %v", n.id, n.Active())
	}
	for _, id := range n.cluster.ids {
		if via := n.Via(id); via != n.vias[id] {
			n.vias[id] = via
			n.cluster.note("%d reaches %d through %v", n.id, id, plan.NewNodes(via).Without(0))
		}
	}
}

func (n *node) finishSync() {
	if n.nextMemo == nil || n.stuck {
		return
	}
	n.disk, n.nextMemo = disk{n.disk.syncCount + 1, n.nextMemo}, nil
	for _, f := range n.afterSync {
		f()
	}
	n.afterSync = nil
	if begun := n.Begun(); n.Synced() && begun {
		n.cluster.note("%d starts a new session", n.id)
	}
}

func (n *node) tick() {
	for _, id := range n.cluster.ids {
		n.Peers.Watchlist.Watch(id)
	}
	n.SeekDetours()
	n.Peers.CheckRollback(true)
	if len(n.Peers.Unconfirmed()) == 0 {
		n.Leases.RefusalsRecovered()
	}
	n.Peers.Tick()
	if n.Begun() && n.CheckFitness() {
		n.cluster.note("%d is fit to read: %v", n.id, n.Peers.FitToRead())
	}
}

func (n *node) receive(last plan.NodeID, packet *wire.Packet) {
	from, err := n.Admit(last, packet)
	if err != nil {
		n.stopped = true
		n.cluster.note("%d stops: %v", n.id, err)
	}
	if from == 0 {
		return
	}
	for _, message := range packet.Messages {
		switch m := message.(type) {
		case *wire.Heartbeat:
			n.Hear(from, m, packet.Detour)
		case *wire.Membership:
			if m.Revision > n.Peers.Membership().Revision {
				n.Peers.SetMembership(&m.View)
				n.cluster.note("%d gets the membership from %d", n.id, from)
			}
		case *wire.Locate:
			n.cluster.note("%d gets a message from %d", n.id, from)
		}
	}
}
