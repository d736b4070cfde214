package host

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// HideNames is that of the shard.
func (h *Host) HideNames(nth, limit int) (next int) {
	return h.shard.HideNames(nth, limit, h.router.Directory.Lookup)
}

// FindNames reports the prepare records that may name some keys, by their coordinators and the starts of their groups. It
// goes through the replicas as HideNames does.
func (h *Host) FindNames(nth, limit int, of keys.Set, before kv.Revision, found func(plan.NodeID, string)) (next int) {
	all := h.Replicas()
	for next = nth; next < min(nth+limit, len(all)); next++ {
		state := all[next].State()
		for record := range state.PrepareRecords() {
			// A later record has only the bounds of those keys' groups, but still lists the rows that they had in the index of leases.
			if record.Revision < before && record.Reach().Overlaps(of) || record.NamedByRows().Overlaps(of) {
				found(record.Request.Node, state.Span.Start)
			}
		}
	}
	if next >= len(all) {
		return 0
	}
	return next
}
