package mvcc

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A read that misses the cache may have to wait for the disk, and the loop must not. So the loop tries
// it on Warm, and if that fails has another goroutine make it on a Lookup.

// ErrCold means that the cache cannot answer a read. It does not stop the store.
var ErrCold = errors.New("not in the cache")

// ErrNeverCached means that a value is too large for the cache. It does not stop the store either.
var ErrNeverCached = errors.New("too large for the cache")

// Warm is the store as far as its cache can answer. It never visits Pebble.
type Warm struct{ store *Store }

var _ kv.Reader = Warm{}

// Warm returns a reader that fails with ErrCold where the store itself would go to Pebble.
func (s *Store) Warm() Warm { return Warm{s} }

// Get implements kv.Reader.
func (w Warm) Get(key string, at kv.Revision) (kv.Record, bool, error) { return w.get(key, at, true) }

// Head implements kv.Reader.
func (w Warm) Head(key string, at kv.Revision) (kv.Record, bool, error) { return w.get(key, at, false) }

func (w Warm) get(key string, at kv.Revision, withValue bool) (kv.Record, bool, error) {
	s := w.store
	if err := s.health.err(); err != nil {
		return kv.Record{}, false, err
	}
	if record, found, hit := s.fromCache(s.hashed(key), at, withValue); hit {
		return record, found, nil
	}
	return kv.Record{}, false, ErrCold
}

// Scan implements kv.Reader.
func (Warm) Scan(keys.Span, kv.Revision, visitor) error { return ErrCold }

// A Lookup is a View of a few keys, which is cheap enough to take for every read that misses the
// cache, and which keeps for the cache what it finds. It may lack the latest writes of other keys.
type Lookup struct {
	View
	asOf  moment
	found []finding
}

// pinnedRows is Pebble as an iterator found it. Unlike a snapshot, that takes none of Pebble's locks.
type pinnedRows struct{ *pebble.Iterator }

func (p pinnedRows) NewIter(o *pebble.IterOptions) (*pebble.Iterator, error) {
	return p.Clone(pebble.CloneOptions{IterOptions: o})
}

// Lookup pins the present versions of some single keys. It is for the loop, which then has any
// goroutine read and Close it, and afterwards calls Finish.
func (s *Store) Lookup(points []keys.Span) *Lookup {
	l := &Lookup{View: View{store: s}}
	_ = s.health.do(func() error { // an error stops the store, so every read returns it
		for _, point := range points {
			if err := s.backlog.drainKey(s.hashed(point.Start)); err != nil {
				return err
			}
		}
		l.asOf, l.reader, l.held = s.now(), s.present(), s.borrowed.hold()
		it, err := s.db.NewIter(pointOptions)
		if err == nil {
			l.pin(pinnedRows{it})
		}
		return err
	})
	return l
}

// Get implements kv.Reader.
func (l *Lookup) Get(key string, at kv.Revision) (kv.Record, bool, error) {
	return l.get(key, at, true)
}

// Head implements kv.Reader.
func (l *Lookup) Head(key string, at kv.Revision) (kv.Record, bool, error) {
	return l.get(key, at, false)
}

func (l *Lookup) get(key string, at kv.Revision, withValue bool) (r kv.Record, exists bool, err error) {
	err = l.store.health.do(func() error {
		c := cursor{Iterator: l.pinned.(pinnedRows).Iterator, borrowed: &l.store.borrowed} // never closed
		var found finding
		if r, exists, found, err = l.reader.look(&c, l.store.hashed(key), at, withValue); err == nil {
			l.found = append(l.found, found)
		}
		return err
	})
	return r, exists, err
}

// Finish caches what was found, if it is sure to be the newest still. The values that were read must
// not have been modified yet.
func (l *Lookup) Finish() {
	for _, f := range l.found {
		l.store.keep(f, l.asOf)
		l.store.missed(f)
	}
}

// Hash returns the hash by which the store places a key. Outside a simulation, no client can choose keys that collide.
func (s *Store) Hash(key string) uint64 { return s.tuning.hash(key) }

// Newest reads a key's newest version from the cache, given the key's Hash. It fills in all of r but its Key, and reuses
// the memory of its Value. changed is when the key was last put or deleted, or zero if no trace of that is left.
// It allocates nothing, and keeps nothing of the key. After ErrCold, Fetch may help.
func (s *Store) Newest(key string, hash uint64, r *kv.Record) (changed kv.Revision, exists bool, err error) {
	k, value := hashedKey{key, hash}, r.Value[:0]
	c := s.lock(k)
	e := cached(c.newests.get(k))
	var newest version
	exists, known := c.read(k, e, latest, &newest, &value)
	if !known {
		err = ErrCold
	}
	if exists {
		if position, _ := e.place(); position == tooLong {
			err = ErrNeverCached
		}
	}
	deletions := c.overlay.deletions
	c.mu.Unlock()
	if changed = newest.rev; !exists {
		changed, newest = deletions.covering(key, latest, deletion{rev: changed}).rev, version{}
	}
	newest.fill(r, "")
	r.Value = value
	if stopped := s.health.err(); stopped != nil {
		err = stopped
	}
	return changed, exists, err
}

// Fetch has a key's newest version and its value cached, unless they are being changed. It may wait for the disk.
func (s *Store) Fetch(key string) {
	_ = s.health.do(func() error { // an error stops the store
		k := s.hashed(key)
		if err := s.backlog.drainKey(k); err != nil {
			return err
		}
		asOf, r := s.now(), s.present()
		c, err := r.openPoints()
		if err != nil {
			return err
		}
		_, exists, found, err := r.look(&c, k, latest, false)
		if exists && err == nil {
			err = found.takeValue(&c)
		}
		if err == nil {
			s.keep(found, asOf)
			s.missed(found)
		}
		return c.close(err)
	})
}
