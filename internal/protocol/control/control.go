// Package control chooses each group's plan: which sites lead, vote and read, and where the group is split.
//
// There is no master. Every replica counts the requests that enter through it (Counter) and reports them to its
// leader. The leader's node has a planner for the group, which evaluates it up to five times a second:
//
//	observe  pool the reports into the group's traffic                          package observe
//	model    predict the latency of every plan, for that traffic                package model, situation.go
//	resize   split where the traffic differs, and merge where it does not       package cut, split.go, merge.go
//	choose   keep within thin links and the policy; otherwise switch            links.go, choose.go
//	         once another plan has earned it                                    package decide
//	place    find nodes for the chosen sites, and make that the group's goal    package rebalance
//
// A node that leads many groups sorts them into runs with like traffic (runs.go), and prices each run as if it were one
// group (run.go). Its groups follow its verdicts, and are otherwise evaluated only every few seconds.
//
// Start reading at planner.evaluate. The Controller only schedules: it visits the node's replicas, exchanges load
// reports with its peers, and passes messages to the planners, the monitor and the balancer.
//
// A planner only ever names a goal, with a Command. The group's leader logs that, and gets there by the safe steps of
// plan.Next, so a bad decision here can cost latency but never correctness.
// The package is a pure state machine: it reads replicas and a monitor.View, and appends to an Output.
package control

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/advice"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/capacity"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/cut"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/gauge"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/monitor"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// Every replica is visited once in a round, a share of them in each tick, so that thousands of
	// groups never hold up the node's requests all at once.
	round         = 200 * time.Millisecond
	ticksPerRound = 8
	// Missed ticks are made up until they have had so many replicas.
	mostMadeUp = 128
	// roundsPerLoadReport is how often the node tells its peers how it is, and evens out its load.
	roundsPerLoadReport = uint64(capacity.Period / round)
)

// Settings are a node's options for the controller. The zero value is the default.
type Settings struct {
	// The first two are off, for the reasons given at their flags in cmd/shapeshift/node.go; see journal/model.md and
	// journal/splitting.md. Manual keeps a layout that a test has forced, and has no gain to measure. It is off because
	// no group would then adapt. Only tests turn it on; see journal/simulation.md.
	NoQueueTerms bool // predict from distances alone, to show what the queue terms are worth
	NoMerging    bool // leave neighbours apart, unless they were split only to be copied
	Manual       bool // do nothing, so that goals, splits and merges are left to the host's owner

	RepairAfter time.Duration // see rebalance.DefaultRepairAfter; zero gives that
}

// A Replica is what can be read of one of this node's replicas.
type Replica interface {
	Group() plan.GroupID
	Span() keys.Span
	Plan() *plan.Plan         // the applied plan, with the newest goal
	Epoch() plan.Epoch        // of that
	Leader() plan.NodeID      // zero if unknown
	Applied() uint64          // how many entries it has applied, a large one counting as several
	Unwritten() time.Duration // the time since its last write, by the cluster's clock; zero if it has had none
	Usage() wire.Usage
	Measured() bool // see rebalance.Replica
	Large() bool    // likewise
	Middle() string // a key that halves its live bytes, or "" if none is known
	Growth() cut.Growth
	LoadRate() float64 // see rebalance.Replica

	// Steerable reports whether this replica leads and can take commands. The rest is only for one that can.
	Steerable() bool
	// Switching reports whether it has yet to carry out some of the commands that it has been given.
	Switching() bool
	// Lag returns how long a replica takes to acknowledge an entry, or zero if it has them all, and
	// whether it counts as caught up.
	Lag(plan.NodeID) (time.Duration, bool)
	// Owed returns about how many bytes a replica must be sent to catch up.
	Owed(plan.NodeID) int64
	// HasData reports false for a replica that is known to need a snapshot.
	HasData(plan.NodeID) bool
	// BetterLean reports whether a replica must be sent much history if it is to vote, which a learner does without.
	BetterLean(plan.NodeID) bool
}

// Lanes is what can be read of the node's connections.
type Lanes interface {
	// Unsent returns how many of the bytes that were accepted for a path have yet to leave.
	Unsent(capacity.Path) int
}

// Config is what a Controller is made from.
type Config struct {
	Self       plan.NodeID
	Membership *membership.View
	Clock      *clock.Clock
	Rand       *rand.Rand
	Peers      monitor.Peers
	Lanes      Lanes
	Traffic    *capacity.Meter // where the node notes the packets that it sends and receives
	Settings   Settings
	RangeBytes int64 // see knobs.Knobs; zero gives the default
}

