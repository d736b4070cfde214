package readlease

import (
	"maps"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file lets a warm restart stay as sure of its ceilings as the boots before it were.
//
// That assurance holds only for a group in which the node's replica has resumed (package rollback). It rests on three rules:
//
//   - A leader uses the grants of a boot only once that boot's replica counts, and has answered it in this term.
//   - A replica resumes only if no copy of its disk has counted since it last did.
//   - It first records that it counts once its node is Sure of the last closer. No later one can use a forgotten grant.
//
// The successor learns from acknowledgements which replicas have resumed. spec/assured.pml checks this.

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

// Sure implements View.
func (t *Table) Sure(holder plan.NodeID, boot uint32, voters plan.Nodes) bool {
	own := &t.ceilings
	if p := t.peers[holder]; p != nil && slices.Contains(p.ceilings.boots, boot) {
		return own.durable >= p.ceilings.forgotten
	}
	unheard := func(id plan.NodeID) bool { return !own.consulted.Has(id) }
	return holder == t.self && boot == own.boot || !slices.ContainsFunc(voters, unheard) && own.durable >= own.inherited
}
