package liveness

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/roster"
)

// This file is whom a node watches, besides those with which it shares groups. Their number must not
// grow with the cluster.

const (
	witnessesPerSite = 2
	// mostInquiries bounds the nodes that are watched only because something of theirs is late.
	mostInquiries = 8

	// A node of this site that has a request is watched once it has been quiet for longer than a
	// write takes. It is near, so it then gets less time than a stranger for its first heartbeat.
	quietFor, nearAnswerWithin = 350 * time.Millisecond, 350 * time.Millisecond
)

// witnessesOf orders each site's row for a node. It starts level with the node, where its groups
// are likely to be too. Between rows of one length the first two are mutual, so they cost nothing more.
func witnessesOf(self plan.NodeID, r *roster.Roster) [][]plan.NodeID {
	home := r.SiteOf(self)
	own := r.Row(home)
	rank := max(slices.IndexFunc(own, func(m roster.Member) bool { return m.ID == self }), 0)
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

// Await is called again and again for a node that has had a request since an instant. A node sends
// requests to its whole site, so it exchanges heartbeats only with those whose answers have stopped.
func (p *Peers) Await(id plan.NodeID, since clock.Instant) {
	if id == p.self {
		return
	}
	switch peer := p.peer(id); {
	case peer.site != p.home:
		p.Watch(id)
	case p.clock.Since(max(since, peer.synced)) > quietFor:
		if peer.since == 0 {
			peer.since = p.clock.Now().Add(nearAnswerWithin - firstAnswerWithin)
		}
		p.Watch(id)
	}
}

// Inquire is Watch for a node with which this one may have no other dealings. It reports false, and
// does nothing, if there are too many of those. When so many are late, it is seldom their fault.
func (p *Peers) Inquire(id plan.NodeID) bool {
	now := p.clock.Now()
	if id == p.self {
		return true
	}
	if peer := p.peer(id); now >= max(peer.watchedUntil, peer.wantedUntil) {
		oldest := slices.Index(p.inquiries[:], slices.Min(p.inquiries[:]))
		if now < p.inquiries[oldest] {
			return false
		}
		p.inquiries[oldest] = now.Add(watchFor)
		p.Watch(id) // and not again while that lasts, so that it does end
	}
	return true
}
