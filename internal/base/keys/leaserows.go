package keys

import "strings"

// LeaseIndex is the table that lists each lease's keys. A row's key goes on with eight bytes that stand for its lease.
var LeaseIndex = Leases.Start + "i"

// NamedMark follows those in a row that is named by one of the lease's keys, and that key follows it.
const NamedMark = "\xff\xff\xff\xff\xff\xff\xff\xff"

// leaseRowBytes is the length of a table of Leases and a lease, with which the keys of that lease's rows start.
const leaseRowBytes = 10

// NamedBy returns the client's key that a row of LeaseIndex is named by, if it is such a row.
func NamedBy(row string) (key string, named bool) {
	if !strings.HasPrefix(row, LeaseIndex) || len(row) < leaseRowBytes {
		return "", false
	}
	return strings.CutPrefix(row[leaseRowBytes:], NamedMark)
}

// Named returns the clients' keys that name the single rows of LeaseIndex in a set. A range of such rows does not count:
// its bounds are those of a role's permission, which every node has.
func (s Set) Named() Set {
	var named []Span
	for _, span := range s {
		if key, is := NamedBy(span.Start); is && span.IsPoint() {
			named = append(named, Point(key))
		}
	}
	return NewSet(named...)
}

// WholeLeases returns a span that covers s, and that names no client's key by a row of Leases. A bound among the rows of
// one lease moves outwards, past all that lease's rows in that table.
func (s Span) WholeLeases() Span {
	if len(s.Start) > leaseRowBytes && Leases.Contains(s.Start) {
		s.Start = strings.Clone(s.Start[:leaseRowBytes])
	}
	if len(s.End) > leaseRowBytes && Leases.Contains(s.End) {
		s.End = Prefix(s.End[:leaseRowBytes]).End
	}
	return s
}
