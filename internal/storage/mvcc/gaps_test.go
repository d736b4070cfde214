package mvcc

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

func TestScansDoNotWadeThroughTheSameDeletedKeys(t *testing.T) {
	const rounds = 400
	for _, p := range patterns {
		for _, batch := range []int{1, 6} { // as tombstones, and as deletions
			t.Run(fmt.Sprintf("%s/%d", p.name, batch), func(t *testing.T) {
				store := openSmall(t, vfs.NewMem())
				steps := func(from, to int) int64 {
					before := store.skipped.Load()
					p.play(t, store, from, to, batch)
					return store.skipped.Load() - before
				}
				early, _, late := steps(0, rounds), steps(rounds, 3*rounds), steps(3*rounds, 4*rounds)
				if late > 2*early {
					t.Errorf("the last rounds took %d steps over deleted keys, and the first %d", late, early)
				}
			})
		}
	}
}

// After a crash, the log is replayed over a store that has all its versions, and knows no gaps.
func TestAQueueIsReplayedInLinearTime(t *testing.T) {
	const rounds, most = 2000, 300
	fs, queue := vfs.NewMem(), patterns[0]
	store := openSmall(t, fs)
	queue.play(t, store, 0, rounds, 1)
	must(t, store.Flush())
	must(t, store.Close())
	store = openSmall(t, fs)
	queue.play(t, store, 0, rounds, 1)
	if each := store.skipped.Load() / rounds; each > most {
		t.Errorf("each round took %d steps over deleted keys", each)
	}
}

// Scans on other goroutines learn gaps among the very keys that the loop is putting.
func TestAGapNeverHidesAConcurrentPut(t *testing.T) {
	const size = 60
	store, span := openSmall(t, vfs.NewMem()), keys.Prefix("k")
	fill(t, store, "k", size, 1, 1)
	must(t, store.Delete(span, 2))
	var over atomic.Bool
	var searchers sync.WaitGroup
	for range 2 {
		searchers.Go(func() {
			for !over.Load() {
				if err := store.learnGap(span, latest); err != nil {
					t.Error(err)
				}
			}
		})
	}
	defer searchers.Wait()
	defer over.Store(true)
	for rev := kv.Revision(3); rev < 4000; rev += 2 {
		key := fmt.Sprintf("k%04d", rev*7%size)
		must(t, store.Put(kv.Record{Key: key, Created: rev, Modified: rev, Version: 1}))
		same(t, "keys after a put of "+key, count(t, store, span, rev), 1)
		must(t, store.Delete(keys.Point(key), rev+1))
	}
}

func TestGapsAreBounded(t *testing.T) {
	var c gapCache
	for i := range 3 * maxGaps {
		span := keys.Prefix(fmt.Sprintf("%06d", i))
		must(t, c.search(span, func() (gap, error) { return gap{span: span, weight: 1 + 1000/(i+1)}, nil }))
	}
	if _, kept := c.known.first(keys.Prefix("000000"), latest); !kept || c.known.tree.Len() > maxGaps {
		t.Errorf("%d gaps are known; the heaviest is among them: %v", c.known.tree.Len(), kept)
	}
}
