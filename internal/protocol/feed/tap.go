package feed

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// This file tells subscriptions of the changes that replicas write. See fanout.go for those that very many follow.

// Tap returns the store as the replicas must write to it, so that subscriptions learn of their changes.
func (s *Source) Tap() kv.Writer { return &tap{s.Store, s} }

type tap struct {
	*mvcc.Store
	source *Source
}

func (t *tap) Put(r kv.Record) error {
	if !t.source.index.empty() {
		t.source.noteKey(kv.Event{Record: r})
	}
	return t.Store.Put(r)
}

func (t *tap) Update(r kv.Record) (kv.Record, error) {
	r, err := t.Store.Update(r)
	if err == nil && !t.source.index.empty() {
		t.source.noteKey(kv.Event{Record: r})
	}
	return r, err
}

func (t *tap) Delete(span keys.Span, rev kv.Revision) error {
	switch {
	case t.source.index.empty():
	case span.IsPoint():
		t.source.noteKey(kv.Event{Record: kv.Record{Key: span.Start, Modified: rev}})
	default:
		t.source.NoteSpan(span, rev, rev)
	}
	return t.Store.Delete(span, rev)
}

func (s *Source) noteKey(e kv.Event) {
	s.tapping.Lock()
	defer s.tapping.Unlock()
	subs, all := s.index.containing(e.Key, s.fanOut.found[:0], s.mostToNote())
	if !s.fanOut.spend(subs, all) {
		s.putOffKey(e)
		return
	}
	var put *kv.Event // shared by the subscriptions
	copied := false
	for _, sub := range subs {
		if !sub.keys.Contains(e.Key) {
			continue
		}
		if sub.backlog.sorted != nil { // it is so far behind that the note would only be dropped
			sub.backlog.noteLate(sub.keys, e.Modified)
			continue
		}
		n := note{Change: e.Change()}
		if sub.isServedBy(&e) {
			if !copied {
				put, copied = keptCopy(e), true
			}
			n.put = put
		}
		s.edit(sub, func(b *backlog) { b.note(n, s.nodes) })
		s.changes++
		s.wake(sub)
	}
}

// keptCopy returns a put with a value of its own, since the original keeps its whole entry in memory. It returns nil for a
// deletion, and for a damaged put. That is then read from the store, which notes the damage.
func keptCopy(e kv.Event) *kv.Event {
	if e.Deleted() {
		return nil
	}
	put := new(e)
	if put.Value = append([]byte(nil), e.Value...); !put.Intact() {
		return nil
	}
	return put
}

// isServedBy reports whether the subscription needs no more than a put as it was written.
func (sub *subscription) isServedBy(put *kv.Event) bool {
	return !sub.previous || put.Created == put.Modified
}

// NoteSpan tells the subscriptions that any key of a span may have changed, at the revisions from one to another. It is for
// a replica that has written past the tap.
func (s *Source) NoteSpan(span keys.Span, from, to kv.Revision) {
	s.tapping.Lock()
	defer s.tapping.Unlock()
	subs, all := s.index.near(span, s.fanOut.found[:0], s.mostToNote())
	if !s.fanOut.spend(subs, all) {
		s.fanOut.putOff(span, from, to)
		s.fanOut.list.drop()
		return
	}
	for _, sub := range subs {
		if !sub.keys.Touches(span) {
			continue
		}
		if sub.backlog.noteRegion(sub.keys.Within(span), from, to); len(sub.backlog.regions) > maxRegions {
			s.collapse(sub)
		}
		s.wake(sub)
	}
}
