package mvcc

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-kv/shapeshift/internal/keys"
	"github.com/shapeshift-kv/shapeshift/internal/kv"
)

var _ kv.Writer = (*Store)(nil)

// live returns a reader of the store's present contents, with which the cache then agrees.
func (s *Store) live() reader {
	o := s.overlay.Load()
	if s.cache.generation != o.generation {
		s.cache.reset(o.generation)
	}
	return reader{rows: s.db, deletions: o.deletions}
}

// Get implements kv.Reader.
func (s *Store) Get(key string, at kv.Revision) (kv.Record, bool, error) { return s.get(key, at, true) }

// Head implements kv.Reader.
func (s *Store) Head(key string, at kv.Revision) (kv.Record, bool, error) {
	return s.get(key, at, false)
}

func (s *Store) get(key string, at kv.Revision, withValue bool) (kv.Record, bool, error) {
	if err := s.health.err(); err != nil {
		return kv.Record{}, false, err
	}
	r := s.live()
	e, err := s.newest(r, key, withValue)
	switch {
	case err != nil:
		return kv.Record{}, false, s.health.fail(err)
	case e.rev <= at && !r.exists(key, e.version, at):
		return kv.Record{}, false, nil
	case e.rev > at || withValue && e.large:
		record, found, err := r.get(key, at, withValue)
		return record, found, s.health.fail(err)
	}
	record := e.record(key)
	if withValue {
		record.Value = clone(e.value)
	}
	return record, true, nil
}

// newest returns key's entry in the cache, with its value if that is wanted and small.
func (s *Store) newest(r reader, key string, withValue bool) (*entry, error) {
	e := s.cache.get(key)
	if e != nil && (!withValue || e.hasValue || !e.put || e.large) {
		s.cache.hits.Add(1)
		return e, nil
	}
	s.cache.misses.Add(1)
	c, err := r.openPoints()
	if err != nil {
		return nil, err
	}
	c.buf = s.rows.key
	v, small, err := c.find(key, latest)
	if err != nil {
		return nil, c.close(err)
	}
	if e == nil {
		e = s.cache.add(key, v)
	}
	e.version = v
	if withValue && !v.large {
		s.cache.setValue(e, small)
	}
	return e, c.close(nil)
}

// Scan implements kv.Reader.
func (s *Store) Scan(span keys.Span, at kv.Revision, visit visitor) error {
	if !span.IsPoint() {
		return s.health.do(func() error { return s.live().scan(span, at, visit) })
	}
	head, found, err := s.Head(span.Start, at)
	if found && err == nil {
		visit(head, func() ([]byte, error) {
			record, _, err := s.Get(span.Start, at)
			return record.Value, err
		})
	}
	return err
}

// Changed reports whether any key in span was put or deleted at a revision r with after < r <= upTo.
// Like a read, it needs after to be at or above the horizon of every Collect of span.
func (s *Store) Changed(span keys.Span, after, upTo kv.Revision) (changed bool, err error) {
	err = s.health.do(func() error {
		r := s.live()
		if span.IsPoint() {
			e, err := s.newest(r, span.Start, false)
			if err != nil || e.rev <= after && !r.deletions.hides(span.Start, after, upTo) {
				return err
			}
		}
		changed, err = r.changed(span, after, upTo)
		return err
	})
	return changed, err
}

// Put implements kv.Writer. It keeps no reference to r.
func (s *Store) Put(r kv.Record) error {
	if err := s.health.err(); err != nil {
		return err
	}
	s.cache.wrote(r.Key, versionOf(r), r.Value)
	b := s.db.NewBatch()
	return s.health.fail(commit(b, s.rows.put(r, setter(b))))
}

// Delete implements kv.Writer. A put at rev itself stays visible, whether it came before or after.
func (s *Store) Delete(span keys.Span, rev kv.Revision) error {
	if span.Empty() || rev <= 0 {
		return s.health.err()
	}
	if span.IsPoint() {
		if _, found, err := s.Head(span.Start, rev-1); !found || err != nil {
			return err
		}
		return s.health.fail(s.bury([]string{span.Start}, rev))
	}
	return s.health.do(func() error {
		found, all, err := s.live().few(span, rev-1, s.tuning.fewKeys)
		if err != nil {
			return err
		}
		if all {
			return s.bury(found, rev)
		}
		d := deletion{span, rev}
		s.editDeletions(false, func(all deletions) deletions { return all.with(d) })
		lower, upper, suffix := d.row()
		return s.db.RangeKeySet(lower, upper, suffix, nil, pebble.NoSync)
	})
}

// bury gives each key a tombstone.
func (s *Store) bury(doomed []string, rev kv.Revision) error {
	b := s.db.NewBatch()
	var err error
	for _, key := range doomed {
		s.cache.wrote(key, version{rev: rev}, nil)
		err = errors.Join(err, s.rows.tombstone(key, rev, setter(b)))
	}
	return commit(b, err)
}

// commit applies b unless filling it failed, and releases it.
func commit(b *pebble.Batch, err error) error {
	if err == nil {
		err = b.Commit(pebble.NoSync)
	}
	return errors.Join(err, b.Close())
}
