package host

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/permit"
)

// This file publishes the node's part of what gets need to do without the loop.

// pausePerGroup spaces the listings of neighbours' keys, so that they take under 1% of the loop however large the directory.
const pausePerGroup = 20 * time.Microsecond

// A listing is what the neighbours' keys were last worked out from.
type listing struct {
	well    plan.Nodes
	changes uint64 // of the directory
	nextAt  clock.Instant
}

// Permits returns what the host publishes. Unlike its other methods, it may be called from any goroutine.
func (h *Host) Permits() *permit.Table { return h.permits }

// shareReading must follow whatever moves the cluster time on, before any answer goes by that.
func (h *Host) shareReading() { h.permits.Exchange(h.node.Clock.Reading()) }

// publish brings all that gets go by up to date. Every replica that has changed must have been drained.
func (h *Host) publish() {
	n := h.node
	h.shard.PublishPermits(n.Leases.Endings())
	h.permits.SetNode(permit.Node{
		Serving: !n.Failed() && n.Heartbeater.Active() && n.Peers.Connected() && !n.Clock.Adrift(),
		Clock:   *n.Clock, Lease: n.Peers.Lease.Term(), Members: n.Peers.Membership(), ReadLag: n.Knobs.ReadLag,
		Line: n.Heartbeater.Pledges.Promised(),
	})
}

// listNeighbours publishes which keys have readers on the site's other nodes, if that may have changed.
func (h *Host) listNeighbours() {
	n, directory, last := h.node, &h.router.Directory, &h.listing
	if n.Clock.Now() < last.nextAt {
		return
	}
	members := n.Peers.Membership()
	home, well := members.SiteOf(n.Self), make(plan.Nodes, 0, 32)
	for i := range members.Members {
		if m := &members.Members[i]; m.Site == home && m.ID != n.Self && n.Peers.Health(m.ID).Well() {
			well = append(well, m.ID)
		}
	}
	if slices.Equal(well, last.well) && (len(well) == 0 || directory.Changes() == last.changes) {
		return
	}
	var places []permit.Place[plan.NodeID]
	for _, d := range directory.All() {
		if i := slices.IndexFunc(d.Readers, well.Has); i >= 0 && !d.Readers.Has(n.Self) {
			places = append(places, permit.Place[plan.NodeID]{Span: d.Span, At: d.Readers[i]})
		}
	}
	h.permits.SetNeighbours(places)
	*last = listing{slices.Clone(well), directory.Changes(), n.Clock.Now().Add(time.Duration(len(directory.All())) * pausePerGroup)}
}
