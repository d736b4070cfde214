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

// Rights are the keys that a caller may write. A confined key's row does not name it, so its name begins with a mark of
// the writer's rights. Whoever has the same rights may write every key that such a row was written for.
type Rights struct {
	writable keys.Set
	mark     string
}

// RightsTo returns the rights to a set of keys, which it keeps.
func RightsTo(writable keys.Set) Rights {
	hash := sha256.Sum256(codec.Marshal(&writable))
	return Rights{writable, string(hash[:20])} // longer than any name without a mark
}

func (r Rights) markOf(key string) string {
	if r.writable.Contains(key) {
		return r.mark
	}
	return ""
}

// A Clearance holds as long as some leases have gained no key that Vet would visit. The zero value always holds.
type Clearance struct {
	named  []kv.Compare // of the rows that are named by their keys
	hashed []kv.Compare // of the others, which may stand for any key unless they have the caller's mark
	rights Rights
}

// Vet is Keys for a caller with some rights, of which wanted must accept no part. It passes over the rows that have their
// mark, and those that are named by a key of allowed, which is within them. Each of its spans costs a comparison.
func Vet(s Store, ids []int64, rights Rights, allowed keys.Set, wanted func(keys.Span) bool, visit func(key string) error) (c Clearance, _ error) {
	const leases = 256 // most have few keys, so one read has the indexes of many
	others := namesOutside(allowed)
	c.rights = rights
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
			hashed, own := keys.Set{{Start: indexes[i].Start, End: named}}, keys.Set{keys.Prefix(indexes[i].Start + rights.mark)}
			for _, rows := range hashed.Without(own) {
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
