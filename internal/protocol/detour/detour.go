// Package detour carries packets round a cut link, through a relay: a third node that reaches both ends.
//
// The protocol above assumes that two nodes which can both reach a majority can reach each other. This package makes
// that true, so to all the rest a cut link is a short silence, and then a longer path.
//
// Heartbeats always go directly, whichever path the rest takes, and each says whether the last ones came directly. When
// they fail in either direction the link is cut, and a node searches: it sends its heartbeat through one node of each
// site. The first to arrive shows the other end which way to answer, and each end goes on searching until the other
// says that its detour works. So nothing else leaves the direct path unless the other end is there, and a node that
// has died costs only the search.
//
// A node also polls the system group's voters, with which it may exchange no heartbeats. A query to one that is silent is
// sent around as well, through one relay, and is answered by the way that it came. So is a probe.
//
// Safety does not depend on any of it. A packet keeps its sender's header, so one that has made a detour is merely
// late. Only heartbeats, probes and those queries are ever sent twice, and no packet passes through two relays.
package detour

import (
	"cmp"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// What a heartbeat says is believed for this long, unless the next says otherwise.
	believedFor = 225 * time.Millisecond
	// A new peer gets this long to be dialled and to answer.
	firstAnswerWithin = time.Second
	// A new detour gets this long to be confirmed: its round trip, and two waits for a heartbeat.
	confirmWithin = 500 * time.Millisecond
	// A detour outlasts its cut by up to this, so that the other lanes can connect.
	linger = time.Second

	// Searches cost most when many nodes are late for want of a processor, and are then of no use.
	searchesPerBeat = 4
	maxSearchPause  = time.Second // between two searches for one node
)

// A link is what a node knows of its direct path to another. It exists while heartbeats are sent there.
type link struct {
	id   plan.NodeID
	site plan.Site

	sentAt   clock.Instant // the last heartbeat to it
	dueAt    clock.Instant // when the next one from it, directly, is overdue
	proven   bool          // one has come directly
	missedAt clock.Instant // it last said that ours do not come directly, unless it has since said otherwise
	cutAt    clock.Instant // zero once it has been intact for long enough

	// The two ends need not use the same relay.
	via         plan.NodeID   // zero for the direct path
	chosenAt    clock.Instant // of via
	confirmedAt clock.Instant // it last said that our detour works, unless it has since said otherwise
	detouredAt  clock.Instant // its own last brought a heartbeat
	viaUntil    clock.Instant
	inUse       plan.NodeID // via, or the relay that serves for its site

	searchedAt clock.Instant
	searching  bool // its next heartbeat is to be a search
	rerouted   bool // since its last
}

func recent(at, now clock.Instant) bool { return at != 0 && now.Sub(at) < believedFor }

func (l *link) silent(now clock.Instant) bool { return now > l.dueAt }

func (l *link) cut(now clock.Instant) bool { return l.silent(now) || recent(l.missedAt, now) }

// intact reports whether the link is known to work both ways. A new one is neither intact nor cut.
func (l *link) intact(now clock.Instant) bool { return l.proven && !l.cut(now) }

// Peers is what a map needs of the node's view of the others.
type Peers interface {
	Membership() *membership.View
	// Watched reports whether a node is being asked for heartbeats, so that its silence means something.
	Watched(plan.NodeID) bool
	// Overdue returns how long a direction may bring no heartbeat before it is taken to have failed.
	Overdue() time.Duration
}

// A Map is one node's paths to the others. It is an outbox.Network.
type Map struct {
	self    plan.NodeID
	clock   *clock.Clock
	peers   Peers
	network outbox.Network

	byID  map[plan.NodeID]*link
	links []*link // in the order in which they were made
	// bySite is the relay for each site that has a detour and no intact link. It serves for nodes with which no
	// heartbeats are exchanged, and for those whose own detour has yet to be found.
	bySite   map[plan.Site]plan.NodeID
	detours  bool          // some link may have one
	rerouted []plan.NodeID // since the last TakeRerouted

	around map[plan.NodeID]*roundabout

	searches int     // in this beat
	relays   []*link // through which they go
	rotation int     // counts the choices of those
	beatAt   clock.Instant
}

