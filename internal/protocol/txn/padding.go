package txn

import "github.com/shapeshift-kv/shapeshift/internal/base/keys"

// A prepare record may list all the keys of its transaction, and is on the disks of all its group's sites. So a key
// that a policy confines to some sites must not be told from the list. It is padded out to the whole of its group.
//
// The padding is prepared, refused and resolved like a key that the transaction only reads, and its records split and
// merge with the groups. So the rule for the outcome is the same, and holds for any padding whatever: if the directory
// is out of date, more groups take part. writeAcross sees to it that none of those is known to be down.

// padded returns the keys that a transaction's prepare records are to list, and whether it has added any.
func (n *node) padded(all keys.Set) (_ keys.Set, isPadded bool) {
	policies, end := n.Peers.Membership().Policies, all.Bounds().End
	var listed []keys.Span
	for rest := all; len(rest) > 0; {
		zone, confined := policies.Zone(rest[0].Start)
		if zone.Covers(all.Bounds()) { // all its groups are permitted in the same sites
			return all, false
		}
		if confined {
			if d, known := n.Router.Directory.Lookup(rest[0].Start); known {
				zone = zone.Intersect(d.Span)
			}
			listed, isPadded = append(listed, zone), true
		} else {
			listed = append(listed, rest.Within(zone)...)
		}
		rest = rest.Within(keys.Span{Start: zone.End, End: end})
	}
	return keys.NewSet(listed...), isPadded
}
