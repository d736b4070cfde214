// Package capacity learns how much each site can receive from, and send to, all the other sites together.
//
// Nobody tells the store, and a link with room to spare shows no sign of its size. But a link that is full
// shows two: what crosses it queues, and what comes out is its capacity. So each node measures its bytes, and
// the one-way delay of what it receives (meter.go), and tells its peers. A few nodes of each site hear all
// the others there, and work out whether a queue is on their link, and in which direction (blame.go). If so, and the
// link has not delivered as much without one, the site's rate is its capacity (estimate.go). They publish that, and
// every other node takes their word. They also publish a pace for background traffic, which keeps that to what the rest leaves.
//
// All of it is advice. A wrong estimate can cost time, and is forgotten unless it is seen again.
package capacity

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

const (
	staleAfter = 2 * time.Second
	// The delays at a node that is this busy say nothing about the network.
	tooBusy = 0.9
	// A queue is shared if no connection, and no node among several, has more than these shares of the bytes, and
	// no node is busier than this.
	connectionShare, nodeShare, atEase = 0.25, 0.7, 0.7
	// So many of a site's nodes judge its link. The others repeat what those say.
	speakers = 3
	// In a site of this many nodes, a few always have queues of their own.
	manyNodes = 7
)

// A site's link and its two directions are as the model has them.
type (
	Link = model.Link
	Pipe = model.Pipe
)

// A Learner holds the latest report of each peer, and the estimates for its own site.
type Learner struct {
	heard   []heard // in order of node
	in, out estimate
	updated clock.Instant
}

type heard struct {
	node plan.NodeID
	site plan.Site
	at   clock.Instant
	busy float64
	Report
}

// Hear takes in the report of a node, which may be this one, and the share of the time that it works.
func (l *Learner) Hear(now clock.Instant, node plan.NodeID, site plan.Site, busy float64, r Report) {
	i, found := slices.BinarySearchFunc(l.heard, node, func(h heard, node plan.NodeID) int {
		return cmp.Compare(h.node, node)
	})
	if !found {
		l.heard = slices.Insert(l.heard, i, heard{})
	}
	l.heard[i] = heard{node, site, now, busy, r}
}

// Speakers returns the nodes that judge a site's link, as far as this node can tell: the first few that it hears.
// Each of those hears every node of its site, and is heard by each.
func (l *Learner) Speakers(site plan.Site) (nodes plan.Nodes) {
	for i := range l.heard {
		if h := &l.heard[i]; h.site == site && len(nodes) < speakers {
			nodes = append(nodes, h.node)
		}
	}
	return nodes
}

// Update takes a new look at the link of this node's site, which has so many nodes that are up, and
// returns what to report of it: Report.Link and Report.Queueing.
func (l *Learner) Update(now clock.Instant, sites []plan.Site, self plan.NodeID, home plan.Site, nodes int) (link Link, queueing bool) {
	l.heard = slices.DeleteFunc(l.heard, func(h heard) bool { return now.Sub(h.at) > staleAfter })
	elapsed := min(now.Sub(l.updated), staleAfter)
	l.updated = now

	site := slices.Index(sites, home)
	fullIn, fullOut := l.blame(sites)
	queuedIn, queuedOut := site >= 0 && fullIn.Has(site), site >= 0 && fullOut.Has(site)
	if speaking := l.Speakers(home); len(speaking) == speakers && self > speaking[speakers-1] {
		// This node hears a small part of its site, and any few nodes may be late or carry far more than their share.
		link, l.in, l.out = l.linkBefore(home, speaking[speakers-1]+1), estimate{}, estimate{}
		l.in.follow(link.In)
		l.out.follow(link.Out)
		return link, queuedOut
	}

	first := l.linkBefore(home, self)
	l.in.follow(first.In)
	l.out.follow(first.Out)
	// The site's nodes see the queue on the way in for themselves. Each hears of that on the way out from its own peers.
	rate, seen := l.sum(home, nodes, func(h *heard) (Rate, bool) { return h.In, queuedIn && (nodes <= speakers || h.receivesLate()) })
	in := l.in.update(elapsed, rate, seen, l.out.capacity)
	rate, seen = l.sum(home, nodes, func(h *heard) (Rate, bool) {
		if h.node == self || nodes <= speakers {
			return h.Out, queuedOut
		}
		return h.Out, h.Queueing
	})
	out := l.out.update(elapsed, rate, seen, l.in.capacity)
	// Catching up in the background fills a downlink without a queue. So it may well have carried all of its capacity,
	// and only a good deal more tells against the presumption.
	return Link{In: l.in.presume(l.out.capacity, disproved, in), Out: l.out.presume(l.in.capacity, 1, out)}, queuedOut
}

// sum returns a site's rate in one direction, and what its nodes have seen of a queue there. witness gives both for one node.
func (l *Learner) sum(site plan.Site, nodes int, witness func(*heard) (r Rate, queued bool)) (Rate, sign) {
	var sum Rate
	var heard, busiest, largest, witnesses, witnessed float64
	for i := range l.heard {
		if h := &l.heard[i]; h.site == site {
			r, queued := witness(h)
			sum, heard = sum.plus(1, r), heard+1
			busiest, largest = max(busiest, h.busy), max(largest, r.Foreground+r.Background)
			if queued && h.busy <= tooBusy {
				witnesses, witnessed = witnesses+1, witnessed+r.Foreground
			}
		}
	}
	foreground, total := sum.Foreground, sum.Foreground+sum.Background
	few := nodes >= manyNodes && witnesses < blamedShare*float64(nodes)
	seen := sharedQueue
	switch {
	case witnessed <= blamedShare*foreground || busiest > tooBusy && nodes <= speakers:
		seen = noQueue
	case few && witnessed > witnesses*leastMachineRate: // that may be all that their machines or connections can do
		seen = noQueue
	case few:
		seen = lonelyQueue
	case busiest > atEase || sum.Busiest > connectionShare*total || nodes > 1 && largest > nodeShare*total:
		seen = someQueue
	}
	if nodes > 1 {
		sum.Busiest = largest // a limit may be a machine's, as well as a connection's
	}
	return Rate{}.plus(max(float64(nodes)/max(heard, 1), 1), sum), seen // some reports may be late
}

func (r Rate) plus(times float64, other Rate) Rate {
	return Rate{
		Foreground: r.Foreground + times*other.Foreground,
		Background: r.Background + times*other.Background,
		Largest:    max(r.Largest, other.Largest),
		Busiest:    max(r.Busiest, other.Busiest),
	}
}

// Planned returns the bytes a second that all of a cluster's nodes mean to send a site.
func (l *Learner) Planned(site plan.Site, nodes int) (bytes float64) {
	for _, h := range l.heard {
		for _, p := range h.Planned {
			if p.To == site {
				bytes += p.Bytes
			}
		}
	}
	return bytes * max(float64(nodes)/float64(max(len(l.heard), 1)), 1)
}

// Link returns a site's link. For each direction that is the word of the first of its nodes that knows
// of a limit, so that there is one pace, and one probe at a time.
func (l *Learner) Link(site plan.Site) Link { return l.linkBefore(site, math.MaxUint32) }

func (l *Learner) linkBefore(site plan.Site, node plan.NodeID) (link Link) {
	for _, h := range l.heard {
		if h.site == site && h.node < node {
			link = Link{In: cmp.Or(link.In, h.Link.In), Out: cmp.Or(link.Out, h.Link.Out)}
		}
	}
	return link
}
