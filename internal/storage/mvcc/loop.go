package mvcc

import (
	"cmp"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

var _ kv.Writer = (*Store)(nil)

// live returns a reader of the store's present contents, with which the cache then agrees.
func (s *Store) live() reader {
	o := s.overlay.Load()
	if s.cache.generation != o.generation {
		s.cache.catchUp(o)
	}
	return reader{store: s, rows: s.db, deletions: o.deletions, current: true}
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
	newest, cached := s.cache.newest(key)
	if cached && newest.rev <= at {
		if record, found, complete := s.fromCache(r, key, newest, at, withValue); complete {
			s.cache.hits.Add(1)
			return record, found, nil
		}
	}
	if err := s.backlog.drainKey(key); err != nil {
		return kv.Record{}, false, s.health.fail(err)
	}
	if cached && newest.rev > at {
		record, found, err := r.get(key, at, withValue)
		return record, found, s.health.fail(err)
	}
	s.cache.misses.Add(1)
	record, found, err := s.fetch(r, key, at, withValue)
	return record, found, s.health.fail(err)
}

// ValueLength returns the length of a key's value, or zero if it has none. It does not fetch the value.
func (s *Store) ValueLength(key string, at kv.Revision) (length int, err error) {
	r := s.live()
	if newest, cached := s.cache.newest(key); cached && newest.rev <= at {
		if record, _, complete := s.fromCache(r, key, newest, at, true); complete {
			return len(record.Value), nil
		}
	}
	err = s.health.do(func() error {
		if err := s.backlog.drainKey(key); err != nil {
			return err
		}
		c, err := r.openPoints()
		if err != nil {
			return err
		}
		v, err := c.find(key, at)
		if err == nil && r.exists(key, v, at) {
			length = c.valueLength()
		}
		return c.close(err)
	})
	return length, err
}

// fromCache answers a read at or above the key's newest version, unless it lacks the value.
func (s *Store) fromCache(
	r reader, key string, newest version, at kv.Revision, withValue bool,
) (record kv.Record, found, complete bool) {
	if !r.exists(key, newest, at) {
		return kv.Record{}, false, true
	}
	record, complete = newest.record(key), true
	if withValue {
		record.Value, complete = s.cache.value(key, newest.rev)
	}
	return record, true, complete
}

// fetch answers a read from Pebble, and caches the key's newest version on the way.
func (s *Store) fetch(r reader, key string, at kv.Revision, withValue bool) (kv.Record, bool, error) {
	c, err := r.openPoints()
	if err != nil {
		return kv.Record{}, false, err
	}
	c.buf = s.row
	v, err := c.find(key, latest)
	if err != nil {
		return kv.Record{}, false, c.close(err)
	}
	s.cache.setNewest(key, v)
	if v.rev > at {
		if err := c.close(nil); err != nil {
			return kv.Record{}, false, err
		}
		return r.get(key, at, withValue)
	}
	if !r.exists(key, v, at) {
		return kv.Record{}, false, c.close(nil)
	}
	record := v.record(key)
	if withValue {
		if record.Value, err = c.value(); err == nil {
			s.cache.setValue(key, v.rev, record.Value)
		}
	}
	return record, true, c.close(err)
}

// Scan implements kv.Reader.
func (s *Store) Scan(span keys.Span, at kv.Revision, visit visitor) error {
	if !span.IsPoint() {
		return s.drained(func() error { return s.live().scan(span, at, visit) })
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

// Put implements kv.Writer. It keeps no reference to r.
func (s *Store) Put(r kv.Record) error {
	if err := s.health.err(); err != nil {
		return err
	}
	err := s.write(r.Key, versionOf(r), r.Value)
	s.gaps.forgetKey(r.Key)
	return s.health.fail(err)
}

func (s *Store) write(key string, v version, value []byte) error {
	s.cache.wrote(key, v, value)
	s.expected.wrote(key)
	s.row = appendRow(s.row[:0], key, v)
	return s.backlog.add(key, s.row, value)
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
		return s.health.fail(s.write(span.Start, version{rev: rev}, nil))
	}
	return s.drained(func() error { return s.deleteSpan(deletion{span, rev}) })
}

// deleteSpan gives a few keys tombstones of their own, and otherwise records the deletion itself, if that is worth
// its memory. No reader can tell which was done, so replicas need not agree.
func (s *Store) deleteSpan(d deletion) error {
	found, all, err := s.live().few(d.span, d.rev-1)
	if err != nil {
		return err
	}
	if !all {
		return s.deleteMany(d)
	}
	for _, key := range found {
		err = cmp.Or(err, s.write(key, version{rev: d.rev}, nil))
	}
	return err
}

func (s *Store) deleteMany(d deletion) (err error) {
	r, cheap := s.live(), false
	if steps := s.worth(d, r.deletions.memory()); steps > 0 {
		if cheap, err = r.within(steps, d.span, d.rev-1); err != nil {
			return err
		}
	}
	if !cheap {
		return s.editDeletions(func(e *edit) { e.add(d) })
	}
	var failed error
	err = r.scan(d.span, d.rev-1, func(record kv.Record, _ func() ([]byte, error)) bool {
		failed = s.write(record.Key, version{rev: d.rev}, nil)
		return failed == nil
	})
	return cmp.Or(failed, err)
}

// worth returns the steps that a deletion must spare the loop to be recorded beside others that take so many bytes.
//
// Each stays in memory until it is collected, and is loaded at every start. An entry cannot be refused, and
// tombstones for a million keys would hold the loop for seconds. So the price of a kibibyte doubles with each
// treeBytes, and memory grows as the logarithm of the rows that have been written: 256 MiB would take billions.
func (s *Store) worth(d deletion, taken int) int {
	doublings := min(taken/s.tuning.treeBytes, 40)
	if doublings == 0 {
		return 0
	}
	return int(min(int64(d.size())<<doublings>>10, math.MaxInt32))
}

// commit applies b unless filling it failed, and releases it.
func commit(b *pebble.Batch, err error) error {
	if err == nil {
		err = b.Commit(pebble.NoSync)
	}
	return errors.Join(err, b.Close())
}
