package mvcc

import (
	"cmp"
	"slices"
	"sync"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// ListChanges returns, in order, the changes to some keys from a position up to a revision, or as many of the first as
// take about limit bytes. It has listed all that come before next. The range must be above the GC threshold.
//
// Rows are in order of key, so it passes over every block that has a revision in the range, however small the limit.
// It reads no values.
func (v *View) ListChanges(
	set keys.Set, from kv.Change, upTo kv.Revision, limit int,
) (changes []kv.Change, next kv.Change, err error) {
	list := changeList{from: from, next: kv.Change{Revision: upTo + 1}, limit: limit}
	err = v.list(set, upTo, &list)
	return list.changes, list.next, err
}

// SortChanges is ListChanges, but if there are more changes it also returns many of those, so that they need no pass of their own.
// It does without that if the disk has no room.
func (v *View) SortChanges(
	set keys.Set, from kv.Change, upTo kv.Revision, limit int,
) (changes []kv.Change, next kv.Change, rest *SortedChanges, err error) {
	list := changeList{from: from, next: kv.Change{Revision: upTo + 1}, limit: limit}
	if !v.store.frugal.Load() {
		list.store = v.store
	}
	err = v.list(set, upTo, &list)
	if err == nil && list.spillErr == nil && list.sorted != nil {
		var more bool
		if list.changes, list.next, more, list.spillErr = list.sorted.Next(limit); more {
			return list.changes, list.next, list.sorted, nil
		}
	}
	list.sorted.Close()
	if err == nil && list.spillErr != nil {
		list.changes, list.next, err = v.ListChanges(set, from, upTo, limit)
	}
	return list.changes, list.next, nil, err
}

func (v *View) list(set keys.Set, upTo kv.Revision, list *changeList) (err error) {
	from := list.from
	var deleted []deletion
	for _, span := range set {
		err = cmp.Or(err, v.Changes(span, from.Revision-1, min(upTo, list.next.Revision), func(s keys.Span, rev kv.Revision) bool {
			if s.IsPoint() {
				list.add(kv.Change{Revision: rev, Key: s.Start})
			} else {
				deleted = append(deleted, deletion{s, rev})
			}
			return list.spillErr == nil
		}))
	}
	slices.SortStableFunc(deleted, func(a, b deletion) int { return cmp.Compare(a.rev, b.rev) })
	for _, d := range deleted {
		if d.rev == from.Revision {
			d.span.Start = max(d.span.Start, from.Key)
		}
		if d.rev <= list.next.Revision {
			err = cmp.Or(err, v.Scan(d.span, d.rev-1, func(r kv.Record, _ func() ([]byte, error)) bool {
				return list.add(kv.Change{Revision: d.rev, Key: r.Key})
			}))
		}
	}
	list.trim(true)
	return err
}

// A changeList keeps the first of the changes that it is shown in any order.
type changeList struct {
	from, next   kv.Change // it keeps those from the one, and before the other
	limit, bytes int
	changes      []kv.Change

	store    *Store // if not nil, what exceeds the limit goes to sorted
	sorted   *SortedChanges
	spillErr error // it has then lost some changes
}

// add reports whether a later change could still be kept.
func (l *changeList) add(c kv.Change) bool {
	if !c.Before(l.from) && c.Before(l.next) {
		l.changes = append(l.changes, c)
		if l.bytes += c.Size(); l.bytes > 2*l.limit {
			l.trim(false)
		}
	}
	return c.Before(l.next)
}

// trim sorts the changes. It then spills them, or drops those after the one that reaches the limit.
func (l *changeList) trim(last bool) {
	slices.SortFunc(l.changes, kv.Change.Compare)
	l.changes, l.bytes = slices.Compact(l.changes), 0
	if l.store != nil && l.spillErr == nil && (!last || l.sorted != nil) {
		l.spillErr = l.spill()
		return
	}
	for i, c := range l.changes {
		if i > 0 && l.bytes >= l.limit {
			l.changes, l.next = slices.Delete(l.changes, i, len(l.changes)), c
			return
		}
		l.bytes += c.Size()
	}
}

// Events returns the events of the first changes, until those take limit bytes, and how many changes it has read. A
// change that did not happen has no event. With previous, each event has the version that it replaced. The changes must
// be above the GC threshold.
func (v *View) Events(changes []kv.Change, previous bool, limit int) (events []kv.Event, read int, err error) {
	readers := v.store.tuning.eventReaders
	if readers < 2 || len(changes) < sharedEvents {
		return v.events(changes, previous, limit)
	}
	// The first few show how many will fit.
	events, read, err = v.events(changes[:sampledEvents], previous, limit)
	sampled := max(kv.EventsSize(events), 1)
	limit -= sampled
	each := min(limit/8*7/readers*sampledEvents/sampled, (len(changes)-read+readers-1)/readers)
	if err != nil || limit <= 0 {
		return events, read, err
	}
	if each*readers < sharedEvents {
		readers, each = 1, len(changes)
	}
	var shares []*eventShare
	var all sync.WaitGroup
	for part := range slices.Chunk(changes[read:min(read+each*readers, len(changes))], each) {
		share := &eventShare{changes: len(part)}
		shares = append(shares, share)
		all.Go(func() { share.events, share.read, share.err = v.events(part, previous, max(limit/readers, 1)) })
	}
	all.Wait()
	for _, share := range shares {
		events, read = append(events, share.events...), read+share.read
		if share.err != nil || share.read < share.changes {
			return events, read, share.err
		}
	}
	return events, read, nil
}

// A page of sharedEvents or more is shared among several goroutines, since nearly every event of old history takes a read of a file.
const sharedEvents, sampledEvents = 256, 32

// An eventShare is one goroutine's part of a page.
type eventShare struct {
	changes, read int
	events        []kv.Event
	err           error
}

func (v *View) events(changes []kv.Change, previous bool, limit int) (events []kv.Event, read int, err error) {
	err = v.store.health.do(func() error {
		c, err := v.reader.openPoints()
		if err != nil {
			return err
		}
		events = make([]kv.Event, 0, min(len(changes), 1+limit>>10))
		for ; read < len(changes) && limit > 0; read++ {
			e, happened, err := v.reader.event(&c, changes[read], previous)
			if err != nil {
				return c.close(err)
			}
			if happened {
				events, limit = append(events, e), limit-e.Size()
			}
		}
		return c.close(nil)
	})
	return events, read, err
}

func (r reader) event(c *cursor, at kv.Change, previous bool) (e kv.Event, happened bool, err error) {
	now, err := r.findChecked(c, at.Key, at.Revision)
	switch {
	case err != nil:
		return e, false, err
	case now.put && now.rev == at.Revision:
		e.Record = now.record(at.Key)
		if e.Value, err = r.checkedValue(c, at.Key, now); err != nil || !previous || now.created == at.Revision {
			return e, true, err
		}
	case r.exists(at.Key, now, at.Revision):
		return e, false, nil
	default:
		e.Record = kv.Record{Key: at.Key, Modified: at.Revision}
	}
	old, err := r.stepBelow(c, at.Key, now, at.Revision)
	if err != nil || !r.exists(at.Key, old, at.Revision-1) {
		return e, !e.Deleted(), err
	}
	if previous {
		e.Previous = new(old.record(at.Key))
		e.Previous.Value, err = r.checkedValue(c, at.Key, old)
	}
	return e, true, err
}

// stepBelow moves a cursor, which has found some version of a key, on to the newest below a revision. That is cheaper than another seek.
func (r reader) stepBelow(c *cursor, key string, v version, rev kv.Revision) (version, error) {
	for v.rev >= rev {
		if !c.Next() {
			return version{}, c.Error()
		}
		_, v = c.row()
		if err := r.store.damaged.checkHead(key, &v); err != nil {
			return v, err
		}
	}
	return v, nil
}
