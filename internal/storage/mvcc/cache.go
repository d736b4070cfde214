package mvcc

import (
	"encoding/binary"
	"math/bits"
	"sync"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

const (
	// MaxCachedBytes is the largest value that is cached. Copying a larger one costs more than finding it in Pebble does.
	MaxCachedBytes = 4 << 10

	maxStripes       = 64
	leastStripeBytes = 256 << 10 // of newest versions
)

// A cache has the newest versions of the keys in use, and spares most visits to Pebble. It is cut into stripes by
// the hash of the key, each with a lock of its own.
//
// Deletions of spans are not folded into it, so they need not find their keys.
type cache []stripe

type stripe struct {
	mu      sync.Mutex
	newests ring   // from a key to its cached
	values  circle // apart, so that a few large ones cannot push out the versions of many keys
	// overlay is the one that newests agrees with. It was the store's when mu was last taken.
	overlay *overlay
	// expected has the hashes of the keys that wait for a prefetch or are in one: false once a key has been written.
	// Of keys with the same hash only one is prefetched at a time, and a write of any of them cancels that.
	expected     map[uint64]bool
	damaged      *damagedKeys
	hits, misses int64
	_            [64]byte // keeps the next stripe's lock off this one's cache lines
}

func newCache(t tuning, first *overlay, damaged *damagedKeys) cache {
	n := int64(1) << (bits.Len64(uint64(min(max(t.newestBytes/leastStripeBytes, 1), maxStripes))) - 1)
	c := make(cache, n)
	for i := range c {
		c[i].newests, c[i].values = newRing(t.newestBytes/n, 88), newCircle(t.valueBytes/n)
		c[i].overlay, c[i].expected, c[i].damaged = first, make(map[uint64]bool), damaged
	}
	return c
}

func (c cache) counts() (hits, misses int64) {
	for i := range c {
		c[i].mu.Lock()
		hits, misses = hits+c[i].hits, misses+c[i].misses
		c[i].mu.Unlock()
	}
	return hits, misses
}

// A hashedKey is a key with its place in the cache and in the backlog's index.
type hashedKey struct {
	key  string
	hash uint64
}

func (s *Store) hashed(key string) hashedKey { return hashedKey{key, s.tuning.hash(key)} }

func (s *Store) stripe(k hashedKey) *stripe { return &s.cache[k.hash>>48&uint64(len(s.cache)-1)] }

// lock returns a key's stripe, locked, once that has forgotten the keys which have been replaced behind its back.
func (s *Store) lock(k hashedKey) *stripe {
	c := s.stripe(k)
	c.mu.Lock()
	if o := s.overlay.Load(); o != c.overlay {
		c.catchUp(o)
	}
	return c
}

func (c *stripe) catchUp(o *overlay) {
	missed := o.generation - c.overlay.generation
	c.overlay = o
	if missed > uint64(len(o.replaced)) {
		c.newests.reset()
		return
	}
	for _, span := range o.replaced[uint64(len(o.replaced))-missed:] {
		c.newests.forget(span)
	}
}

// A cached is a key's newest version, or the zero version if it has none, and where its value is:
//
//	revision (8), created (8), number (8), lease (8), sum (8), the kind (1), the value's position (8) and length (2)
//
// The position is zero if the value was not cached. A cached may be used only while its stripe is locked.
type cached []byte

const cachedBytes = 51

// tooLong stands for the position of a value that the cache does not take.
const tooLong = firstPosition - 1

func (e cached) version() (v version) {
	e.readVersion(&v)
	return v
}

// readVersion sets each field in place. To copy a version just after that would stall the processor for as long as
// a check of its sum takes.
func (e cached) readVersion(v *version) {
	_ = e[cachedBytes-1]
	word := func(i int) int64 { return int64(binary.LittleEndian.Uint64(e[8*i:])) }
	v.rev, v.created, v.number = kv.Revision(word(0)), kv.Revision(word(1)), word(2)
	v.lease, v.sum = word(3), kv.Sum(word(4))
	v.put = e[40] == kindPut || v.sum != 0 // as in version.parse
}

func (e cached) setVersion(v version) {
	for i, word := range [...]int64{int64(v.rev), int64(v.created), v.number, v.lease, int64(v.sum)} {
		binary.LittleEndian.PutUint64(e[8*i:], uint64(word))
	}
	e[40] = v.kind()
}

func (e cached) place() (position uint64, length int) {
	return binary.LittleEndian.Uint64(e[41:]), int(binary.LittleEndian.Uint16(e[49:]))
}

func (e cached) setPlace(position uint64, length int) {
	binary.LittleEndian.PutUint64(e[41:], position)
	binary.LittleEndian.PutUint16(e[49:], uint16(length))
}

// value returns the value of a cached version, if that is cached too. It lasts until the stripe is next used.
func (c *stripe) value(e cached) (value []byte, ok bool) {
	position, length := e.place()
	if !c.values.intact(position) {
		return nil, false
	}
	value = c.values.at(position)[:length]
	if c.values.aging(position) {
		value = c.appendValue(e, value)
	}
	return value, true
}

func (c *stripe) setValue(e cached, value []byte) {
	switch position, length := e.place(); {
	case c.values.intact(position) && length == len(value):
		copy(c.values.at(position), value)
	case len(value) <= MaxCachedBytes && c.values.fits(len(value)):
		c.appendValue(e, value)
	default:
		e.setPlace(tooLong, 0)
	}
}

func (c *stripe) appendValue(e cached, value []byte) []byte {
	position, room := c.values.take(len(value))
	copy(room, value)
	e.setPlace(position, len(value))
	return room
}

// read finds a key's newest version, and unless that is above at, reports whether the key exists at at. If value is not nil, the
// key's value is appended to it. known is false if the cache lacks any of that, or what it has is damaged.
func (s *Store) read(k hashedKey, at kv.Revision, newest *version, value *[]byte) (exists, known bool) {
	c := s.lock(k)
	defer c.mu.Unlock()
	return c.read(k, c.newests.get(k), at, newest, value)
}

func (c *stripe) read(k hashedKey, e cached, at kv.Revision, newest *version, value *[]byte) (exists, known bool) {
	if e != nil {
		e.readVersion(newest)
		known = c.damaged.checkHead(k.key, newest) == nil
	}
	if known {
		exists = newest.rev <= at && newest.put && !c.overlay.deletions.hides(k.key, newest.rev, at)
	}
	if exists && value != nil {
		var held []byte
		held, known = c.value(e)
		start := len(*value)
		*value = append(*value, held...)
		known = known && c.damaged.checkValue(k.key, newest.sum, (*value)[start:]) == nil
	}
	if known && newest.rev <= at {
		c.hits++
	} else {
		c.misses++
	}
	return exists, known
}

// A finding is a key's newest version in Pebble, and its value if that was read.
type finding struct {
	key      hashedKey
	newest   version
	value    []byte
	hasValue bool
	tooLong  bool // its value was not read, since it would not be cached
}

// keep caches a finding, which must be of the newest version still.
func (c *stripe) keep(f finding) {
	e := cached(c.newests.get(f.key))
	if e == nil || e.version() != f.newest {
		if e = c.newests.reserve(f.key, cachedBytes); e == nil {
			return
		}
		e.setVersion(f.newest)
		e.setPlace(0, 0)
	}
	if f.hasValue {
		c.setValue(e, f.value)
	} else if f.tooLong {
		e.setPlace(tooLong, 0)
	}
}

// A moment counts the changes that Pebble is sure to have had, for whatever is read from it afterwards.
type moment struct{ drained, generation, loads uint64 }

func (s *Store) now() moment {
	return moment{s.backlog.drained.Load(), s.overlay.Load().generation, s.loads.ended.Load()}
}

// keep caches what was found in Pebble after a moment, if it is sure to be the newest still.
func (s *Store) keep(f finding, asOf moment) {
	c := s.lock(f.key)
	defer c.mu.Unlock()
	if c.overlay.generation == asOf.generation && s.backlog.lastWith(f.key) <= asOf.drained && s.loads.ended.Load() == asOf.loads {
		c.keep(f)
	}
}

// wrote notes a new version of a key, given the key's entry if it has one. It adds no key: Pebble may hold a later
// version, since the log is replayed over whatever had been flushed.
func (c *stripe) wrote(k hashedKey, e cached, v version, value []byte) {
	if c.expected[k.hash] {
		c.expected[k.hash] = false
	}
	if e == nil {
		return
	}
	if newest := e.version(); v.rev < newest.rev || v.rev == newest.rev && newest.put {
		return
	}
	if e.setVersion(v); v.put {
		c.setValue(e, value)
	}
}
