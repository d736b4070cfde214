package mvcc

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

func TestAPreloadCachesWhatAReadWouldFind(t *testing.T) {
	t.Parallel()
	const count, deleted, cleared = 3 * keysPerPreload, 5, 2 * keysPerPreload
	s, err := Open("store", Options{FS: vfs.NewMem(), CacheBytes: 64 << 20})
	must(t, err)
	defer s.Close()
	key := func(i int) string { return keys.User(fmt.Sprintf("%05d", i)) }
	record := func(i int, rev kv.Revision) kv.Record {
		return kv.Record{Key: key(i), Value: fmt.Append(nil, i, rev), Created: 1, Modified: rev, Version: int64(rev)}
	}
	wanted := []string{key(count), key(0)}
	for i := count - 1; i >= 0; i-- {
		must(t, s.Put(record(i, 1)))
		must(t, s.Put(record(i, 2)))
		wanted = append(wanted, key(i))
	}
	must(t, s.write(key(deleted), version{rev: 3}, nil))
	must(t, s.Delete(keys.Span{Start: key(cleared), End: key(count)}, 3))

	must(t, s.Preload(slices.Values(wanted)))
	for i := range count + 1 {
		got, found, err := s.Warm().Get(key(i), latest)
		must(t, err)
		same(t, "whether a key is found", found, i != deleted && i < cleared)
		if found {
			same(t, "a key that was preloaded", got, record(i, 2))
		}
	}
}

func TestDamageFailsNoPreloadAndIsNotHiddenByOne(t *testing.T) {
	t.Parallel()
	for name, change := range damages {
		s, _ := damagedStore(t, change)
		must(t, s.preload([]string{"k"}))
		if _, _, err := s.Get("k", latest); !errors.Is(err, kv.ErrDamaged) || s.Err() != nil {
			t.Errorf("with a damaged %s, a get gives %v, and the store %v", name, err, s.Err())
		}
	}
}
