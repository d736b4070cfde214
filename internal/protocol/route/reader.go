package route

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// If a group has readers, but none in this site, the site's replica only passes a read of the present on to the nearest of
// them. So the router sends it there itself, which saves two messages and two waits for a busy loop.
//
// The site's replica knows other ways, though: it can ask a majority when the reader is down, or is behind a thin link.
// So the router goes past it only at the first try, and only while nothing is known to be wrong.

// readerFor returns the reader in another site to send a part to in place of a replica, or else zero.
func (r *Router) readerFor(p *part, group plan.Descriptor, replica plan.NodeID) plan.NodeID {
	if !p.job.NeedsReader || p.history.tries > 0 || r.Peers.AnySuspected() {
		return 0
	}
	if replica == r.Self || group.Readers.Has(replica) || !r.inSite(replica) {
		return 0
	}
	reader := liveness.Nearest(r.Peers, group.Readers, func(plan.NodeID) bool { return true })
	if reader == 0 || r.inSite(reader) || !r.clearWayTo(reader) {
		return 0
	}
	return reader
}

// clearWayTo reports whether a node is well, and neither its site's link nor this one's is known to be thin. A node is
// known to be well only if it exchanges heartbeats with this one already, so going there opens no connection.
func (r *Router) clearWayTo(id plan.NodeID) bool {
	if r.Peers.Health(id) != liveness.Healthy || r.Peers.Contact(id) != liveness.Fresh {
		return false
	}
	return !r.Links.ThinUplink(id) && !r.Links.ThinUplink(r.Self) && !r.Out.Slow(id, wire.Client)
}
