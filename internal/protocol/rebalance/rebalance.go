// Package rebalance places replicas and leaders on nodes, so that no node and no link has more than it can carry.
// Package control chooses a group's plan in terms of sites; this one finds the nodes, and finds room on them.
//
// There is no master. Each node has a Balancer, which
//
//   - measures the load of the node's replicas (load.go), and tells its peers;
//   - asks the leaders of some groups to move or split them, when it has more than its neighbours (shed.go);
//   - asks them to deal a group's writes round each site (writes.go);
//   - grants other nodes' leaders room on its CPU and its site's link (reservations.go).
//
// Each group that the node leads has a Placer, which
//
//   - turns the group's plan into a layout of nodes, and carries out the moves that it is asked for (placer.go);
//   - chooses its sites, if its policy limits its copies (sites.go);
//   - reserves what a change would add to other nodes, through its Reserver (reserver.go);
//   - proposes a leader in another site, when this node is saturated or leads too many groups (spill.go).
//
// The rules without state are in package place, and the bookkeeping of reservations is in package reserve.
// Nothing here affects correctness: a layout is only a goal, which the group's leader approaches by safe steps.
// It is all a pure state machine, which reads a monitor.View and appends to an Output.
package rebalance

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/advice"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/monitor"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/place"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance/reserve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// reportLifetime is how long a peer's load report is believed.
const reportLifetime = time.Second

// noRoom is what a node reports until it knows how much it holds, and what one that is slow is taken to report.
var noRoom = place.Disk{Known: true}

// A Replica is what can be read of one of the node's replicas. Lag and Switching are asked only of one that leads.
type Replica interface {
	monitor.Leader
	Group() plan.GroupID
	Span() keys.Span
	Leader() plan.NodeID // zero if unknown
	Applied() uint64     // how many entries it has applied, a large one counting as several
	Reads() uint64       // how many reads it has handled
	Usage() wire.Usage
	Measured() bool // Usage rests on a measurement; after a restart it starts from zero
	Large() bool    // it is copied piece by piece
	Dormant() bool  // nothing has happened to it for a long time
	Switching() bool
	LoadRate() float64 // what a bulk load of new keys adds to Applied in a second
}

// Output is what a Balancer and its Placers ask of the node.
type Output struct {
	Messages []wire.Envelope
	Watch    []plan.NodeID // the nodes to exchange heartbeats with, and so load reports
}

// Send appends a message. Load reports and reservations have a lane to themselves, since news of a full link must
// get over it.
func (o *Output) Send(to plan.NodeID, m wire.Message) {
	lane := wire.Client
	switch m.(type) {
	case *advice.LoadReport, *advice.LinkReport, *advice.GiveWay, *advice.Reserve, *advice.Reserved:
		lane = wire.Control
	}
	o.Messages = append(o.Messages, wire.Envelope{To: to, Lane: lane, Message: m})
}

// A Balancer is one node's part in spreading load.
type Balancer struct {
	view *monitor.View
	out  *Output

	load         nodeLoad
	peers        map[plan.NodeID]peerLoad
	neighbours   plan.Nodes
	seating      membership.Seating
	shedder      shedder
	reservations reservations
	quota        quota
	crossings    crossings
	fullest      float64             // the most bytes that a neighbour holds
	mean         place.Load          // of the node and its neighbours
	loaded       clock.Instant       // when a bulk load was last filling this node or a neighbour
	fills        map[plan.NodeID]int // how many of the groups that it leads are getting a new replica on each node
	placers      int                 // how many are open, which is how many groups the node leads
}

// peerLoad is a peer's last load report.
type peerLoad struct {
	place.Load
	disk  place.Disk
	busy  float64
	wait  float64        // for its loop, in milliseconds
	offer reserve.Amount // what is left of it
	price float64
	at    clock.Instant
}

// New returns the balancer of a node that has no replicas.
func New(view *monitor.View, out *Output) *Balancer {
	b := &Balancer{view: view, out: out, peers: make(map[plan.NodeID]peerLoad), fills: make(map[plan.NodeID]int)}
	b.load = nodeLoad{view: view, byGroup: make(map[plan.GroupID]*replicaLoad)}
	b.reservations = reservations{view: view, out: out, load: &b.load, unsent: make(map[plan.NodeID][]reserve.Request)}
	b.shedder = shedder{view: view, out: out, load: &b.load, peers: b.peers, reservations: &b.reservations}
	return b
}

// Add starts to count the load of a replica.
func (b *Balancer) Add(r Replica) { b.load.add(r) }

// Remove forgets a replica. Its Placer, if it has one, must have been closed.
func (b *Balancer) Remove(group plan.GroupID) { b.load.remove(group) }

// SetFreeDisk notes how many more bytes the node's disk has room for, besides its reserve.
func (b *Balancer) SetFreeDisk(bytes int64) {
	b.load.disk = place.Disk{Known: true, Free: float64(bytes)}
}

// Hear takes in a peer's load report.
func (b *Balancer) Hear(from plan.NodeID, r *advice.LoadReport) {
	b.peers[from] = peerLoad{r.Load, r.Disk, r.Reading.Busy, r.Reading.Wait, r.Offer, r.Price, b.view.Clock.Now()}
}

