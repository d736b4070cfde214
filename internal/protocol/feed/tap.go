package feed

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// This file tells subscriptions of the changes that replicas write. That happens on the loop, in the midst of an entry, so
// its cost must be the sum of the changes and the subscriptions, and never their product.
//
// A change that few subscriptions follow is always noted for each. The others share an allowance between two polls. What
// exceeds it is put off, and the next poll begins by giving each subscription that follows any of it a region to scan.
// Only a poll raises what a subscription may report as resolved, so none passes a change that has been put off.

const (
	fewSubscriptions = 8
	// maxFanOut notes take about 15 ms.
	maxFanOut = 1 << 15
	// Giving this many subscriptions a region is about as much work as looking at one replica.
	regionsPerEffort = 4
)

// A fanOut is what has been noted, and put off, since the last poll.
type fanOut struct {
	spent    int
	unnoted  []keys.Span
	from, to kv.Revision     // of the unnoted changes
	found    []*subscription // room for a search
}

// mostToNote returns how many subscriptions may have a note of the next change.
func (s *Source) mostToNote() int { return max(maxFanOut-s.fanOut.spent, fewSubscriptions) }

// spend counts a search, and returns whether it has found all that it looked for.
func (f *fanOut) spend(found []*subscription, all bool) bool {
	if f.found = found; len(found) > fewSubscriptions {
		f.spent += len(found)
	}
	return all
}

func (f *fanOut) putOff(span keys.Span, from, to kv.Revision) {
	if len(f.unnoted) == 0 {
		f.from, f.to = from, to
	}
	f.unnoted, f.from, f.to = append(f.unnoted, span), min(f.from, from), max(f.to, to)
}

// noteUnnoted ends an allowance.
func (s *Source) noteUnnoted() {
	f := s.fanOut
	if f.spent == 0 && len(f.unnoted) == 0 {
		return
	}
	if s.fanOut = (fanOut{}); len(f.unnoted) == 0 {
		return
	}
	changed := keys.NewSet(f.unnoted...)
	subs := s.index.overlapping(changed.Bounds())
	for _, sub := range subs {
		// The earliest change may be to other keys, and older than the history that this subscription needs.
		if from := max(f.from, sub.resolved+1, sub.backlog.next.Revision); from <= f.to && slices.ContainsFunc(sub.keys, changed.Touches) {
			sub.backlog.noteLate(sub.keys, from)
			sub.backlog.noteLate(sub.keys, f.to)
			s.wake(sub)
		}
	}
	s.effort += len(subs) / regionsPerEffort
}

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
		s.fanOut.putOff(keys.Point(e.Key), e.Modified, e.Modified)
		return
	}
	var put *kv.Event // shared by the subscriptions
	intact := true
	for _, sub := range subs {
		if !sub.keys.Contains(e.Key) {
			continue
		}
		if sub.backlog.sorted != nil { // it is so far behind that the note would only be dropped
			sub.backlog.noteLate(sub.keys, e.Modified)
			continue
		}
		n := note{Change: e.Change()}
		if !e.Deleted() && (!sub.previous || e.Created == e.Modified) {
			if put == nil {
				put = new(e)
				put.Value = append([]byte(nil), e.Value...) // which would otherwise keep its whole entry in memory
				intact = put.Intact()
			}
			if intact { // if not, it is read from the store, which notes the damage
				n.put = put
			}
		}
		s.edit(sub, func(b *backlog) { b.note(n, s.nodes) })
		s.changes++
		s.wake(sub)
	}
}

// NoteSpan tells the subscriptions that any key of a span may have changed, at the revisions from one to another. It is for
// a replica that has written past the tap.
func (s *Source) NoteSpan(span keys.Span, from, to kv.Revision) {
	s.tapping.Lock()
	defer s.tapping.Unlock()
	subs, all := s.index.near(span, s.fanOut.found[:0], s.mostToNote())
	if !s.fanOut.spend(subs, all) {
		s.fanOut.putOff(span, from, to)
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
