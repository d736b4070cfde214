// Package control steers the groups that a node leads: it cuts them where their traffic changes,
// gives each the plan with the lowest latency, and keeps their replicas on healthy, evenly loaded nodes.
//
// There is no master. Each leader decides for its own group, from its replicas' reports and from what
// its peers have measured. The controller only ever names a goal; the replica walks there safely, so
// nothing here can cost a right answer.
//
// The rules are in the packages below this one (gauge, cut, decide, place, reserve) and in model. This one
// holds the state that they work on, and decides when each runs. It is a pure state machine, to be
// called from one goroutine.
//
// Every replica is Held, and reports its traffic. A leader takes a look at its group (steer.go), in which
// it may split or merge it (split.go), switch it (choose.go, switches.go) or move its replicas (moves.go).
// A switch first reserves what it would add to other nodes and to links (reservations.go).
// Each node asks for the moves that would even out its own load (balance.go).
package control

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/capacity"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/decide"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/gauge"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/place"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/reserve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// Every replica is visited once in a round, a share of them in each tick, so that thousands of
	// groups never hold up the node's requests all at once.
	round         = 200 * time.Millisecond
	ticksPerRound = 8
	// roundsPerLoadReport is how often the node tells its peers how it is, and evens out its load.
	roundsPerLoadReport = 2
)

// Settings are a node's switches for the controller. The zero value is the default.
type Settings struct {
	NoQueueTerms bool // predict from distances alone, to show what the queue terms are worth
	NoMerging    bool // leave cold neighbours apart
	Manual       bool // do nothing, so that goals, splits and merges are left to the host's owner
}

// A Replica is this node's replica of a group.
type Replica interface {
	Group() plan.GroupID
	Span() keys.Span
	Plan() *plan.Plan
	Leader() plan.NodeID      // zero if unknown
	Applied() uint64          // how many entries it has applied, a large one counting as several
	Unwritten() time.Duration // since its last write, by the cluster's clock; zero if it has had none
	Usage() wire.Usage
	Middle() string // a key that halves its live bytes, or "" if none is known

	// Steerable reports whether this replica leads and can take orders. The rest is only for one that can.
	Steerable() bool
	Switching() bool
	// Lag returns how long a replica takes to acknowledge an entry, or zero if it has them all, and
	// whether it counts as caught up.
	Lag(plan.NodeID) (time.Duration, bool)
	// Owed returns about how many bytes a replica must be sent to catch up.
	Owed(plan.NodeID) int64
	// SetBackground names the replicas that get only the bandwidth that other traffic leaves.
	SetBackground(plan.Nodes)
	SetGoal(plan.Layout)
	Switch(plan.Layout) // SetGoal, counted as a switch
	Split(key string)
}

// Peers is the node's view of the others.
type Peers interface {
	Linked() plan.Nodes // those that it exchanges heartbeats with
	Watch(plan.NodeID)
	Alive(plan.NodeID) bool
	DownFor(plan.NodeID) time.Duration
	Leaving(plan.NodeID) bool
	Degraded(plan.NodeID) bool
	Pardon(plan.NodeID) // shortens the time for which it is not relied on after a silence
	Cramped(plan.NodeID) bool
	RTT(plan.NodeID) time.Duration
}

// Env is what the controller asks of the rest of the node. No call may call back before it returns.
type Env interface {
	Send(to plan.NodeID, m wire.Message)
	// InspectBefore asks after the group that ends at key. It may never call done.
	InspectBefore(key string, done func(wire.GroupStatus))
	// Consult asks after the group that holds key, and for what it tells its partners. It may never call done.
	Consult(key string, done func(wire.GroupStatus))
	// Merge starts to merge the group that starts at key into the one before it.
	Merge(key string)
	// Measure returns the node's traffic since it was last called.
	Measure() capacity.Report
}

// Config is what a Controller is made from.
type Config struct {
	Self       plan.NodeID
	Membership *membership.View
	Clock      *clock.Clock
	Rand       *rand.Rand
	Peers      Peers
	Env        Env
	Settings   Settings
}

