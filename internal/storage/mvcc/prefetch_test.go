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

// A loop that has fallen behind has long iterations, in each of which it expects and writes very many keys.
func TestOneIterationsPrefetchesBringAllItsKeysWhateverElseIsWritten(t *testing.T) {
	s, err := Open("store", Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	const count = 5000
	key := func(i int) string { return keys.User(fmt.Sprint(i)) }
	put := func(from int) {
		for i := range count {
			if err := s.Put(kv.Record{Key: key(from + i), Modified: 1, Created: 1, Version: 1}); err != nil {
				t.Fatal(err)
			}
		}
	}
	put(0) // the last of which Pebble has not been given yet
	for i := range 2 * count {
		s.Expect(key(i % count))
	}
	var started []*Prefetch
	for p := s.Prefetch(); p != nil; p = s.Prefetch() {
		p.Run()
		started = append(started, p)
	}
	put(count)
	for _, p := range started {
		p.Finish()
	}
	for i := range count {
		if _, found, err := s.Warm().Head(key(i), 9); err != nil || !found || s.Fetching(key(i)) {
			t.Fatalf("key %d: found is %v, %v", i, found, err)
		}
	}
}
