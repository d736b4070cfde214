package registry

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
)

// After a recovery the survivors' views are ahead of the records. They have fenced the lost nodes, and the
// system group may have lost its last changes, or all of them. So the next Refresh, on any node, writes the
// membership back. That takes a revision above the group's new closed revision, and so spreads as usual.

// unchanged returns the conditions under which the records are just as a view has them.
func unchanged(r *membership.View) []kv.Compare {
	conditions := []kv.Compare{modifiedAt(stampKey, r.Revision)}
	if len(r.Fenced) > 0 {
		conditions = append(conditions, kv.Compare{
			Span: keys.Point(fencedKey), Target: kv.TargetValue, Relation: kv.Equal, Value: codec.Marshal(&r.Fenced),
		})
	}
	return conditions
}

// ahead reports whether a node's membership has changes that the records lack.
func ahead(known, recorded *membership.View) bool {
	return len(known.Fenced) > 0 && (known.Revision > recorded.Revision || !recorded.Fences(known.Fenced))
}

// restoration returns the writes that add to the records what only the node's membership has.
func restoration(known, recorded *membership.View) []kv.Op {
	merged := membership.Merge(recorded, known)
	writes := []kv.Op{put(fencedKey, &merged.Fenced), put(versionKey, &merged.Version)}
	if known.Leases {
		writes = append(writes, putLeases())
	}
	for _, m := range merged.Members {
		old, listed := recorded.Member(m.ID)
		if old != m {
			writes = append(writes, putMember(m))
		}
		if !listed && m.Standing != membership.Removed {
			writes = append(writes, putSlot(m.Slot))
		}
		if !listed && holder(merged, m.Name) == m {
			writes = append(writes, put(namePrefix+m.Name, &nameRecord{ID: m.ID}))
		}
	}
	if known.Revision <= recorded.Revision {
		return writes
	}
	for _, p := range recorded.Policies {
		if kept := known.Policies.Get(p.Prefix); kept.Same(policy.Policy{}) {
			writes = append(writes, kv.Op{Kind: kv.OpDelete, Span: keys.Point(policyPrefix + p.Prefix)})
		}
	}
	for _, p := range known.Policies {
		writes = append(writes, put(policyPrefix+p.Prefix, &p))
	}
	for _, h := range known.Holds {
		writes = append(writes, put(holdKey(h), &h))
	}
	return writes
}

// holder returns the member that has a name, or if all of that name are removed, any one of them.
func holder(r *membership.View, name string) membership.Member {
	if m, found := Named(r, name); found {
		return m
	}
	return r.Members[slices.IndexFunc(r.Members, func(m membership.Member) bool { return m.Name == name })]
}
