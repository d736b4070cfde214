package host

import "github.com/shapeshift-kv/shapeshift/internal/base/plan"

// Failing reports whether another node is down, leaving or degraded, and keeps heartbeats going with it for some seconds.
// A node that is not serving watches nobody, since its rollback check would wait for them.
func (h *Host) Failing(id plan.NodeID) bool {
	if h.Serving() {
		h.node.Peers.Watchlist.Watch(id)
	}
	return !h.node.Peers.Health(id).Well()
}