// A Controller schedules one node's planners, and the monitor and balancer that they use. Its caller must carry out
// and reset its Output after each Tick and Receive. What other calls add to it can wait for the next of those.
type Controller struct {
	peers   monitor.Peers
	lanes   Lanes
	traffic *capacity.Meter
	monitor *monitor.Monitor
	shared  shared

	booted    clock.Instant
	members   map[plan.GroupID]*member
	shares    [ticksPerRound][]*member // the replicas that each tick of a round visits
	inherited inheritance
	ticks     uint64
	nextTick  clock.Instant

	placingUntil clock.Instant // see Placing
}

// shared is what all the planners of a node have in common.
type shared struct {
	view     *monitor.View
	balancer *rebalance.Balancer
	out      Output
	settings Settings
	rand     *rand.Rand

	planners int // how many there are, which is how many groups the node leads
	runs     runSet
	switches switchLog
	resizing resizeLimits
	savings  Savings
}

// New returns a controller with no replicas.
func New(config Config) *Controller {
	c := &Controller{peers: config.Peers, lanes: config.Lanes, traffic: config.Traffic, booted: config.Clock.Now()}
	c.monitor = monitor.New(monitor.Config{
		Self: config.Self, Membership: config.Membership, Clock: config.Clock, Peers: config.Peers,
		DistancesOnly: config.Settings.NoQueueTerms,
	})
	c.shared = shared{view: &c.monitor.View, settings: config.Settings, rand: config.Rand, switches: newSwitchLog()}
	c.shared.resizing.policyBounds = fixedBounds(config.Membership)
	c.shared.resizing.rangeBytes = cmp.Or(config.RangeBytes, knobs.DefaultRangeBytes)
	c.shared.balancer = rebalance.New(c.View(), &c.shared.out.Output)
	c.members, c.inherited = make(map[plan.GroupID]*member), newInheritance(c.View(), c.Output())
	return c
}

// Output returns what the controller has asked for since the output was last reset.
func (c *Controller) Output() *Output { return &c.shared.out }

// View returns the node's picture of the cluster, which stays up to date.
func (c *Controller) View() *monitor.View { return c.shared.view }

// Meter returns the meter in which the node records its sync latency and the load of its loop.
func (c *Controller) Meter() *gauge.Meter { return c.monitor.Meter() }

// SetFreeDisk notes how many more bytes the node's disk has room for, besides its reserve.
func (c *Controller) SetFreeDisk(bytes int64) { c.shared.balancer.SetFreeDisk(bytes) }

// CoresTaken notes the share of the machine's processor time that has lately been taken.
func (c *Controller) CoresTaken(share float64) { c.traffic.CoresTaken(share) }

// SetMembership brings in new members and policies.
func (c *Controller) SetMembership(members *membership.View) {
	before := c.monitor.Places.Sites
	c.monitor.SetMembership(members)
	c.shared.resizing.policyBounds = fixedBounds(members)
	for p := range c.planners {
		p.enrolment.epoch = 0 // its policy may have changed
	}
	if after := c.monitor.Places.Sites; !slices.Equal(before, after) {
		c.shared.runs = runSet{}
		for p := range c.planners {
			p.enrolment = enrolment{}
			p.links.renumber(before, after)
		}
	}
}

// Add starts to manage a replica, and returns the counter for its requests.
func (c *Controller) Add(r Replica) *Counter {
	c.Remove(r.Group())
	m := &member{Replica: r, Counter: Counter{view: c.View()}, added: c.monitor.Clock.Now()}
	if now := c.monitor.Clock.Now(); now != c.booted { // it has just been split off or moved, so it is not cold
		m.used = now
	}
	c.members[r.Group()] = m
	share := &c.shares[r.Group()%ticksPerRound]
	*share = append(*share, m)
	c.shared.resizing.replicas = len(c.members)
	c.shared.balancer.Add(m)
	return &m.Counter
}

// Remove forgets a replica that the node no longer has.
func (c *Controller) Remove(group plan.GroupID) {
	m := c.members[group]
	if m == nil {
		return
	}
	c.follow(m, m.Plan().Goal.Leader) // a leader that has moved within its site is removed before the next visit
	c.shared.balancer.Remove(group)
	delete(c.members, group)
	share := &c.shares[group%ticksPerRound]
	*share = slices.DeleteFunc(*share, func(other *member) bool { return other == m })
	c.shared.resizing.replicas = len(c.members)
}

