package ttl

// A restore writes again the keys of a lease that ends before it does, but none that a client has deleted. The history tells
// those apart only for as long as it is kept. So while any restore holds leases, a lease's end leaves a grave for each
// restored key that it deletes, unless a client had written that. A confined key gets none, since a grave names its key.

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

var graveTable = keys.Leases.Start + "g"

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

// FindGraves returns at least those of the keys from first to last that were dug after a revision.
func FindGraves(s Store, first, last string, after kv.Revision) (Graves, error) {
	found := make(Graves)
	span := keys.Span{
		Start: graveTable + first[:min(len(first), maxNameBytes)],
		End:   keys.Prefix(graveTable + last[:min(len(last), maxNameBytes)]).End,
	}
	_, err := scan{span: span}.each(s, func(rows []kv.Record) error {
		for _, row := range rows {
			if row.Modified > after {
				found[hashOfName(row.Key[len(graveTable):])] = row.Modified
			}
		}
		return nil
	})
	return found, err
}
