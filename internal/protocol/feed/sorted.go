package feed

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// A long scan finds far more changes than a backlog may hold, and leaves their events sorted in a file. The backlog's next scans only
// read on in that. It stays right while the backlog keeps its regions, because all that is written later is above what was
// resolved at the scan. A backlog that collapses has a new region, and so drops the file.

// No scan starts a file while a source has maxSortedFiles.
const maxSortedFiles = 2

// A sortedFile has yet to be closed.
type sortedFile struct {
	*mvcc.SortedEvents
	sub *subscription
}

// scan lists a read's changes, within some room.
func (r *read) scan(view *mvcc.View, room int) (err error) {
	var page mvcc.EventPage
	if r.sorted != nil {
		page, err = r.sorted.Next(room)
	}
	switch {
	case r.sorted != nil && err == nil:
	case r.maySort:
		page, r.sorted, err = view.SortEvents(keysOf(r.parts, r.whole.keys), r.whole.from, r.whole.upTo, r.previous, room)
	default:
		page.Changes, page.Next, err = view.ListChanges(keysOf(r.parts, r.whole.keys), r.whole.from, r.whole.upTo, room)
	}
	if !page.More {
		r.sorted = nil
	}
	r.changes, r.events, r.next = page.Changes, page.Events, page.Next
	return err
}

// adopt takes the events that a scan has found. It keeps the rest of their file too, unless the backlog has collapsed since the scan began.
func (b *backlog) adopt(r *read) {
	b.know(r.events)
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
		unused := f.sub.backlog.sorted != f.SortedEvents
		if unused {
			s.Effects.Go(func() error { f.Close(); return nil }, func() {})
		}
		return unused
	})
}
