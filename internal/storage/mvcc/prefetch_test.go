package mvcc

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

func TestAPrefetchNeverCachesWhatHasSinceChanged(t *testing.T) {
	key := keys.User("k")
	put := func(s *Store, rev kv.Revision) error {
		return s.Put(kv.Record{Key: key, Modified: rev, Created: 1, Version: 1})
	}
	for name, test := range map[string]struct {
		meanwhile    func(*Store) error
		want, misses int64
	}{
		"nothing": {func(*Store) error { return nil }, 1, 0},
		"a write": {func(s *Store) error { return put(s, 2) }, 2, 1},
		"a clear": {func(s *Store) error { return s.Save(Change{Clear: []keys.Span{keys.Users}}) }, 0, 1},
	} {
		s, err := Open("store", Options{FS: vfs.NewMem(), Small: true})
		if err != nil || put(s, 1) != nil || s.Flush() != nil {
			t.Fatal(err, s.Err())
		}
		s.Expect(key)
		p := s.Prefetch()
		p.Run()
		if err := test.meanwhile(s); err != nil {
			t.Fatal(err)
		}
		p.Finish()
		record, _, err := s.Head(key, 9)
		if misses := s.Metrics().KeyMisses; err != nil || int64(record.Modified) != test.want || misses != test.misses {
			t.Errorf("after %s: revision %d, %d misses, %v", name, record.Modified, misses, err)
		}
		s.Close()
	}
}

func TestEveryExpectedKeyIsFetchedOnceInShortPrefetches(t *testing.T) {
	s, err := Open("store", Options{FS: vfs.NewMem(), Small: true})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	const count = 10*keysPerPrefetch + 7
	for i := range 2 * count {
		s.Expect(keys.User(fmt.Sprint(i % count)))
	}
	fetched := 0
	for len(s.fetching) > 0 {
		var started []*Prefetch
		for p := s.Prefetch(); p != nil; p = s.Prefetch() {
			started = append(started, p)
		}
		if len(started) == 0 || len(started) > maxPrefetches {
			t.Fatalf("%d prefetches began, with %d keys to go", len(started), len(s.fetching))
		}
		for _, p := range started {
			p.Run()
			if !s.Fetching(p.keys[0]) {
				t.Error("a key is said to be fetched before it is cached")
			}
			p.Finish()
			fetched += len(p.keys)
		}
	}
	if fetched != count {
		t.Errorf("%d keys were fetched, of %d", fetched, count)
	}
}
