package backup

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

// A restore loads each key once, as it was at the moment restored. So of all the records that a chain of backups has
// for a key, only the last is selected. That is found from the keys alone. What a change says that it replaced is not used,
// and in the backups of earlier releases may be wrong.

// A selection is the part of a page that is to be restored.
type selection struct {
	Prefix   []byte
	Revision int64
	// Closed has the keys that were being restored at that revision (closures.go). None of them is selected.
	Closed []admin.Range `json:",omitempty"`
	// Superseded has those of the page's last records whose keys a later page has too.
	Superseded bitmap
	// Markers has those that stood at the moment restored (legacy.go). Any other key that is named like a scratch key is a client's.
	Markers [][]byte
	// Tombstones has those of the page's leases, as of the moment restored.
	Tombstones tombstones `json:",omitempty"`
}

// last returns the last record of each key that has the prefix, up to the revision, in key order. Any marker that covers the
// prefix is among them. It takes over the page.
func (s selection) last(p page) page {
	p = slices.DeleteFunc(p, func(r record) bool {
		on, _, isMarker := parseOwn(r.key)
		overlaps := bytes.HasPrefix(on, s.Prefix) || bytes.HasPrefix(s.Prefix, on)
		wanted := bytes.HasPrefix(r.key, s.Prefix) || isMarker && overlaps
		later := r.change != nil && r.change.revision > s.Revision
		return !wanted || later
	})
	for _, closed := range s.Closed {
		span, _ := closed.Span() // leaveOutClosed has made it from one
		p = slices.DeleteFunc(p, func(r record) bool { return span.Contains(keys.User(string(r.key))) })
	}
	slices.SortStableFunc(p, func(a, b record) int { return bytes.Compare(a.key, b.key) })
	p.inferCreations()
	last := p[:0]
	for i, r := range p {
		if i+1 == len(p) || !bytes.Equal(r.key, p[i+1].key) {
			last = append(last, r)
		}
	}
	return last
}

// of takes over a page's last records, and returns those to be loaded. It also returns the keys of the markers that
// stood at the moment restored, whose prefixes thus had only some of their keys.
func (s selection) of(last page) (selected page, markers [][]byte) {
	selected = last[:0]
	for i, r := range last {
		if r.deletes() || s.Superseded.has(i) || s.Tombstones.orphans(r) {
			continue
		}
		if _, _, isMarker := parseOwn(r.key); isMarker && markerValue.Match(r.value) {
			markers = append(markers, slices.Clone(r.key))
		} else if bytes.HasPrefix(r.key, s.Prefix) && !isScratch(r.key, s.Markers) {
			selected = append(selected, r)
		}
	}
	return selected, markers
}

// A bitmap is a set of small numbers.
type bitmap []byte

func (b bitmap) has(i int) bool { return i/8 < len(b) && b[i/8]&(1<<(i%8)) != 0 }

func (b bitmap) with(i int) bitmap {
	b = append(b, make([]byte, max(i/8+1-len(b), 0))...)
	b[i/8] |= 1 << (i % 8)
	return b
}

// A digest stands for a key, which may be hundreds of times as long.
type digest [16]byte

func digestOf(key []byte) digest {
	sum := sha256.Sum256(key)
	return digest(sum[:])
}

// digests returns those of a page's keys, end to end.
func (p page) digests() []byte {
	all := make([]byte, 0, len(p)*len(digest{}))
	for _, r := range p {
		sum := digestOf(r.key)
		all = append(all, sum[:]...)
	}
	return all
}

// A merge finds the superseded records of some pages. Of two that have a key, the later has the higher number.
type merge struct {
	changes    map[digest]place // the last of each key so far
	superseded map[int]bitmap   // by page
}

type place struct{ page, record int32 }

func newMerge() merge { return merge{make(map[digest]place), make(map[int]bitmap)} }

// add takes in the digests of the nth page's last records. The pages of changes may come in any order. Those of the full
// backup must follow them, and are not remembered.
func (m merge) add(nth int, digests []byte, full bool) {
	for i := range len(digests) / len(digest{}) {
		key, earlier := digest(digests[i*len(digest{}):]), place{int32(nth), int32(i)}
		later, found := m.changes[key]
		if !found || later.page < earlier.page {
			earlier, later = later, earlier
		}
		if found {
			m.superseded[int(earlier.page)] = m.superseded[int(earlier.page)].with(int(earlier.record))
		}
		if !full {
			m.changes[key] = later
		}
	}
}
