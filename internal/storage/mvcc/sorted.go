package mvcc

import (
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// Rows are in order of key, so to list some history in order of revision takes a pass over all of it. If each pass gave only as
// many changes as fit in memory, the time would be quadratic. So a long pass is an external merge sort. See journal/catching-up-watches.md.

const (
	sortedBlockBytes = 16 << 10
	// maxRuns bounds the memory of a merge.
	maxRuns = 256
)

var errSortedDamaged = errors.New("a scratch file of sorted changes is damaged")

// SortedChanges is a list of changes in a scratch file, which has no name. It is read once, in order, and must be closed.
// It is safe for concurrent use, and no error of its own stops the store.
type SortedChanges struct {
	mu     sync.Mutex
	file   vfs.File // nil once it is closed
	size   int64
	runs   sortedRuns
	end    kv.Change // it lists all that come before this; later ones in the file do not count
	merged bool      // runs has become a heap
}

// A sortedRun is some changes in order: blocks of a revision, a key's length and the key.
type sortedRun struct {
	head   kv.Change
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
func (h sortedRuns) Less(i, j int) bool { return h[i].head.Before(h[j].head) }
func (h sortedRuns) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *sortedRuns) Push(any)          {}

func (h *sortedRuns) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

func (s *Store) newSortedChanges() (*SortedChanges, error) {
	fs := s.options.FS
	if err := fs.MkdirAll(s.importDir(), 0o700); err != nil {
		return nil, err
	}
	path := fs.PathJoin(s.importDir(), fmt.Sprintf("%06d.changes", s.imports.Add(1)))
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := fs.Remove(path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &SortedChanges{file: file}, nil
}

// add writes some changes, which are in order, as a new run, or as more of the last one.
func (s *SortedChanges) add(changes []kv.Change, newRun bool) error {
	if newRun {
		s.runs = append(s.runs, new(sortedRun))
	}
	last := s.runs[len(s.runs)-1]
	var block []byte
	for i, c := range changes {
		block = binary.AppendUvarint(binary.AppendUvarint(block, uint64(c.Revision)), uint64(len(c.Key)))
		block = append(block, c.Key...)
		if len(block) < sortedBlockBytes && i < len(changes)-1 {
			continue
		}
		last.blocks = append(last.blocks, sortedBlock{s.size, len(block), xxhash.Sum64(block)})
		if _, err := s.file.Write(block); err != nil {
			return err
		}
		s.size, block = s.size+int64(len(block)), block[:0]
	}
	return nil
}

// advance moves a run to its next change, and reports whether there is one.
func (s *SortedChanges) advance(r *sortedRun) (bool, error) {
	if len(r.block) == 0 {
		if len(r.blocks) == 0 {
			return false, nil
		}
		next := r.blocks[0]
		r.block, r.blocks = make([]byte, next.length), r.blocks[1:]
		if n, _ := s.file.ReadAt(r.block, next.offset); n < next.length || xxhash.Sum64(r.block) != next.sum {
			return false, errSortedDamaged
		}
	}
	revision, n := binary.Uvarint(r.block)
	length, m := binary.Uvarint(r.block[n:])
	rest := r.block[n+m:]
	r.head, r.block = kv.Change{Revision: kv.Revision(revision), Key: string(rest[:length])}, rest[length:]
	return true, nil
}

// Next returns the next changes, which take about limit bytes. It has now given all that come before next. If more is false, that
// is as far as the list goes.
func (s *SortedChanges) Next(limit int) (changes []kv.Change, next kv.Change, more bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file == nil {
		return nil, next, false, errors.New("the sorted changes have been closed")
	}
	if err := s.beginMerge(); err != nil {
		return nil, next, false, err
	}
	for len(s.runs) > 0 && s.runs[0].head.Before(s.end) {
		first := s.runs[0]
		if n := len(changes); n == 0 || changes[n-1] != first.head {
			if n > 0 && limit <= 0 {
				return changes, first.head, true, nil
			}
			changes, limit = append(changes, first.head), limit-first.head.Size()
		}
		switch goesOn, err := s.advance(first); {
		case err != nil:
			return nil, next, false, err
		case goesOn:
			heap.Fix(&s.runs, 0)
		default:
			heap.Pop(&s.runs)
		}
	}
	return changes, s.end, false, nil
}

func (s *SortedChanges) beginMerge() error {
	if s.merged {
		return nil
	}
	all := s.runs
	s.runs, s.merged = nil, true
	for _, r := range all {
		some, err := s.advance(r)
		if err != nil {
			return err
		}
		if some {
			s.runs = append(s.runs, r)
		}
	}
	heap.Init(&s.runs)
	return nil
}

// copyFirst writes the first changes to an empty list, as one run of about so many bytes. It takes limit bytes of memory.
func (s *SortedChanges) copyFirst(to *SortedChanges, bytes int64, limit int) error {
	for more := true; more && (to.size == 0 || to.size < bytes); {
		changes, next, goesOn, err := s.Next(limit)
		if err == nil {
			err = to.add(changes, len(to.runs) == 0)
		}
		if err != nil {
			return err
		}
		to.end, more = next, goesOn
	}
	return nil
}

// Close frees the file, which may take a while. It may be repeated, and s may be nil.
func (s *SortedChanges) Close() {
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

// spill moves a list's changes, which are in order, from memory to its file. Once that is full, it keeps only the first half.
func (l *changeList) spill() (err error) {
	if l.sorted == nil {
		if l.sorted, err = l.store.newSortedChanges(); err != nil {
			return err
		}
	}
	if err := l.sorted.add(l.changes, true); err != nil {
		return err
	}
	l.changes, l.bytes, l.sorted.end = l.changes[:0], 0, l.next
	room := l.store.tuning.sortedBytes
	if l.sorted.size < room && len(l.sorted.runs) < maxRuns {
		return nil
	}
	full := l.sorted
	defer full.Close()
	if l.sorted, err = l.store.newSortedChanges(); err != nil {
		return err
	}
	err = full.copyFirst(l.sorted, room/2, l.limit)
	l.next = l.sorted.end
	return err
}
