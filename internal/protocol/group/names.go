package group

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// NamedByRows returns the clients' keys that the record names by their rows in the index of leases.
func (p *PrepareRecord) NamedByRows() keys.Set {
	listed := slices.Concat(p.Keys, p.Reach())
	if p.Home != nil {
		listed = append(listed, p.Home.Keys()...)
	}
	return listed.Named()
}

// ShedNames drops the records and the withheld writes that may name some keys, and reports whether there were any. It is
// only for a copy that is kept as evidence, since the state can apply no entry afterwards.
func (s *State) ShedNames(barred keys.Set) (shed bool) {
	names := func(set keys.Set) bool { return set.Overlaps(barred) || set.Named().Overlaps(barred) }
	for _, sender := range s.txns.senders {
		before := len(sender.records)
		sender.records = slices.DeleteFunc(sender.records, func(p *PrepareRecord) bool {
			return names(p.Keys) || names(p.Reach()) || p.NamedByRows().Overlaps(barred)
		})
		shed = shed || len(sender.records) < before
	}
	if names(s.Doubt.Keys) {
		s.Doubt.Withheld = slices.DeleteFunc(s.Doubt.Withheld, func(w Withheld) bool { return names(w.Txn.Footprint().All) })
		s.Doubt.Keys, s.Doubt.Mendable, shed = nil, nil, true
	}
	return shed
}
