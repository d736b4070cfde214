package feed

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// A long scan finds far more changes than a backlog may hold, and leaves the rest sorted in a file. The backlog's next scans only
// read on in that. It stays right while the backlog keeps its regions, because all that is written later is above what was
// resolved at the scan. A backlog that collapses has a new region, and so drops the file.

// No scan starts a file while a source has maxSortedFiles.
const maxSortedFiles = 4

// A sortedFile has yet to be closed.
type sortedFile struct {
	*mvcc.SortedChanges
	sub *subscription
}

// scan lists a read's changes, within some room.
func (r *read) scan(view *mvcc.View, room int) (err error) {
	if r.sorted != nil {
		var more bool
		r.changes, r.next, more, err = r.sorted.Next(room)
		if !more {
			r.sorted = nil
		}
		if err == nil {
			return nil
		}
	}
	if r.maySort {
		r.changes, r.next, r.sorted, err = view.SortChanges(r.whole.keys, r.whole.from, r.whole.upTo, room)
	} else {
		r.changes, r.next, err = view.ListChanges(r.whole.keys, r.whole.from, r.whole.upTo, room)
	}
	return err
}

// adopt takes what a scan has left of its file, unless the backlog has collapsed since the scan began.
func (b *backlog) adopt(r *read) {
	b.sorted = nil
	if slices.Contains(b.regions, r.parts[0]) {
		b.sorted = r.sorted
	}
}

// trackSorted notes a file that a read has made, whether or not anybody still wants it.
func (s *Source) trackSorted(r *read) {
	if r.sorted != nil && !slices.Contains(s.sorted, sortedFile{r.sorted, r.sub}) {
		s.sorted = append(s.sorted, sortedFile{r.sorted, r.sub})
	}
}

// closeSorted closes the files that no backlog has any more.
func (s *Source) closeSorted() {
	s.sorted = slices.DeleteFunc(s.sorted, func(f sortedFile) bool {
		unused := f.sub.backlog.sorted != f.SortedChanges
		if unused {
			s.Effects.Go(func() error { f.Close(); return nil }, func() {})
		}
		return unused
	})
}