// A Controller is one node's.
type Controller struct {
	Config
	booted clock.Instant
	site   plan.Site
	places *place.Map
	bounds []string // the keys at which policies change
	meter  gauge.Meter
	gauge  *gauge.Gauge
	links  capacity.Learner
	health health
	// changes counts the events after which every group's layout must be looked at again.
	changes uint64

	held      map[plan.GroupID]*Held
	shares    [ticksPerRound][]*Held     // the replicas that each tick of a round visits
	leading   int                        // how many of them it steers
	inherited map[string]*inheritedStats // by the key at which they start
	balancer  balancer
	switches  switchLog
	trends    decide.Trends

	reservations reservations

	ticks     uint64
	nextTick  clock.Instant
	searches  int // how many more this tick may make
	nextMerge clock.Instant
}

// New returns a controller with no replicas.
func New(config Config) *Controller {
	c := &Controller{
		Config:    config,
		booted:    config.Clock.Now(),
		gauge:     gauge.New(nil),
		health:    newHealth(config.Self, config.Peers, config.Clock),
		held:      make(map[plan.GroupID]*Held),
		inherited: make(map[string]*inheritedStats),
		switches:  switchLog{stallTrips: firstStallTrips},
	}
	c.reservations.unsent = make(map[plan.NodeID][]reserve.Request)
	c.SetMembership(config.Membership)
	return c
}

// SetMembership brings in new members and policies.
func (c *Controller) SetMembership(r *membership.View) {
	c.Membership, c.places, c.bounds = r, place.NewMap(r), r.Policies.Bounds()
	c.site = r.SiteOf(c.Self)
	if !slices.Equal(c.places.Sites, c.gauge.World.Names) {
		for _, h := range c.held {
			if h.steered != nil {
				h.steered.spared.renumber(c.gauge.World.Names, c.places.Sites)
			}
		}
		c.gauge.SetSites(c.places.Sites)
		c.trends = decide.Trends{}
	}
	c.changes++
}

// Add starts to look after a replica, and returns what to tell of its requests.
func (c *Controller) Add(copy Replica) *Held {
	c.Remove(copy.Group())
	h := &Held{Replica: copy, controller: c, added: c.Clock.Now()}
	if h.added != c.booted { // it has just been split off or moved, and somebody had a reason
		h.used = h.added
	}
	h.moved = c.inTransit(copy.Plan()) && !copy.Plan().Voters.Has(c.Self)
	c.held[copy.Group()] = h
	share := &c.shares[copy.Group()%ticksPerRound]
	*share = append(*share, h)
	return h
}

// Remove forgets a replica that the node no longer has.
func (c *Controller) Remove(group plan.GroupID) {
	h := c.held[group]
	if h == nil {
		return
	}
	c.retire(h)
	if l := c.inherited[h.Span().Start]; l != nil { // a leader that has moved within its site goes quickly
		c.pass(l, h.Plan().Goal.Leader)
	}
	delete(c.held, group)
	share := &c.shares[group%ticksPerRound]
	*share = slices.DeleteFunc(slices.Clone(*share), func(other *Held) bool { return other == h })
}

// Meter returns where to note how the node's disk and loop are doing.
func (c *Controller) Meter() *gauge.Meter { return &c.meter }

// SetFreeDisk notes how many more bytes the node's disk has room for, besides its reserve.
func (c *Controller) SetFreeDisk(bytes int64) {
	c.balancer.disk = place.Disk{Known: true, Free: float64(bytes)}
}

// Distance returns the round trip between the sites of two nodes, over empty links.
func (c *Controller) Distance(a, b plan.NodeID) time.Duration {
	world, members := c.gauge.World, c.Membership
	from, to := world.Index(members.SiteOf(a)), world.Index(members.SiteOf(b))
	if from < 0 || to < 0 {
		return 0
	}
	return time.Duration(world.RTT[from][to] * float64(time.Millisecond))
}