// Stay keeps a group that this node leads from being moved merely to even out a site, for some time.
func (c *Controller) Stay(group plan.GroupID, lasts time.Duration) {
	if m := c.members[group]; m != nil {
		m.staysUntil = c.monitor.Clock.Now().Add(lasts)
	}
}

// Receive takes in a message from another controller, or from this one.
func (c *Controller) Receive(from plan.NodeID, message wire.Message) {
	switch msg := message.(type) {
	case *advice.LoadReport:
		c.monitor.Hear(from, msg)
		c.shared.balancer.Hear(from, msg)
	case *advice.LinkReport:
		c.monitor.HearLink(from, msg)
	case *advice.GiveWay:
		c.monitor.GiveWay(from)
	case *advice.Traffic:
		c.receiveTraffic(msg)
	case *advice.Shed:
		if m := c.members[msg.Group]; m != nil && m.Steerable() && !c.putsOff(m, msg) {
			m.wake()
			c.lead(m).relieve(from, msg)
		}
	case *advice.Reserve:
		c.shared.balancer.Grant(from, msg)
	case *advice.Reserved:
		for _, reply := range msg.Replies {
			if m := c.members[reply.Group]; m != nil && m.planner != nil && m.planner.placer.Hear(from, reply) {
				m.planner.evaluated = 0 // so that it acts on the reply at its next visit
			}
		}
	case *advice.InheritedStats:
		c.inherited.keep(inheritedStats{InheritedStats: *msg, forwarded: true})
	}
}

// putsOff reports whether a group ignores a request to move. Its node will ask again.
func (c *Controller) putsOff(m *member, request *advice.Shed) bool {
	if request.To == 0 || request.Urgent {
		return false
	}
	awaitsLoad := m.planner != nil && m.planner.merger.awaitsLoad()
	awaitsDeal := m.planner != nil && m.planner.splitter.dealer.gathering(c.monitor.Clock.Now())
	return awaitsLoad || awaitsDeal || c.monitor.Clock.Now() < max(m.staysUntil, c.placingUntil)
}

// receiveTraffic takes in a report, or passes it on. A replica that lags is the last to hear of a new
// leader, and its site would otherwise go unseen just when that matters.
func (c *Controller) receiveTraffic(msg *advice.Traffic) {
	switch m := c.members[msg.Group]; {
	case m == nil || m.Leader() == 0:
	case m.Leader() == c.monitor.Self:
		m.wake()
		p := c.lead(m)
		p.traffic.Add(c.monitor.Clock.Now(), msg.Site, msg.Report, m.Span())
		p.splitter.dealer.note(c.monitor.Clock.Now(), msg.Report.Samples)
		p.traffic.Offer(msg.Report, c.shared.rand)
		if p.enrolment.run == nil {
			c.shared.runs.enrol(p)
		}
		p.enrolment.count(msg.Site, &msg.Report)
	case !msg.Relayed:
		relayed := *msg
		relayed.Relayed = true
		c.Output().Send(m.Leader(), &relayed)
	}
}

// Answer takes in the status that a Query asked for.
func (c *Controller) Answer(q Query, status wire.GroupStatus) {
	switch m := c.members[q.Group]; {
	case m == nil || m.planner == nil:
	case q.Kind == Partner:
		m.planner.partnership().hear(q, status)
	case q.Kind == LeftNeighbour:
		m.planner.hearLeft(q, status)
	}
}

// Tick does whatever is due. Call it at least every 25 ms.
func (c *Controller) Tick() {
	const every = round / ticksPerRound
	now := c.monitor.Clock.Now()
	if c.shared.settings.Manual || now < c.nextTick.Add(-every/2) { // so that a caller with the same period misses none
		return
	}
	// A loop that is behind ticks seldom, just when its load must be reported and shed. So missed ticks are made up, if that is cheap.
	missed := 0
	if c.View().Behind() {
		missed = min(int(now.Sub(c.nextTick)/every), ticksPerRound-1)
	}
	c.nextTick = max(c.nextTick, now.Add(-every/2)).Add(every)
	c.shared.resizing.searches = searchesPerTick
	c.shared.switches.freeSlots(now)
	c.shared.switches.adjustWindow(c.View().Behind())
	for replicas := c.advance(); missed > 0 && replicas < mostMadeUp; missed-- {
		replicas += c.advance()
	}
	c.shared.balancer.Flush()
}

