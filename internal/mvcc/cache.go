package mvcc

import (
	"strings"
	"sync/atomic"
)

// entryBytes is roughly what an entry costs besides its key and value.
const entryBytes = 128

// An entry holds the newest version that Pebble has of one key, which may be none. Deletions of
// spans are not folded into it, so they need not find it.
type entry struct {
	key string
	version
	value    []byte
	hasValue bool // only for small values that somebody has asked for
}

func (e *entry) bytes() int64 { return int64(entryBytes + len(e.key) + cap(e.value)) }

// A cache holds entries for the keys used most recently. Using a key makes it young; when the young
// fill half of the cache, the old are dropped and the young become old. It is the loop's alone.
type cache struct {
	limit      int64
	young, old map[string]*entry // no key is in both
	youngBytes int64
	generation uint64 // of the overlay under which it was filled

	hits, misses atomic.Int64
}

func (c *cache) reset(generation uint64) {
	c.young, c.old = map[string]*entry{}, map[string]*entry{}
	c.youngBytes = 0
	c.generation = generation
}

// get returns key's entry, or nil.
func (c *cache) get(key string) *entry {
	if e := c.young[key]; e != nil {
		return e
	}
	e := c.old[key]
	if e != nil {
		delete(c.old, key)
		c.admit(e)
	}
	return e
}

// add makes an entry for a key that has none.
func (c *cache) add(key string, newest version) *entry {
	e := &entry{key: strings.Clone(key), version: newest}
	c.admit(e)
	return e
}

func (c *cache) admit(e *entry) {
	if c.youngBytes > c.limit/2 {
		c.age()
	}
	c.young[e.key] = e
	c.youngBytes += e.bytes()
}

func (c *cache) age() {
	clear(c.old)
	c.young, c.old = c.old, c.young
	c.youngBytes = 0
}

// setValue copies value into an entry that get or add has just returned.
func (c *cache) setValue(e *entry, value []byte) {
	c.youngBytes -= e.bytes()
	e.value, e.hasValue = append(e.value[:0], value...), true
	c.youngBytes += e.bytes()
	if c.youngBytes > c.limit/2 {
		c.age()
	}
}

// wrote notes a new row. A key with no entry gets none, since Pebble may have a later version: the
// log is replayed over whatever had been flushed.
func (c *cache) wrote(key string, v version, value []byte) {
	e := c.get(key)
	if e == nil || v.rev < e.rev || v.rev == e.rev && !v.put {
		return
	}
	e.version = v
	if v.large {
		e.hasValue = false
	} else if e.hasValue {
		c.setValue(e, value)
	}
}
