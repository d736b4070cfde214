package lease

import (
	"maps"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file lets a warm restart stay as sure of its ceilings as the boots before it were.
//
// That assurance is false if a copy of the disk has made grants on another machine meanwhile. So it holds only for a group
// in which the node's replica has resumed, which shows that no copy has counted there (package rollback). And a leader
// uses a doubtful node's grants only once that boot does count in its group. The leader learns both from acknowledgements.

// maxAssured bounds the boots that are carried over by restarts which never confirm their lineage.
const maxAssured = 1024

// Continue gives a warm restart the last Assurance that was saved.
func (t *Table) Continue(earlier wire.Assurance) { t.ceilings.earlier = &earlier }

// Assurance returns what to save with DiskCeiling. It includes that of the earlier boots if they are to be carried over.
func (t *Table) Assurance(carry bool) wire.Assurance {
	own := &t.ceilings
	var earlier wire.Assurance
	if carry && own.earlier != nil {
		earlier = *own.earlier
	}
	if !own.doubtful || earlier.All {
		return wire.Assurance{All: true}
	}
	boots := []uint32{own.boot}
	for _, id := range slices.Sorted(maps.Keys(t.peers)) {
		boots = append(boots, t.peers[id].ceilings.boots...)
	}
	return wire.Assurance{Boots: append(boots, earlier.Boots[:min(len(earlier.Boots), maxAssured)]...)}
}
