package membership

import (
	"cmp"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A recovery must remove nodes while the system group may be down, so it changes each survivor's
// view directly. The revision alone cannot order such views: the lost nodes may have carried on as a
// majority of their own, and reached any revision. So a view that would lift a fence never
// replaces one that has it.

// Supersedes reports whether a node that has the old view should take this one instead.
func (r *View) Supersedes(old *View) bool {
	return r.Fences(old.Fenced) && (len(r.Fenced) > len(old.Fenced) || r.Revision > old.Revision)
}

// Fences reports whether all the given nodes are fenced.
func (r *View) Fences(nodes plan.Nodes) bool {
	return !slices.ContainsFunc(nodes, func(id plan.NodeID) bool { return !r.Fenced.Has(id) })
}

// Ignores reports whether a node's packets must be ignored. After a recovery that goes for strangers
// too, as the lost nodes may have admitted them.
func (r *View) Ignores(id plan.NodeID) bool {
	if len(r.Fenced) == 0 {
		return false
	}
	m, listed := r.Member(id)
	return !listed || m.Standing == Removed
}

// Fence returns a view of the same revision in which the given nodes are removed and fenced.
func (r *View) Fence(lost plan.Nodes) *View {
	next := *r
	next.Fenced, next.Members = plan.NewNodes(slices.Concat(r.Fenced, lost)...), slices.Clone(r.Members)
	for i, m := range next.Members {
		if next.Fenced.Has(m.ID) {
			next.Members[i].Standing = Removed
		}
	}
	return &next
}

// Merge returns the view with the higher revision, plus the other's fences, removals and members.
// None of those is ever undone, so one is missing only where a recovery has lost changes.
func Merge(a, b *View) *View {
	if b.Revision > a.Revision {
		a, b = b, a
	}
	merged := *a
	merged.Version = a.Version.Merge(b.Version)
	merged.Leases = a.Leases || b.Leases
	merged.Members = slices.Clone(a.Members)
	for _, m := range b.Members {
		i, listed := slices.BinarySearchFunc(merged.Members, m, func(x, y Member) int { return cmp.Compare(x.ID, y.ID) })
		if !listed {
			merged.Members = slices.Insert(merged.Members, i, m)
		} else if m.Standing == Removed {
			merged.Members[i].Standing = Removed
		}
	}
	return merged.Fence(b.Fenced)
}
