package ttl

import (
	"crypto/sha256"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// Under Auth, whoever uses a lease needs a right to all its keys. Those are found by reads, so the write that follows must
// fail if another key has been attached since. It compares the index rows of just the keys that the caller may not write,
// so that other puts cannot starve it.

// mostRanges bounds the ranges of named rows that a write leaves out, since each costs a comparison.
const mostRanges = 32

// rights are the keys that a caller may write. Its comparisons cannot leave out by name the row of a key that is confined,
// or beyond its first ranges. So it gives such a row a mark, which tells whoever has the same rights to leave that out.
type rights struct {
	writable, first keys.Set
	mark            string
}

func rightsTo(writable keys.Set) rights {
	hash := sha256.Sum256(codec.Marshal(&writable))
	return rights{writable, writable[:min(len(writable), mostRanges)], string(hash[:20])} // longer than a hashed row's name
}

func (r rights) markOf(key string) string {
	if r.writable.Contains(key) {
		return r.mark
	}
	return ""
}

// unmarked returns some rows, less those in which the mark follows their start.
func (r rights) unmarked(rows keys.Span) keys.Set {
	return keys.Set{rows}.Without(keys.Set{keys.Prefix(rows.Start + r.mark)})
}

// A Clearance holds as long as some leases have gained no key that Vet would visit. The zero value always holds.
type Clearance struct {
	named  []kv.Compare // of the rows after namedMark
	hashed []kv.Compare // of the others, which may stand for any key unless they have the caller's mark
	rights rights
}

// Vet is Keys for a caller who may write a set of keys, whose rows it passes over. wanted must accept no part of that set.
func Vet(s Store, ids []int64, allowed keys.Set, wanted func(keys.Span) bool, visit func(key string) error) (c Clearance, _ error) {
	const leases = 256 // most have few keys, so one read has the indexes of many
	c.rights = rightsTo(allowed)
	others := namesOutside(c.rights.first)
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
				return kv.Compare{Span: rows, Target: kv.TargetModified, Relation: kv.Less, Number: int64(rev) + 1}
			}
			named := indexes[i].Start + namedMark
			for _, rows := range c.rights.unmarked(keys.Span{Start: indexes[i].Start, End: named}).Without(keys.Set{memosOf(some[i])}) {
				c.hashed = append(c.hashed, unchanged(rows))
			}
			for _, names := range others {
				c.named = append(c.named, unchanged(keys.Span{Start: named + names.Start, End: named + names.End}))
			}
			marked := keys.Set{{Start: named + afterNames, End: indexes[i].End}}
			if len(allowed) > mostRanges {
				marked = c.rights.unmarked(marked[0])
			}
			for _, rows := range marked {
				c.named = append(c.named, unchanged(rows))
			}
		}
		if err := f.searchAll(rest); err != nil {
			return c, err
		}
	}
	return c, nil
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
	return keys.Set{keys.Clients}.Without(keys.NewSet(inside...))
}

// Guard makes what Attaching has returned fail with kv.ErrNoSuchLease unless the clearance holds. It leaves out the hashed
// rows, or each of one user's concurrent puts of confined keys would fail the others. A put deletes nobody's key.
func (c Clearance) Guard(attaching *kv.Txn) {
	if len(c.named) > 0 {
		guard := kv.Op{Kind: kv.OpTxn, Txn: &kv.Txn{If: c.named, Else: []kv.Op{noSuchLease}}}
		attaching.Then, attaching.Else = append(attaching.Then, guard), append(attaching.Else, guard)
	}
}
