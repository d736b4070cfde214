package feed

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/btree"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env/envtest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route/routetest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// The whole protocol is tested by the simulation: see TestWatches in lab/sim.

func key(n int) string { return fmt.Sprintf("\x02ship/genoa/%09d", n) }

func subscriptionOf(serial int, span keys.Span) *subscription {
	return &subscription{serial: uint64(serial), bounds: span, keys: keys.Set{span}}
}

func (t *spanTree) depth() int {
	if t == nil {
		return 0
	}
	return 1 + max(t.left.depth(), t.right.depth())
}

func TestTheIndexFindsWhatALinearSearchDoes(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	span := func() keys.Span {
		first := rng.IntN(100)
		return []keys.Span{keys.Point(key(first)), {Start: key(first), End: key(first + 1 + rng.IntN(30))}}[rng.IntN(2)]
	}
	var x index
	var all []*subscription
	for serial := range 3000 {
		all = append(all, subscriptionOf(serial, span()))
		x.add(all[len(all)-1])
		if i := rng.IntN(200); i < len(all) {
			x.remove(all[i])
			all = slices.Delete(all, i, i+1)
		}
		sought := span()
		got := x.overlapping(sought)
		if sought.IsPoint() && serial%2 == 0 {
			got, _ = x.containing(sought.Start, nil, len(all))
		}
		slices.SortFunc(got, func(a, b *subscription) int { return int(a.serial) - int(b.serial) })
		want := slices.DeleteFunc(slices.Clone(all), func(sub *subscription) bool { return !sub.bounds.Overlaps(sought) })
		if !slices.Equal(got, want) {
			t.Fatalf("%v overlaps %d subscriptions, and %d were found", sought, len(want), len(got))
		}
	}
	for _, sub := range all {
		x.remove(sub)
	}
	if !x.empty() || len(x.byKey) > 0 {
		t.Error("the index keeps something of subscriptions that have gone")
	}
}

func indexOf(n int, span func(string) keys.Span) *index {
	x := new(index)
	for i := range n {
		x.add(subscriptionOf(i+1, span(key(i))))
	}
	return x
}

func TestTheIndexStaysShallowWhenKeysComeInOrder(t *testing.T) {
	if depth := indexOf(50_000, keys.Prefix).ranges.depth(); depth > 50 {
		t.Errorf("the depth is %d", depth)
	}
}

// A backlog is collapsed at random, during its reads too, while changes go on being noted out of order.
func TestABacklogGivesEachChangeOnceAndInOrder(t *testing.T) {
	for seed := range uint64(200) {
		rng, nodes := rand.New(rand.NewPCG(seed, 0)), btree.NewFreeListG[note](4)
		var b backlog
		var written, sent []kv.Change
		var resolved kv.Revision
		meanwhile := func() {
			for resolved++; resolved < 100 && rng.IntN(4) > 0; {
				c := kv.Change{Revision: resolved + 1 + kv.Revision(rng.IntN(5)), Key: key(rng.IntN(20))}
				if written = append(written, c); rng.IntN(4) == 0 {
					b.noteRegion(keys.Set{keys.Prefix(c.Key)}, c.Revision, c.Revision)
				} else {
					b.note(note{Change: c}, nodes)
				}
			}
			if rng.IntN(15) == 0 {
				b.collapse(keys.Set{keys.Users})
			}
		}
		for ; resolved < 100 || b.first() != never; meanwhile() {
			if page := b.page(resolved, 4); len(page) > 0 {
				page = page[:1+rng.IntN(len(page))]
				meanwhile()
				b.sent(page[len(page)-1])
				sent = append(sent, page...)
			} else if parts, whole := b.due(resolved); len(parts) > 0 {
				next := earlier(kv.Change{Revision: whole.upTo + 1}, kv.Change{Revision: whole.from.Revision + 3, Key: key(10)})
				found := slices.DeleteFunc(union(written, nil), func(c kv.Change) bool {
					return c.Before(whole.from) || !c.Before(next) || !keysOf(parts, keys.Set{keys.Users}).Contains(c.Key)
				})
				meanwhile()
				b.scanned(parts, found, next)
			}
		}
		if want := union(written, nil); !slices.Equal(sent, want) || b.bytes != 0 {
			t.Fatalf("seed %d: %d changes were sent of %d, and %d bytes are left", seed, len(sent), len(want), b.bytes)
		}
	}
}

func TestASourceThatGoesBackEndsOnlyItsFeed(t *testing.T) {
	for name, update := range map[string]wire.FeedUpdate{
		"a lower resolved revision": {Resolved: 9},
		"an event that is resolved": {Resolved: 11, Events: []kv.Event{{Record: kv.Record{Key: key(1), Modified: 10}}}},
	} {
		router := routetest.New().Router
		s := NewSubscriber(&envtest.NewNode().Node, nil, router, nil)
		var ended error
		f := s.Open(Request{Span: keys.Users, After: 10}, func(b Batch) { ended = b.Err })
		other := s.Open(Request{Span: keys.Users, After: 10}, func(b Batch) { t.Errorf("another feed got %+v", b) })
		s.update(f.legs[0], &update)
		for _, d := range s.deliveries {
			d.Make()
		}
		if !errors.Is(ended, ErrOutOfOrder) || len(f.legs) > 0 || len(other.legs) == 0 {
			t.Errorf("after %s the feed ended with %v", name, ended)
		}
	}
}

// BenchmarkWriteBesideSubscriptions is what the loop adds to a write, to find whether any of 100,000 subscriptions has its key.
func BenchmarkWriteBesideSubscriptions(b *testing.B) {
	const n = 100_000
	var written []string
	for _, i := range rand.New(rand.NewPCG(1, 0)).Perm(n) {
		written = append(written, key(i))
	}
	for name, span := range map[string]func(string) keys.Span{"keys": keys.Point, "prefixes": keys.Prefix} {
		b.Run(name, func(b *testing.B) {
			x, found := indexOf(n, span), 0
			var subs []*subscription
			for b.Loop() {
				subs, _ = x.containing(written[found%n], subs[:0], maxFanOut)
				found += len(subs)
			}
		})
	}
}

// A sorted file has every change from its first region to its last, so also those that are noted between the two.
func TestAScanThatGoesOnInAFileRepeatsNoChangeThatWasSentFromItsNote(t *testing.T) {
	at := func(revision kv.Revision) kv.Change { return kv.Change{Revision: revision, Key: key(1)} }
	var b backlog
	b.noteRegion(keys.Set{keys.Users}, 1, 1)
	b.note(note{Change: at(5)}, btree.NewFreeListG[note](4))
	b.noteRegion(keys.Set{keys.Users}, 9, 9)
	var sent []kv.Change
	for _, filePage := range []struct {
		changes []kv.Change
		next    kv.Change
	}{{[]kv.Change{at(1)}, at(5)}, {[]kv.Change{at(5), at(9)}, kv.Change{Revision: 10}}} {
		parts, _ := b.due(9)
		b.scanned(parts, filePage.changes, filePage.next)
		page := b.page(9, 10)
		b.sent(page[len(page)-1])
		sent = append(sent, page...)
	}
	if !slices.Equal(sent, []kv.Change{at(1), at(5), at(9)}) || b.bytes != 0 {
		t.Errorf("it sent %v, and %d bytes are left", sent, b.bytes)
	}
}
