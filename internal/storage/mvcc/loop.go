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

// live returns a reader of the store's present contents, for the owner of the keys that it will read.
func (s *Store) live() reader {
	r := s.present()
	r.current = true
	return r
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
	k := s.hashed(key)
	if record, found, hit := s.fromCache(k, at, withValue); hit {
		return record, found, nil
	}
	if err := s.backlog.drainKey(k); err != nil {
		return kv.Record{}, false, s.health.fail(err)
	}
	record, found, err := s.fetch(k, at, withValue)
	return record, found, s.health.fail(err)
}

// ValueLength returns the length of a key's value, or zero if it has none. It does not fetch the value.
func (s *Store) ValueLength(key string, at kv.Revision) (length int, err error) {
	k, r := s.hashed(key), s.present()
	if record, _, hit := s.fromCache(k, at, true); hit {
		return len(record.Value), nil
	}
	err = s.health.do(func() error {
		if err := s.backlog.drainKey(k); err != nil {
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

// fromCache answers a read at or above the key's newest version, if the cache has what it needs.
func (s *Store) fromCache(k hashedKey, at kv.Revision, withValue bool) (record kv.Record, found, hit bool) {
	var value []byte
	into := &value
	if !withValue {
		into = nil
	}
	var newest version
	found, known := s.read(k, at, &newest, into)
	if found {
		newest.fill(&record, k.key)
		record.Value = value
	}
	return record, found, known && newest.rev <= at
}

// fetch answers a read from Pebble, and caches the key's newest version on the way.
func (s *Store) fetch(k hashedKey, at kv.Revision, withValue bool) (kv.Record, bool, error) {
	asOf, r := s.now(), s.present()
	c, err := r.openPoints()
	if err != nil {
		return kv.Record{}, false, err
	}
	record, exists, found, err := r.look(&c, k, at, withValue)
	if err == nil {
		s.keep(found, asOf)
	}
	return record, exists, c.close(err)
}

// look reads a key, and finds its newest version too.
func (r reader) look(
	c *cursor, k hashedKey, at kv.Revision, withValue bool,
) (record kv.Record, exists bool, found finding, err error) {
	newest, v, err := r.findNewestFirst(c, k.key, at)
	exists = r.exists(k.key, v, at)
	if exists {
		record = v.record(k.key) // even if it is damaged, for a put to take what it can from
	}
	if exists && withValue && err == nil {
		record.Value, err = r.checkedValue(c, k.key, v)
	}
	found = finding{key: k, newest: newest, value: record.Value, hasValue: exists && withValue && v == newest}
	return record, exists, found, err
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

// Put implements kv.Writer.
func (s *Store) Put(r kv.Record) error {
	if err := s.health.err(); err != nil {
		return err
	}
	err := s.write(r.Key, versionOf(r), r.Value)
	s.gaps.forgetKey(r.Key)
	return s.health.fail(err)
}

// Update is Put for a record that has been made as if its key were new. If the key exists just below r.Modified, the
// record takes over its Created, and adds to its Version. Update returns the record as it was written. It costs one
// search of the cache, where Head and Put would take two.
func (s *Store) Update(r kv.Record) (kv.Record, error) {
	if err := s.health.err(); err != nil {
		return r, err
	}
	k, below := s.hashed(r.Key), r.Modified-1
	c := s.lock(k)
	e := c.newests.get(k)
	var old version
	exists, known := c.read(k, e, below, &old, nil)
	damaged := false
	if !known || old.rev > below {
		c.mu.Unlock()
		head, found, err := s.Head(r.Key, below)
		damaged = errors.Is(err, kv.ErrDamaged)
		if err != nil && !damaged {
			return r, err
		}
		c = s.lock(k)
		e, old, exists = c.newests.get(k), versionOf(head), found
	}
	if exists {
		r.Created, r.Version = old.created, r.Version+old.number
	}
	r.Sum = r.Resum()
	if damaged {
		r.Sum = r.Spoil()
	}
	err := s.writeAndUnlock(c, k, e, versionOf(r), r.Value)
	s.gaps.forgetKey(r.Key)
	return r, s.health.fail(err)
}

func (s *Store) write(key string, v version, value []byte) error {
	k := s.hashed(key)
	c := s.lock(k)
	return s.writeAndUnlock(c, k, c.newests.get(k), v, value)
}

// writeAndUnlock gives a version to the cache and the backlog under the lock of its stripe, so that keep sees both or neither.
func (s *Store) writeAndUnlock(c *stripe, k hashedKey, e cached, v version, value []byte) error {
	c.wrote(k, e, v, value)
	size := s.backlog.add(k, v, value)
	c.mu.Unlock()
	return s.backlog.relieve(size)
}

// Delete implements kv.Writer. A put at rev itself stays visible, whether it came before or after.
func (s *Store) Delete(span keys.Span, rev kv.Revision) error {
	if span.Empty() || rev <= 0 {
		return s.health.err()
	}
	if span.IsPoint() {
		_, found, err := s.Head(span.Start, rev-1)
		if !found && !errors.Is(err, kv.ErrDamaged) {
			return err
		}
		return s.health.fail(s.write(span.Start, version{rev: rev}, nil))
	}
	return s.drained(func() error { return s.deleteSpan(deletion{span, rev}) })
}

// deleteSpan gives a few keys tombstones of their own, and otherwise records the deletion itself, if that is worth
// its memory. No reader can tell which was done, so replicas need not agree.
func (s *Store) deleteSpan(d deletion) error {
	r := s.live()
	r.unchecked = true
	found, all, err := r.few(d.span, d.rev-1)
	if err != nil {
		return err
	}
	if !all {
		return s.deleteMany(r, d)
	}
	for _, key := range found {
		err = cmp.Or(err, s.write(key, version{rev: d.rev}, nil))
	}
	return err
}

func (s *Store) deleteMany(r reader, d deletion) (err error) {
	cheap := false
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
