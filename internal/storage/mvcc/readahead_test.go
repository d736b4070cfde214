package mvcc

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

func TestAMissHasTheKeysAfterItCached(t *testing.T) {
	t.Parallel()
	s, err := Open("store", Options{FS: vfs.NewMem(), CacheBytes: 64 << 20})
	must(t, err)
	defer s.Close()
	record := func(i int, rev kv.Revision) kv.Record {
		return kv.Record{Key: keys.User(fmt.Sprintf("%05d", i)), Value: fmt.Append(nil, i, rev), Created: 1, Modified: rev, Version: int64(rev)}
	}
	for i := range 2 * readAheadKeys {
		must(t, s.Put(record(i, 1)))
		must(t, s.Put(record(i, 2)))
	}
	s.Fetch(record(0, 2).Key)
	for !s.has(s.hashed(record(readAheadKeys-1, 2).Key), true) {
		time.Sleep(time.Millisecond)
	}
	for i := range readAheadKeys {
		got, _, err := s.Warm().Get(record(i, 2).Key, latest)
		must(t, err)
		same(t, "a key that was read ahead", got, record(i, 2))
	}
	same(t, "whether the next is cached", s.has(s.hashed(record(readAheadKeys, 2).Key), false), false)
}
