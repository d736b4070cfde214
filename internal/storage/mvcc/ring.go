package mvcc

import (
	"encoding/binary"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// A ring is a map from keys to bytes that forgets. It allocates nothing and holds no pointers, so a
// million entries cost the garbage collector nothing.
//
// Entries are appended to a circular buffer, over the oldest. One that is used shortly before it would be
// overwritten is appended again, so those that are lost are roughly the least recently used. A position
// counts all the bytes ever appended, so the index needs no cleaning: an old position shows its age.
type ring struct {
	buf   []byte // entries: the lengths of key (4) and data (4), key, data; none wraps round the end
	index []bucket
	hash  hasher
	// The entries at positions p with oldest <= p < next are intact, and next-oldest <= len(buf).
	oldest, next uint64
	purges       []purge // in order of position
}

// A purge voids the entries for the keys of a span that were appended before a position.
type purge struct {
	span   keys.Span
	before uint64
}

// maxPurges bounds what each lookup must check. Past it, everything is forgotten instead.
const maxPurges = 64

// A bucket fills one cache line. No two of its slots lead to intact entries of the same key.
type bucket [4]slot

type slot struct{ hash, position uint64 }

const entryHeaderBytes = 8

// newRing returns a ring of about the given size in all, for entries of at least a typical size.
func newRing(bytes, typicalBytes int64, hash hasher) ring {
	const bucketBytes, entriesPerBucket = 64, 2 // half full, so that a bucket seldom overflows
	buckets := max(bytes/(bucketBytes+entriesPerBucket*typicalBytes), 1)
	return ring{
		buf:    make([]byte, max(bytes-buckets*bucketBytes, entryHeaderBytes)),
		index:  make([]bucket, buckets),
		hash:   hash,
		oldest: 1, // an empty slot has position zero
		next:   1,
	}
}

func (r *ring) reset() { r.oldest, r.purges = r.next, nil }

// forget voids the entries for the keys of span, without looking for them.
func (r *ring) forget(span keys.Span) {
	for len(r.purges) > 0 && r.purges[0].before <= r.oldest {
		r.purges = r.purges[1:]
	}
	r.purges = append(r.purges, purge{span, r.next})
	if len(r.purges) > maxPurges {
		r.reset()
	}
}

func (r *ring) purged(key string, position uint64) bool {
	for i := len(r.purges) - 1; i >= 0 && position < r.purges[i].before; i-- {
		if r.purges[i].span.Contains(key) {
			return true
		}
	}
	return false
}

// find returns key's slot and data. If it has none, the slot is the one that is least missed.
func (r *ring) find(key string, hash uint64) (*slot, []byte) {
	b := &r.index[hash%uint64(len(r.index))]
	stalest := &b[0]
	for i := range b {
		s := &b[i]
		if s.hash == hash && s.position >= r.oldest {
			entry := r.buf[s.position%uint64(len(r.buf)):]
			keyEnd := entryHeaderBytes + binary.LittleEndian.Uint32(entry)
			end := keyEnd + binary.LittleEndian.Uint32(entry[4:])
			if string(entry[entryHeaderBytes:keyEnd]) == key {
				if r.purged(key, s.position) {
					*s = slot{}
					return s, nil
				}
				return s, entry[keyEnd:end:end]
			}
		}
		if s.position < stalest.position {
			stalest = s
		}
	}
	return stalest, nil
}

// get returns key's data, or nil. The data may be modified in place until r is next used.
func (r *ring) get(key string) []byte {
	hash := r.hash(key)
	s, data := r.find(key, hash)
	if data == nil || r.next-s.position < uint64(len(r.buf))*3/4 {
		return data
	}
	// The new entry may overlap the old one, so the data moves before the key is written.
	return r.append(s, hash, key, len(data), data)
}

// reserve returns room for key's new data, in place of any old, or nil if it is too large to keep.
func (r *ring) reserve(key string, length int) []byte {
	hash := r.hash(key)
	s, data := r.find(key, hash)
	switch {
	case data != nil && len(data) == length:
		return data
	case entryHeaderBytes+len(key)+length <= len(r.buf)/8:
		return r.append(s, hash, key, length, nil)
	case data != nil:
		*s = slot{}
	}
	return nil
}

func (r *ring) append(s *slot, hash uint64, key string, length int, data []byte) []byte {
	size, keyEnd := uint64(len(r.buf)), entryHeaderBytes+len(key)
	need := uint64(keyEnd + length)
	if room := size - r.next%size; room < need {
		r.next += room
	}
	*s = slot{hash, r.next}
	entry := r.buf[r.next%size:][:need:need]
	r.next += need
	r.oldest = max(r.oldest, r.next-min(r.next, size))

	copy(entry[keyEnd:], data)
	binary.LittleEndian.PutUint32(entry, uint32(len(key)))
	binary.LittleEndian.PutUint32(entry[4:], uint32(length))
	copy(entry[entryHeaderBytes:], key)
	return entry[keyEnd:]
}
