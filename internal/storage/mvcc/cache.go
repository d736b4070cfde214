package mvcc

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A larger value is not cached: copying it costs more than finding it in Pebble does.
const maxCachedBytes = 4 << 10

// A cache spares the loop most of its visits to Pebble. It is the loop's alone.
//
// Deletions of spans are not folded into it, so they need not find their keys. Values have their own
// ring, so that a few large ones cannot push out the versions of many keys.
type cache struct {
	newests    ring   // a key's newest version in Pebble, as a suffix; or the zero version, if it has none
	values     ring   // a revision of the key, not always its newest, and then its value there
	generation uint64 // of the overlay under which both were filled

	hits, misses atomic.Int64
}

// catchUp forgets the keys that have been replaced behind the loop's back.
func (c *cache) catchUp(o *overlay) {
	missed := o.generation - c.generation
	c.generation = o.generation
	if missed > uint64(len(o.replaced)) {
		c.newests.reset()
		c.values.reset()
		return
	}
	for _, span := range o.replaced[uint64(len(o.replaced))-missed:] {
		c.newests.forget(span)
		c.values.forget(span)
	}
}

func (c *cache) newest(key string) (version, bool) {
	suffix := c.newests.get(key)
	if suffix == nil {
		return version{}, false
	}
	return parseSuffix(suffix), true
}

func (c *cache) setNewest(key string, v version) {
	if suffix := c.newests.reserve(key, suffixBytes); suffix != nil {
		appendSuffix(suffix[:0], v)
	}
}

// value returns a copy of key's value at exactly rev.
func (c *cache) value(key string, rev kv.Revision) ([]byte, bool) {
	entry := c.values.get(key)
	if entry == nil || binary.LittleEndian.Uint64(entry) != uint64(rev) {
		return nil, false
	}
	return clone(entry[8:]), true
}

func (c *cache) setValue(key string, rev kv.Revision, value []byte) {
	if len(value) > maxCachedBytes {
		return
	}
	if entry := c.values.reserve(key, 8+len(value)); entry != nil {
		binary.LittleEndian.PutUint64(entry, uint64(rev))
		copy(entry[8:], value)
	}
}

// wrote notes a new version. It adds no key: Pebble may hold a later version, since the log is
// replayed over whatever had been flushed.
func (c *cache) wrote(key string, v version, value []byte) {
	suffix := c.newests.get(key)
	if suffix == nil {
		return
	}
	if newest := parseSuffix(suffix); v.rev < newest.rev || v.rev == newest.rev && newest.put {
		return
	}
	appendSuffix(suffix[:0], v)
	if v.put {
		c.setValue(key, v.rev, value)
	}
}
