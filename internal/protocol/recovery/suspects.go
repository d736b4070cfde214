package recovery

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// Groups forget a transaction once a majority of each has resolved it, and a survivor need not have been in that
// majority. All that is then left of it is its versions, which do not say what other keys it wrote. But if it lacks
// its part in a rebuilt group, its revision is among those that that group may have lost. So every write at such a
// revision to other keys is listed as a Suspect. No two transactions have one revision.

// maxSuspects bounds the bytes of that list, in which each span counts for perChange more than its keys.
const maxSuspects, perChange = 8 << 20, 32

// windows returns the writes to a span that may be part of a transaction which other keys have lost. The losses are
// in order of revision.
func windows(span keys.Span, losses []Span) (all []Window) {
	for _, loss := range losses {
		switch n := len(all); {
		case loss.Keys.Covers(span):
		case n > 0 && loss.Revision <= all[n-1].UpTo:
			all[n-1].UpTo = max(all[n-1].UpTo, loss.Resumed)
		default:
			all = append(all, Window{Keys: span, Above: loss.Revision, UpTo: loss.Resumed})
		}
	}
	return all
}

// findSuspects adds the suspects to a result that has all its spans. It never fails: what it cannot list is Unlisted.
func (r *run) findSuspects(d *decision) {
	losses := slices.DeleteFunc(slices.Clone(r.Spans), func(s Span) bool { return s.Complete || s.Left || s.Keys == keys.System })
	slices.SortStableFunc(losses, func(a, b Span) int { return cmp.Compare(a.Revision, b.Revision) })
	waiting := make(map[plan.NodeID][]Scan)
	for _, p := range d.pieces {
		if p.source != nil && p.span != keys.System {
			for _, w := range windows(p.span, losses) {
				waiting[p.source.Node] = append(waiting[p.source.Node], Scan{Window: w})
			}
		}
	}
	written, room := make(map[kv.Revision]keys.Set), maxSuspects
	for len(waiting) > 0 {
		var calls []*Call
		share := room / len(waiting)
		for _, id := range slices.Sorted(maps.Keys(waiting)) {
			some := waiting[id][:min(len(waiting[id]), maxOrders/2)] // each has two keys
			for i := range some {
				some[i].Room = share
			}
			if calls, waiting[id] = append(calls, r.call(id, Request{Scan: some})), waiting[id][len(some):]; len(waiting[id]) == 0 {
				delete(waiting, id)
			}
		}
		r.Call(calls)
		for _, call := range calls {
			room -= r.collect(call, written)
		}
	}
	for _, t := range r.Transactions {
		if t.Fate == Committed || t.Fate == Partial {
			delete(written, t.Revision) // more is known of it
		}
	}
	for _, revision := range slices.Sorted(maps.Keys(written)) {
		r.Suspects = append(r.Suspects, group.Change{Revision: revision, Keys: keys.NewSet(written[revision]...)})
	}
	slices.SortStableFunc(r.Unlisted, func(a, b Window) int {
		return cmp.Or(cmp.Compare(a.Keys.Start, b.Keys.Start), cmp.Compare(a.Above, b.Above))
	})
}

// collect takes in the answers to some scans, and returns their size.
func (r *run) collect(call *Call, written map[kv.Revision]keys.Set) (size int) {
	for i, scan := range call.Request.Scan {
		found := Found{Above: scan.UpTo}
		if call.Err == nil && call.Report != nil && i < len(call.Report.Found) {
			found = call.Report.Found[i]
		}
		for _, change := range found.Changes {
			written[change.Revision] = append(written[change.Revision], change.Keys...)
			size += sizeOf(change.Keys.Bounds())
		}
		if found.Above > scan.Above {
			r.Unlisted = append(r.Unlisted, Window{Keys: scan.Keys, Above: scan.Above, UpTo: found.Above})
		}
	}
	return size
}

func sizeOf(span keys.Span) int { return len(span.Start) + len(span.End) + perChange }

// A Scanner answers a survivor's scans.
type Scanner struct {
	scans []Scan
	view  *mvcc.View
	Found []Found
}

// NewScanner pins the store. holder returns the state of the replica that has all of a span, or nil if none has.
func NewScanner(scans []Scan, store *mvcc.Store, holder func(keys.Span) *group.State) *Scanner {
	s := &Scanner{scans: slices.Clone(scans), view: store.View(), Found: make([]Found, len(scans))}
	for i, scan := range scans {
		if state := holder(scan.Keys); state == nil {
			s.Found[i].Above, s.scans[i].UpTo = scan.UpTo, scan.Above
		} else {
			s.Found[i].Above = min(state.GCThreshold, state.LastWrite, scan.UpTo)
		}
	}
	return s
}

// Run fills in Found. It may take long, and is for any goroutine.
func (s *Scanner) Run() error {
	defer s.view.Close()
	size := 0
	for i, scan := range s.scans {
		found := &s.Found[i]
		err := s.view.Changes(scan.Keys, scan.Above, scan.UpTo, func(span keys.Span, revision kv.Revision) bool {
			if size += sizeOf(span); size > scan.Room {
				found.Above = scan.UpTo
				return false
			}
			found.Changes = append(found.Changes, group.Change{Revision: revision, Keys: keys.Set{span}})
			return true
		})
		if err != nil {
			return err
		}
	}
	return nil
}
