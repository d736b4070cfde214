package ttl

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// Under Auth, whoever uses a lease needs a right to all its keys. Those are found by reads, so the write that follows must
// fail if another key has been attached since. It compares the index rows of just the keys that the caller may not write,
// as far as their names tell. If other puts still fail it, the caller takes a Turn.

// mostRanges bounds the ranges of named rows that a write leaves out, since each costs a comparison.
const mostRanges = 256

// A Clearance holds as long as some leases have gained no key that Vet would visit. The zero value always holds.
type Clearance struct {
	named  []kv.Compare // of the rows after namedMark
	hashed []kv.Compare // of the others, which may stand for any key
}

// Vet is Keys for a caller who may write a set of keys, whose rows it passes over. wanted must accept no part of that set.
func Vet(s Store, ids []int64, allowed keys.Set, wanted func(keys.Span) bool, visit func(key string) error) (c Clearance, _ error) {
	const leases = 256 // most have few keys, so one read has the indexes of many
	others := namesOutside(allowed[:min(len(allowed), mostRanges)])
	for some := range slices.Chunk(ids, leases) {
		f := finder{Store: Snapshot(s), wanted: wanted, visit: visit}
		var indexes []keys.Span
		for _, id := range some {
			indexes = append(indexes, indexOf(id))
		}
		rev, long, err := f.searchShort(indexes)
		if err != nil {
			return c, err
		}
		var rest []keys.Span
		for i := range some {
			unchanged := func(rows keys.Span) kv.Compare {
				if long[i] {
					rest = append(rest, rows)
				}
				return unchangedSince(rows, rev)
			}
			named := indexes[i].Start + namedMark
			for _, rows := range (keys.Set{{Start: indexes[i].Start, End: named}}).Without(keys.Set{memosOf(some[i])}) {
				c.hashed = append(c.hashed, unchanged(rows))
			}
			for _, names := range others {
				c.named = append(c.named, unchanged(keys.Span{Start: named + names.Start, End: named + names.End}))
			}
		}
		if err := f.searchAll(rest); err != nil {
			return c, err
		}
	}
	return c, nil
}

func unchangedSince(rows keys.Span, rev kv.Revision) kv.Compare {
	return kv.Compare{Span: rows, Target: kv.TargetModified, Relation: kv.Less, Number: int64(rev) + 1}
}

// namesOutside returns the names of the rows whose keys may be outside a set.
func namesOutside(allowed keys.Set) keys.Set {
	var inside []keys.Span
	for _, span := range allowed {
		if len(span.Start) > maxNameBytes {
			span.Start = keys.Prefix(span.Start[:maxNameBytes]).End
		}
		if span.End = span.End[:min(len(span.End), maxNameBytes)]; !span.Empty() {
			inside = append(inside, span)
		}
	}
	return keys.Set{{Start: keys.Clients.Start, End: namedMark}}.Without(keys.NewSet(inside...))
}

// Guard makes what Attaching has returned fail with kv.ErrNoSuchLease unless the clearance holds. It leaves out the hashed
// rows, or each of one user's concurrent puts of confined keys would fail the others. A put deletes nobody's key.
func (c Clearance) Guard(attaching *kv.Txn) {
	if len(c.named) > 0 {
		guard := kv.Op{Kind: kv.OpTxn, Txn: &kv.Txn{If: c.named, Else: []kv.Op{noSuchLease}}}
		attaching.Then, attaching.Else = append(attaching.Then, guard), append(attaching.Else, guard)
	}
}
