package liveness

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// This file is whom a node watches, besides those with which it shares groups. Their number must not
// grow with the cluster.

const (
	witnessesPerSite = 2
	// These bound the nodes that are watched for a late lock or read, and those watched for a late answer:
	// of this site, and again of all the others.
	mostInquiries, mostAwaited = 8, 16

	// A node of this site that has a request is watched once it has been quiet for longer than a
	// write takes. It is near, so it then gets less time than a stranger for its first heartbeat.
	quietFor, nearAnswerWithin = 350 * time.Millisecond, 350 * time.Millisecond
)

// witnessesOf orders each site's row for a node. It starts level with the node, where its groups
// are likely to be too. Between rows of one length the first two are mutual, so they cost nothing more.
func witnessesOf(self plan.NodeID, r *membership.View) [][]plan.NodeID {
	home := r.SiteOf(self)
	own := r.Row(home)
	rank := max(slices.IndexFunc(own, func(m membership.Member) bool { return m.ID == self }), 0)
	var witnesses [][]plan.NodeID
	for _, site := range r.Sites() {
		row := r.Row(site)
		first := (2*rank + 1) * len(row) / (2 * max(len(own), 1))
		if site <= home {
			first += len(row) - 1
		}
		var order []plan.NodeID
		for i := range row {
			if id := row[(first+i)%len(row)].ID; id != self {
				order = append(order, id)
			}
		}
		witnesses = append(witnesses, order)
	}
	return witnesses
}

// WatchSites watches enough nodes of every site to know whether the site can be reached. While they
// are all down it tries one more at a time, in turn, and never the whole site, which would add to an
// overload just when nodes look down because of it.
func (p *Peers) WatchSites() {
	for _, nodes := range p.witnesses {
		n := min(witnessesPerSite, len(nodes))
		first, spare := nodes[:n], nodes[n:]
		for _, id := range first {
			p.Watch(id)
		}
		if len(spare) == 0 || slices.ContainsFunc(first, p.Usable) {
			continue
		}
		turn := slices.IndexFunc(spare, p.Alive)
		if turn < 0 {
			turn = int(p.clock.Since(p.started)/firstAnswerWithin/2) % len(spare)
		}
		p.Watch(spare[turn])
	}
}

// A ration is the places for nodes that are watched only because something of theirs is late. When
// many are late it is seldom their fault, and watching them all would make them later still.
type ration []place

type place struct {
	holder *peer
	until  clock.Instant
}

// first returns the place that is free first.
func (r ration) first() *place {
	first := &r[0]
	for i := range r {
		if r[i].until < first.until {
			first = &r[i]
		}
	}
	return first
}

// visit watches a node for a while if it is not watched yet, and reports false if there is no place for it.
func (p *Peers) visit(peer *peer, places ration) bool {
	now := p.clock.Now()
	if now < peer.watchedUntil {
		return true
	}
	free := places.first()
	if now < free.until {
		return false
	}
	p.Watch(peer.id)
	*free = place{peer, peer.watchedUntil}
	return true
}

// prolong renews the watch of a node that has a place. A gap in its heartbeats would look like a failure.
func (p *Peers) prolong(peer *peer, places ration) {
	for i := range places {
		if places[i].holder == peer && p.clock.Now() < places[i].until {
			p.Watch(peer.id)
			places[i].until = peer.watchedUntil
		}
	}
}

// Await is called again and again for a node that has had a request since an instant. A node sends
// requests to its whole site, so it exchanges heartbeats only with those whose answers have stopped.
func (p *Peers) Await(id plan.NodeID, since clock.Instant) {
	if id == p.self {
		return
	}
	switch peer := p.peer(id); {
	case peer.site != p.home:
		p.prolong(peer, p.awaitedRemote[:])
		p.visit(peer, p.awaitedRemote[:])
	case p.clock.Since(max(since, peer.synced)) > quietFor:
		p.prolong(peer, p.awaitedNear[:])
		if stranger := peer.since == 0; p.visit(peer, p.awaitedNear[:]) && stranger {
			peer.since = p.clock.Now().Add(nearAnswerWithin - firstAnswerWithin)
		}
	}
}

// AllLate reports whether this node awaits as many of its site as it may, while heartbeats at large are
// late too. Then another copy is unlikely to answer sooner, and asking it costs more connections.
func (p *Peers) AllLate() bool {
	return p.jitter >= punctual && p.clock.Now() < ration(p.awaitedNear[:]).first().until
}

// Inquire is Watch for a node with which this one may have no other dealings. It reports false, and
// does nothing, if there are too many of those. It prolongs no watch, so that each does end.
func (p *Peers) Inquire(id plan.NodeID) bool {
	return id == p.self || p.clock.Now() < p.peer(id).wantedUntil || p.visit(p.peer(id), p.inquiries[:])
}

// Unconfirmed returns the watched members that have yet to confirm this boot.
func (p *Peers) Unconfirmed() (nodes plan.Nodes) {
	for _, peer := range p.all {
		member, _ := p.members.Member(peer.id)
		if !peer.confirmed && peer.watchedUntil != 0 && member.Standing != membership.Removed {
			nodes = append(nodes, peer.id)
		}
	}
	return nodes
}
