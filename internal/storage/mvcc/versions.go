package mvcc

import (
	"bytes"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A Version is a record that reads can see from its Modified on, and below Until.
type Version struct {
	kv.Record
	Until kv.Revision // zero if it has been neither replaced nor deleted
}

// Versions visits all in span that a read at some revision from one to another can see, by key and then newest first, until
// visit returns false. That owes nothing to how deletions are stored, or to what has been collected at or below from.
// If below is not zero, it goes on after the version that span's first key has at that revision. It gives
// damaged versions as they are.
func (v *View) Versions(span keys.Span, below, from, upTo kv.Revision, visit func(*Version) bool) error {
	return v.store.health.do(func() error {
		c, err := v.reader.open(span)
		if err != nil {
			return err
		}
		key, prefix, newer := span.Start, appendPrefix(nil, tableVersions, span.Start), below
		if c.First(); below != 0 {
			c.SeekGE(appendRow(nil, key, seekTo(below)))
		}
		for more := true; more && c.skipTo(upTo); {
			rowPrefix, row := c.row()
			if !bytes.Equal(rowPrefix, prefix) {
				key, prefix, newer = keyOf(rowPrefix), append(prefix[:0], rowPrefix...), 0
			}
			if row.put && row.rev != newer { // a tombstone may lie under a put's revision
				found := Version{row.record(key), v.reader.deletions.until(key, row.rev, newer, upTo)}
				if found.Until == 0 || found.Until > from {
					if found.Value, err = c.value(); err != nil {
						break
					}
					more = visit(&found)
				}
			}
			if newer = row.rev; row.rev <= from {
				c.NextPrefix()
			} else {
				c.Next()
			}
		}
		return c.close(err)
	})
}

// until returns the revision of the first deletion, up to another, that hides a version before the key's next row does.
// Failing that it returns the revision of that row, which is zero if there is none.
func (t *deletions) until(key string, rev, next, upTo kv.Revision) kv.Revision {
	if next != 0 {
		upTo = next - 1
	}
	if !t.hides(key, rev, upTo) {
		return next
	}
	for visible := rev; upTo-visible > 1; {
		if middle := visible + (upTo-visible)/2; t.hides(key, rev, middle) {
			upTo = middle
		} else {
			visible = middle
		}
	}
	return upTo
}
