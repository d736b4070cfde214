package detour

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file is how heartbeats find out that a link is cut, find a detour, and notice that the link works again.

// Beat must come before each round of heartbeats.
func (m *Map) Beat() {
	m.links = slices.DeleteFunc(m.links, func(l *link) bool {
		dropped := l.sentAt < m.beatAt
		if dropped {
			delete(m.byID, l.id)
		}
		return dropped
	})
	invariant.Check(len(m.links) == len(m.byID), "every link is indexed")
	m.beatAt, m.searches = m.clock.Now(), 0
	var due []*link
	for _, l := range m.links {
		m.noteCut(l)
		if m.isLost(l) && (l.via != 0 || m.peers.Watched(l.id)) && m.isDueForSearch(l) {
			due = append(due, l)
		}
	}
	slices.SortStableFunc(due, func(a, b *link) int { return cmp.Compare(a.searchedAt, b.searchedAt) })
	for _, l := range due {
		m.search(l)
	}
	m.updateRoutes()
}

// Urgent returns the nodes that should be sent a heartbeat ahead of the next beat: the link to them has
// just been cut, or has a new detour. That is often the difference between a delay and a suspicion.
func (m *Map) Urgent() (nodes plan.Nodes) {
	for _, l := range m.links {
		if l.cutAt == 0 && m.isLost(l) && m.peers.Watched(l.id) {
			m.noteCut(l)
			m.search(l)
		}
		if l.searching || l.rerouted {
			nodes = append(nodes, l.id)
		}
	}
	return nodes
}

// search has a link's next heartbeat go through several relays, if this beat has room for that.
func (m *Map) search(l *link) {
	if m.searches < searchesPerBeat {
		l.searching, l.searchedAt = true, m.clock.Now()
		m.searches++
		m.chooseRelays()
	}
}

// noteCut notes when a link was cut, and ends its detour once it has been intact for as long, or for long enough.
func (m *Map) noteCut(l *link) {
	now := m.clock.Now()
	switch {
	case l.cut(now):
		l.cutAt = cmp.Or(l.cutAt, now)
		l.viaUntil = now.Add(min(now.Sub(l.cutAt), linger))
	case now > l.viaUntil:
		l.cutAt, l.via = 0, 0
	}
}

// isLost reports whether a link is cut, and has no detour that is known to work. That the other end is
// heard from shows nothing, since a cut may be of one direction only.
func (m *Map) isLost(l *link) bool {
	now := m.clock.Now()
	return l.cut(now) && (l.via == 0 || !recent(l.confirmedAt, now) || m.isCut(l.via))
}

// isDueForSearch spaces out the searches for a node that has long been lost, and is probably down.
func (m *Map) isDueForSearch(l *link) bool {
	return m.clock.Since(l.searchedAt) >= min(m.clock.Since(max(l.cutAt, l.detouredAt))/8, maxSearchPause)
}

// chooseRelays picks one node of each site to which the link is intact, and not the same ones each time.
func (m *Map) chooseRelays() {
	m.rotation++
	m.relays = m.relays[:0]
	for _, links := range m.intactBySite() {
		m.relays = append(m.relays, links[(m.rotation+int(m.self))%len(links)])
	}
}

// intactBySite returns the links that are intact, for each site that has any.
func (m *Map) intactBySite() (sites [][]*link) {
	bySite := make(map[plan.Site][]*link)
	for _, l := range m.links {
		if l.intact(m.clock.Now()) {
			bySite[l.site] = append(bySite[l.site], l)
		}
	}
	for _, site := range slices.Sorted(maps.Keys(bySite)) {
		sites = append(sites, bySite[site])
	}
	return sites
}

// mayHelp reports whether a relay is worth trying for a link. One in the site of either end is the quickest
// to pass a search on, but has usually lost the same link without yet knowing. So the others go first.
func (m *Map) mayHelp(relay, l *link) bool {
	home := m.siteOf(m.self)
	return l.site == home || relay.site != home && relay.site != l.site || m.clock.Since(l.cutAt) > confirmWithin
}

// updateRoutes brings bySite up to date, and notes the nodes whose path has changed.
func (m *Map) updateRoutes() {
	clear(m.bySite)
	m.detours = false
	for _, l := range m.links {
		if l.via == 0 {
			continue
		}
		promising := !m.isLost(l) || m.clock.Since(l.chosenAt) < confirmWithin
		m.detours = true
		if promising && !m.reaches(l.site) {
			m.bySite[l.site] = l.via
		}
	}
	for _, l := range m.links {
		via := m.Via(l.id)
		if via != 0 && via != l.inUse {
			l.rerouted = true
			m.rerouted = append(m.rerouted, l.id)
		}
		l.inUse = via
	}
}

// RouteHeartbeat completes a heartbeat that is about to be sent like any other message, and sends it by the other
// paths that it must take as well. packet has the header for those.
func (m *Map) RouteHeartbeat(to plan.NodeID, heartbeat *wire.Heartbeat, packet wire.Packet) {
	l, via, now := m.link(to), m.Via(to), m.clock.Now()
	l.sentAt, heartbeat.Missed, heartbeat.Detoured = now, l.silent(now), recent(l.detouredAt, now)
	searching := l.searching
	l.searching, l.rerouted = false, false
	if via == 0 && !searching {
		return
	}
	packet.Messages = []wire.Message{heartbeat}
	if via != 0 {
		m.network.Send(to, wire.Control, &packet)
	}
	for _, relay := range m.relays {
		if searching && m.mayHelp(relay, l) {
			m.sendBy(wire.Detour{From: m.self, Via: relay.id, To: to, Lane: wire.Control, Searching: true}, packet)
		}
	}
}

func (m *Map) link(id plan.NodeID) *link {
	l := m.byID[id]
	if l == nil {
		now := m.clock.Now()
		l = &link{id: id, sentAt: now, dueAt: now.Add(firstAnswerWithin)}
		m.byID[id], m.links = l, append(m.links, l)
	}
	l.site = m.siteOf(id)
	return l
}

// Hear takes in a heartbeat, and the detour by which it came, if any.
func (m *Map) Hear(from plan.NodeID, heartbeat *wire.Heartbeat, d *wire.Detour) {
	if m.byID[from] == nil && !heartbeat.Wanted {
		return
	}
	l, now := m.link(from), m.clock.Now()
	l.missedAt = 0
	if heartbeat.Missed {
		l.missedAt = now
	}
	l.confirmedAt = 0
	if heartbeat.Detoured {
		l.confirmedAt = now
	}
	if d == nil {
		l.dueAt, l.proven = now.Add(m.peers.Overdue()), true
		return
	}
	if !d.Searching {
		l.detouredAt = now
	}
	m.follow(l, d.Via)
}

// follow takes the relay through which a packet has come for the path back, if one is needed.
func (m *Map) follow(l *link, relay plan.NodeID) {
	replaceable := l.via == 0 || m.clock.Since(l.chosenAt) > confirmWithin || m.isCut(l.via)
	if m.isLost(l) && replaceable && relay != l.via && !m.isCut(relay) {
		l.via, l.chosenAt = relay, m.clock.Now()
		m.updateRoutes()
	}
}
