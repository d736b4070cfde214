package liveness

import (
	"cmp"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

const (
	// watchFor is how long one call of Watch lasts.
	watchFor = 10 * time.Second

	witnessesPerSite = 2
	// These bound the nodes that are watched because of a late lock or read, and those watched because of a late answer:
	// in this site, and again in all the others.
	maxInquiries, maxAwaited = 8, 16

	// A node of this site that has been sent a request is watched once it has been quiet for longer than a write takes.
	// It is near, so it then gets less time than others for its first heartbeat.
	quietFor, nearAnswerWithin = 350 * time.Millisecond, 350 * time.Millisecond
)

// A Watchlist chooses the peers with which a node exchanges heartbeats: those that share its groups, a few witnesses
// in every site, and a bounded number from which something is late. So their number follows the node's work, and not the
// size of the cluster. In a large cluster it only probes those last, so that the same holds of the node that is late.
type Watchlist struct {
	peers     *Peers
	began     clock.Instant
	witnesses [][]plan.NodeID // for each site, its nodes in the order in which to watch them
	seating   membership.Seating

	inquiries                  [maxInquiries]slot
	awaitedNear, awaitedRemote [maxAwaited]slot
	probing
}

// Watch keeps heartbeats going with a node for the next several seconds.
func (w *Watchlist) Watch(id plan.NodeID) {
	if id == w.peers.self {
		return
	}
	peer, now := w.peers.peer(id), w.peers.clock.Now()
	peer.watchedUntil, peer.linkedAt = now.Add(watchFor), cmp.Or(peer.linkedAt, now)
}

// expire unlinks the peers that neither side wants heartbeats with any more.
func (w *Watchlist) expire() {
	for _, peer := range w.peers.all {
		if !peer.needsHeartbeats(w.peers.clock.Now()) {
			peer.linkedAt = 0
		}
	}
}

// witnessesOf orders each site's nodes for one node to watch. It starts at the same rank as that node has in its own
// site, where its groups are likely to be too. Between sites of one size the first two choices are mutual, so they cost
// no extra heartbeats.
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

// WatchSites watches enough nodes of every site to know whether the site can be reached. While those are all down it
// tries one more at a time, in rotation. Trying the whole site would add to an overload just when nodes look down
// because of it.
func (w *Watchlist) WatchSites() {
	p := w.peers
	if w.seating.Due(p.members, p.clock.Now()) {
		w.witnesses = witnessesOf(p.self, p.members)
	}
	for _, nodes := range w.witnesses {
		n := min(witnessesPerSite, len(nodes))
		first, spare := nodes[:n], nodes[n:]
		for _, id := range first {
			w.Watch(id)
		}
		if len(spare) == 0 || slices.ContainsFunc(first, func(id plan.NodeID) bool { return p.Health(id).Usable() }) {
			continue
		}
		next := slices.IndexFunc(spare, func(id plan.NodeID) bool { return p.Health(id).Alive() })
		if next < 0 {
			next = int(p.clock.Since(w.began)/firstAnswerWithin/2) % len(spare)
		}
		w.Watch(spare[next])
	}
}

// A slot is for a node that is watched only because something of its is late. There are few: when many nodes are late
// it is seldom their fault, and watching them all would make them later still.
type slot struct {
	holder plan.NodeID
	until  clock.Instant
}

// free returns a slot that is not in use, or nil.
func (w *Watchlist) free(slots []slot) *slot {
	for i := range slots {
		if w.peers.clock.Now() >= slots[i].until {
			return &slots[i]
		}
	}
	return nil
}

// watchInSlot watches a node that is not watched yet, if there is a slot for it, and reports whether it did.
func (w *Watchlist) watchInSlot(id plan.NodeID, slots []slot) bool {
	if w.peers.Watched(id) {
		return false
	}
	free := w.free(slots)
	if free != nil {
		w.Watch(id)
		*free = slot{id, w.peers.byID[id].watchedUntil}
	}
	return free != nil
}

// renew prolongs the watch of a node that has a slot. A gap in its heartbeats would look like a failure.
func (w *Watchlist) renew(id plan.NodeID, slots []slot) {
	for i := range slots {
		if slots[i].holder == id && w.peers.clock.Now() < slots[i].until {
			w.Watch(id)
			slots[i].until = w.peers.byID[id].watchedUntil
		}
	}
}

// Await is called again and again for a node that has had a request since an instant. A node sends requests to its
// whole site, so there it exchanges heartbeats only with those whose answers have stopped.
func (w *Watchlist) Await(id plan.NodeID, since clock.Instant) {
	p := w.peers
	if id == p.self {
		return
	}
	peer := p.peer(id)
	near, quiet := peer.site == p.home, p.clock.Since(max(since, peer.syncedAt)) > quietFor
	if near && !quiet {
		return
	}
	w.renew(id, w.awaited(peer))
	switch wasLinked := peer.linked(); {
	case w.probes:
		if quiet {
			w.probe(peer)
		}
	case w.watchInSlot(id, w.awaited(peer)) && near && !wasLinked:
		peer.linkedAt = p.clock.Now().Add(nearAnswerWithin - firstAnswerWithin)
	}
}

// awaited returns the slots for a peer whose answer is late.
func (w *Watchlist) awaited(peer *peer) []slot {
	if peer.site == w.peers.home {
		return w.awaitedNear[:]
	}
	return w.awaitedRemote[:]
}

// AllLate reports whether this node awaits as many of its site as it may, while heartbeats at large are late too.
// Another replica is then unlikely to answer sooner, and asking it costs more connections.
func (w *Watchlist) AllLate() bool {
	return !w.peers.timing.punctual() && (w.free(w.awaitedNear[:]) == nil || !w.mayProbe(true))
}

// Inquire is Watch for a node with which this one may have no other dealings. It reports false, and does nothing, if
// there are too many of those. It prolongs no watch, so that each does end.
func (w *Watchlist) Inquire(id plan.NodeID) bool {
	switch {
	case w.exchanging(id):
	case !w.mayInquire(id):
		return false
	case w.probes:
		w.probe(w.peers.peer(id))
	default:
		w.watchInSlot(id, w.inquiries[:])
	}
	return true
}

func (w *Watchlist) mayInquire(id plan.NodeID) bool {
	if p := w.peers; w.probes {
		return w.exchanging(id) || p.Health(id) != Unknown || w.mayProbe(p.members.SiteOf(id) == p.home)
	}
	return w.exchanging(id) || w.free(w.inquiries[:]) != nil
}

// exchanging reports whether a node's health is known already, or soon will be.
func (w *Watchlist) exchanging(id plan.NodeID) bool {
	peer := w.peers.byID[id]
	return id == w.peers.self || peer != nil && peer.needsHeartbeats(w.peers.clock.Now())
}
