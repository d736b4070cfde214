package route

import (
	"maps"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// If a group has readers, but none in this site, the site's replica only passes a read of the present on to one of them.
// Its reply says which. For a while the router then sends the group's reads there itself, which saves two messages and two
// waits for a busy loop.
//
// The site's replica knows other ways, though: it can ask a majority when the reader is down, or is behind a thin link.
// So the router goes past it only at the first try, and only while nothing is known to be wrong.

// shortcutLasts is how long the router goes by such a reply. The directory may not show a change of readers, if the
// site's replica is far behind.
const shortcutLasts = 2 * time.Second

// A shortcut is the reader that the site's replica of a group has lately used.
type shortcut struct {
	reader plan.NodeID
	until  clock.Instant
}

// noteShortcut takes in the reader that a replica has passed a part on to.
func (r *Router) noteShortcut(p *part, replica, reader plan.NodeID) {
	if replica == r.Self || !r.inSite(replica) {
		return // nothing would be saved
	}
	group, _ := r.Directory.Lookup(p.span.Start)
	r.shortcuts[group.Group] = shortcut{reader, r.Clock.Now().Add(shortcutLasts)}
}

// shortcutFor returns the reader in another site to send a part to in place of a replica, or else zero.
func (r *Router) shortcutFor(p *part, group plan.Descriptor, replica plan.NodeID) plan.NodeID {
	if !p.job.NeedsReader || p.history.tries > 0 || group.Readers.Has(replica) {
		return 0
	}
	s := r.shortcuts[group.Group]
	if r.Clock.Now() >= s.until || !group.Readers.Has(s.reader) || !r.clearWayTo(s.reader) {
		return 0
	}
	return s.reader
}

// clearWayTo reports whether no node is thought to be down, one is known to be well, and neither its site's link nor this
// one's is known to be thin. A node is known to be well only if it exchanges heartbeats with this one already.
func (r *Router) clearWayTo(id plan.NodeID) bool {
	if r.Peers.AnySuspected() || r.Peers.Health(id) != liveness.Healthy || r.Peers.Contact(id) != liveness.Fresh {
		return false
	}
	return !r.Links.ThinUplink(id) && !r.Links.ThinUplink(r.Self) && !r.Out.Slow(id, wire.Client)
}

// expireShortcuts forgets those that are too old to be used.
func (r *Router) expireShortcuts() {
	now := r.Clock.Now()
	maps.DeleteFunc(r.shortcuts, func(_ plan.GroupID, s shortcut) bool { return now >= s.until })
}