// advance does one tick's share of a round, and returns how many replicas that has.
func (c *Controller) advance() int {
	if c.ticks%ticksPerRound == 0 {
		c.startRound()
	}
	c.shared.runs.tick(c.ticks)
	share := c.shares[c.ticks%ticksPerRound]
	for i, m := range share {
		if m.due(c.ticks/ticksPerRound + uint64(i)) {
			c.visit(m)
		}
	}
	c.ticks++
	return len(share)
}

func (c *Controller) startRound() {
	view, linked := c.View(), c.peers.Linked()
	in, out := view.World.Thin()
	for _, node := range linked {
		if view.Places.SitesOf(plan.Nodes{node})&(in|out) != 0 {
			c.Output().Pardon = append(c.Output().Pardon, node)
		}
	}
	c.monitor.UpdateConditions(linked)
	c.askForWay(linked)
	if c.ticks/ticksPerRound%roundsPerLoadReport == 0 {
		c.sendLoadReport(linked)
		c.shared.balancer.Balance()
		c.inherited.expire()
	}
	link := view.Link()
	c.monitor.UpdateWorld()
	c.announce("in", link.In, view.Link().In)
	c.announce("out", link.Out, view.Link().Out)
}

// announce reports that a limit on the link of the node's site has been found, or forgotten.
func (c *Controller) announce(direction string, was, is model.Pipe) {
	switch {
	case is.Known() && !was.Known():
		mbit := int(is.Capacity*8/1e6 + 0.5)
		c.Output().report(event.Event{Kind: event.LinkLimited, Details: []any{"direction", direction, "mbit", mbit}})
	case was.Known() && !is.Known():
		c.Output().report(event.Event{Kind: event.LinkUnlimited, Details: []any{"direction", direction}})
	}
}

func (c *Controller) sendLoadReport(linked plan.Nodes) {
	view := c.View()
	traffic := c.traffic.Read(view.Clock.Now(), view.Membership.SiteOf(view.Self), view.Membership.SiteOf, c.lanes.Unsent)
	c.monitor.NoteJammed(c.traffic.Jammed())
	thin, _ := view.World.Thin()
	for site := range thin.All() {
		planned := capacity.Planned{To: view.Places.Sites[site]}
		for p := range c.planners {
			planned.Bytes += p.links.plannedInto(site)
		}
		traffic.Planned = append(traffic.Planned, planned)
	}
	report := c.monitor.Report(linked, traffic)
	c.shared.balancer.Report(report, len(linked))
	c.monitor.Meter().SetSpeed(c.shared.balancer.Speed())
	for _, peer := range linked {
		if view.Alive(peer) {
			c.Output().Send(peer, report)
		}
	}
	c.sendLinkReport(linked, report)
}

// visit sends a replica's traffic to its leader and, if that is this node, evaluates the group when it is time to.
func (c *Controller) visit(m *member) {
	leader := m.Leader()
	if leader == 0 {
		return
	}
	m.report(m.Group(), leader, c.Output())
	if leader != c.monitor.Self {
		c.follow(m, leader)
		return
	}
	p := c.lead(m)
	p.splitter.spreadLoad()
	if c.shared.runs.enrol(p); p.due() && m.Steerable() {
		spared := p.links.spared
		if wrote := p.evaluate(); wrote {
			c.monitor.NoteLags(m, spared)
		}
	}
}

// lead returns the planner of a group that this node leads, brought up to date with the group's span.
func (c *Controller) lead(m *member) *planner {
	if m.planner == nil {
		m.planner = newPlanner(&c.shared, m, c.shared.balancer.Lead(m.Group()))
		c.shared.planners++
		invariant.Check(c.shared.planners <= len(c.members), "a node plans only for groups of which it has a replica")
	}
	m.planner.followSpan(&c.inherited)
	return m.planner
}

// follow closes a group's planner, if it has one, and sends what this node knows of the group to its leader.
func (c *Controller) follow(m *member, leader plan.NodeID) {
	if p := m.planner; p != nil {
		c.inherited.keep(inheritedStats{InheritedStats: p.stats()})
		p.enrolment.leave()
		p.placer.Close()
		m.planner = nil
		c.shared.planners--
		invariant.Check(c.shared.planners >= 0, "each planner is closed once")
	}
	c.inherited.forward(m.Span().Start, leader)
}

// planners yields those of the groups that this node leads.
func (c *Controller) planners(yield func(*planner) bool) {
	for _, share := range c.shares {
		for _, m := range share {
			if m.planner != nil && !yield(m.planner) {
				return
			}
		}
	}
}
