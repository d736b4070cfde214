package mvcc

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// This file adds older versions to a span that is in use, a page at a time, from another store that has them.
//
// Only the rows of single keys are added: a deletion of a span travels as the tombstones that it stands for. Each row
// goes below one that hides it from every read at or above the GC threshold, or is the tombstone of a key that does not
// exist there. The receiver checks that against its own rows, so no page, however wrong, can change what it could
// already read from its threshold on. Each key's rows are added newest first, so neither can a crash.

const (
	// maxPageRows bounds the work that a page makes for the loop, and maxPageSteps that for its sender.
	maxPageRows, maxPageSteps = 4 << 10, 64 << 10
)

// A Backfill is what is left of a span's history to be copied, by key and then newest first.
type Backfill struct {
	Keys keys.Span
	// At is the highest revision that is left of the first key. All of the others are left from UpTo down.
	At kv.Revision
	// From is the lowest revision that is to become readable. It may be raised between pages, but never lowered.
	From kv.Revision
	// UpTo is the receiver's GC threshold. Neither store may have a write at or below it still to come.
	UpTo kv.Revision
}

// Code implements codec.Value.
func (b *Backfill) Code(c *codec.Coder) {
	codec.Struct(c, 1, &b.Keys)
	codec.Int(c, 2, &b.At)
	codec.Int(c, 3, &b.From)
	codec.Int(c, 4, &b.UpTo)
}

// at returns the highest revision that is left of a key.
func (b Backfill) at(key string) kv.Revision {
	if key == b.Keys.Start {
		return b.At
	}
	return b.UpTo
}

// A page is some versions, and the key and revision at which the next page starts.
type page struct {
	chunk
	next string
	at   kv.Revision
}

func (p *page) Code(c *codec.Coder) {
	codec.Struct(c, 1, &p.chunk)
	codec.String(c, 2, &p.next)
	codec.Int(c, 3, &p.at)
}

// Page returns the next page of a backfill, which exceeds maxBytes by at most one version. The view must be readable
// from b.From to b.UpTo. It leaves out what the receiver has: the values as of b.UpTo, and the keys that have not changed.
func (v *View) Page(b Backfill, maxBytes int) ([]byte, error) {
	p := page{next: b.Keys.End, at: b.UpTo}
	err := v.store.health.do(func() error {
		c, err := v.reader.open(b.Keys)
		if err != nil {
			return err
		}
		var prefix []byte
		var key string
		var at kv.Revision
		size, steps := 0, 0
		for c.First(); c.Valid(); {
			rowPrefix, row := c.row()
			if !bytes.Equal(rowPrefix, prefix) {
				prefix, key = append(prefix[:0], rowPrefix...), keyOf(rowPrefix)
				at = b.at(key)
			}
			if at < b.From {
				c.NextPrefix()
				continue
			}
			if c.seekWithinKey(at) {
				continue
			}
			if steps++; size >= max(maxBytes, 1) || len(p.versions) >= maxPageRows || steps > maxPageSteps {
				p.next, p.at = key, at
				break
			}
			versions, err := v.reader.versionsAt(&c, key, row, at, b)
			if err != nil {
				return c.close(err)
			}
			for _, added := range versions {
				p.versions, size = append(p.versions, added), size+itemBytes+len(key)+len(added.Value)
			}
			at = row.rev - 1
			c.Next()
		}
		return c.close(nil)
	})
	return codec.Marshal(&p), err
}

// versionsAt returns what a page says of the row that c is at, which is its key's newest at or below at.
func (r reader) versionsAt(c *cursor, key string, row version, at kv.Revision, b Backfill) (versions []exported, err error) {
	ended := latest
	if row.put {
		for d := range r.deletions.overlapping(keys.Point(key), row.rev, at) {
			ended = min(ended, d.rev)
		}
	} else {
		ended = row.rev
	}
	current := ended == latest && at == b.UpTo
	if ended <= b.From || current && row.rev <= b.From {
		return nil, nil
	}
	if ended != latest {
		versions = append(versions, exported{Record: kv.Record{Key: key, Modified: ended}, tombstone: true})
	}
	if row.put {
		put := exported{Record: row.record(key)}
		if !current {
			put.Value, err = c.value()
		}
		versions = append(versions, put)
	}
	return versions, err
}

// Older is the rows that a page adds to a store.
type Older struct {
	// Rest is what is left to do once they are added. The span is readable from Rest.From on when it has no keys.
	Rest  Backfill
	Bytes int64

	rows []exported
}

