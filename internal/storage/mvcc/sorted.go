package mvcc

import (
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

const (
	// A merge has one block of each run in memory.
	sortedBlockBytes, maxRuns = 8 << 10, 1024
	// entryOverhead is about what an entry takes besides its key and event.
	entryOverhead = 10
)

var errSortedLost = errors.New("a scratch file of sorted events is full, closed or damaged")

// SortedEvents is some history in a scratch file that has no name. It is read once, in order, and must be closed unless that has
// reached its end or failed. It is safe for concurrent use, and no error of its own stops the store.
type SortedEvents struct {
	store *Store
	end   kv.Change // it has all that come before this

	mu      sync.Mutex
	file    vfs.File // nil once it is closed
	size    int64
	runs    sortedRuns
	scratch []byte
	merging bool // runs has become a heap
}

// A sortedEntry is a change, and its coded event unless that is to be read from the store.
type sortedEntry struct {
	kv.Change
	event []byte
}

// A sortedRun is some entries in order. Each is a revision, and then the key and the event after their lengths.
type sortedRun struct {
	head   sortedEntry
	block  []byte // what follows head
	blocks []sortedBlock
}

type sortedBlock struct {
	offset int64
	length int
	sum    uint64
}

// sortedRuns is a heap, by head.
type sortedRuns []*sortedRun

func (h sortedRuns) Len() int           { return len(h) }
func (h sortedRuns) Less(i, j int) bool { return h[i].head.Before(h[j].head.Change) }
func (h sortedRuns) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *sortedRuns) Push(run any)      { *h = append(*h, run.(*sortedRun)) }

func (h *sortedRuns) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

func (s *Store) newSortedEvents() (*SortedEvents, error) {
	fs := s.options.FS
	if err := fs.MkdirAll(s.importDir(), 0o700); err != nil {
		return nil, err
	}
	path := fs.PathJoin(s.importDir(), fmt.Sprintf("%06d.events", s.imports.Add(1)))
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := fs.Remove(path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &SortedEvents{store: s, file: file}, nil
}

// add writes some entries, which are in order, as a run. It fails if the file or the disk is full.
func (s *SortedEvents) add(entries []sortedEntry) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	full := s.size > 2*s.store.tuning.sortedBytes || len(s.runs) == maxRuns || s.store.frugal.Load()
	if full || s.file == nil {
		return errSortedLost
	}
	run, begin := new(sortedRun), 0
	data := s.scratch[:0]
	for i, e := range entries {
		data = binary.AppendUvarint(data, uint64(e.Revision))
		data = append(binary.AppendUvarint(data, uint64(len(e.Key))), e.Key...)
		data = append(binary.AppendUvarint(data, uint64(len(e.event))), e.event...)
		if block := data[begin:]; len(block) >= sortedBlockBytes || i == len(entries)-1 {
			run.blocks, begin = append(run.blocks, sortedBlock{s.size + int64(begin), len(block), xxhash.Sum64(block)}), len(data)
		}
	}
	s.runs, s.size = append(s.runs, run), s.size+int64(len(data))
	s.scratch = data
	_, err := s.file.Write(data)
	return err
}

// advance moves a run to its next entry, and reports whether there is one.
func (s *SortedEvents) advance(r *sortedRun) (bool, error) {
	if len(r.block) == 0 {
		if len(r.blocks) == 0 {
			return false, nil
		}
		next := r.blocks[0]
		r.block, r.blocks = make([]byte, next.length), r.blocks[1:]
		if n, _ := s.file.ReadAt(r.block, next.offset); n < next.length || xxhash.Sum64(r.block) != next.sum {
			return false, errSortedLost
		}
	}
	revision, n := binary.Uvarint(r.block)
	key, rest := cutSized(r.block[n:])
	r.head.Change = kv.Change{Revision: kv.Revision(revision), Key: string(key)}
	r.head.event, r.block = cutSized(rest)
	return true, nil
}

// cutSized cuts off some bytes that follow their length.
func cutSized(data []byte) (first, rest []byte) {
	length, n := binary.Uvarint(data)
	return data[n : n+int(length)], data[n+int(length):]
}

// Next returns the next page, which takes about limit bytes.
func (s *SortedEvents) Next(limit int) (EventPage, error) {
	held := s.store.borrowed.hold()
	defer held.release()
	page, err := s.merge(limit)
	if !page.More {
		s.Close()
	}
	return page, err
}

func (s *SortedEvents) merge(limit int) (page EventPage, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.beginMerge(); err != nil {
		return page, err
	}
	for len(s.runs) > 0 {
		first := s.runs[0].head
		if n := len(page.Changes); n == 0 || page.Changes[n-1] != first.Change {
			if n > 0 && limit <= 0 {
				page.Next, page.More = first.Change, true
				return page, nil
			}
			page.Changes, limit = append(page.Changes, first.Change), limit-first.Size()
			if e, whole := s.decode(first.event); whole {
				page.Events, limit = append(page.Events, e), limit-e.Size()
			}
		}
		switch goesOn, err := s.advance(s.runs[0]); {
		case err != nil:
			return EventPage{}, err
		case goesOn:
			heap.Fix(&s.runs, 0)
		default:
			heap.Pop(&s.runs)
		}
	}
	page.Next = s.end
	return page, nil
}

func (s *SortedEvents) beginMerge() error {
	if s.file == nil {
		return errSortedLost
	}
	if s.merging {
		return nil
	}
	for _, r := range s.runs {
		if _, err := s.advance(r); err != nil {
			return err
		}
	}
	s.merging, s.scratch = true, nil
	heap.Init(&s.runs)
	return nil
}

// decode returns an entry's event, if it has one and its values can be had.
func (s *SortedEvents) decode(coded []byte) (e kv.Event, whole bool) {
	// The event may refer to what it is decoded from, and must not keep a whole block in memory.
	if len(coded) == 0 || codec.Unmarshal(clone(coded), &e) != nil {
		return e, false
	}
	return e, s.fillValue(&e.Record) && (e.Previous == nil || s.fillValue(e.Previous))
}

// fillValue replaces a record's place, if it has one, by its value. That fails if the segment has been given up since.
func (s *SortedEvents) fillValue(r *kv.Record) bool {
	p, has := decodePlace(r.Value)
	if !has || r.Sum.Fits(r.Value) {
		return true
	}
	value, err := s.store.borrowed.read(p)
	r.Value = value
	return err == nil && r.Sum.Fits(value)
}

// Close frees the file, which may take a while. It may be repeated, and s may be nil.
func (s *SortedEvents) Close() {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file != nil {
		_ = s.file.Close() // nothing in it is wanted
	}
	s.file, s.runs = nil, nil
}