// Receive takes in a message from another controller, or from this one.
func (c *Controller) Receive(from plan.NodeID, message wire.Message) {
	switch m := message.(type) {
	case *wire.LoadReport:
		c.gauge.Hear(c.Clock.Now(), from, c.Membership.SiteOf(from), m.Reading)
		c.links.Hear(c.Clock.Now(), from, c.Membership.SiteOf(from), m.Reading.Busy, m.Traffic)
		c.balancer.hear(c.Clock.Now(), from, m)
	case *wire.Traffic:
		c.receiveTraffic(m)
	case *wire.Shed:
		if h := c.held[m.Group]; h != nil && h.Steerable() {
			h.stir()
			c.relieve(h, from, m)
		}
	case *wire.Reserve:
		c.grant(from, m)
	case *wire.Reserved:
		c.hearReplies(from, m)
	case *wire.InheritedStats:
		c.keep(&inheritedStats{InheritedStats: *m, passed: true})
	}
}

// receiveTraffic takes in a report, or passes it on. A replica that lags is the last to hear of a new
// leader, and its site would otherwise go unseen just when that matters.
func (c *Controller) receiveTraffic(m *wire.Traffic) {
	switch h := c.held[m.Group]; {
	case h == nil || h.Leader() == 0:
	case h.Leader() == c.Self:
		h.stir()
		c.steering(h).traffic.Add(c.Clock.Now(), m.Site, m.Report, h.Span())
		h.steered.traffic.Offer(m.Report, c.Rand)
	case !m.Relayed:
		relayed := *m
		relayed.Relayed = true
		c.Env.Send(h.Leader(), &relayed)
	}
}

// Tick does whatever is due. Call it at least every 25 ms.
func (c *Controller) Tick() {
	const every = round / ticksPerRound
	now := c.Clock.Now()
	if c.Settings.Manual || now < c.nextTick.Add(-every/2) { // so that a caller with the same period misses none
		return
	}
	c.nextTick = max(c.nextTick, now.Add(-every/2)).Add(every)
	if c.ticks%ticksPerRound == 0 {
		c.startRound()
	}
	c.searches = searchesPerTick
	c.switches.endTurns(now)
	for i, h := range c.shares[c.ticks%ticksPerRound] {
		if !h.dozes(c.ticks/ticksPerRound + uint64(i)) {
			c.visit(h)
		}
	}
	c.sendRequests()
	c.ticks++
}

func (c *Controller) startRound() {
	linked := c.Peers.Linked()
	in, out := c.gauge.World.Thin()
	for _, node := range linked {
		if c.places.SitesOf(plan.Nodes{node})&(in|out) != 0 {
			c.Peers.Pardon(node)
		}
	}
	if c.health.update(linked, c.places, c.gauge.World.Crowded()) {
		c.changes++
	}
	if c.ticks/ticksPerRound%roundsPerLoadReport == 0 {
		c.shareLoadReport(linked)
		c.expireInheritedStats()
	}
	c.trends.Fade(round)
	c.updateLinks()
	swamped := c.gauge.Backlogged
	c.gauge.Update(c.Clock.Now(), !c.Settings.NoQueueTerms)
	if c.gauge.Backlogged != swamped {
		c.changes++
	}
}

// shareLoadReport tells the node's peers how it is, and gives away what it has too much of.
func (c *Controller) shareLoadReport(linked plan.Nodes) {
	for _, peer := range linked {
		if c.Peers.Alive(peer) && c.places.Site(peer) >= 0 {
			c.meter.Trip(c.Membership.SiteOf(peer), c.Peers.RTT(peer))
		}
	}
	report := &wire.LoadReport{Reading: c.meter.Read(), Load: c.weigh(), Disk: c.balancer.disk}
	report.Offer, report.Price = c.offer(len(linked)), c.balancer.price()
	report.Traffic = c.reportTraffic(report.Reading.Busy)
	c.gauge.Hear(c.Clock.Now(), c.Self, c.site, report.Reading)
	neighbours := c.places.Neighbours(c.Self)
	for _, neighbour := range neighbours {
		c.Peers.Watch(neighbour)
	}
	for _, peer := range linked {
		if c.Peers.Alive(peer) {
			c.Env.Send(peer, report)
		}
	}
	c.balance(report.Load, neighbours)
}

func (c *Controller) visit(h *Held) {
	leader := h.Leader()
	if leader != 0 {
		h.report(leader)
	}
	switch {
	case leader == c.Self:
		c.steering(h)
		if h.Steerable() {
			c.steer(h)
		}
	case leader != 0:
		c.retire(h)
		if l := c.inherited[h.Span().Start]; l != nil {
			c.pass(l, leader)
		}
	}
}
