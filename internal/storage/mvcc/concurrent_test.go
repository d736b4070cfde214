package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// Each writer has keys of its own. Readers on other goroutines fill the cache, which is too small, while those are written.
func TestReadsAmongSeveralWritersAreNeverStaleOrTorn(t *testing.T) {
	t.Parallel()
	s, err := Open("store", Options{FS: vfs.NewMem(), CacheBytes: 8 << 10})
	must(t, err)
	defer s.Close()
	const writers, keysEach, rounds = 4, 16, 300
	var written [writers * keysEach]atomic.Int64
	record := func(key int, n int64) kv.Record {
		value := bytes.Repeat([]byte{byte(n)}, 1+int(n/3%40))
		return kv.Record{Key: keys.User(fmt.Sprint(key)), Value: value, Created: 1, Modified: kv.Revision(n), Version: n, Lease: n % 3 * -7}
	}
	var writing, reading sync.WaitGroup
	var done atomic.Bool
	for w := range writers {
		writing.Go(func() {
			for i := range rounds * keysEach {
				key, n := w*keysEach+i%keysEach, int64(1+i/keysEach)
				fresh := record(key, n)
				fresh.Created, fresh.Version = fresh.Modified, 1
				if got, err := s.Update(fresh); err != nil || fmt.Sprint(got) != fmt.Sprint(record(key, n)) {
					t.Errorf("put %d of key %d wrote %v: %v", n, key, got, err)
					return
				}
				written[key].Store(n)
			}
		})
	}
	for _, store := range []kv.Reader{s, s, s.Warm()} {
		reading.Go(func() {
			for !done.Load() {
				key := rand.IntN(len(written))
				least := written[key].Load()
				got, found, err := store.Get(keys.User(fmt.Sprint(key)), latest)
				torn := found && fmt.Sprint(got) != fmt.Sprint(record(key, got.Version))
				if !errors.Is(err, ErrCold) && (err != nil || got.Version < least || torn) {
					t.Errorf("key %d read as %v after %d puts: %v", key, got, least, err)
					return
				}
			}
		})
	}
	reading.Go(func() {
		for !done.Load() {
			if _, err := s.readAhead(miss{keys.Users.Start, true}, 1<<20); err != nil {
				t.Error(err)
				return
			}
		}
	})
	writing.Wait()
	done.Store(true)
	reading.Wait()
}

// The keys are put at each odd revision. At each even one they go, in a way that writes nothing to the cache.
func TestAFetchBringsBackNoKeyThatWasDeletedOrCleared(t *testing.T) {
	t.Parallel()
	s, err := Open("store", Options{FS: vfs.NewMem(), CacheBytes: 64 << 10})
	must(t, err)
	defer s.Close()
	count, key := s.tuning.fewKeys+1, func(i int) string { return keys.User(fmt.Sprint(i)) }
	var reached atomic.Int64
	check := func(key string) {
		var got kv.Record
		least := kv.Revision(reached.Load())
		_, exists, err := s.Newest(key, s.Hash(key), &got)
		if err == nil && exists && (got.Modified < least || string(got.Value) != fmt.Sprint(key, got.Modified)) {
			t.Errorf("%q read as %v after revision %d", key, got, least)
		}
	}
	var reading sync.WaitGroup
	var done atomic.Bool
	defer reading.Wait()
	defer done.Store(true)
	for range 3 {
		reading.Go(func() {
			for !done.Load() {
				key := key(rand.IntN(count))
				s.Fetch(key)
				check(key)
			}
		})
	}
	for rev := kv.Revision(1); rev <= 200 && !t.Failed(); rev++ {
		switch rev % 4 {
		case 0:
			must(t, s.Save(Change{Clear: []keys.Span{keys.Users}}))
		case 2:
			must(t, s.Delete(keys.Users, rev))
			reached.Store(int64(rev))
			_, err := s.Collect(keys.Users, rev)
			must(t, err)
		default:
			for i := range count {
				must(t, s.Put(kv.Record{Key: key(i), Value: fmt.Append(nil, key(i), rev), Created: rev, Modified: rev, Version: 1}))
			}
		}
		reached.Store(int64(rev))
		for i := range count {
			check(key(i))
		}
	}
}
