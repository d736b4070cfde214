// Package monitor maintains a node's picture of the cluster: its members, the latencies and queues between its
// sites, the capacities of their links, and which nodes are fit to hold replicas.
//
// A Monitor builds the picture from this node's measurements and its peers' load reports. Everything that decides
// (packages control and rebalance) is given only the View, which it reads.
package monitor

import (
	"maps"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/advice"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/capacity"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/gauge"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/place"
)

// A jammed site's word of its own link waits in the same queue as the rest. So its link counts as full for this long,
// which lets the site learn its capacity and say so.
const jamMemory = 3 * time.Second

// Peers is what the failure detector knows of the other nodes.
type Peers interface {
	Linked() plan.Nodes // those that this node exchanges heartbeats with
	Health(plan.NodeID) liveness.Health
	DownFor(plan.NodeID) time.Duration
	Disk(plan.NodeID) liveness.DiskReport
	RTT(plan.NodeID) time.Duration
}

// Config is what a Monitor is made from.
type Config struct {
	Self          plan.NodeID
	Membership    *membership.View
	Clock         *clock.Clock
	Peers         Peers
	DistancesOnly bool // see View
}

// A Monitor keeps one node's View up to date.
type Monitor struct {
	View
	way capacity.Way
}

// New returns a monitor that has measured nothing.
func New(config Config) *Monitor {
	m := &Monitor{View: View{
		Self: config.Self, Clock: config.Clock, DistancesOnly: config.DistancesOnly,
		peers: config.Peers, gauge: gauge.New(nil), conditions: newConditions(),
		jammedAt: make(map[plan.Site]clock.Instant), limitedAt: make(map[plan.Site]clock.Instant),
	}}
	m.SetMembership(config.Membership)
	return m
}

// SetMembership brings in new members and policies. It renumbers the sites if their list has changed.
func (m *Monitor) SetMembership(members *membership.View) {
	alike := func(a, b membership.Member) bool { return a.ID == b.ID && a.Standing == b.Standing }
	sameNodes := m.Membership != nil && slices.EqualFunc(m.Membership.Members, members.Members, alike)
	m.Membership, m.Places = members, place.NewMap(members)
	if !slices.Equal(m.Places.Sites, m.gauge.World.Names) {
		m.gauge.SetSites(m.Places.Sites)
	}
	m.Home, m.World = m.Places.Site(m.Self), m.gauge.World
	if m.Version++; !sameNodes {
		m.Pressing = m.Version
	}
	invariant.Check(slices.Equal(m.World.Names, m.Places.Sites), "the model and placement number the sites alike")
}

// press has every group evaluated again, without waiting for a turn.
func (m *Monitor) press() {
	m.Version++
	m.Pressing = m.Version
}

// Meter returns the meter in which the node records its sync latency and the load of its loop.
func (m *Monitor) Meter() *gauge.Meter { return &m.meter }

// Hear takes in a node's load report.
func (m *Monitor) Hear(from plan.NodeID, report *advice.LoadReport) {
	now, site := m.Clock.Now(), m.Membership.SiteOf(from)
	m.conditions.bytes[from] = report.Load.Bytes
	m.gauge.Hear(now, from, site, report.Reading)
	m.links.Hear(now, from, site, report.Reading.Busy, report.Traffic)
}

// HearLink takes in what a node of this site has measured of their link.
func (m *Monitor) HearLink(from plan.NodeID, report *advice.LinkReport) {
	m.links.Hear(m.Clock.Now(), from, m.Membership.SiteOf(from), report.Busy, report.Traffic)
}

// LinkAudience returns the other nodes of this site that must hear what this one knows of their link: all of them if it
// speaks for the site, and otherwise those that do.
func (m *Monitor) LinkAudience() plan.Nodes {
	speakers := m.links.Speakers(m.Membership.SiteOf(m.Self))
	if !speakers.Has(m.Self) {
		return speakers
	}
	return m.nodesUp().Without(m.Self)
}

// Report starts this node's next load report, given the traffic that it has measured since the last.
// Call it at a steady pace.
func (m *Monitor) Report(linked plan.Nodes, traffic capacity.Report) *advice.LoadReport {
	for _, peer := range linked {
		if m.Alive(peer) && m.Places.Site(peer) >= 0 {
			m.meter.Trip(m.Membership.SiteOf(peer), m.peers.RTT(peer))
		}
	}
	report := &advice.LoadReport{Reading: m.meter.Read(), Traffic: traffic}
	m.Hear(m.Self, report) // the estimate of the site's link needs this node's traffic too
	site := m.Membership.SiteOf(m.Self)
	report.Traffic.Link, report.Traffic.Queueing = m.links.Update(m.Clock.Now(), m.Places.Sites, m.Self, site, len(m.nodesUp()))
	m.Hear(m.Self, report)
	return report
}

// GiveWay takes in a node's word that a queue has begun on its site's link.
func (m *Monitor) GiveWay(from plan.NodeID) {
	if site := m.Places.Site(from); site >= 0 {
		name, in := m.Places.Sites[site], &m.World.Links[site].In
		m.way.Ask(m.Clock.Now(), name)
		in.Pace = m.way.Pace(m.Clock.Now(), name, *in)
	}
}

// NoteJammed takes in the sites from which even heartbeats are queueing.
func (m *Monitor) NoteJammed(sites []plan.Site) {
	for _, site := range sites {
		m.jammedAt[site] = m.Clock.Now()
	}
}

// nodesUp returns the nodes of this site that are not known to be down.
func (m *Monitor) nodesUp() (up plan.Nodes) {
	if m.Home < 0 {
		return nil
	}
	for _, node := range m.Places.Row(m.Home) {
		if !m.Troubled(node) || m.Alive(node) {
			up = append(up, node)
		}
	}
	return plan.NewNodes(up...)
}

// UpdateWorld brings what has been heard of links and queues into the World.
func (m *Monitor) UpdateWorld() {
	maps.DeleteFunc(m.jammedAt, func(_ plan.Site, at clock.Instant) bool { return m.Clock.Since(at) > jamMemory })
	m.jammed = 0
	for site, name := range m.World.Names {
		if _, jammed := m.jammedAt[name]; jammed && !m.DistancesOnly {
			m.jammed |= model.Only(site)
		}
		link, old := m.links.Link(name), m.World.Links[site]
		if m.DistancesOnly {
			link = model.Link{}
		}
		link.In.Pace = m.way.Pace(m.Clock.Now(), name, link.In)
		if link.In.Known() != old.In.Known() || link.Out.Known() != old.Out.Known() {
			m.press()
		}
		if m.World.Links[site] = link; link.In.Known() || link.Out.Known() {
			m.limitedAt[name] = m.Clock.Now()
		}
	}
	backlogged, pledging := m.gauge.Backlogged, m.World.Pledging
	m.gauge.Update(m.Clock.Now(), !m.DistancesOnly)
	if m.gauge.Backlogged != backlogged || m.World.Pledging != pledging {
		m.Version++
	}
}