// CheckPage compares a page with the view of its receiver, and returns what to add. A page that is malformed, or that
// contradicts the view, gives ErrBadImport.
func (v *View) CheckPage(b Backfill, data []byte) (*Older, error) {
	var p page
	if err := codec.Unmarshal(data, &p); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadImport, err)
	}
	if !p.continues(b) {
		return nil, fmt.Errorf("%w: a page of history is out of order, or outside %v", ErrBadImport, b.Keys)
	}
	k := pageCheck{reader: v.reader, Backfill: b, older: &Older{Rest: b}}
	k.older.Rest.Keys.Start, k.older.Rest.At = p.next, p.at
	err := v.store.health.do(func() error {
		c, err := v.reader.openPoints()
		if err != nil {
			return err
		}
		k.own = &c
		return c.close(k.check(&p))
	})
	if err = cmp.Or(err, k.contradiction); err != nil {
		return nil, err
	}
	return k.older, nil
}

// continues reports whether a page starts where a backfill stands, is in order, and gets on.
func (p *page) continues(b Backfill) bool {
	place := func(key string, at kv.Revision) exported {
		return exported{Record: kv.Record{Key: key, Modified: at + 1}}
	}
	start, end := place(b.Keys.Start, b.At), place(p.next, p.at)
	previous := start
	for _, v := range p.versions {
		if !v.follows(previous) || v.Modified > b.UpTo || !b.Keys.Contains(v.Key) {
			return false
		}
		previous = v
	}
	return b.From < b.UpTo && p.at <= b.UpTo && p.next <= b.Keys.End && end.follows(start) && !previous.follows(end)
}

type pageCheck struct {
	reader
	Backfill
	own           *cursor
	older         *Older
	contradiction error
}

func (k *pageCheck) check(p *page) error {
	reached := make(map[string]bool) // the keys for which the page has the version as of From
	var top version                  // the key's newest row at or below UpTo, with those that are to be added
	var exists bool                  // as of UpTo
	for i, v := range p.versions {
		first := i == 0 || p.versions[i-1].Key != v.Key
		if first {
			var err error
			if top, err = k.own.find(v.Key, k.UpTo); err != nil {
				return err
			}
			exists = k.exists(v.Key, top, k.UpTo)
		}
		current := first && k.at(v.Key) == k.UpTo && !v.tombstone // so it has come without its value
		switch had := top.put && !v.tombstone && top == versionOf(v.Record); {
		case had && (exists || !current):
		case !current && (v.Modified < top.rev || v.tombstone && !exists):
			k.add(v)
			if v.Modified > top.rev {
				top = version{rev: v.Modified}
			}
		default:
			k.contradiction = fmt.Errorf("%w: the history of %s differs at revision %d", ErrBadImport, keys.Quote(v.Key), v.Modified)
			return nil
		}
		reached[v.Key] = v.Modified <= k.From
	}
	return k.endStale(keys.Span{Start: k.Keys.Start, End: p.next}, reached)
}

// endStale adds a tombstone for each key that seems to exist as of From, and does not. The store may have such versions
// from older history that it once kept, or from a sweep that a crash cut short. Nobody sends what deleted them.
func (k *pageCheck) endStale(done keys.Span, reached map[string]bool) (err error) {
	stale := 0
	failed := k.scan(done, k.From, func(r kv.Record, _ func() ([]byte, error)) bool {
		if reached[r.Key] || k.at(r.Key) < k.From {
			return true
		}
		var top version
		if top, err = k.own.find(r.Key, k.UpTo); err != nil || top.rev == r.Modified && k.exists(r.Key, top, k.UpTo) {
			return err == nil // it has not changed since
		}
		k.add(exported{Record: kv.Record{Key: r.Key, Modified: k.From}, tombstone: true})
		if stale++; stale == maxPageRows {
			k.older.Rest = k.Backfill // the page must be asked for again
		}
		return stale < maxPageRows
	})
	return cmp.Or(failed, err)
}

func (k *pageCheck) add(v exported) {
	v.Value = clone(v.Value)
	k.older.rows = append(k.older.rows, v)
	k.older.Bytes += int64(len(v.Key) + len(v.Value))
}

// AddOlder writes the rows of a page. It is the loop's. Their keys must not have been collected, cleared or replaced
// since the backfill began.
func (s *Store) AddOlder(o *Older) error {
	err := s.health.err()
	for _, v := range o.rows {
		switch {
		case err != nil:
		case v.tombstone:
			err = s.health.fail(s.write(v.Key, version{rev: v.Modified}, nil))
		default:
			err = s.Put(v.Record)
		}
	}
	return err
}
