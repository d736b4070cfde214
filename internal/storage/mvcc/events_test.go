package mvcc

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

func eventKey(n int) string { return fmt.Sprintf("k%03d", n) }

// makeEvents writes at each revision from 2 up to last, and returns the events that this should give.
func makeEvents(t *testing.T, s *Store, rng *rand.Rand, last kv.Revision) (events []kv.Event) {
	live := make(map[string]kv.Record)
	for rev := kv.Revision(2); rev <= last; rev++ {
		made := make(map[string]kv.Event)
		if first := rng.IntN(100); rng.IntN(8) == 0 {
			span := []keys.Span{keys.Point(eventKey(first)), {Start: eventKey(first), End: eventKey(first + rng.IntN(80))}}[rng.IntN(2)]
			must(t, s.Delete(span, rev))
			for key, old := range live {
				if span.Contains(key) {
					made[key] = kv.Event{Record: kv.Record{Key: key, Modified: rev}, Previous: &old}
					delete(live, key)
				}
			}
		}
		for _, n := range rng.Perm(100)[:rng.IntN(8)] {
			e := kv.Event{Record: kv.Record{Key: eventKey(n), Value: fmt.Append(nil, rev), Created: rev, Modified: rev, Version: 1}}
			if old, exists := live[e.Key]; exists {
				e.Created, e.Version, e.Previous = old.Created, old.Version+1, &old
			}
			live[e.Key], made[e.Key] = e.Record, e
			must(t, s.Put(e.Record))
		}
		for _, key := range slices.Sorted(maps.Keys(made)) {
			events = append(events, made[key])
		}
		if rng.IntN(100) == 0 {
			must(t, s.Flush())
		}
	}
	return events
}

func TestEventsComeInOrderHoweverSmallThePages(t *testing.T) {
	for seed := range uint64(12) {
		const last = 300
		rng, s := rand.New(rand.NewPCG(seed, 0)), openSmall(t, vfs.NewMem())
		all, threshold := makeEvents(t, s, rng, last), kv.Revision(rng.IntN(last/2))
		_, err := s.Collect(keys.Prefix("k"), threshold)
		must(t, err)
		if s.overlay.Load().deletions.memory() == 0 {
			t.Fatalf("seed %d has no deletion that is stored as a span", seed)
		}
		set := keys.Set{{Start: eventKey(5), End: eventKey(40)}, keys.Point(eventKey(50)), {Start: eventKey(60), End: "l"}}
		want := slices.DeleteFunc(all, func(e kv.Event) bool { return e.Modified <= threshold || e.Modified == last || !set.Contains(e.Key) })

		var got []kv.Event
		view, limit := s.View(), []int{1, 500, 1 << 20}[seed%3]
		for from := (kv.Change{Revision: threshold + 1}); from.Revision < last; {
			var changes []kv.Change
			changes, from, err = view.ListChanges(set, from, last-1, limit)
			must(t, err)
			changes = append(changes, kv.Change{Revision: last + 1, Key: eventKey(rng.IntN(100))}) // which did not happen
			for len(changes) > 0 {
				events, read, err := view.Events(changes, true, limit)
				must(t, err)
				got, changes = append(got, events...), changes[read:]
			}
		}
		view.Close()
		same(t, fmt.Sprint("the events of seed ", seed), got, want)
	}
}

// readSorted returns some events as a feed reads them, and how many of those came from a file.
func readSorted(t *testing.T, view *View, set keys.Set, after, upTo kv.Revision, limit int, meanwhile func()) (got []kv.Event, sorted int) {
	var file *SortedEvents
	for page := (EventPage{Next: kv.Change{Revision: after + 1}}); page.Next.Revision <= upTo; {
		var err error
		if page.More {
			meanwhile()
			page, err = file.Next(limit)
		} else {
			page, file, err = view.SortEvents(set, page.Next, upTo, true, limit)
		}
		must(t, err)
		for _, c := range page.Changes {
			if len(page.Events) > 0 && page.Events[0].Change() == c {
				got, page.Events, sorted = append(got, page.Events[0]), page.Events[1:], sorted+1
				continue
			}
			events, _, err := view.Events([]kv.Change{c}, true, limit)
			must(t, err)
			got = append(got, events...)
		}
	}
	return got, sorted
}

func TestSortedEventsAreTheSameHoweverSmallTheFiles(t *testing.T) {
	for seed := range uint64(18) {
		const last = 300
		rng, s := rand.New(rand.NewPCG(seed, 0)), openSmall(t, vfs.NewMem())
		s.tuning.sortedBytes = []int64{100, 4 << 10, 1 << 20}[seed%3]
		all, threshold := makeEvents(t, s, rng, last), kv.Revision(rng.IntN(last/2))
		_, err := s.Collect(keys.Prefix("k"), threshold)
		must(t, err)
		set := keys.Set{{Start: eventKey(5), End: eventKey(40)}, keys.Point(eventKey(50)), {Start: eventKey(60), End: "l"}}
		want := slices.DeleteFunc(all, func(e kv.Event) bool { return e.Modified <= threshold || e.Modified == last || !set.Contains(e.Key) })
		view, limit := s.View(), []int{1, 500, 1 << 20}[seed/3%3]
		got, sorted := readSorted(t, view, set, threshold, last-1, limit, func() {})
		view.Close()
		same(t, fmt.Sprint("the events of seed ", seed), got, want)
		if s.tuning.sortedBytes == 1<<20 && limit > 1 && sorted != len(want) {
			t.Errorf("with seed %d, %d events of %d came from a file", seed, sorted, len(want))
		}
	}
}

func TestSortedEventsOutlastTheSegmentsOfTheirValues(t *testing.T) {
	l := newLending(t)
	l.tuning.sortedFrom = 1
	for range 3 {
		l.put(numbered(0, 20)...)
	}
	view := l.View()
	want, _, err := view.Events(firstOf(view.ListChanges(keys.Set{everything}, kv.Change{Revision: 1}, l.rev, 1<<20)), true, 1<<30)
	must(t, err)
	got, sorted := readSorted(t, view, keys.Set{everything}, 0, l.rev, 4<<10, func() {})
	same(t, "the events", got, want)
	same(t, "those from a file", sorted, 60)

	page, file, err := view.SortEvents(keys.Set{everything}, kv.Change{Revision: 1}, l.rev, true, 4<<10)
	must(t, err)
	view.Close()
	for range 3 { // the segment is given up, and its file is filled again
		l.put(numbered(0, 20)...)
		l.collect()
		l.checkpoint()
		l.put("open")
		must(t, l.Tidy(t.Context()))
	}
	rest, err := file.Next(1 << 30)
	must(t, err)
	same(t, "changes", len(page.Changes)+len(rest.Changes), 60)
	same(t, "events whose values have gone", len(rest.Events), 0)
}

func firstOf(changes []kv.Change, _ kv.Change, _ error) []kv.Change { return changes }
