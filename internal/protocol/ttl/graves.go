package ttl

// A restore writes again the keys of a lease that ends before it does, but none that a client has deleted. The history tells
// those apart only for as long as it is kept. So while any restore holds leases, a lease's end leaves a grave for each
// restored key that it deletes, unless a client had written that. A confined key gets none, since a grave names its key.
//
// A client may then create the key and delete it again, which leaves no trace but the history. So a grave counts only if all the
// history since it has been read, and shows no deletion. Nodes read that before it goes, and record how far they have come.
// spec/rewrite.pml checks these rules.

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

var (
	graveTable = keys.Leases.Start + "g"
	// tendedRow has a revision. Up to that, no key that has a grave has been deleted since it got that.
	tendedRow = keys.Point(graveTable)
)

// A History is a store whose past changes can be read.
type History interface {
	Store
	// Deletions visits at least those in a span after one revision, up to another. It returns the last revision that it
	// had to pass over, or zero.
	Deletions(span keys.Span, after, until kv.Revision, visit func(key string, at kv.Revision)) (unseen kv.Revision, err error)
}

// restoring reports whether some restore holds leases. A lease must end even if that cannot be read.
func restoring(s Store) bool {
	result, err := s.Do(&kv.Txn{If: []kv.Compare{exists(keys.Prefix(holderTable))}})
	return err == nil && result.Succeeded
}

// bury is removeAttached for a key whose index row a restore wrote.
func bury(key string, id int64) kv.Op {
	untouched := kv.Compare{Span: keys.Point(key), Target: kv.TargetVersion, Number: 1}
	op := removeAttached(key, id)
	op.Txn.Then = slices.Insert(op.Txn.Then, 0, when(untouched, put(keys.Point(graveTable+nameOf(key)), nil)))
	return op
}

// Graves says when restored keys last went with their leases. It has hashes of their names, in hex.
type Graves map[string]kv.Revision

func hashOfName(name string) string {
	hash := sha256.Sum256([]byte(name))
	return hex.EncodeToString(hash[:16])
}

// Of returns zero if a key has no grave.
func (g Graves) Of(key string) kv.Revision { return g[hashOfName(nameOf(key))] }

// FindGraves returns at least those of the keys from first to last that were dug after a revision, and still count.
func FindGraves(h History, first, last string, after kv.Revision) (Graves, error) {
	found, span := make(Graves), keys.Span{Start: namedBy(first).Start, End: namedBy(last).End}
	period, err := untended(h, span)
	if err != nil {
		return nil, err
	}
	_, err = scan{span: keys.Span{Start: graveTable + span.Start, End: graveTable + span.End}}.each(h, func(rows []kv.Record) error {
		rows = slices.DeleteFunc(slices.Clone(rows), func(row kv.Record) bool { return row.Modified <= after })
		void, err := period.voids(h, rows)
		for _, row := range rows {
			if !void[row.Key] {
				found[hashOfName(row.Key[len(graveTable):])] = row.Modified
			}
		}
		return err
	})
	return found, err
}

// TendGraves deletes those that no longer count. The others then need none of the history so far.
func TendGraves(h History) error {
	for {
		if err := tendGraves(h); !errors.Is(err, errOvertaken) {
			return err
		}
	}
}

// tendGraves fails once another has tended them, since the history that it lacks may then have been read.
func tendGraves(h History) error {
	all := keys.Span{Start: tendedRow.End, End: keys.Prefix(graveTable).End}
	period, err := untended(h, all)
	if err != nil || period.empty {
		return err
	}
	write := func(ops ...kv.Op) error {
		result, err := Ending(h).Do(when(period.stands, ops...).Txn)
		if err == nil && !result.Succeeded {
			return errOvertaken
		}
		return err
	}
	_, err = scan{span: all}.each(h, func(rows []kv.Record) error {
		void, err := period.voids(h, rows)
		var ops []kv.Op
		for _, row := range rows {
			if void[row.Key] {
				ops = append(ops, removeUnchanged(row))
			}
		}
		if len(ops) == 0 {
			return err
		}
		return write(ops...)
	})
	if err != nil {
		return err
	}
	return write(put(tendedRow, []byte(position(period.until).in(""))))
}

// An interval is the revisions after the one in tendedRow, up to that of a read of some span.
type interval struct {
	after, until kv.Revision
	empty        bool       // the span had no keys
	stands       kv.Compare // until that row is written again
}

// untended must come before the graves are read, or it might vouch for one that has been deleted since.
func untended(s Store, span keys.Span) (interval, error) {
	result, err := s.Do(&kv.Txn{If: []kv.Compare{absent(span)}, Then: []kv.Op{get(tendedRow)}, Else: []kv.Op{get(tendedRow)}})
	period := interval{until: result.Revision, empty: result.Succeeded, stands: absent(tendedRow)}
	if err == nil && len(result.Ops[0].Records) > 0 {
		row := result.Ops[0].Records[0]
		period.after, period.stands = kv.Revision(binary.BigEndian.Uint64(row.Value)), modifiedAt(tendedRow, row.Modified)
	}
	return period, err
}

// namedBy returns the keys that may have a name, or the same name as a key.
func namedBy(name string) keys.Span {
	if len(name) <= maxNameBytes {
		return keys.Point(name)
	}
	return keys.Prefix(name[:maxNameBytes])
}

func keysOfGrave(row kv.Record) keys.Span { return namedBy(row.Key[len(graveTable):]) }

// voids returns those of some graves whose keys may have been deleted again. It reads one group's history at a time, so as to
// pass over the groups between two restores, and none of keys that have since been confined.
func (period interval) voids(h History, rows []kv.Record) (map[string]bool, error) {
	void, policies := make(map[string]bool), h.Membership().Policies
	for len(rows) > 0 {
		span := keysOfGrave(rows[0])
		if mustHide(policies, span.Start) {
			void[rows[0].Key], rows = true, rows[1:]
			continue
		}
		zone, _ := policies.Zone(span.Start)
		group, err := groupOf(h, span.Start)
		if err != nil {
			return nil, err
		}
		known, oldest := make(map[string]kv.Revision), period.until
		for within := zone.Intersect(group); len(rows) > 0 && within.Contains(keysOfGrave(rows[0]).Start); rows = rows[1:] {
			known[rows[0].Key] = max(rows[0].Modified, period.after)
			span.End, oldest = keysOfGrave(rows[0]).End, min(oldest, known[rows[0].Key])
		}
		unseen, err := h.Deletions(span, oldest, period.until, func(key string, at kv.Revision) {
			if row := graveTable + nameOf(key); known[row] != 0 && at > known[row] {
				void[row] = true
			}
		})
		if err != nil {
			return nil, err
		}
		for row, upTo := range known {
			void[row] = void[row] || unseen > upTo
		}
	}
	return void, nil
}
