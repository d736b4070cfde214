package mvcc

import (
	"bytes"
	"cmp"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-kv/shapeshift/internal/keys"
	"github.com/shapeshift-kv/shapeshift/internal/kv"
)

const latest kv.Revision = math.MaxInt64

// A reader reads rows through the deletions that lie over them. The deletions must have been taken
// before the rows are: Collect drops a deletion only after the rows that it hides.
type reader struct {
	rows      pebble.Reader
	deletions deletions
}

// A cursor is an iterator over the table of versions.
type cursor struct {
	*pebble.Iterator
	buf []byte
}

// open returns a cursor that is confined to span.
func (r reader) open(span keys.Span) (cursor, error) {
	lower, upper := bounds(tableVersions, keys.Span{Start: span.Start, End: max(span.Start, span.End)})
	it, err := r.rows.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	return cursor{Iterator: it}, err
}

// Most keys that are written for the first time are absent, so the last level's filters pay too.
var pointOptions = &pebble.IterOptions{UseL6Filters: true}

// openPoints returns a cursor for find.
func (r reader) openPoints() (cursor, error) {
	it, err := r.rows.NewIter(pointOptions)
	return cursor{Iterator: it}, err
}

// close releases c, and returns err or else any error that ended its iteration.
func (c *cursor) close(err error) error { return cmp.Or(err, c.Close()) }

// find returns the newest version of key at or below at, and its value unless that is large. The
// value lasts until c moves.
func (c *cursor) find(key string, at kv.Revision) (version, []byte, error) {
	c.buf = appendRow(c.buf[:0], key, max(at, 0), rowHead)
	if !c.SeekPrefixGE(c.buf) {
		return version{}, nil, c.Error()
	}
	return c.version()
}

// version is find for the row that c is at, which must be the first of its revision.
func (c *cursor) version() (version, []byte, error) {
	_, rev, kind := parseRow(c.Key())
	if kind == rowTombstone {
		return version{rev: rev}, nil, nil
	}
	head, err := c.ValueAndErr()
	if err != nil {
		return version{}, nil, err
	}
	if kind != rowHead {
		return version{}, nil, errMalformed
	}
	return parseHead(rev, head)
}

// value returns a copy of the value of v, given what find or version has just returned.
func (c *cursor) value(v version, small []byte) ([]byte, error) {
	if !v.large {
		return clone(small), nil
	}
	if _, _, kind := parseRow(c.Key()); kind == rowHead {
		c.buf = append(c.buf[:0], c.Key()...)
		c.buf[len(c.buf)-1] = byte(rowBody)
		if !c.Next() || !bytes.Equal(c.Key(), c.buf) {
			return nil, cmp.Or(c.Error(), errMalformed)
		}
	}
	body, err := c.ValueAndErr()
	return clone(body), err
}

// skipTo moves c forward, if it is valid, until it is at a row at or below at.
func (c *cursor) skipTo(at kv.Revision) bool {
	for c.Valid() {
		prefix, rev, _ := parseRow(c.Key())
		if rev <= max(at, 0) {
			return true
		}
		c.buf = appendSuffix(append(c.buf[:0], prefix...), max(at, 0), rowHead)
		c.SeekGE(c.buf)
	}
	return false
}

func (r reader) get(key string, at kv.Revision, withValue bool) (kv.Record, bool, error) {
	c, err := r.openPoints()
	if err != nil {
		return kv.Record{}, false, err
	}
	v, small, err := c.find(key, at)
	if err != nil || !r.exists(key, v, at) {
		return kv.Record{}, false, c.close(err)
	}
	record := v.record(key)
	if withValue {
		record.Value, err = c.value(v, small)
	}
	return record, true, c.close(err)
}

// exists reports whether key exists at a revision, given its newest version at or below that.
func (r reader) exists(key string, v version, at kv.Revision) bool {
	return v.put && !r.deletions.hides(key, v.rev, at)
}

type visitor = func(r kv.Record, value func() ([]byte, error)) bool

func (r reader) scan(span keys.Span, at kv.Revision, visit visitor) error {
	c, err := r.open(span)
	if err != nil {
		return err
	}
	var (
		v        version
		small    []byte
		valueErr error
	)
	value := func() ([]byte, error) {
		value, err := c.value(v, small)
		valueErr = cmp.Or(valueErr, err)
		return value, err
	}
	for c.First(); c.skipTo(at); c.NextPrefix() {
		prefix, rev, kind := parseRow(c.Key())
		if kind == rowTombstone {
			continue
		}
		key := keyOf(prefix)
		if r.deletions.hides(key, rev, at) {
			continue
		}
		if v, small, err = c.version(); err != nil || !visit(v.record(key), value) || valueErr != nil {
			break
		}
	}
	return c.close(cmp.Or(err, valueErr))
}

func (r reader) changed(span keys.Span, after, upTo kv.Revision) (bool, error) {
	if after >= upTo {
		return false, nil
	}
	c, err := r.open(span)
	if err != nil {
		return false, err
	}
	for c.First(); c.skipTo(upTo); c.NextPrefix() {
		if _, rev, _ := parseRow(c.Key()); rev > after {
			return true, c.close(nil)
		}
	}
	if err := c.close(nil); err != nil {
		return false, err
	}
	// A deletion counts only if it removed a key, so that the answer does not depend on how Delete
	// chose to record it. Nothing was put since after, so only the earliest of a fragment can have.
	found := false
	for _, f := range r.deletions.overlapping(span) {
		if len(f.between(after, upTo)) == 0 {
			continue
		}
		err := r.scan(f.span.Intersect(span), after, func(kv.Record, func() ([]byte, error)) bool {
			found = true
			return false
		})
		if found || err != nil {
			return found, err
		}
	}
	return false, nil
}

// few returns the keys of span that exist at a revision, unless it has rows of more than limit keys.
func (r reader) few(span keys.Span, at kv.Revision, limit int) (found []string, all bool, err error) {
	c, err := r.open(span)
	if err != nil {
		return nil, false, err
	}
	for ok := c.First(); ok; limit-- {
		if limit == 0 {
			return nil, false, c.close(nil)
		}
		prefix, rev, kind := parseRow(c.Key())
		if rev > at {
			c.buf = appendSuffix(append(c.buf[:0], prefix...), at, rowHead)
			ok = c.SeekGE(c.buf)
			continue
		}
		if key := keyOf(prefix); kind == rowHead && !r.deletions.hides(key, rev, at) {
			found = append(found, key)
		}
		ok = c.NextPrefix()
	}
	return found, true, c.close(nil)
}
