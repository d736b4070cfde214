package serve

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
)

// The scripts have only one group, so they cannot merge.
func TestAMergeMayBringNewVersionsOfAnyKey(t *testing.T) {
	r := recent{above: 10}
	r.note(&group.State{LastWrite: 50}, &replica.Entry{Entry: group.Entry{Command: &group.Merge{}}})
	if newest := r.newest(keys.Set{keys.Point(keys.User("z"))}, 20); newest != 50 {
		t.Errorf("a read at 20 is raised to %d, and would miss the right half's write at 50", newest)
	}
}

func TestRecentChangesAreFoundHoweverManyThereAre(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	someKeys := func() (set keys.Set) {
		for range 1 + random.IntN(3) {
			span := keys.Point(fmt.Sprint(100 + random.IntN(400)))
			if random.IntN(20) == 0 {
				span = keys.Prefix(span.Start[:2])
			}
			set = set.Add(span)
		}
		return set
	}
	var r recent
	var all []change
	kept, lookedUp := 0, 0
	for highest := kv.Revision(1000); highest < 6000; highest++ {
		if highest%500 == 0 {
			kept = random.IntN(400)
		}
		c := change{keys: someKeys(), revision: highest - kv.Revision(random.IntN(2)*random.IntN(50))}
		all = append(all, c)
		r.add(c.keys, c.revision, highest)
		r.trim(highest-300, kept)
		if random.IntN(3) > 0 {
			continue
		}
		set, floor := someKeys(), highest-kv.Revision(random.IntN(200))
		want := max(floor, r.above)
		for _, c := range all {
			if c.revision > want && c.keys.Overlaps(set) {
				want = c.revision
			}
		}
		if got := max(r.newest(set, floor), floor); got != want {
			t.Fatalf("at %d, the newest version of %v is at %d, and not %d", highest, set, want, got)
		}
		lookedUp += min(r.indexed, 1)
	}
	if lookedUp == 0 {
		t.Error("no read used the index")
	}
}

// BenchmarkRecent measures four writes and one read, at a leader that stamps so many writes ahead of its clock.
func BenchmarkRecent(b *testing.B) {
	sets := make([]keys.Set, 1<<14)
	for i := range sets {
		sets[i] = keys.Set{keys.Point(keys.User(fmt.Sprintf("ship/genoa/%010d", i*7919%len(sets))))}
	}
	for _, ahead := range []kv.Revision{10, 100, 1000} {
		b.Run(fmt.Sprint(ahead), func(b *testing.B) {
			var r recent
			for revision := kv.Revision(10000); b.Loop(); {
				for range 4 {
					revision++
					r.add(sets[int(revision)%len(sets)], revision, revision)
					r.trim(revision-2*ahead, 8192)
				}
				r.newest(sets[int(revision*31)%len(sets)], revision-ahead)
			}
		})
	}
}