// Grant answers a leader's requests for room.
func (b *Balancer) Grant(from plan.NodeID, m *advice.Reserve) { b.reservations.grant(from, m) }

// Report measures the node's load, and adds it to the report that goes to so many peers. Call it at a steady pace,
// and Balance after it.
func (b *Balancer) Report(r *advice.LoadReport, peers int) {
	b.load.measure(b.shedder.moving())
	r.Load, r.Disk, r.Price, r.Offer = b.load.total, b.load.disk, b.load.price(), b.reservations.offer(peers)
	if b.load.sizing() { // it offers no room, or its neighbours would fill it
		r.Disk = noRoom
	}
}

// Balance gives away what the node has too much of.
func (b *Balancer) Balance() {
	maps.DeleteFunc(b.peers, func(_ plan.NodeID, p peerLoad) bool { return b.view.Clock.Since(p.at) > reportLifetime })
	if b.seating.Due(b.view.Membership, b.view.Clock.Now()) {
		b.neighbours = b.view.Places.Neighbours(b.view.Self)
	}
	b.out.Watch = append(b.out.Watch, b.neighbours...)
	around := b.shedder.neighbourhood(b.neighbours)
	b.fullest, b.mean, b.crossings.surveyed = 0, around.mean, 0
	for _, n := range around.neighbours {
		b.fullest = max(b.fullest, n.Load.Bytes)
	}
	if around.own.Loading > 0 || slices.ContainsFunc(around.neighbours, func(n place.Neighbour) bool { return n.Load.Loading > 0 }) {
		b.loaded = b.view.Clock.Now()
	}
	b.quota.renew(&b.load, around.neighbours)
	b.shedder.shed(around)
}

// Outweighs reports whether so many bytes are known to be far more than the mean of this node and its neighbours.
func (b *Balancer) Outweighs(bytes int) bool {
	sum, nodes := b.load.total.Bytes, 1.0
	for _, node := range b.neighbours {
		peer, ok := b.peers[node]
		if !ok {
			return false
		}
		sum, nodes = sum+peer.Bytes, nodes+1
	}
	return nodes > 1 && float64(bytes) > 1.5*sum/nodes
}

// Loading reports whether a bulk load is filling this node or its neighbours, or has only paused.
func (b *Balancer) Loading() bool { return b.loaded != 0 && b.view.Clock.Since(b.loaded) < time.Minute }

// Speed returns the work that the node's replicas do for each second that its loop works. That is zero while the work is
// slight, or includes a bulk load, which fills any loop.
func (b *Balancer) Speed() float64 {
	work := b.load.total.Work / b.load.weight()
	if work < significantWork/2 || b.load.total.Loading > 0 || b.load.busy == 0 {
		return 0
	}
	return work / b.load.busy
}

// Roomy reports whether the node's disk has room for moves that only tidy up.
func (b *Balancer) Roomy() bool { return b.load.disk.Roomy(b.load.total) }

// Sized reports whether the node has measured every replica that it started with.
func (b *Balancer) Sized() bool { return b.load.measured != 0 && b.load.unsized == 0 }

// SiteBytes returns about how many bytes a node of this site holds. It is the most that this one or a neighbour does, since
// a node that has just joined will hold as much.
func (b *Balancer) SiteBytes() int64 { return int64(max(b.load.total.Bytes, b.fullest)) }

// Bears reports whether a group that this node leads could have some traffic, and yet be far from too busy in every site.
func (b *Balancer) Bears(rates model.Flows) bool {
	all := rates.Total()
	for site, mix := range rates {
		work, limit := mix.Reads+entryWork*(all.Writes+all.Shared), tooBusyShare*b.meanWork(site)
		if site == b.view.Home {
			work += leadingWork * (all.Writes + all.Shared)
		}
		if b.load.busy > pressed { // it may soon need its threads
			limit = min(limit, b.shedder.threadShare())
		}
		if b.load.weight()*work > mergeMargin*max(limit, significantWork) {
			return false
		}
	}
	return true
}

// Takes reports whether a group with some traffic could move to some nodes, and leave the writes about as even. It goes by this site.
func (b *Balancer) Takes(nodes plan.Nodes, rates model.Flows) bool {
	all := rates.Total()
	writes := all.Writes + all.Shared
	full := func(node plan.NodeID) bool {
		return b.neighbours.Has(node) && !place.Takes(b.peers[node].Load, writes, b.mean)
	}
	return writes < place.TrivialWrites || place.Slight(writes, b.mean) && !slices.ContainsFunc(nodes, full)
}

// meanWork returns that of the nodes of a site which this one hears from. It is infinite if they are fewer than two,
// since work is then not evened out.
func (b *Balancer) meanWork(site int) float64 {
	var sum, nodes float64
	for _, node := range b.view.Membership.In(b.view.Places.Sites[site]) {
		if peer, heard := b.peers[node]; heard {
			sum, nodes = sum+peer.Work, nodes+1
		} else if node == b.view.Self {
			sum, nodes = sum+b.load.total.Work, nodes+1
		}
	}
	if nodes < 2 {
		return math.Inf(1)
	}
	return sum / nodes
}

// Flush sends the requests for room that have gathered, in one message to each node.
func (b *Balancer) Flush() { b.reservations.flush() }
