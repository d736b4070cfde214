package mvcc

import (
	"cmp"
	"slices"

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
	err = v.eachChange(set, from, upTo, list.add)
	list.trim()
	return list.changes, list.next, err
}

// eachChange visits the changes to some keys from a position up to a revision, and perhaps some earlier ones of its revision. First
// come those that have rows, by key. Then come those of the deletions of spans, by revision; visit returns false if it wants none that is later.
func (v *View) eachChange(set keys.Set, from kv.Change, upTo kv.Revision, visit func(kv.Change) bool) (err error) {
	var deleted []deletion
	for _, span := range set {
		err = cmp.Or(err, v.Changes(span, from.Revision-1, upTo, func(s keys.Span, rev kv.Revision) bool {
			if s.IsPoint() {
				visit(kv.Change{Revision: rev, Key: s.Start})
			} else {
				deleted = append(deleted, deletion{s, rev})
			}
			return v.store.health.err() == nil // the store may be closing
		}), v.store.health.err())
	}
	slices.SortStableFunc(deleted, func(a, b deletion) int { return cmp.Compare(a.rev, b.rev) })
	stoppedAt := latest
	for _, d := range deleted {
		if d.rev == from.Revision {
			d.span.Start = max(d.span.Start, from.Key)
		}
		if d.rev > stoppedAt {
			break
		}
		err = cmp.Or(err, v.Scan(d.span, d.rev-1, func(r kv.Record, _ func() ([]byte, error)) bool {
			more := visit(kv.Change{Revision: d.rev, Key: r.Key})
			if !more {
				stoppedAt = d.rev
			}
			return more
		}))
	}
	return err
}

// A changeList keeps the first of the changes that it is shown in any order.
type changeList struct {
	from, next   kv.Change // it keeps those from the one, and before the other
	limit, bytes int
	changes      []kv.Change
}

// add reports whether a later change could still be kept.
func (l *changeList) add(c kv.Change) bool {
	if !c.Before(l.from) && c.Before(l.next) {
		l.changes = append(l.changes, c)
		if l.bytes += c.Size(); l.bytes > 2*l.limit {
			l.trim()
		}
	}
	return c.Before(l.next)
}

// trim sorts the changes, and drops those after the one that reaches the limit.
func (l *changeList) trim() {
	slices.SortFunc(l.changes, kv.Change.Compare)
	l.changes, l.bytes = slices.Compact(l.changes), 0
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
	err = v.store.health.do(func() error {
		c, err := v.reader.openPoints()
		if err != nil {
			return err
		}
		events = make([]kv.Event, 0, min(len(changes), 1+limit>>10))
		for ; read < len(changes) && limit > 0; read++ {
			e, happened, err := v.reader.event(&c, changes[read], previous, v.reader.checkedValue)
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

// event returns that of a change, with the values that a function gives for the rows.
func (r reader) event(
	c *cursor, at kv.Change, previous bool, value func(*cursor, string, version) ([]byte, error),
) (e kv.Event, happened bool, err error) {
	now, err := r.findChecked(c, at.Key, at.Revision)
	switch {
	case err != nil:
		return e, false, err
	case now.put && now.rev == at.Revision:
		e.Record = now.record(at.Key)
		if e.Value, err = value(c, at.Key, now); err != nil || !previous || now.created == at.Revision {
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
		e.Previous.Value, err = value(c, at.Key, old)
	}
	return e, true, err
}

// stepBelow moves a cursor, which has found some version of a key, on to the newest below a revision. That is cheaper than another seek.
func (r reader) stepBelow(c *cursor, key string, v version, rev kv.Revision) (version, error) {
	for v.rev >= rev {
		if !c.Next() || !c.atKeySought() {
			return version{}, c.Error()
		}
		_, v = c.row()
		if err := r.store.damaged.checkHead(key, &v); err != nil {
			return v, err
		}
	}
	return v, nil
}
