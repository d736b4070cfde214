package host

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
)

// ConfirmHolds tells the node that the system group had a membership at some revision, which lets it collect more history.
// It returns the holds that its replicas have broken, which the caller is to record.
func (h *Host) ConfirmHolds(r *membership.View, at kv.Revision) []membership.Shortfall {
	h.node.Adopt(r)
	if h.Membership().Revision >= r.Revision {
		h.shard.ConfirmHolds(at)
	}
	return h.shard.Shortfalls()
}