// New returns a map in which every path is direct.
func New(self plan.NodeID, c *clock.Clock, peers Peers, network outbox.Network) *Map {
	return &Map{
		self: self, clock: c, peers: peers, network: network,
		byID: make(map[plan.NodeID]*link), bySite: make(map[plan.Site]plan.NodeID), around: make(map[plan.NodeID]*roundabout),
	}
}

func (m *Map) siteOf(id plan.NodeID) plan.Site { return m.peers.Membership().SiteOf(id) }

// Via returns the node through which packets for another go, or zero if they go directly.
func (m *Map) Via(to plan.NodeID) plan.NodeID {
	if !m.detours {
		return 0
	}
	if l := m.byID[to]; l != nil && l.via != 0 {
		return l.via
	}
	if via := m.bySite[m.siteOf(to)]; via != to {
		return via
	}
	return 0
}

// TakeRerouted returns the nodes whose packets have been given another relay since the last call. What was sent to them
// before is probably lost.
func (m *Map) TakeRerouted() []plan.NodeID {
	rerouted := m.rerouted
	m.rerouted = nil
	return rerouted
}

// Send implements outbox.Network.
func (m *Map) Send(to plan.NodeID, lane wire.Lane, packet *wire.Packet) {
	if via := m.Via(to); via != 0 {
		m.sendBy(wire.Detour{From: m.self, Via: via, To: to, Lane: lane}, *packet)
	} else {
		m.network.Send(to, lane, packet)
	}
}

// SendBack sends a packet back by the path that one from that node has just come, which is nil if it was direct.
func (m *Map) SendBack(to plan.NodeID, came *wire.Detour, packet wire.Packet) {
	if came == nil {
		m.network.Send(to, wire.Control, &packet)
	} else {
		m.sendBy(wire.Detour{From: m.self, Via: came.Via, To: to, Lane: wire.Control, Searching: true}, packet)
	}
}

func (m *Map) sendBy(d wire.Detour, packet wire.Packet) {
	invariant.Check(packet.Detour == nil && d.Via != m.self, "a packet passes through one other node at most")
	packet.Detour = &d
	m.network.Send(d.Via, d.Lane, &packet)
}

// Queued implements outbox.Network. What waits at a relay is not seen, and is bounded by its lanes.
func (m *Map) Queued(to plan.NodeID, lane wire.Lane) int {
	return m.network.Queued(cmp.Or(m.Via(to), to), lane)
}

// Receive returns whose a packet is, given the node that it has just come from. That is zero if it is not
// for this node, or is from one that has been removed and that the network would have kept out.
func (m *Map) Receive(last plan.NodeID, packet *wire.Packet) plan.NodeID {
	d := packet.Detour
	if d == nil {
		return last
	}
	if d.To != m.self || m.peers.Membership().Removed(d.From) {
		return 0
	}
	if r := m.around[d.From]; r != nil {
		r.via = d.Via
	}
	if l := m.byID[d.From]; l != nil {
		m.follow(l, d.Via) // so that an answer to this very packet gets through
	}
	return d.From
}

// Forward sends on a packet that was to go through this node, unless there is reason to think it in vain.
// Otherwise every node that is asked would go on dialling every node of a site that is down.
func (m *Map) Forward(packet *wire.Packet) {
	d := packet.Detour
	if d == nil || d.Via != m.self || m.isCut(d.From) { // the detour must work in both directions
		return
	}
	if unlinked := m.byID[d.To] == nil; m.isCut(d.To) || unlinked && !m.reaches(m.siteOf(d.To)) {
		return
	}
	m.network.Send(d.To, d.Lane, packet)
}

func (m *Map) isCut(id plan.NodeID) bool {
	l := m.byID[id]
	return l != nil && l.cut(m.clock.Now())
}

func (m *Map) reaches(site plan.Site) bool {
	return slices.ContainsFunc(m.links, func(l *link) bool { return l.site == site && l.intact(m.clock.Now()) })
}
