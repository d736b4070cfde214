package etcdapi

import (
	"context"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
	"github.com/shapeshift-kv/shapeshift/internal/server/memory"
)

// Every page of a range reports how many keys the rest of it has, which means asking every group of the
// rest. At a fixed revision that number cannot change, so the node keeps a bookmark after each page, and the
// next takes its count from there. At the latest revision the groups must be asked, and remember their own counts.
const (
	// cheapCount is how many keys can be counted for every page: about 2 ms of work.
	cheapCount   = 10_000
	maxBookmarks = 256
	// A client that spreads its pages over several nodes comes back to each some pages further on.
	pagesSkipped = 64
)

// A bookmark is where a page ended.
type bookmark struct {
	rest     keys.Span // from the page's last key
	revision kv.Revision
	count    int64 // of the keys in rest
}

// bookmarks are safe for concurrent use.
type bookmarks struct {
	mu  sync.Mutex
	all []bookmark // oldest first
}

// take removes and returns the bookmark that is nearest before a page, which it is given in the form of one.
func (b *bookmarks) take(page bookmark) (nearest bookmark, found bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	best := -1
	for i := range b.all {
		m := &b.all[i]
		same := m.revision == page.revision && m.rest.End == page.rest.End
		if same && m.rest.Start <= page.rest.Start && (best < 0 || m.rest.Start > b.all[best].rest.Start) {
			best = i
		}
	}
	if best < 0 {
		return bookmark{}, false
	}
	nearest = b.all[best]
	b.all = slices.Delete(b.all, best, best+1)
	return nearest, true
}

func (b *bookmarks) put(m bookmark) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.all) == maxBookmarks {
		b.all = slices.Delete(b.all, 0, 1)
	}
	b.all = append(b.all, m)
}

// isPage reports whether a request asks for the first keys of a range, with none left out.
func isPage(r *pb.RangeRequest) bool {
	if r.Limit <= 0 || len(r.RangeEnd) == 0 {
		return false
	}
	q := queryOf(r)
	return q.Pages() && !q.Filters()
}

// readPage reads a page, and counts the rest of its range only if no bookmark tells how much that is.
func (s *kvService) readPage(ctx context.Context, r *pb.RangeRequest) (kv.Result, *memory.Allocation, error) {
	page := bookmark{rest: spanOf(r.Key, r.RangeEnd), revision: queryOf(r).Revision}
	known := s.recallCount(ctx, &page, r.Limit)
	result, allocation, err := s.read(ctx, func() *kv.Txn {
		op := rangeOp(r)
		op.Query.Uncounted = known
		return single(op)
	})
	if err != nil || !result.Ops[0].More {
		return result, allocation, err // the scan reached the end, so it has counted everything
	}
	a := &result.Ops[0].Answer
	got := int64(len(a.Records))
	if known {
		a.Count = page.count
	}
	page.rest.Start, page.count = a.Records[got-1].Key, a.Count-got+1
	if page.count > cheapCount && page.revision != 0 {
		s.bookmarks.put(page)
	}
	return result, allocation, nil
}

// recallCount sets the count of a page from a bookmark, and reports whether it could.
func (s *kvService) recallCount(ctx context.Context, page *bookmark, limit int64) bool {
	if !s.opts.Auth.Open() && !s.opts.Auth.Allows(callerOf(ctx), auth.ToRead(page.rest)) { // the read itself refuses
		return false
	}
	saved, found := s.bookmarks.take(*page)
	if !found {
		return false
	}
	page.count = saved.count
	switch skipped := (keys.Span{Start: saved.rest.Start, End: page.rest.Start}); {
	case skipped.Empty():
	case skipped.IsPoint():
		page.count--
	default:
		q := &kv.Query{Revision: page.revision, CountOnly: true, Uncounted: true}
		q.Limit = pagesSkipped * min(limit, saved.count)
		result, err := s.backend.Do(ctx, single(kv.Op{Kind: kv.OpRange, Span: skipped, Query: q}))
		if err != nil || result.Ops[0].More {
			s.bookmarks.put(saved) // it is somebody else's
			return false
		}
		page.count -= result.Ops[0].Count
	}
	return true
}
