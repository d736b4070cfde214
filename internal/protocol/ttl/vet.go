package ttl

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// Under Auth, whoever uses a lease needs a right to all its keys. Those are found by reads, so the write that follows must
// fail if another key has been attached since. It compares the index rows of just the keys that the caller may not write,
// as far as their names tell. If other puts still fail a revocation, it takes an AttachLock. If they fail a put, it joins a writer list.

// Each range of named rows that is left out costs a read, or a comparison. A put leaves out mostRanges for each lease, and
// mostInAll in all. With many more, groups would take it for costly, and admit one at a time. Reads and revocations
// leave out mostUnread.
const mostRanges, mostInAll, mostUnread = 32, 128, 1024

// A Clearance holds as long as some leases have gained no key that Vet would visit. The zero value always holds.
type Clearance struct {
	// A revocation compares these. Only a clearance of one lease has them.
	named  []kv.Compare // of the rows after namedMark
	hashed []kv.Compare // of the others, which may stand for any key
	// A put compares the named rows in fewer ranges, and the others. The vague ranges may have rows of allowed keys too.
	exact, vague []kv.Compare
	unpassed     []int64 // the leases whose writer lists it relies on, and for which its user has no pass
}

// Vet is Keys for a caller who may write a set of keys, whose rows it passes over. wanted must accept no part of that set.
func Vet(s Store, ids []int64, allowed keys.Set, wanted func(keys.Span) bool, visit func(key string) error) (Clearance, error) {
	return vet(s, ids, allowed, wanted, visit, nil)
}

// Confined says where a lease may have keys that its index does not name.
type Confined struct {
	Spans keys.Set
	// Attached is the last revision that attached such a key. What a later scan finds holds until this changes.
	Attached kv.Revision

	// StorePass needs these.
	cleared     Clearance
	beyondIndex bool // the check has to read some keys too
}

// VetUnconfined is Vet without the scans for confined keys, whose groups may be down. It returns what is left for FindForbidden.
func VetUnconfined(s Store, id int64, allowed keys.Set, wanted func(keys.Span) bool, visit func(key string) error) (left Confined, _ error) {
	noted := func(span keys.Span) bool {
		isWanted := wanted(span)
		left.beyondIndex = left.beyondIndex || isWanted
		return isWanted
	}
	cleared, err := vet(s, []int64{id}, allowed, noted, visit, func(span keys.Span, attached kv.Revision) {
		left.Spans, left.Attached = keys.NewSet(append(left.Spans, span)...), max(left.Attached, attached)
	})
	left.cleared = cleared
	return left, err
}

// FindForbidden scans some spans once, and returns a key that is not allowed for each of some leases that has one there.
func FindForbidden(s Store, ids []int64, spans, allowed keys.Set) (map[int64]string, error) {
	forbidden, f := make(map[int64]string), finder{Store: s, allowed: allowed}
	for _, span := range spans {
		err := f.eachLeased(f.unallowed(span, keys.Set{span}), ids, func(r kv.Record) error {
			if !allowed.Contains(r.Key) {
				forbidden[r.Lease] = r.Key
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return forbidden, nil
}

func vet(s Store, ids []int64, allowed keys.Set, wanted func(keys.Span) bool, visit func(string) error, putOff func(keys.Span, kv.Revision)) (c Clearance, _ error) {
	const leases = 256 // most have few keys, so one read has the indexes of many
	read := namesOutside(allowed[:min(len(allowed), mostUnread)])
	compared := namesOutside(allowed[:min(len(allowed), mostRanges, mostInAll/max(len(ids), 1))])
	exact := namesOutside(allowed)
	for some := range slices.Chunk(ids, leases) {
		// The first read leaves out what a put does, or it would wait for the locks of all the caller's other puts.
		var parts []keys.Span
		for _, id := range some {
			parts = append(parts, hashedRows(id))
			for _, names := range compared {
				parts = append(parts, rowsNamed(id, names))
			}
		}
		f := finder{Store: Snapshot(s), wanted: wanted, visit: visit, allowed: allowed, putOff: putOff}
		rev, long, err := f.searchShort(parts)
		if err != nil {
			return c, err
		}
		var rest []keys.Span
		for _, id := range some {
			c.vague = append(c.vague, unchangedSince(hashedRows(id), rev))
			if long[0] {
				rest = append(rest, hashedRows(id))
			}
			for i, names := range compared {
				if same := unchangedSince(rowsNamed(id, names), rev); exact.Covers(names) {
					c.exact = append(c.exact, same)
				} else {
					c.vague = append(c.vague, same)
				}
				if long[1+i] {
					for _, names := range read.Within(names) {
						rest = append(rest, rowsNamed(id, names))
					}
				}
			}
			long = long[1+len(compared):]
		}
		if len(ids) == 1 {
			c.hashed = []kv.Compare{unchangedSince(hashedRows(ids[0]), rev)}
			for _, names := range read {
				c.named = append(c.named, unchangedSince(rowsNamed(ids[0], names), rev))
			}
		}
		if err := f.searchAll(rest); err != nil {
			return c, err
		}
	}
	return c, nil
}

// hashedRows returns the rows between a lease's memos, which come first, and its named rows.
func hashedRows(id int64) keys.Span {
	return keys.Span{Start: memosOf(id).End, End: indexOf(id).Start + namedMark}
}

func rowsNamed(id int64, names keys.Span) keys.Span {
	named := indexOf(id).Start + namedMark
	return keys.Span{Start: named + names.Start, End: named + names.End}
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
		span.End = span.End[:min(len(span.End), maxNameBytes)]
		if !span.Empty() {
			inside = append(inside, span)
		}
	}
	return keys.Set{{Start: keys.Clients.Start, End: namedMark}}.Without(keys.NewSet(inside...))
}

// EndedBy reports whether what Attaching has returned would end the clearance, so that two such puts would fail each other.
func (c Clearance) EndedBy(attaching *kv.Txn) bool {
	if len(c.vague) == 0 {
		return false
	}
	writes := attaching.Footprint().Writes
	return slices.ContainsFunc(c.vague, func(rows kv.Compare) bool { return writes.Touches(rows.Span) })
}

// Listed returns the clearance for a put that no allowed key can end, in the leases whose writer lists its user has joined. The
// writer lists must have been read before Vet. The exact ranges are still compared, since earlier releases heed no writer list.
func (c Clearance) Listed(lists WriterLists, who Writer) Clearance {
	listed, last := Clearance{exact: slices.Clone(c.exact)}, int64(0)
	for _, rows := range c.vague {
		id := idOf(rows.Span.Start)
		if stands := lists.standing(id, who); stands == nil {
			listed.vague = append(listed.vague, rows)
		} else if id != last {
			listed.exact, last = append(listed.exact, stands...), id
			if !lists.hasPass(id, who) {
				listed.unpassed = append(listed.unpassed, id)
			}
		}
	}
	return listed
}

// Require makes what Attaching has returned fail with kv.ErrUnrehearsed unless the clearance holds.
func (c Clearance) Require(attaching *kv.Txn) {
	if holds := slices.Concat(c.exact, c.vague); len(holds) > 0 {
		attaching.Then, attaching.Else = append(attaching.Then, requirement(holds)), append(attaching.Else, requirement(holds))
	}
}

func requirement(holds []kv.Compare) kv.Op {
	return kv.Op{Kind: kv.OpTxn, Txn: &kv.Txn{If: holds, Else: []kv.Op{{Kind: kv.OpGiven, Failure: kv.Unrehearsed}}}}
}
